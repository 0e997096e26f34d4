#include "transfer/chunk_reader.h"

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <cstring>

#include "base/units.h"
#include "transfer/chunker.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// Hashing a smaller file costs less than storing its hash.
constexpr uint64_t kMinCachedFileSize = uint64_t{16} << 10;
constexpr size_t kHashBufferSize = 4 * kMaxChunkSize;
// An O_DIRECT write sets the change time when it starts, and only a lease shows that it has ended.
// Without one, the stamp counts from the first age, and the hashes are renewed at the second.
constexpr Duration kMinAgeWithoutLease = 60s;
constexpr Duration kFinalAgeWithoutLease = 1h;

// Another disk, or this one after it has lost writes, can have the same device and stamps.
uint64_t GetMountId(const Descriptor& file) {
  // STATX_MNT_ID_UNIQUE. Linux before 6.8 returns an ID that a later mount may reuse.
  constexpr unsigned kUniqueMountIdMask = 0x4000;
  struct statx status{};
  statx(file.Get(), "", AT_EMPTY_PATH, kUniqueMountIdMask, &status);
  return status.stx_mnt_id;
}

std::chrono::duration<double> GetChangeAge(const struct stat& status) {
  return std::chrono::system_clock::now().time_since_epoch() -
         std::chrono::duration<double>(status.st_ctim.tv_sec + status.st_ctim.tv_nsec * 1e-9);
}

// A write within the resolution of the change time could leave it equal. The resolution is a
// scheduler tick of at most 10 ms, or 1 s on a file system that stores no nanoseconds.
bool IsRecentlyChanged(const struct stat& status) {
  return GetChangeAge(status) < (status.st_ctim.tv_nsec == 0 ? 2000ms : 20ms);
}

// Completes the buffered writes that have already set the change time. SEEK_DATA takes the inode's
// lock, so it waits for a running write(). Writeback write-protects each dirty mapped page, so the
// next store to it faults and sets the change time.
bool FlushPendingWrites(const Descriptor& file) {
  return (lseek(file.Get(), 0, SEEK_DATA) >= 0 || errno == ENXIO) &&
         sync_file_range(file.Get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0;
}

}  // namespace

Result<ChunkReader> ChunkReader::Open(Descriptor file, std::string display_path,
                                      TransferCache* cache) {
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(file.Get(), display_path));
  if (!S_ISREG(status.st_mode)) {
    return MakeChangedFileError(display_path);
  }
  ChunkReader reader;
  reader.stamp_ = FileStamp::FromStatus(status);
  if (IsNativeFileSystem(file.Get()) && !IsRecentlyChanged(status)) {
    const WriterPresence writers = DetectWriters(file);
    const auto age = GetChangeAge(status);
    reader.is_stamp_reliable_ = writers == WriterPresence::kAbsent ||
                                (FlushPendingWrites(file) && writers == WriterPresence::kUnknown &&
                                 age >= kMinAgeWithoutLease);
    if (reader.is_stamp_reliable_ && reader.stamp_.size >= kMinCachedFileSize &&
        !GetBootId().empty()) {
      const bool is_final = writers == WriterPresence::kAbsent || age >= kFinalAgeWithoutLease;
      reader.cache_ = cache;
      reader.cache_scope_ = fmt::format("{} {} {}", GetBootId(), GetMountId(file), is_final);
    }
  }
  reader.file_ = std::move(file);
  reader.display_path_ = std::move(display_path);
  return reader;
}

Result<ChunkReader> ChunkReader::Open(const Directory& directory, const std::string& path,
                                      TransferCache* cache) {
  ASSIGN_OR_RETURN(Descriptor file, directory.OpenFile(path, O_RDONLY));
  return Open(std::move(file), directory.GetDisplayPath(path), cache);
}

Result<Segment> ChunkReader::ReadSegment() {
  bool has_sync_failed = false;
  // A cached hash outlives the pages, so it must describe the disk.
  const auto hash_durable_segment = [&]() -> Result<Bytes> {
    if (!is_synced_ && fdatasync(file_.Get()) != 0) {
      has_sync_failed = true;
      return MakeFileError("sync", display_path_);
    }
    is_synced_ = true;
    bypasses_cached_pages_ = true;
    return HashSegment().map(&Segment::Encode);
  };
  const auto read_through_cache = [&] {
    const std::string label = fmt::format("segment {} {} ", cache_scope_, offset_);
    return cache_
        ->FindOrComputeValue(ComputeSha256({AsBytes(label), stamp_.GetBytes()}),
                             hash_durable_segment)
        .and_then(Segment::Decode);
  };
  Result<Segment> result = cache_ != nullptr ? read_through_cache() : HashSegment();
  // A source stays readable on a file system that an error has made read-only.
  if (has_sync_failed && !bypasses_cached_pages_) {
    cache_ = nullptr;
    result = HashSegment();
  }
  ASSIGN_OR_RETURN(Segment segment, std::move(result));
  RETURN_IF_ERROR(CheckStamp(file_, stamp_, display_path_));
  offset_ += segment.GetSize();
  segment.ExtendFileDigest(digest_);
  return segment;
}

Result<Segment> ChunkReader::HashSegment() {
  if (bypasses_cached_pages_ && !has_evicted_pages_) {
    RETURN_IF_ERROR(EvictCachedPages(file_, display_path_));
    has_evicted_pages_ = true;
  }
  const size_t buffer_size = std::min<uint64_t>(kHashBufferSize, stamp_.size - offset_);
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(buffer_size);
  MutableByteView unhashed(buffer.get(), 0);
  uint64_t read_offset = offset_;
  Segment segment;
  do {
    const size_t read_size =
        std::min<uint64_t>(kMaxChunkSize - unhashed.size(), stamp_.size - read_offset);
    if (unhashed.data() - buffer.get() + unhashed.size() + read_size > buffer_size) {
      std::memmove(buffer.get(), unhashed.data(), unhashed.size());
      unhashed = {buffer.get(), unhashed.size()};
    }
    unhashed = {unhashed.data(), unhashed.size() + read_size};
    RETURN_IF_ERROR(ReadFileRange(file_, read_offset, unhashed.last(read_size), display_path_));
    read_offset += read_size;
    const size_t chunk_size = FindContentBoundary(unhashed, kMinChunkSize);
    segment.chunks.push_back(Chunk::FromContent(unhashed.first(chunk_size)));
    unhashed = unhashed.subspan(chunk_size);
  } while (segment.chunks.size() < kMaxSegmentChunkCount &&
           (!unhashed.empty() || read_offset < stamp_.size));
  return segment;
}

Result<> CheckStamp(const Descriptor& file, const FileStamp& expected_stamp,
                    std::string_view display_path) {
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(file.Get(), display_path));
  return FileStamp::FromStatus(status) == expected_stamp ? Result<>()
                                                         : MakeChangedFileError(display_path);
}

}  // namespace vantage::transfer
