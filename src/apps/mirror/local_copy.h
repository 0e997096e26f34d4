#pragma once

#include "config/config.h"
#include "mirror/source_state.h"
#include "transfer/source.h"

namespace vantage::transfer {

// The file or tree that a mirror writes, and the record of which source it matches. That record is
// one digest of the mirror's table, the source's identity and the copy's metadata, so it stops
// matching when any of them changes. Losing it costs one comparison of the content.
class LocalCopy {
 public:
  LocalCopy(MirrorConfig mirror, const std::filesystem::path& state_directory);

  // The path for TransferOptions::local_path.
  std::string GetTransferPath() const;
  // Reads the metadata of the copy, but no content.
  bool Matches(const SourceIdentity& identity) const;
  // Call it after a transfer that began at `start_time` has committed `manifest` without failures.
  // Records nothing if another program has changed the copy since that commit.
  Result<> RecordMatch(const SourceIdentity& identity, const Manifest& manifest,
                       WallTime start_time) const;
  // Marks an empty directory as incomplete until the next transfer. Otherwise a share would
  // offer it as a version, and a reader's --delete would remove everything.
  Result<> MarkIfUnfilled() const;

 private:
  Result<DirectoryPointer> OpenBase() const;
  Result<Sha256Digest> ComputeRecord(const SourceIdentity& identity,
                                     const Manifest::Visitor& visit) const;

  const MirrorConfig mirror_;
  const std::filesystem::path record_path_;
};

}  // namespace vantage::transfer
