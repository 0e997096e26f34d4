#include "mirror/local_copy.h"

#include <algorithm>
#include <bit>

#include "base/text.h"
#include "file_system/native_file_system.h"
#include "io/durable_file.h"
#include "mirror/restore_check.h"
#include "transfer/chunk_reader.h"
#include "transfer/file_operations.h"
#include "transfer/marker.h"
#include "transfer/mount_record.h"
#include "transfer/result_macros.h"
#include "transfer/transfer_client.h"

namespace vantage::transfer {
namespace {

constexpr size_t kMaxStorageCount = 256;
constexpr std::string_view kEntriesSuffix = ".entries";
constexpr size_t kMaxEntriesFileSize = size_t{1} << 30;
constexpr const char* kRecordAttributeName = "vantage.publication";

// True if `actual`, at `path` in `base`, has the attributes that a transfer of `expected` leaves.
// Only setting them again tells an edit from a file system that rounds or omits them.
Result<bool> HasTransferredAttributes(const Directory& base, const std::string& path,
                                      const Entry& expected, const Entry& actual) {
  const bool is_file = expected.type == EntryType::kFile;
  const uint16_t mask = is_file ? kPermissionBits : kOwnerBits;
  const FileTime time{actual.time_s, actual.time_ns};
  const FileTime expected_time = is_file ? FileTime{expected.time_s, expected.time_ns} : time;
  if (expected.type == EntryType::kSymlink ||
      (((expected.mode ^ actual.mode) & mask) == 0 && time == expected_time)) {
    return true;
  }
  ASSIGN_OR_RETURN(const FilePointer file, base.OpenFile(path, OpenMode::kReadOwn));
  ASSIGN_OR_RETURN(const FileStatus old_status, file->GetStatus());
  // The change would spread through the hard links.
  if (is_file && old_status.link_count > 1) {
    return false;
  }
  RETURN_IF_ERROR(file->SetAttributes(mask, expected.mode, expected_time));
  ASSIGN_OR_RETURN(const FileStatus status, file->GetStatus());
  return ((status.mode ^ actual.mode) & mask) == 0 && status.modification_time == time;
}

// Clears the marks that failed or interrupted commits have left in `directory`, at `path` of the
// copy. A complete update has settled every entry of the source since, so the remaining ones are
// extra entries, which a mirror without `delete` keeps.
Result<> ClearAbandonedMarkers(const Directory& directory, const std::string& path,
                               const ExcludeList& excludes) {
  ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> children, directory.ListChildren());
  for (const auto& [name, is_directory] : children) {
    ASSIGN_OR_RETURN(const std::optional<Marker> marker, ReadMarker(directory, name));
    const std::string child_path = JoinPath(path, name);
    if (marker && marker->kind == ContainerKind::kRevoked && marker->IsIncomplete()) {
      RETURN_IF_ERROR(ClearMarker(GetNativeFileSystem(), directory, *marker));
    } else if (is_directory && !IsReservedName(name) && !excludes.IsExcluded(child_path, true) &&
               SplitPath(child_path).size() <= kMaxDirectoryDepth) {
      if (const Result<DirectoryPointer> child = directory.OpenDirectory(name)) {
        RETURN_IF_ERROR(ClearAbandonedMarkers(**child, child_path, excludes));
      }
    }
  }
  return {};
}

// Returns those in `parts` of the copy at `path` in `base`, with their directories.
std::vector<std::pair<DirectoryPointer, Marker>> ListEmptinessMarkers(
    const Directory& base, const std::string& path, const std::vector<CopyPart>& parts) {
  std::vector<std::pair<DirectoryPointer, Marker>> markers;
  for (const CopyPart& part : parts) {
    const Result<DirectoryPointer> directory = base.OpenDirectory(JoinPath(path, part.path));
    for (const DirectoryEntry& child :
         directory.and_then(&Directory::ListChildren).value_or(std::vector<DirectoryEntry>())) {
      if (const auto marker = ReadMarker(**directory, child.name).value_or(std::nullopt);
          marker && IsEmptinessMarker(**directory, *marker)) {
        markers.emplace_back(*directory, *marker);
      }
    }
  }
  return markers;
}

}  // namespace

LocalCopy::LocalCopy(MirrorConfig mirror, const std::filesystem::path& state_directory,
                     std::stop_token stop)
    : mirror_(std::move(mirror)),
      state_directory_(state_directory),
      record_path_(GetMirrorRecordPath(mirror_, state_directory, "")),
      mount_record_path_(GetMirrorRecordPath(mirror_, state_directory, kMirrorMountsSuffix)),
      stop_(std::move(stop)),
      cache_(state_directory) {}

