#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/config.h"
#include "file_system/file_system.h"

namespace vantage::transfer {

// The path in `state_directory` of the record of `mirror` that has `suffix`.
std::filesystem::path GetMirrorRecordPath(const MirrorConfig& mirror,
                                          const std::filesystem::path& state_directory,
                                          std::string_view suffix);

struct SourceStorage {
  // NODE:SHARE.
  std::string name;
  // As Publication::storage_id.
  uint64_t id = 0;
  // As Publication::accumulating_copy_id. The list of a fill record has none.
  uint64_t copy_id = 0;

  // In a publication, this bit of the ID is clear if the files may include some that the storage
  // lacks. A fill record has only IDs with it.
  static constexpr uint64_t kVerifiedBit = 1;

  bool operator==(const SourceStorage&) const = default;
};

// The root of a copy, or a mount point in it.
struct CopyPart {
  // Relative to the root.
  std::string path;
  // GetDirectoryIdentity(), or empty if that is not stable.
  std::string identity;
  // It is a directory without entries.
  bool is_empty = false;
  // It is a directory that `rm -r *` would not change.
  bool has_only_dotfiles = false;

  bool IsEmptierThan(const CopyPart& other) const {
    return (is_empty && !other.is_empty) || (has_only_dotfiles && !other.has_only_dotfiles);
  }

  bool operator==(const CopyPart&) const = default;
};

// Exists once an update has filled the copy of a mirror.
struct FillRecord {
  // What it has filled. Empty for a copy from release 0.3.0.
  std::vector<CopyPart> parts;
  // For each origin, the last one whose deletions the copy has followed, and each that has offered
  // the same files since.
  std::vector<SourceStorage> storages;
  // The SourceStorage::copy_id of a copy that has had all files of this one, or zero.
  uint64_t source_copy_id = 0;
  // Random, and new whenever this copy may have lost a file. It is zero for a mirror with `delete`.
  uint64_t accumulation_id = 0;
  // The last ID that was new for its origin, or zero. It is stored before an update from it.
  uint64_t replacement_id = 0;

  static Result<FillRecord> Decode(ByteView payload);
  Bytes Encode() const;

  // Returns nothing if the mirror has none.
  static Result<std::optional<FillRecord>> Load(const MirrorConfig& mirror,
                                                const std::filesystem::path& state_directory);
  Result<> Store(const MirrorConfig& mirror, const std::filesystem::path& state_directory) const;

  bool operator==(const FillRecord&) const = default;
};

// These three fail if the copy is missing. `path` is relative to its root.
Result<CopyPart> InspectCopyPart(const MirrorConfig& mirror, const std::string& path);
// The root comes first, and excluded mount points are omitted.
Result<std::vector<CopyPart>> ListCopyParts(const MirrorConfig& mirror);
Result<bool> IsCopyEmpty(const MirrorConfig& mirror);

// Fails unless the copy is a version of its source: an update has filled it, and no part of it
// has been replaced or emptied since. Otherwise a reader's --delete would remove everything. The
// error is kOverloaded while a missing copy is being created, and has only `display_path`.
Result<> CheckCopyIsFilled(const MirrorConfig& mirror, const std::filesystem::path& state_directory,
                           const std::string& display_path);

}  // namespace vantage::transfer
