#pragma once

#include "io/durable_file.h"

// Files that can be told from their backups. Each ends with the birth times of its own inode and
// directory, which no copy has.
namespace vantage {

// kUnknown is a file without that trailer.
enum class FileOrigin : uint8_t { kOriginal, kCopy, kUnknown };

struct TracedFile {
  // Without the trailer.
  Bytes content;
  FileOrigin origin = FileOrigin::kUnknown;
};

Result<TracedFile> ReadTracedFile(const std::filesystem::path& path, size_t max_size);

// As WriteDurableFile() with kReplace and kDirectoryOwner. A backup made of hard links shares the
// inode that this replaces, so that inode is then marked as a copy.
Result<> WriteTracedFile(const std::filesystem::path& path, ByteView content);

// Makes the origin of an existing file kCopy, durably.
Result<> MarkFileAsCopy(const std::filesystem::path& path);

// True if the file's content is older than its inode or its directory, as after `cp -a`, `cp -al`,
// `rsync -a` or `tar -x`. For a file of unknown origin, this is the only sign of a copy.
bool HasPreservedModificationTime(const std::filesystem::path& path);

}  // namespace vantage
