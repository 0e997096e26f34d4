#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace vantage {

// What a sender has received from the network and not yet offset by being idle: bytes, and the time
// for which it was backlogged. Both keep growing only while the network limits the sender, whatever
// its rate.
class AttainedService {
 public:
  // The busy time saturates here, which bounds the idle time that clears it.
  static constexpr Duration kMaxBusyTime = 6s;

  void Add(uint64_t byte_count, Duration busy_time) {
    byte_count_ = static_cast<uint32_t>(std::min(byte_count_ + byte_count, kMaxByteCount));
    SetBusyTime(GetBusyTime() + busy_time);
  }
  // Removes `offset_time` of the busy time, and the same fraction of the bytes.
  void Decay(Duration offset_time) {
    const Duration busy_time = std::max(GetBusyTime(), kMaxRate.GetTransferTime(byte_count_));
    if (offset_time >= busy_time) {
      *this = {};
      return;
    }
    const Duration remaining_time = busy_time - offset_time;
    byte_count_ =
        static_cast<uint32_t>(byte_count_ * (ToSeconds(remaining_time) / ToSeconds(busy_time)));
    SetBusyTime(remaining_time);
  }

  uint64_t GetByteCount() const { return byte_count_; }
  Duration GetBusyTime() const { return busy_tick_count_ * kTick; }

 private:
  // Every stream has this state, so it is compact.
  static constexpr Duration kTick = 2ns;
  static constexpr uint64_t kMaxByteCount = uint64_t{128} << 20;
  // Sending counts as no faster than this. A transfer that the CPU limits never waits for the
  // network, and would otherwise look idle.
  static constexpr Bandwidth kMaxRate = Bandwidth::FromMbps(250);

  void SetBusyTime(Duration busy_time) {
    busy_tick_count_ = static_cast<uint32_t>(std::min(busy_time, kMaxBusyTime) / kTick);
  }

  uint32_t byte_count_ = 0;
  uint32_t busy_tick_count_ = 0;
};

}  // namespace vantage
