#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ring_queue.h"
#include "base/units.h"

namespace vantage {

// The streams of an opener for which no large packet is known to have passed the route.
class UnverifiedStreams {
 public:
  struct Entry {
    uint64_t stream_id = 0;
    Instant open_time;
  };

  // A small stream may leave before one that was opened earlier, so the order is restored here.
  void Add(const Entry& entry) {
    PushGrowing(entries_, entry);
    const auto last = entries_.end() - 1;
    std::rotate(
        std::ranges::upper_bound(entries_.begin(), last, entry.open_time, {}, &Entry::open_time),
        last, entries_.end());
  }

  // A large packet of a stream also verifies those with lower IDs, at the next RemoveVerified().
  void HandleLargePacket(uint64_t stream_id) {
    last_verified_id_ = std::max(last_verified_id_, stream_id);
  }

  // Removes the oldest entries as long as they are verified, were opened at or before `opened_by`,
  // or have an ID for which `is_in_use` returns false.
  void RemoveVerified(Instant opened_by, const auto& is_in_use) {
    for (; !entries_.empty(); entries_.pop_front()) {
      const auto [stream_id, open_time] = entries_.front();
      if (open_time > opened_by && stream_id > last_verified_id_ && is_in_use(stream_id)) {
        break;
      }
    }
    ShrinkIfSparse(entries_);
  }

  void RemoveOldest() { entries_.pop_front(); }

  // Has an `open_time` of kDistantFuture if there is no entry.
  Entry GetOldest() const {
    return entries_.empty() ? Entry{.open_time = kDistantFuture} : entries_.front();
  }

 private:
  // In order of `open_time`.
  RingQueue<Entry> entries_;
  uint64_t last_verified_id_ = 0;
};

}  // namespace vantage
