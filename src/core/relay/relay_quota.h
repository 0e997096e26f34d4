#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/counters.h"
#include "base/state_store.h"
#include "base/timer.h"

namespace vantage {

// Counts the bytes relayed, and served to peers, in the current calendar month (UTC), across
// restarts.
class RelayQuota {
 public:
  RelayQuota(Runtime& runtime, StateStore& state_store, const NodeCounters& counters);

  void SetLimit(std::optional<uint64_t> limit) { limit_ = limit; }
  void AddServedBytes(uint64_t byte_count) { served_bytes_ += byte_count; }
  uint64_t GetUsedBytes() const { return GetTotalBytes() - months_.back().start_bytes; }
  // Also true under any limit if the saved count is unreadable.
  bool IsExhausted() const { return limit_ && (is_usage_unknown_ || GetUsedBytes() >= *limit_); }

  // Starts a new month if one has begun, and saves the count if it has grown by 1% of the limit,
  // which is therefore the most that a crash can forget. Call every few seconds.
  void Update();
  void Save();

 private:
  // A month that the clock has shown. If the clock returns to it, so does its count.
  struct Month {
    // The latest time that the clock showed in it.
    WallTime last_time;
    // GetTotalBytes() at its start.
    uint64_t start_bytes = 0;
  };

  uint64_t GetProcessBytes() const { return counters_.relayed_bytes + served_bytes_; }
  uint64_t GetTotalBytes() const { return saved_bytes_ + GetProcessBytes() - counted_bytes_; }
  // Returns true if the clock shows another month than before.
  bool SelectMonth();
  Result<> ParseUsage(ByteView saved);
  void StoreUsage();

  Runtime& runtime_;
  StateStore& state_store_;
  const NodeCounters& counters_;
  std::optional<uint64_t> limit_;
  // The current one is last.
  std::vector<Month> months_;
  // The total of all months when GetProcessBytes() was `counted_bytes_`.
  uint64_t saved_bytes_ = 0;
  uint64_t counted_bytes_ = 0;
  uint64_t served_bytes_ = 0;
  bool is_month_unsaved_ = false;
  // Last, because its initializer loads the other members.
  bool is_usage_unknown_;
};

}  // namespace vantage
