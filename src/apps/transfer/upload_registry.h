#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <string>

#include "base/units.h"
#include "file_system/file_system.h"
#include "transfer/clock_offsets.h"

namespace vantage::transfer {

// What the running uploads of one process know of each other without the disk. Unless the clock is
// set, it only saves work: the locks and records on the disk give every guarantee, and cover other
// processes too.
class UploadRegistry {
 public:
  // Its destruction ends what the call has begun. The registry must outlive it.
  using Handle = std::shared_ptr<void>;

  static constexpr size_t kMaxTurnCount = 8;

  // If no turn in a directory ends for `turn_timeout`, its running ones no longer count.
  explicit UploadRegistry(Duration turn_timeout = 1s) : turn_timeout_(turn_timeout) {}

  // Call it while holding the lock of the transaction's directory, which has `directory_name`.
  // `destination_name` is the TransactionRecord::name.
  Handle AddUpload(const std::string& directory_name, const std::string& destination_name);
  // Erases the directories of the running uploads whose `destination_name` is unrelated.
  void EraseUnrelated(std::vector<DirectoryEntry>& children,
                      const std::function<bool(const std::string& name)>& is_unrelated) const;

  // Admits the uploads to `home` in order, and kMaxTurnCount at a time, so that no more of them
  // poll its lock or have a stage in it. Reports activity while it waits.
  Handle WaitForTurn(const FileStatus& home);

  ClockOffsetLog& GetClockOffsets() { return clock_offsets_; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Waiter {
    std::condition_variable granted;
    // Set with its turn.
    std::optional<uint64_t> generation;
  };
  struct TurnQueue {
    std::deque<Waiter*> waiters;
    // The turns of this `generation`.
    size_t running_count = 0;
    uint64_t generation = 0;
    // Of all generations, with the waiters.
    size_t user_count = 0;
    Clock::time_point progress_time;
  };

  // Requires `queues_mutex_`.
  void GrantTurns(TurnQueue& queue) const;

  const Duration turn_timeout_;
  ClockOffsetLog clock_offsets_;
  mutable std::shared_mutex names_mutex_;
  // A retry can open an upload whose stalled thread still has it.
  std::multimap<std::string, std::string> destination_names_;
  std::mutex queues_mutex_;
  // By device and inode.
  std::map<std::pair<uint64_t, uint64_t>, TurnQueue> queues_;
};

}  // namespace vantage::transfer