std::string LocalCopy::GetTransferPath() const {
  const std::filesystem::path& base = mirror_.confinement_directory;
  return (base.empty() ? mirror_.path : mirror_.path.lexically_relative(base.lexically_normal()))
      .generic_string();
}

Result<DirectoryPointer> LocalCopy::PinVolume() const {
  std::filesystem::path ancestor = mirror_.path;
  for (std::error_code error;
       ancestor.has_relative_path() && !std::filesystem::is_directory(ancestor, error);) {
    ancestor = ancestor.parent_path();
  }
  ASSIGN_OR_RETURN(DirectoryPointer directory,
                   GetNativeFileSystem().OpenRoot(ancestor.generic_string(), ancestor.string(),
                                                  Confinement::kNone));
  ASSIGN_OR_RETURN(const std::filesystem::path resolved_ancestor, directory->ResolvePath());
  const std::string path =
      (ancestor == mirror_.path ? resolved_ancestor
                                : resolved_ancestor / mirror_.path.lexically_relative(ancestor))
          .generic_string();
  ASSIGN_OR_RETURN(const std::vector<std::string> unmounted_paths,
                   FindUnmountedPaths(mount_record_path_, mirror_.path.string(), path,
                                      [](const std::string&) { return true; }));
  for (const std::string& mount_point : unmounted_paths) {
    if (const std::string inner_path = GetRelativePath(mount_point, path).value_or("");
        inner_path.empty() || !excludes_.IsBelowExcludedPath(inner_path)) {
      return MakeUnmountedError(mount_point, mount_record_path_);
    }
  }
  // A new path can be on a disk that only the record of a share or of another path names.
  if (!CheckCopyIsFilled(mirror_, state_directory_, "")) {
    ASSIGN_OR_RETURN(const auto record_paths, ListMountRecords(state_directory_));
    RETURN_IF_ERROR(CheckAncestorsAreMounted(record_paths, path));
  }
  return directory;
}

Result<> LocalCopy::ReviewUnfilledCopy() {
  ASSIGN_OR_RETURN(const DirectoryPointer volume, PinVolume());
  ASSIGN_OR_RETURN(const DirectoryPointer base, OpenBase());
  ASSIGN_OR_RETURN(const std::vector<CopyPart> parts, ListCopyParts(mirror_));
  const auto markers = ListEmptinessMarkers(*base, GetTransferPath(), parts);
  if (markers.empty() && CheckCopyIsFilled(mirror_, state_directory_, "")) {
    return {};
  }
  if (const auto record = PublicationRecord::Load(mirror_, state_directory_);
      record && record->publication &&
      Matches(record->publication->identity, EmptinessMarkers::kIgnore)) {
    for (const auto& [directory, marker] : markers) {
      RETURN_IF_ERROR(ClearMarker(GetNativeFileSystem(), *directory, marker));
    }
    return RecordFill({}, FillKind::kUnchanged);
  }
  if (CheckCopyIsFilled(mirror_, state_directory_, "")) {
    return {};
  }
  for (const CopyPart& part : parts) {
    if (part.is_empty) {
      ASSIGN_OR_RETURN(const DirectoryPointer directory,
                       base->OpenDirectory(JoinPath(GetTransferPath(), part.path)));
      // Otherwise it is marked already, or is a placeholder.
      if (ListSourceDirectory(GetNativeFileSystem(), *directory).value_or(std::nullopt)) {
        RETURN_IF_ERROR(MarkFailures(GetNativeFileSystem(), *directory, {}));
      }
    }
  }
  return {};
}

std::optional<Sha256Digest> LocalCopy::ComputeMetadataDigest() const {
  const Result<Record> record = InspectCopy({});
  return record ? std::optional(record->metadata_digest) : std::nullopt;
}

const Publication* LocalCopy::FindPublication(const PublicationRecord& record) const {
  const bool is_unchanged =
      !record.update || (record.update->old_metadata_digest &&
                         record.update->old_metadata_digest == ComputeMetadataDigest());
  return record.publication && is_unchanged ? &*record.publication : nullptr;
}

bool LocalCopy::MayMatch(const SourceIdentity& identity) const {
  const Result<Record> stored = LoadRecord();
  return stored && InspectCopy(identity).map(&Record::metadata_digest) == stored->metadata_digest;
}

