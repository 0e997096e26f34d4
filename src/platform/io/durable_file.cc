#include "io/durable_file.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <string>
#include <system_error>

#include "io/descriptor.h"
#include "io/file_primitives.h"

namespace vantage {
namespace {

// `directory` is absolute.
Result<> CreateDurableDirectory(const std::filesystem::path& directory, bool is_public) {
  if (IsExistingPath(directory)) {
    return {};
  }
  return CreateDurableDirectory(directory.parent_path(), is_public)
      .and_then([&] { return CreateSingleDirectory(directory, is_public); })
      .and_then([&] { return SyncDirectory(directory.parent_path()); });
}

Result<std::filesystem::path> ResolvePath(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  if (error) {
    return MakeError(ErrorCode::kIo, "cannot resolve {}: {}", path.string(), error.message());
  }
  return absolute_path;
}

Result<> WriteFile(const std::filesystem::path& path, const ContentFactory& create_content,
                   const WriteOptions& options) {
  return ResolvePath(path).and_then([&](const std::filesystem::path& absolute_path) {
    const std::filesystem::path directory = absolute_path.parent_path();
    return CreateDurableDirectory(directory, options.is_public)
        .and_then([&] { return WriteAndRename(path, create_content, options); })
        .and_then([&] { return SyncDirectory(directory); });
  });
}

}  // namespace

tl::unexpected<Error> MakeFileError(std::string_view operation, const std::filesystem::path& path) {
  const std::string reason = DescribeErrorNumber(errno);
  return MakeError(ErrorCode::kIo, "cannot {} {}: {}", operation, path.string(), reason);
}

Result<> WriteDurableFile(const std::filesystem::path& path, ByteView content,
                          ExistingFile existing_file, FileOwner owner) {
  return WriteFile(path, [&](const auto&) { return CopyBytes(content); }, {existing_file, owner});
}

Result<> WriteDurableFile(const std::filesystem::path& path, const ContentFactory& create_content,
                          ExistingFile existing_file, FileOwner owner) {
  return WriteFile(path, create_content, {existing_file, owner});
}

Result<> CreatePublicFile(const std::filesystem::path& path, ByteView content) {
  return WriteFile(path, [&](const auto&) { return CopyBytes(content); }, {.is_public = true});
}

Result<> ReplacePublicFile(const std::filesystem::path& path, ByteView content) {
  return WriteFile(path, [&](const auto&) { return CopyBytes(content); },
                   {.existing_file = ExistingFile::kReplace, .is_public = true});
}

Result<> CreatePrivateDirectory(const std::filesystem::path& path, FileOwner owner) {
  return ResolvePath(path).and_then([&](const std::filesystem::path& directory) {
    return CreateDurableDirectory(directory, false).and_then([&] {
      return owner == FileOwner::kDirectoryOwner ? AdoptParentOwner(directory) : Result<>();
    });
  });
}

Result<> CreatePublicDirectory(const std::filesystem::path& path, bool is_for_system_node) {
  return ResolvePath(path).and_then([&](const std::filesystem::path& absolute_path) -> Result<> {
    const std::filesystem::path directory = (absolute_path / "").parent_path();
    if (IsExistingPath(directory)) {
      return {};
    }
    return CreateDurableDirectory(directory, true).and_then([&] {
      return is_for_system_node ? GrantDirectoryToDaemon(directory) : Result<>();
    });
  });
}

Result<Bytes> ReadBoundedFile(const std::filesystem::path& path, size_t max_size) {
  const StdioFile file = OpenForReading(path);
  struct stat status = {};
  if (!file || fstat(fileno(file.get()), &status) != 0) {
    return MakeFileError("read", path);
  }
  const auto size = static_cast<size_t>(status.st_size);
  if (size > max_size) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is too large: size={}, max_size={}",
                     path.string(), size, max_size);
  }
  // A pipe has no size, and a file may grow. A short read shows the end.
  Bytes content;
  size_t read_size = 0;
  for (size_t capacity = size + 1; read_size == content.size(); capacity *= 2) {
    if (read_size > max_size) {
      return MakeError(ErrorCode::kInvalidArgument, "{} is too large: max_size={}", path.string(),
                       max_size);
    }
    content.resize(std::min(capacity - 1, max_size) + 1);
    read_size += std::fread(&content[read_size], 1, content.size() - read_size, file.get());
  }
  content.resize(read_size);
  if (std::ferror(file.get()) != 0) {
    return MakeFileError("read", path);
  }
  return content;
}

}  // namespace vantage
