#pragma once

#include <string>

#include "transfer/file_system.h"
#include "transfer/messages.h"
#include "transfer/transfer_cache.h"

namespace vantage::transfer {

// Lists the content-defined chunks of a regular file, one segment at a time. It reads the file only
// for the segments that the cache lacks.
class ChunkReader {
 public:
  // `cache` may be null. `file` must be open for reading only.
  static Result<ChunkReader> Open(Descriptor file, std::string display_path, TransferCache* cache);
  static Result<ChunkReader> Open(const Directory& directory, const std::string& path,
                                  TransferCache* cache);

  // The file's stamp when it was opened.
  const FileStamp& GetStamp() const { return stamp_; }
  // True if every write since Open() changes the file's stamp. Otherwise the cache is not used, and
  // only reading the file again shows whether it changed.
  bool IsStampReliable() const { return is_stamp_reliable_; }
  const Descriptor& GetFile() const { return file_; }

  // The total size and the file digest of the segments read so far.
  uint64_t GetOffset() const { return offset_; }
  const Sha256Digest& GetDigest() const { return digest_; }
  bool IsFinished() const { return offset_ == stamp_.size; }

  // Makes the segments describe the disk during the command `command_id`, rather than the pages
  // that are cached now or the hashes of an earlier command. Damage to a disk changes no stamp.
  void RequireFreshHashes(std::string_view command_id) {
    bypasses_cached_pages_ = true;
    cache_scope_.append(" ").append(command_id);
  }
  // Requires !IsFinished(). Fails if the file's stamp has changed.
  Result<Segment> ReadSegment();

 private:
  ChunkReader() = default;
  Result<Segment> HashSegment();

  Descriptor file_;
  std::string display_path_;
  TransferCache* cache_ = nullptr;
  // Part of each cache key.
  std::string cache_scope_;
  FileStamp stamp_;
  bool is_stamp_reliable_ = false;
  bool is_synced_ = false;
  bool bypasses_cached_pages_ = false;
  bool has_evicted_pages_ = false;
  uint64_t offset_ = 0;
  Sha256Digest digest_{};
};

// Fails unless `file` has `expected_stamp`.
Result<> CheckStamp(const Descriptor& file, const FileStamp& expected_stamp,
                    std::string_view display_path);

}  // namespace vantage::transfer
