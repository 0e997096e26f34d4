#pragma once

// Comparisons of the entry `name` in `parent`, which has `status`, with the snapshot that a commit
// has validated. A directory matches by its type alone.

#include <optional>
#include <string>

#include "file_system/file_system.h"
#include "transfer/stored_format.h"

namespace vantage::transfer {

// As the change time of an expected file, it lets MatchStamp() accept any write to that inode.
inline constexpr FileTime kAnyWriteTime{.seconds = -1};

// Reads no file. Ignores the change time, which a rename sets.
Result<bool> MatchStamp(const Directory& parent, const std::string& name, const FileStatus& status,
                        const std::optional<Snapshot>& expected, bool compares_inode);
// Also holds in a copy of the disk, which has other inode numbers and may have other times. A file
// that could not be hashed matches by its size and modification time.
Result<bool> MatchContent(FileSystem& file_system, const Directory& parent, const std::string& name,
                          const FileStatus& status, const std::optional<Snapshot>& expected);

enum class EntryOrigin : uint8_t { kNew, kOld, kUnknown };

// Tells whether an exchange has replaced the new entry `stage_name` by the old entry `name` of
// `parent`. The stage may be a copy, in which `has_new_inode` is false, or true by chance.
Result<EntryOrigin> FindEntryOrigin(FileSystem& file_system, const Directory& stage,
                                    const std::string& stage_name, const Directory& parent,
                                    const std::string& name, const Snapshot& expected,
                                    bool has_new_inode);

}  // namespace vantage::transfer
