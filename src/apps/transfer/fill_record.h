#pragma once

#include <filesystem>
#include <string>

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

  bool operator==(const SourceStorage&) const = default;
};

// Exists once an update has filled the copy of a mirror.
struct FillRecord {
  // The copy was an empty directory then.
  bool is_empty = false;
  // The last one that the copy has matched.
  SourceStorage storage;

  static Result<FillRecord> Decode(ByteView payload);
  Bytes Encode() const;

  // Returns nothing if the mirror has none.
  static Result<std::optional<FillRecord>> Load(const MirrorConfig& mirror,
                                                const std::filesystem::path& state_directory);
  Result<> Store(const MirrorConfig& mirror, const std::filesystem::path& state_directory) const;

  bool operator==(const FillRecord&) const = default;
};

// Sets FillRecord::is_empty. Fails if the copy is missing.
Result<bool> IsCopyEmpty(const MirrorConfig& mirror);

// Fails unless the copy is a version of its source: an update has filled it, and it has not been
// lost since. Otherwise a reader's --delete would remove everything. The error is kOverloaded while
// a missing copy is being created, and has only `display_path`.
Result<> CheckCopyIsFilled(const MirrorConfig& mirror, const std::filesystem::path& state_directory,
                           const std::string& display_path);

}  // namespace vantage::transfer
