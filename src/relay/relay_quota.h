#pragma once

#include <cstdint>
#include <optional>

#include "base/counters.h"
#include "base/state_store.h"
#include "base/timer.h"

namespace vantage {

// Counts the bytes relayed in the current calendar month (UTC), across restarts.
class RelayQuota {
 public:
  RelayQuota(Runtime& runtime, StateStore& state_store, const NodeCounters& counters);

  void SetLimit(std::optional<uint64_t> limit) { limit_ = limit; }
  uint64_t GetUsedBytes() const { return used_bytes_ + counters_.relayed_bytes - counted_bytes_; }
  // Also true under any limit if the saved count is unreadable.
  bool IsExhausted() const { return limit_ && (is_usage_unknown_ || GetUsedBytes() >= *limit_); }

  // Starts a new month if one has begun, and saves the count if it has grown by 1% of the limit,
  // which is therefore the most that a crash can forget. Call every few seconds.
  void Update();
  void Save();

 private:
  Result<> ParseUsage(ByteView saved);

  Runtime& runtime_;
  StateStore& state_store_;
  const NodeCounters& counters_;
  std::optional<uint64_t> limit_;
  // In months since January of year 0: the month that is counted, and the last that the clock
  // showed.
  uint64_t month_;
  uint64_t clock_month_;
  // The month's total when `counters_.relayed_bytes` was `counted_bytes_`.
  uint64_t used_bytes_ = 0;
  uint64_t counted_bytes_ = 0;
  // Last, because its initializer loads the other members.
  bool is_usage_unknown_;
};

}  // namespace vantage
