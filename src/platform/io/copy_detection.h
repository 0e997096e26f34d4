#pragma once

#include "io/durable_file.h"

// Files that can be told from their backups. Each ends with the birth times of its own inode, of
// its directory and of its generation marker, which no copy has. The marker is an empty, hidden
// directory beside the file. Each write replaces it, and no hard link can preserve it.
namespace vantage {

// kUnknown is a file without that trailer, at a path that has had no traced file.
enum class FileOrigin : uint8_t { kOriginal, kCopy, kUnknown };

struct TracedFile {
  // Without the trailer.
  Bytes content;
  FileOrigin origin = FileOrigin::kUnknown;
  bool has_trailer = false;
};

Result<TracedFile> ReadTracedFile(const std::filesystem::path& path, size_t max_size);

// As WriteDurableFile() with kReplace and kDirectoryOwner.
Result<> WriteTracedFile(const std::filesystem::path& path, ByteView content);

// Makes the origin of a file without a trailer kCopy, durably.
Result<> MarkFileAsCopy(const std::filesystem::path& path);
// Makes it kUnknown again, for a file that is unrelated to the earlier ones at its path.
void ResetFileOrigin(const std::filesystem::path& path);

// True if the file's content is older than its inode or its directory, as after `cp -a`, `cp -al`,
// `rsync -a` or `tar -x`. For a file of unknown origin, this is the only sign of a copy.
bool HasPreservedModificationTime(const std::filesystem::path& path);

}  // namespace vantage
