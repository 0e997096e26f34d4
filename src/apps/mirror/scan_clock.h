#pragma once

#include <filesystem>
#include <mutex>

#include "mirror/source_state.h"

namespace vantage::transfer {

// Issues the scan times of one share, so that those of all its paths and lists of patterns have one
// order. Each process begins an epoch, and stores how far it has got. A clock that returns from a
// backup or a snapshot thus lacks the scan times that it has issued since. They count from 1970.
class ScanClock {
 public:
  // Reads the file at `path`, and writes it if it is missing, damaged or a copy.
  explicit ScanClock(std::filesystem::path path);
  ~ScanClock() { RetryFailedStore(); }

  // Returns `wall_time_ns`, or a later time that follows all others of this process. A forward step
  // of that clock against `now` begins an epoch too, because a snapshot of the memory may have been
  // resumed.
  uint64_t ReserveTime(uint64_t wall_time_ns, Instant now);
  // Call it before a publication with `time_ns` is announced.
  void CommitTime(uint64_t time_ns);
  // Writes the file again if the last attempt has failed.
  void RetryFailedStore();
  // The latest committed time. A walk that starts after this call sees a state at least as recent.
  uint64_t GetCommittedTime() const;

  // Sets the scan time of `publication`, which this process has issued, and its epochs.
  void SetScanTime(uint64_t time_ns, Publication& publication) const;
  // When this process opened the clock.
  uint64_t GetStartTime() const { return start_time_ns_; }
  // When the file was last found to be a copy, or zero.
  uint64_t GetRestoreTime() const { return restore_time_ns_; }

 private:
  void StoreState();

  const std::filesystem::path path_;
  const uint64_t start_time_ns_ = ReadWallClockNs();
  uint64_t restore_time_ns_ = 0;
  mutable std::mutex mutex_;
  uint64_t epoch_id_;
  std::vector<Epoch> earlier_epochs_;
  // Those of them that this process has ended, oldest first.
  std::vector<Epoch> own_epochs_;
  // Of the wall clock against the monotonic one, at the last reservation.
  std::optional<Duration> wall_clock_lead_;
  uint64_t committed_time_ns_ = 0;
  uint64_t reserved_time_ns_ = 0;
  bool has_store_failed_ = false;
};

}  // namespace vantage::transfer
