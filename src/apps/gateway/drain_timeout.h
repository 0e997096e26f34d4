#pragma once

#include <cstddef>
#include <utility>

#include "base/units.h"

namespace vantage {

// Decides when a socket whose input is discarded stops waiting for its application to take the
// output. TCP shows a slow reader's progress only when its window reopens, which can take minutes,
// so no time limit applies to an application that only reads.
class DrainTimeout {
 public:
  // An application that is blocked in a write reads no reply, so input is discarded up to this
  // size.
  static constexpr size_t kMaxDiscardSize = size_t{64} << 20;
  static constexpr Duration kTimeout = 60s;

  explicit DrainTimeout(Instant now) : last_progress_time_(now) {}

  void RecordDiscard(Instant now, size_t size) {
    discarded_size_ += size;
    last_input_time_ = size > 0 ? now : last_input_time_;
  }
  void RecordProgress(Instant now) { last_progress_time_ = now; }
  void RecordUnacknowledgedSize(Instant now, size_t size) {
    if (std::exchange(unacknowledged_size_, size) != size) {
      RecordProgress(now);
    }
  }
  size_t GetDiscardedSize() const { return discarded_size_; }

  // An application that still writes after kTimeout must learn that its input is lost.
  bool HasExpired(Instant now) const {
    const Instant deadline = last_progress_time_ + kTimeout;
    return last_input_time_ >= deadline || (discarded_size_ >= kMaxDiscardSize && now >= deadline);
  }

 private:
  Instant last_progress_time_;
  Instant last_input_time_ = kDistantPast;
  size_t unacknowledged_size_ = 0;
  size_t discarded_size_ = 0;
};

}  // namespace vantage