bool LocalCopy::Matches(const SourceIdentity& identity, EmptinessMarkers markers) {
  const Result<Record> stored = LoadRecord();
  Result<Record> actual = stored ? InspectCopy(identity, markers) : stored;
  if (!actual || actual->metadata_digest != stored->metadata_digest) {
    return false;
  }
  return actual->stamp_digest == stored->stamp_digest ||
         (HashCopy(*actual, markers) && actual->version == stored->version &&
          (*actual == *stored || StoreRecord(*actual)));
}

// The file has the version, and then the table. Without it, an edit can only refuse an update.
void LocalCopy::StoreEntries(const Version& version, const Manifest& manifest) const {
  static_cast<void>(DescribeEntries(manifest, /*has_modes=*/true)
                        .and_then(&SnapshotTable::Encode)
                        .and_then([&](Bytes content) {
                          content.insert(content.begin(), version.begin(), version.end());
                          return WriteDurableFile(
                              GetMirrorRecordPath(mirror_, state_directory_, kEntriesSuffix),
                              content, ExistingFile::kReplace);
                        }));
}

std::optional<SnapshotTable> LocalCopy::LoadCommittedEntries(
    const std::optional<Version>& version) const {
  const Bytes content =
      ReadBoundedFile(GetMirrorRecordPath(mirror_, state_directory_, kEntriesSuffix),
                      kMaxEntriesFileSize)
          .value_or(Bytes());
  ByteReader reader(content);
  const Version stored_version = reader.ReadArray<sizeof(Version)>();
  if (SnapshotTable table; reader.IsValid() && stored_version == version.value_or(stored_version) &&
                           table.Decode(reader.ReadRemaining())) {
    return table;
  }
  return std::nullopt;
}

Result<SnapshotTable> LocalCopy::LoadEntries(const Version& version) {
  if (std::optional<SnapshotTable> table = LoadCommittedEntries(version)) {
    return *std::move(table);
  }
  if (IsMissingPath(mirror_.path) || IsCopyEmpty(mirror_) == true) {
    return SnapshotTable();
  }
  Record record;
  ASSIGN_OR_RETURN(const Manifest entries, HashCopy(record, EmptinessMarkers::kIgnore));
  return DescribeEntries(entries, /*has_modes=*/false);
}

std::optional<Publication> LocalCopy::DescribeContent() {
  if (IsMissingPath(mirror_.path) || IsCopyEmpty(mirror_) == true) {
    return std::nullopt;
  }
  Publication content;
  Record record;
  const Result<> status = OpenCopy().and_then([&](const Source& copy) {
    return copy.VisitMetadata(excludes_, [&](const Entry&, FileStatus entry_status) {
      content.IncludeTimes(entry_status);
      // A rollback has old files, so the copy counts as published when it was last written.
      entry_status.modification_time = entry_status.change_time;
      content.change_time_ns =
          std::max(content.change_time_ns, GetModificationTimeNs(entry_status));
      return Result<>();
    });
  });
  if (!status || !HashCopy(record)) {
    // Whatever cannot be read is no newer than this.
    content.change_time_ns = content.file_time_ns = ReadWallClockNs();
  }
  content.identity.version = record.version;
  return content;
}

Result<> LocalCopy::RecordMatch(const SourceIdentity& identity, const Manifest& manifest) {
  ASSIGN_OR_RETURN(const DirectoryPointer base, OpenBase());
  Result<Record> inspected = InspectCopy(identity);
  if (const Result<DirectoryPointer> root = OpenRoot(); !inspected && root) {
    RETURN_IF_ERROR(ClearAbandonedMarkers(**root, "", excludes_));
    inspected = InspectCopy(identity);
  }
  ASSIGN_OR_RETURN(Record record, std::move(inspected));
  const Result<Manifest> entries = HashCopy(record);
  if (!entries) {
    return HasFileError(entries, FileError::kNotFound) ? Result<>()
                                                       : tl::unexpected(entries.error());
  }
  ASSIGN_OR_RETURN(bool is_edited,
                   mirror_.deletes_extra_entries&& record.version != identity.version
                       ? HasDeletableEntry(*entries, manifest)
                       : false);
  RETURN_IF_ERROR(manifest.VisitEntries([&](const Entry& expected) {
    return entries->FindEntry(expected.path).map([&](const std::optional<Entry>& actual) {
      is_edited |= expected.IsTransferred() &&
                   (!actual || actual->type != expected.type || actual->digest != expected.digest ||
                    actual->size != expected.size || actual->text != expected.text ||
                    HasTransferredAttributes(*base, JoinPath(GetTransferPath(), expected.path),
                                             expected, *actual) != true);
    });
  }));
  return is_edited ? Result<>() : StoreRecord(record);
}

