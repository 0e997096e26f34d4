#include "io/copy_detection.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <memory>
#include <optional>
#include <ratio>
#include <system_error>

#include "wire/byte_io.h"

namespace vantage {
namespace {

using File = std::unique_ptr<FILE, int (*)(FILE*)>;

// The trailer is this marker and a result of SumBirthTimes().
constexpr std::string_view kTrailerMarker = "vtgbirth";
constexpr size_t kTrailerSize = kTrailerMarker.size() + sizeof(uint64_t);
// Marks a replaced file without a trailer, whose content release 0.2.0 must still read.
constexpr mode_t kReplacedModeBit = S_ISVTX;

// The next marker exists from the start of a write until its file is in place.
struct MarkerPaths {
  explicit MarkerPaths(const std::filesystem::path& path)
      : current(path.parent_path() / ("." + path.filename().string() + ".generation")),
        next(current.string() + "-next") {}

  std::filesystem::path current;
  std::filesystem::path next;
};

// The directory's time exposes a file that was linked or moved into another directory.
uint64_t SumBirthTimes(const std::filesystem::path& path, const std::filesystem::path& marker) {
  return GetBirthTime(path) + GetBirthTime(path.parent_path()) + GetBirthTime(marker);
}

std::optional<uint64_t> ParseTrailer(ByteView content) {
  if (content.size() < kTrailerSize ||
      !AsText(content.last(kTrailerSize)).starts_with(kTrailerMarker)) {
    return std::nullopt;
  }
  return ByteReader(content.last(sizeof(uint64_t))).ReadU64();
}

File OpenForReading(const std::filesystem::path& path) {
  return {std::fopen(path.c_str(), "re"), std::fclose};
}

std::optional<uint64_t> ReadTrailer(const File& file) {
  Bytes tail(kTrailerSize);
  const bool is_read = file && std::fseek(file.get(), -std::ssize(tail), SEEK_END) == 0 &&
                       std::fread(tail.data(), tail.size(), 1, file.get()) == 1;
  return is_read ? ParseTrailer(tail) : std::nullopt;
}

// A backup made of hard links shares the inode, and its restore may delete the marker. A file
// system that lacks the mode bit must not fail the write.
void MarkReplacedInode(const File& file) {
  struct stat status = {};
  if (file && fstat(fileno(file.get()), &status) == 0 && status.st_nlink > 0 &&
      fchmod(fileno(file.get()), (status.st_mode & ALLPERMS) | kReplacedModeBit) == 0) {
    fsync(fileno(file.get()));
  }
}

bool IsReplacedInode(const std::filesystem::path& path) {
  struct stat status = {};
  return stat(path.c_str(), &status) == 0 && (status.st_mode & kReplacedModeBit) != 0;
}

Result<> AdvanceMarker(const MarkerPaths& markers) {
  std::error_code error;
  std::filesystem::rename(markers.next, markers.current, error);
  if (error) {
    return MakeError(ErrorCode::kIo, "cannot replace {}: {}", markers.current.string(),
                     error.message());
  }
  return {};
}

}  // namespace

Result<TracedFile> ReadTracedFile(const std::filesystem::path& path, size_t max_size) {
  return ReadBoundedFile(path, max_size).map([&](Bytes content) {
    const MarkerPaths markers(path);
    const std::optional<uint64_t> sum = ParseTrailer(content);
    if (!sum) {
      const bool is_copy = IsExistingPath(markers.current) || IsReplacedInode(path);
      return TracedFile{std::move(content), is_copy ? FileOrigin::kCopy : FileOrigin::kUnknown};
    }
    // Zero is from a file system without birth times.
    const bool is_copy = *sum != 0 && *sum != SumBirthTimes(path, markers.current) &&
                         *sum != SumBirthTimes(path, markers.next);
    content.resize(content.size() - kTrailerSize);
    return TracedFile{std::move(content), is_copy ? FileOrigin::kCopy : FileOrigin::kOriginal,
                      /*has_trailer=*/true};
  });
}

Result<> WriteTracedFile(const std::filesystem::path& path, ByteView content) {
  const MarkerPaths markers(path);
  const auto create_content = [&](const std::filesystem::path& temporary_path) {
    Bytes traced = CopyBytes(content);
    ByteWriter writer(traced);
    writer.WriteBytes(AsBytes(kTrailerMarker));
    writer.WriteU64(SumBirthTimes(temporary_path, markers.next));
    return traced;
  };
  const File previous = OpenForReading(path);
  const std::optional<uint64_t> previous_sum = ReadTrailer(previous);
  const bool was_interrupted =
      IsExistingPath(markers.next) && previous_sum == SumBirthTimes(path, markers.next);
  return (was_interrupted ? AdvanceMarker(markers) : Result<>())
      .and_then([&] { return CreatePrivateDirectory(markers.next, FileOwner::kDirectoryOwner); })
      .and_then([&] {
        return WriteDurableFile(path, create_content, ExistingFile::kReplace,
                                FileOwner::kDirectoryOwner);
      })
      .and_then([&] {
        if (!previous_sum) {
          MarkReplacedInode(previous);
        }
        return AdvanceMarker(markers);
      });
}

Result<> MarkFileAsCopy(const std::filesystem::path& path) {
  return CreatePrivateDirectory(MarkerPaths(path).current, FileOwner::kDirectoryOwner);
}

void ResetFileOrigin(const std::filesystem::path& path) {
  if (const File file = OpenForReading(path); file && !ReadTrailer(file)) {
    rmdir(MarkerPaths(path).current.c_str());
  }
}

bool HasPreservedModificationTime(const std::filesystem::path& path) {
  struct stat status = {};
  return stat(path.c_str(), &status) == 0 &&
         (status.st_mtim.tv_sec * std::nano::den) + status.st_mtim.tv_nsec <
             static_cast<int64_t>(std::max(GetBirthTime(path), GetBirthTime(path.parent_path())));
}

}  // namespace vantage
