#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/units.h"

namespace vantage {

// The source ports of the latest short connections to one target. The end that closes first keeps
// its port in TIME_WAIT, which limits a host to a few hundred connections a second. Linux lets a
// socket that names its port take it over, whatever net.ipv4.tcp_tw_reuse says, if TCP timestamps
// make that safe.
class RecentPorts {
 public:
  // connect() slows down once half of the 28,000 ephemeral ports are used.
  static constexpr size_t kMinCount = 4096;
  static constexpr Duration kTimeWaitDuration = 60s;

  // Call it at most once for each call of TakePort(), which bounds the size.
  void AddPort(Instant now, uint16_t port) { entries_.push_back({now, port}); }

  // Removes the oldest port. Returns nothing at rates at which the kernel's own choice works.
  std::optional<uint16_t> TakePort(Instant now) {
    while (!entries_.empty() && now - entries_.front().time >= kTimeWaitDuration) {
      entries_.pop_front();
    }
    if (entries_.size() < kMinCount) {
      return std::nullopt;
    }
    const uint16_t port = entries_.front().port;
    entries_.pop_front();
    return port;
  }

 private:
  struct Entry {
    Instant time;
    uint16_t port = 0;
  };

  std::deque<Entry> entries_;
};

}  // namespace vantage
