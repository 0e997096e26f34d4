#pragma once

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/units.h"

namespace vantage::transfer {

// Paces the bytes that one thread reads or writes.
class RateLimiter {
 public:
  explicit RateLimiter(Bandwidth rate) : rate_(rate) {}

  Bandwidth GetRate() const { return rate_; }
  // The most that one call should move, so that the peer and a cancellation never wait long.
  size_t GetMaxBurstSize() const { return static_cast<size_t>(rate_.GetBytesIn(kBurstTime)) + 1; }
  // Sleeps until `byte_count` is paid for. An idle period earns at most one burst.
  void Consume(size_t byte_count) {
    paid_time_ = std::max(paid_time_, Clock::now() - kBurstTime) +
                 rate_.GetTransferTime(static_cast<double>(byte_count));
    std::this_thread::sleep_until(paid_time_);
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr Duration kBurstTime = 50ms;

  Bandwidth rate_;
  Clock::time_point paid_time_ = Clock::now();
};

}  // namespace vantage::transfer
