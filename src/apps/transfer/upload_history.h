#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "base/units.h"
#include "transfer/path_set.h"

namespace vantage::transfer {

// Call it before replacing or deleting a file of the uploads' order. A backup made of hard links
// shares its inode, and would pass for the original.
void InvalidateLinkedBackups(const std::filesystem::path& path);

// For each path, the start times of the latest upload and download that were allowed to write
// there. Times are readings of ReadMonotonicClock(), so they and the file are valid until the next
// boot, and the file needs no sync. Paths start and end with "/". Not thread-safe.
class UploadHistory {
 public:
  // Performs no I/O.
  UploadHistory(std::filesystem::path file_path, std::filesystem::path generation_path);

  // Call it once, before the other methods. Returns true if the file is that of the latest
  // generation. Otherwise any path counts as written until this object's creation.
  bool LoadRecords();
  // Makes LoadRecords() reject every earlier state of the file, as in a snapshot of its disk.
  void AdvanceGeneration();
  // True, once, after an append has found that the file was rolled back beneath this process.
  bool TakeRollbackFlag() { return std::exchange(has_seen_rollback_, false); }
  void AddRecord(const std::string& path, Instant start_time);
  // No upload at, above or below `path` that started after the returned time has written anything.
  Instant GetLatestStartTime(const std::string& path) const;
  Instant GetLatestUploadTime(const PathSet& paths) const;
  // These two are the same for downloads.
  void AddDownloadRecord(const std::string& path, Instant start_time);
  Instant GetLatestDownloadTime(const PathSet& paths) const;
  // Covers only the recorded downloads at or below `paths`.
  Instant GetLatestInnerDownloadTime(const PathSet& paths) const;
  // Transfers that started up to this time may have no record.
  Instant GetUnknownTime() const;
  // Returns the `time` of the first call for `upload_id`, unless this is that call or its record is
  // lost.
  std::optional<Instant> RecordArrival(ByteView upload_id, Instant time);
  // Fails if the file lacks records and cannot be deleted, so that the next daemon would trust it.
  Result<> EnsureFileIsNotStale();
  // Fails if EnsureFileIsNotStale() would after another record, because the file is read-only.
  Result<> EnsureFileIsWritable();

 private:
  Instant GetLatestDescendantTime(const std::string& path) const;
  Instant GetLatestTime(const std::string& key_prefix, const PathSet& paths) const;
  // Evicts the older half of the records.
  void EvictRecords();
  Result<> AppendToFile(ByteView record);
  void RewriteFile();

  const std::filesystem::path file_path_;
  const std::filesystem::path generation_path_;
  // A key is an upload's path, or has a prefix. The record of "/" stands for the transfers that
  // were evicted or are unknown.
  std::map<std::string, Instant> start_times_;
  // Of the encoded records, including those that a later one has replaced.
  size_t content_size_ = 0;
  size_t file_size_ = 0;
  bool is_file_complete_ = false;
  bool has_seen_rollback_ = false;
  bool has_generation_write_failed_ = false;
};

}  // namespace vantage::transfer