Result<bool> LocalCopy::HasDeletableEntry(const Manifest& entries, const Manifest& manifest) const {
  ASSIGN_OR_RETURN(const DirectoryPointer base, OpenBase());
  bool has_entry = false;
  RETURN_IF_ERROR(entries.VisitEntries([&](const Entry& entry) {
    return manifest.FindEntry(entry.path).map([&](const std::optional<Entry>& expected) {
      // A directory stays for an excluded entry anywhere in it. Otherwise this visit finds a file
      // or an empty directory there.
      has_entry |= !expected && entry.IsTransferred() &&
                   (entry.type != EntryType::kDirectory ||
                    base->OpenDirectory(JoinPath(GetTransferPath(), entry.path))
                            .and_then(&Directory::ListChildren)
                            .map([](const auto& children) { return children.empty(); }) != false);
    });
  }));
  return has_entry;
}

Result<bool> LocalCopy::IsNewStorage(const SourceStorage& storage) const {
  ASSIGN_OR_RETURN(const std::optional<FillRecord> record,
                   FillRecord::Load(mirror_, state_directory_));
  const SourceStorage verified{storage.name, storage.id | SourceStorage::kVerifiedBit};
  return record && storage.id != 0 && std::ranges::count(record->storages, verified) == 0 &&
         std::ranges::count(record->storages, storage.name, &SourceStorage::name) != 0;
}

bool LocalCopy::HasRecordedVersion(const Version& version) const {
  return LoadRecord().map(&Record::version) == version;
}

Result<> LocalCopy::RecordReplacement(const SourceStorage& storage) const {
  ASSIGN_OR_RETURN(const bool is_new_storage, IsNewStorage(storage));
  ASSIGN_OR_RETURN(const std::optional<FillRecord> stored,
                   FillRecord::Load(mirror_, state_directory_));
  if (!stored) {
    return {};
  }
  FillRecord record = *stored;
  if (is_new_storage) {
    record.replacement_id = storage.id | SourceStorage::kVerifiedBit;
  }
  // RecordFill() draws the next ID.
  if (mirror_.deletes_extra_entries || !CheckCopyIsFilled(mirror_, state_directory_, "")) {
    record.accumulation_id = 0;
  }
  return record == stored ? Result<>() : record.Store(mirror_, state_directory_);
}

Result<DeletionGuard> LocalCopy::SelectDeletionGuard(const SourceStorage& storage) const {
  ASSIGN_OR_RETURN(const bool is_new_storage, IsNewStorage(storage));
  ASSIGN_OR_RETURN(const std::optional<FillRecord> record,
                   FillRecord::Load(mirror_, state_directory_));
  if (mirror_.allows_empty_source) {
    return DeletionGuard::kNone;
  }
  // No loss at the origin removes a file from a copy without `delete`.
  const bool has_had_files =
      record && storage.copy_id != 0 && record->source_copy_id == storage.copy_id;
  return is_new_storage && !has_had_files ? DeletionGuard::kNewStorage
                                          : DeletionGuard::kEmptySource;
}

Result<> LocalCopy::RecordFill(const SourceStorage& storage, FillKind kind) const {
  ASSIGN_OR_RETURN(const std::optional<FillRecord> stored,
                   FillRecord::Load(mirror_, state_directory_));
  FillRecord record = stored.value_or(FillRecord());
  ASSIGN_OR_RETURN(record.parts, ListCopyParts(mirror_));
  const SourceStorage verified{storage.name, storage.id | SourceStorage::kVerifiedBit};
  if (storage.id != 0 &&
      (std::ranges::count(record.storages, storage.name, &SourceStorage::name) == 0 ||
       (storage.id == verified.id && kind != FillKind::kDeletionsPending) ||
       mirror_.allows_empty_source)) {
    std::erase_if(record.storages, [&](const SourceStorage& known) {
      return kind != FillKind::kUnchanged && known.name == storage.name && known != verified;
    });
    if (std::ranges::count(record.storages, verified) == 0) {
      // A source chooses the names of the origins that it passes on.
      if (record.storages.size() >= kMaxStorageCount) {
        record.storages.erase(record.storages.begin());
      }
      record.storages.push_back(verified);
    }
  }
  if (kind == FillKind::kDeletionsPending) {
    record.source_copy_id = record.source_copy_id == storage.copy_id ? storage.copy_id : 0;
  } else if (kind == FillKind::kUpdated || storage.copy_id != 0) {
    record.source_copy_id = storage.copy_id;
  }
  if (!mirror_.deletes_extra_entries && record.accumulation_id == 0) {
    record.accumulation_id = GetNativeFileSystem().DrawRandom() | 1;
  }
  return record == stored ? Result<>() : record.Store(mirror_, state_directory_);
}

