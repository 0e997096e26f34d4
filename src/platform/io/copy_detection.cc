#include "io/copy_detection.h"

#include <algorithm>
#include <cstdio>
#include <optional>
#include <system_error>
#include <utility>

#include "io/file_primitives.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

// The trailer is this marker and a result of SumInodeStamps().
constexpr std::string_view kTrailerMarker = "vtgbirth";
constexpr size_t kTrailerSize = kTrailerMarker.size() + sizeof(uint64_t);

// The next marker exists from the start of a write until its file is in place.
struct MarkerPaths {
  explicit MarkerPaths(const std::filesystem::path& path)
      : current(path.parent_path() / ("." + path.filename().string() + ".generation")),
        next(current.string() + "-next") {}

  std::filesystem::path current;
  std::filesystem::path next;
};

// The directory's stamp exposes a file that was linked or moved into another directory.
uint64_t SumInodeStamps(const std::filesystem::path& path, const std::filesystem::path& marker) {
  return GetInodeStamp(path) + GetInodeStamp(path.parent_path()) + GetInodeStamp(marker);
}

std::optional<uint64_t> ParseTrailer(ByteView content) {
  if (content.size() < kTrailerSize ||
      !AsText(content.last(kTrailerSize)).starts_with(kTrailerMarker)) {
    return std::nullopt;
  }
  return ByteReader(content.last(sizeof(uint64_t))).ReadU64();
}

std::optional<uint64_t> ReadTrailer(const StdioFile& file) {
  Bytes tail(kTrailerSize);
  const bool is_read = file && std::fseek(file.get(), -std::ssize(tail), SEEK_END) == 0 &&
                       std::fread(tail.data(), tail.size(), 1, file.get()) == 1;
  return is_read ? ParseTrailer(tail) : std::nullopt;
}

Result<> AdvanceMarker(const MarkerPaths& markers) {
  return ReplaceEmptyDirectory(markers.next, markers.current);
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
    const bool is_copy = *sum != 0 && *sum != SumInodeStamps(path, markers.current) &&
                         *sum != SumInodeStamps(path, markers.next);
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
    writer.WriteU64(SumInodeStamps(temporary_path, markers.next));
    return traced;
  };
  const auto replace = [&] {
    return WriteDurableFile(path, create_content, ExistingFile::kReplace,
                            FileOwner::kDirectoryOwner);
  };
  const std::optional<uint64_t> previous_sum = ReadTrailer(OpenForReading(path));
  const bool was_interrupted =
      IsExistingPath(markers.next) && previous_sum == SumInodeStamps(path, markers.next);
  return (was_interrupted ? AdvanceMarker(markers) : Result<>())
      .and_then([&] { return CreatePrivateDirectory(markers.next, FileOwner::kDirectoryOwner); })
      .and_then([&] { return previous_sum ? replace() : ReplaceAndMarkInode(path, replace); })
      .and_then([&] { return AdvanceMarker(markers); });
}

Result<> MarkFileAsCopy(const std::filesystem::path& path) {
  return CreatePrivateDirectory(MarkerPaths(path).current, FileOwner::kDirectoryOwner);
}

void ResetFileOrigin(const std::filesystem::path& path) {
  if (const StdioFile file = OpenForReading(path); file && !ReadTrailer(file)) {
    std::error_code ignored;
    std::filesystem::remove(MarkerPaths(path).current, ignored);
  }
}

bool HasPreservedModificationTime(const std::filesystem::path& path) {
  const std::optional<int64_t> time = GetModificationTime(path);
  return time &&
         std::cmp_less(*time, std::max(GetBirthTime(path), GetBirthTime(path.parent_path())));
}

}  // namespace vantage
