#pragma once

#include <stop_token>

#include "config/config.h"
#include "mirror/publication_record.h"
#include "mirror/source_state.h"
#include "transfer/fill_record.h"
#include "transfer/source.h"
#include "transfer/stored_format.h"

namespace vantage::transfer {

enum class FillKind : uint8_t {
  // The copy needed no update, so the storages that had its files still count.
  kUnchanged,
  kUpdated,
  // The update could not show that a new storage lacks no file of the copy.
  kDeletionsPending,
};

// The file or tree that a mirror writes, and the record of which source it matches. Only hashing
// the copy writes that record, and only reliable stamps replace hashing. Losing the record costs
// one comparison with the source.
class LocalCopy {
 public:
  // `stop` cancels the hashing.
  LocalCopy(MirrorConfig mirror, const std::filesystem::path& state_directory,
            std::stop_token stop);

  // The path for TransferOptions::local_path.
  std::string GetTransferPath() const;
  // Fails while a disk that has held a part of the copy is not mounted. The result keeps the copy's
  // disk busy, so that a transfer cannot reach the directory beneath it.
  Result<DirectoryPointer> PinVolume() const;
  // A digest of the types, sizes, modes and times of the entries. Each commit changes it.
  std::optional<Sha256Digest> ComputeMetadataDigest() const;
  // Returns that of `record`, unless an unfinished update may have changed the copy.
  const Publication* FindPublication(const PublicationRecord& record) const;
  // Reads no content, so the copy may still differ.
  bool MayMatch(const SourceIdentity& identity) const;
  bool Matches(const SourceIdentity& identity,
               EmptinessMarkers markers = EmptinessMarkers::kRefuse);
  // Keeps DescribeEntries() of what an update has committed, whatever edits the copy gets later.
  void StoreEntries(const Version& version, const Manifest& manifest) const;
  // Returns that table, unless it is that of another version than a given one.
  std::optional<SnapshotTable> LoadCommittedEntries(const std::optional<Version>& version) const;
  // Returns it, or else the present entries of the copy.
  Result<SnapshotTable> LoadEntries(const Version& version);
  // Returns the version and the times of a copy whose origin is unknown, or nothing if it is empty.
  std::optional<Publication> DescribeContent();
  // Call it after a transfer has committed `manifest` without failures. Records nothing if another
  // program has changed the copy since that commit.
  Result<> RecordMatch(const SourceIdentity& identity, const Manifest& manifest);
  // True if the copy had `version`, and thus no extra entry, when it was last hashed.
  bool HasRecordedVersion(const Version& version) const;
  // Call it before an update. It sets FillRecord::replacement_id if `storage` is new, and
  // FillRecord::accumulation_id.
  Result<> RecordReplacement(const SourceStorage& storage) const;
  // True if the copy has followed another storage of the origin of `storage`.
  Result<bool> IsNewStorage(const SourceStorage& storage) const;
  // Returns what protects the copy's files in an update from `storage`.
  Result<DeletionGuard> SelectDeletionGuard(const SourceStorage& storage) const;
  // Call it once the copy has the files of `storage`, so that a share offers it. An ID without
  // SourceStorage::kVerifiedBit does not show that a new storage lacks no file of the copy.
  Result<> RecordFill(const SourceStorage& storage, FillKind kind) const;
  // The record of the last update is also an attribute of the copy's root, which a rollback of
  // `state_dir` does not reach. It is empty for a lone file, and without extended attributes.
  PublicationRecord LoadAttachedRecord() const;
  void AttachRecord(PublicationRecord record) const;
  // Needs no source. A copy that has been restored or moved whole becomes filled and unmarked
  // again. Otherwise its empty parts are marked as incomplete, for the readers that cannot see the
  // fill record: a `put`, and the shares of other daemons.
  Result<> ReviewUnfilledCopy();

 private:
  struct Record {
    // Covers the mirror's table, the source's identity and the metadata that a transfer sets.
    Sha256Digest metadata_digest{};
    // Covers the change times and inode numbers. Zero if a write could leave those equal.
    Sha256Digest stamp_digest{};
    // Of the copy, with any extra entries.
    Version version{};

    bool operator==(const Record&) const = default;
  };

  Result<DirectoryPointer> OpenBase() const;
  Result<DirectoryPointer> OpenRoot() const;
  Result<Source> OpenCopy(EmptinessMarkers markers = EmptinessMarkers::kRefuse) const;
  // True if `entries`, those of the copy, have one that a transfer of `manifest` would delete.
  Result<bool> HasDeletableEntry(const Manifest& entries, const Manifest& manifest) const;
  // Leaves Record::version empty.
  Result<Record> InspectCopy(const SourceIdentity& identity,
                             EmptinessMarkers markers = EmptinessMarkers::kRefuse) const;
  // Completes `record`, which InspectCopy() has returned. Returns the copy's entries.
  Result<Manifest> HashCopy(Record& record, EmptinessMarkers markers = EmptinessMarkers::kRefuse);
  Result<Record> LoadRecord() const;
  Result<> StoreRecord(const Record& record) const;

  const MirrorConfig mirror_;
  const ExcludeList excludes_{mirror_.exclude_patterns};
  const std::filesystem::path state_directory_;
  const std::filesystem::path record_path_;
  const std::filesystem::path mount_record_path_;
  const std::stop_token stop_;
  TransferCache cache_;
};

}  // namespace vantage::transfer
