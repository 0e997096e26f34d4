#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

#include "base/bytes.h"
#include "base/error.h"
#include "io/descriptor.h"

namespace vantage {

enum class ExistingFile : uint8_t { kRefuse, kReplace };
// kDirectoryOwner makes a difference only for root, as under sudo in a service's directory.
enum class FileOwner : uint8_t { kCurrentUser, kDirectoryOwner };

// Writes a file with mode 0600, atomically, and syncs it and its directory. Creates a missing
// parent directory with mode 0700.
Result<> WriteDurableFile(const std::filesystem::path& path, ByteView content,
                          ExistingFile existing_file, FileOwner owner = FileOwner::kCurrentUser);

// As above. `create_content` gets the path of the new, still empty file.
Result<> WriteDurableFile(const std::filesystem::path& path,
                          const std::function<Bytes(const std::filesystem::path&)>& create_content,
                          ExistingFile existing_file, FileOwner owner);
// As WriteDurableFile() with kRefuse, but with the modes 0644 and 0755, whatever the umask.
Result<> CreatePublicFile(const std::filesystem::path& path, ByteView content);
// As above, with kReplace.
Result<> ReplacePublicFile(const std::filesystem::path& path, ByteView content);
// Creates `path` and its missing parents with mode 0700, durably, unless it exists.
Result<> CreatePrivateDirectory(const std::filesystem::path& path, FileOwner owner);

// Creates `path` and its missing parents with mode 0755, unless it exists. With
// `is_for_system_node`, the account of the installed daemon may write the new directory.
Result<> CreatePublicDirectory(const std::filesystem::path& path, bool is_for_system_node);

// Appends to a regular file without a sync, and returns its new size. Creates it with mode 0640
// for the directory's owner. A failure appends nothing.
Result<uint64_t> AppendToFile(const std::filesystem::path& path, ByteView content);

// Makes an existing file private, unless another user than its directory's owner has set it up.
// Fails if all users can still read it.
Result<> RestrictFileAccess(const std::filesystem::path& path);
// Waits for an advisory lock, which lasts until the result is closed.
Result<Descriptor> LockDirectory(const std::filesystem::path& directory);

// Reads to the end, also of a pipe. Fails if the file is larger than `max_size` bytes.
Result<Bytes> ReadBoundedFile(const std::filesystem::path& path, size_t max_size);

// Unlike std::filesystem::exists(), never throws: an inaccessible path counts as missing.
bool IsExistingPath(const std::filesystem::path& path);
// True only if `path` is known not to exist: false for an inaccessible path or a dangling symlink.
bool IsMissingPath(const std::filesystem::path& path);

}  // namespace vantage
