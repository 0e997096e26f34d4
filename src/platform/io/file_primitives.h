#pragma once

#include <cstdio>
#include <memory>
#include <optional>

#include "io/durable_file.h"

// The parts of durable_file.h and copy_detection.h that differ between platforms.

namespace vantage {

using StdioFile = std::unique_ptr<FILE, int (*)(FILE*)>;
using ContentFactory = std::function<Bytes(const std::filesystem::path&)>;

struct WriteOptions {
  ExistingFile existing_file = ExistingFile::kRefuse;
  FileOwner owner = FileOwner::kCurrentUser;
  bool is_public = false;
};

// Reports the current errno.
tl::unexpected<Error> MakeFileError(std::string_view operation, const std::filesystem::path& path);

// Returns null, and sets errno, on failure.
StdioFile OpenForReading(const std::filesystem::path& path);
// Syncs the new file, but not its directory.
Result<> WriteAndRename(const std::filesystem::path& path, const ContentFactory& create_content,
                        const WriteOptions& options);

// Succeeds if it exists already.
Result<> CreateSingleDirectory(const std::filesystem::path& directory, bool is_public);
// Applies FileOwner::kDirectoryOwner to it.
Result<> AdoptParentOwner(const std::filesystem::path& directory);
// Lets the account of the installed daemon write it, if that account exists.
Result<> GrantDirectoryToDaemon(const std::filesystem::path& directory);
Result<> ReplaceEmptyDirectory(const std::filesystem::path& source,
                               const std::filesystem::path& target);
Result<> SyncDirectory(const std::filesystem::path& directory);

// A number that survives a rename but no copy, or 0 if it is unknown: on Linux, GetBirthTime().
uint64_t GetInodeStamp(const std::filesystem::path& path);
// In Unix nanoseconds, or 0 if it is unknown.
uint64_t GetBirthTime(const std::filesystem::path& path);
std::optional<int64_t> GetModificationTime(const std::filesystem::path& path);

// Calls `replace`, and then marks the inode that was at `path`, which a backup made of hard links
// shares. Only release 0.2.0 wrote files that need the mark.
Result<> ReplaceAndMarkInode(const std::filesystem::path& path,
                             const std::function<Result<>()>& replace);
bool IsReplacedInode(const std::filesystem::path& path);

}  // namespace vantage
