#include "io/copy_detection.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <memory>
#include <ratio>
#include <system_error>

#include "wire/byte_io.h"

namespace vantage {
namespace {

using File = std::unique_ptr<FILE, int (*)(FILE*)>;

// The trailer is this marker and a result of SumBirthTimes().
constexpr std::string_view kTrailerMarker = "vtgbirth";
constexpr size_t kTrailerSize = kTrailerMarker.size() + sizeof(uint64_t);
// No file has this birth time.
constexpr uint64_t kCopyBirthTime = 1;

// The directory's time exposes a file that was linked or moved into another directory.
uint64_t SumBirthTimes(const std::filesystem::path& path) {
  return GetBirthTime(path) + GetBirthTime(path.parent_path());
}

void AppendTrailer(Bytes& content, uint64_t birth_time) {
  ByteWriter writer(content);
  writer.WriteBytes(AsBytes(kTrailerMarker));
  writer.WriteU64(birth_time);
}

bool HasTrailer(ByteView content) {
  return content.size() >= kTrailerSize &&
         AsText(content.last(kTrailerSize)).starts_with(kTrailerMarker);
}

File OpenForUpdate(const std::filesystem::path& path) {
  return {std::fopen(path.c_str(), "r+e"), std::fclose};
}

// Does nothing to an inode that has no name left. `path` is for the error message.
Result<> MarkInodeAsCopy(const File& file, const std::filesystem::path& path) {
  const auto write_trailer = [](int descriptor) {
    struct stat status = {};
    if (fstat(descriptor, &status) != 0) {
      return false;
    }
    if (status.st_nlink == 0) {
      return true;
    }
    Bytes tail(kTrailerSize);
    const off_t tail_offset = status.st_size - std::ssize(tail);
    const bool has_trailer =
        pread(descriptor, tail.data(), tail.size(), tail_offset) == std::ssize(tail) &&
        HasTrailer(tail);
    Bytes trailer;
    AppendTrailer(trailer, kCopyBirthTime);
    return pwrite(descriptor, trailer.data(), trailer.size(),
                  has_trailer ? tail_offset : status.st_size) == std::ssize(trailer) &&
           fsync(descriptor) == 0;
  };
  if (!file || !write_trailer(fileno(file.get()))) {
    return MakeError(ErrorCode::kIo, "cannot mark a backup of {} as a copy: {}", path.string(),
                     std::generic_category().message(errno));
  }
  return {};
}

}  // namespace

Result<TracedFile> ReadTracedFile(const std::filesystem::path& path, size_t max_size) {
  return ReadBoundedFile(path, max_size).map([&](Bytes content) {
    if (!HasTrailer(content)) {
      return TracedFile{std::move(content)};
    }
    // Zero is from a file system without birth times.
    const uint64_t birth_time = ByteReader(ByteView(content).last(sizeof(uint64_t))).ReadU64();
    const bool is_copy = birth_time != 0 && birth_time != SumBirthTimes(path);
    content.resize(content.size() - kTrailerSize);
    return TracedFile{std::move(content), is_copy ? FileOrigin::kCopy : FileOrigin::kOriginal};
  });
}

Result<> WriteTracedFile(const std::filesystem::path& path, ByteView content) {
  const auto create_content = [&](const std::filesystem::path& temporary_path) {
    Bytes traced = CopyBytes(content);
    AppendTrailer(traced, SumBirthTimes(temporary_path));
    return traced;
  };
  const File previous = OpenForUpdate(path);
  return WriteDurableFile(path, create_content, ExistingFile::kReplace, FileOwner::kDirectoryOwner)
      .and_then([&] { return previous ? MarkInodeAsCopy(previous, path) : Result<>(); });
}

Result<> MarkFileAsCopy(const std::filesystem::path& path) {
  return MarkInodeAsCopy(OpenForUpdate(path), path);
}

bool HasPreservedModificationTime(const std::filesystem::path& path) {
  struct stat status = {};
  return stat(path.c_str(), &status) == 0 &&
         (status.st_mtim.tv_sec * std::nano::den) + status.st_mtim.tv_nsec <
             static_cast<int64_t>(std::max(GetBirthTime(path), GetBirthTime(path.parent_path())));
}

}  // namespace vantage
