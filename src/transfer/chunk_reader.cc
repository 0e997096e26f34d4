#include "transfer/chunk_reader.h"

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstring>
#include <fstream>

#include "base/units.h"
#include "transfer/chunker.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// Hashing a smaller file costs less than storing its hash.
constexpr uint64_t kMinCachedFileSize = uint64_t{16} << 10;
constexpr size_t kHashBufferSize = 4 * kMaxChunkSize;

// Part of each cache key: a power loss can keep a file's stamp and lose its data, and device
// numbers can change between boots.
const std::string& GetBootId() {
  static const std::string kBootId = [] {
    std::string boot_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
    return boot_id;
  }();
  return kBootId;
}

// A write within the resolution of the change time could leave it equal. The resolution is a
// scheduler tick of at most 10 ms, or 1 s on a file system that stores no nanoseconds.
bool IsRecentlyChanged(const struct stat& status) {
  const auto age =
      std::chrono::system_clock::now().time_since_epoch() -
      std::chrono::duration<double>(status.st_ctim.tv_sec + status.st_ctim.tv_nsec * 1e-9);
  return age < (status.st_ctim.tv_nsec == 0 ? 2000ms : 20ms);
}

// The kernel grants a read lease only if no process has the file open or mapped for writing, and
// only to the file's owner or to root.
bool ProveAbsenceOfWriters(const Descriptor& file) {
  // A writer that arrives during the lease raises a signal. SIGURG, unlike SIGIO, is ignored.
  return fcntl(file.Get(), F_SETSIG, SIGURG) == 0 && fcntl(file.Get(), F_SETLEASE, F_RDLCK) == 0 &&
         fcntl(file.Get(), F_SETLEASE, F_UNLCK) == 0;
}

// Completes the writes that have already set the change time. SEEK_DATA takes the inode's lock, so
// it waits for a running write(). Writeback write-protects each dirty mapped page, so the next
// store to it faults and sets the change time.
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
  reader.is_stamp_reliable_ = IsNativeFileSystem(file.Get()) && !IsRecentlyChanged(status) &&
                              (ProveAbsenceOfWriters(file) || FlushPendingWrites(file));
  if (reader.is_stamp_reliable_ && reader.stamp_.size >= kMinCachedFileSize &&
      !GetBootId().empty()) {
    reader.cache_ = cache;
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
  const auto read_through_cache = [this] {
    const std::string label = fmt::format("segment {} {} ", GetBootId(), offset_);
    return cache_
        ->FindOrComputeValue(ComputeSha256({AsBytes(label), stamp_.GetBytes()}),
                             [this] { return HashSegment().map(&Segment::Encode); })
        .and_then(Segment::Decode);
  };
  ASSIGN_OR_RETURN(Segment segment, cache_ != nullptr ? read_through_cache() : HashSegment());
  RETURN_IF_ERROR(CheckStamp(file_, stamp_, display_path_));
  offset_ += segment.GetSize();
  segment.ExtendFileDigest(digest_);
  return segment;
}

Result<Segment> ChunkReader::HashSegment() const {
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
