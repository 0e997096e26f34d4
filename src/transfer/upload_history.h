#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/bytes.h"
#include "base/error.h"
#include "base/units.h"

namespace vantage::transfer {

// For each path, the start time of the latest upload that was allowed to write there. Times are
// readings of ReadMonotonicClock(), so they and the file are valid until the next boot, and the
// file needs no sync. Paths end with "/". Not thread-safe.
class UploadHistory {
 public:
  // Performs no I/O.
  explicit UploadHistory(std::filesystem::path file_path);

  // Call it once, before the other methods.
  void LoadRecords();
  void AddRecord(const std::string& path, Instant start_time);
  // No upload at, above or below `path` that started after the returned time has written anything.
  Instant GetLatestStartTime(const std::string& path) const;

 private:
  // Evicts the older half of the records.
  void EvictRecords();
  Result<> AppendToFile(ByteView record) const;
  void RewriteFile();

  const std::filesystem::path file_path_;
  // The record of "/" stands for the uploads that were evicted or are unknown.
  std::map<std::string, Instant> start_times_;
  // Of the encoded records, including those that a later one has replaced.
  size_t content_size_ = 0;
  bool is_file_complete_ = false;
};

}  // namespace vantage::transfer
