#pragma once

#include <filesystem>
#include <mutex>

namespace vantage::transfer {

// Issues the scan times of one share, so that those of all its paths and lists of patterns have one
// order. It is stored, and detects that it has been restored from a backup. The times count from
// 1970.
class ScanClock {
 public:
  // Reads the file at `path`, and writes it if it is missing, damaged or a copy.
  explicit ScanClock(std::filesystem::path path);

  // Returns a time after all reserved and committed ones. It does not follow the wall clock, so an
  // undetected restore, as of a disk image, does not make an unchanged state recent.
  uint64_t ReserveTime();
  // Call it before a publication with `time_ns` is announced.
  void CommitTime(uint64_t time_ns);
  // The latest committed time. A walk that starts after this call sees a state at least as recent.
  uint64_t GetCommittedTime() const;
  // When the last restore was detected, or zero. Every reserved time is later.
  uint64_t GetRestoreTime() const { return restore_time_ns_; }
  // The committed time that the last restore has brought back, or zero if that is unknown.
  uint64_t GetBackupTime() const { return backup_time_ns_; }

 private:
  void StoreTimes() const;

  const std::filesystem::path path_;
  uint64_t restore_time_ns_ = 0;
  uint64_t backup_time_ns_ = 0;
  mutable std::mutex mutex_;
  uint64_t committed_time_ns_ = 0;
  uint64_t reserved_time_ns_ = 0;
};

}  // namespace vantage::transfer