PublicationRecord LocalCopy::LoadAttachedRecord() const {
  return OpenRoot()
      .and_then([](const DirectoryPointer& root) {
        return PublicationRecord::Decode(root->ReadAttribute(kRecordAttributeName));
      })
      .value_or(PublicationRecord());
}

void LocalCopy::AttachRecord(PublicationRecord record) const {
  // ext4 has one block for all attributes.
  if (record.publication) {
    record.publication->changes.clear();
  }
  if (const Result<DirectoryPointer> root = OpenRoot()) {
    (*root)->WriteAttribute(kRecordAttributeName, record.Encode());
  }
}

Result<DirectoryPointer> LocalCopy::OpenRoot() const {
  return OpenBase().and_then(
      [this](const DirectoryPointer& base) { return base->OpenDirectory(GetTransferPath()); });
}

Result<DirectoryPointer> LocalCopy::OpenBase() const {
  return OpenLocalBase(GetTransferPath(), mirror_.confinement_directory);
}

Result<Source> LocalCopy::OpenCopy(EmptinessMarkers markers) const {
  ASSIGN_OR_RETURN(const DirectoryPointer base, OpenBase());
  return Source::Open(GetNativeFileSystem(), base, GetTransferPath()).map([&](Source copy) {
    copy.SetEmptinessMarkers(markers);
    return copy;
  });
}

Result<LocalCopy::Record> LocalCopy::InspectCopy(const SourceIdentity& identity,
                                                 EmptinessMarkers markers) const {
  Sha256Hasher metadata_hasher;
  Sha256Hasher stamp_hasher;
  metadata_hasher.Update(identity.version);
  metadata_hasher.Update(identity.attribute_digest);
  metadata_hasher.Update(Request{.exclude_patterns = mirror_.exclude_patterns,
                                 .deletes_extra_entries = mirror_.deletes_extra_entries}
                             .Encode());
  ASSIGN_OR_RETURN(const Source copy, OpenCopy(markers));
  RETURN_IF_ERROR(copy.VisitMetadata(excludes_, [&](Entry entry, FileStatus status) {
    if (entry.type == EntryType::kDirectory) {
      entry.time_s = entry.time_ns = 0;
    } else {
      // A reboot can renumber the devices, and should make no home read its builds again.
      status.device = 0;
      stamp_hasher.Update(AsBytes(EncodeStamp(status)));
    }
    metadata_hasher.Update(AsBytes(entry.path + '\0'));
    metadata_hasher.Update(entry.Encode());
    return Result<>();
  }));
  return Record{metadata_hasher.Finish(), stamp_hasher.Finish()};
}

Result<Manifest> LocalCopy::HashCopy(Record& record, EmptinessMarkers markers) {
  GetNativeFileSystem().Sleep(ChunkReader::kMinChangeAge);
  ASSIGN_OR_RETURN(const Source copy, OpenCopy(markers));
  ASSIGN_OR_RETURN(SourceSnapshot snapshot, copy.TakeSnapshot(excludes_, cache_, [this] {
    return stop_.stop_requested() ? MakeError(ErrorCode::kReset, "the mirror has stopped")
                                  : Result<>();
  }));
  record.version = snapshot.header.version;
  record.stamp_digest = snapshot.stamp_digest ? record.stamp_digest : Sha256Digest{};
  return std::move(snapshot.manifest);
}

Result<LocalCopy::Record> LocalCopy::LoadRecord() const {
  // The digests of a short record are zero, and match nothing.
  return ReadBoundedFile(record_path_, sizeof(Record)).map([](const Bytes& bytes) {
    ByteReader reader(bytes);
    const auto read_digest = [&] { return reader.ReadArray<sizeof(Sha256Digest)>(); };
    return Record{read_digest(), read_digest(), read_digest()};
  });
}

Result<> LocalCopy::StoreRecord(const Record& record) const {
  return WriteDurableFile(record_path_, std::bit_cast<std::array<uint8_t, sizeof(Record)>>(record),
                          ExistingFile::kReplace);
}

}  // namespace vantage::transfer
