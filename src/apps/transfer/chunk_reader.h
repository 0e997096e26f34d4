#pragma once

#include <functional>
#include <string>

#include "file_system/file_system.h"
#include "transfer/content.h"
#include "transfer/transfer_cache.h"

namespace vantage::transfer {

// Lists the segments of a regular file. It reads the file, on several threads, only where the cache
// lacks them.
class ChunkReader {
 public:
  using Visitor = std::function<Result<>(uint64_t offset, const Segment& segment)>;

  // A write within the resolution of the change time could leave that time equal. The resolution is
  // a scheduler tick of at most 10 ms, or 1 s on a file system that stores no nanoseconds.
  static constexpr std::chrono::milliseconds kMinChangeAge{20};
  // Hashing a smaller file costs less than storing its hash.
  static constexpr uint64_t kMinCachedFileSize = uint64_t{64} << 10;

  // `file` must be open for reading only.
  static Result<ChunkReader> Open(FileSystem& file_system, FilePointer file, TransferCache& cache);

  std::string GetDisplayPath() const { return file_->GetDisplayPath(); }
  // The file's status when it was opened.
  const FileStatus& GetStatus() const { return status_; }
  // True if every write since Open() changes the file's status. Otherwise the cache is not used,
  // and only reading the file again shows whether it changed.
  bool IsStatusReliable() const { return is_status_reliable_; }

  // Makes the segments describe the disk during the command `command_id`, rather than the pages
  // that are cached now or the hashes of an earlier command. Damage to a disk changes no status.
  void RequireFreshHashes(std::string_view command_id);
  // Visits each segment in order, and returns the file's digest. Fails if the status has changed.
  Result<Sha256Digest> VisitSegments(const Visitor& visit);

 private:
  ChunkReader() = default;
  // A part is the unit of the cache: a fixed number of segments, or fewer at the file's end.
  Sha256Digest ComputeCacheKey(uint64_t part_offset) const;
  Result<Bytes> FindOrHashPart(uint64_t part_offset);
  Result<Bytes> HashPart(uint64_t part_offset);

  FilePointer file_;
  // Null if the file's hashes are not cached.
  TransferCache* cache_ = nullptr;
  // Part of each cache key.
  std::string cache_scope_;
  FileStatus status_;
  bool is_status_reliable_ = false;
  bool bypasses_cached_pages_ = false;
  bool has_evicted_pages_ = false;
};

// Returns the fields of `status` that change when a file is written or replaced.
std::string EncodeStamp(const FileStatus& status);
// Fills `buffer`. Fails with MakeChangedFileError() if the file ends before.
Result<> ReadExactly(const File& file, uint64_t offset, MutableByteView buffer);

// Error::file_error is kNotFound, because the expected content no longer exists.
tl::unexpected<Error> MakeChangedFileError(std::string_view display_path);

}  // namespace vantage::transfer
