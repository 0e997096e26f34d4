#pragma once

#include <algorithm>

#include "base/units.h"

namespace vantage {

// Decides from the expected wait of interactive data whether to refuse new streams (P5). A burst
// may queue for a while. Once the queue has stayed long, demand exceeds the link, and streams are
// admitted only while the wait is short.
class OverloadDetector {
 public:
  // `short_wait` is the wait that admitted streams can afford. Returns true to refuse.
  bool Update(Instant now, Duration wait, Duration short_wait) {
    if (wait <= short_wait) {
      backlogged_since_ = kDistantFuture;
      return false;
    }
    backlogged_since_ = std::min(backlogged_since_, now);
    if (now < overloaded_until_ || (wait > kLongWait && now - backlogged_since_ > kPersistence)) {
      overloaded_until_ = now + kRecoveryTime;
      return true;
    }
    return false;
  }

 private:
  static constexpr Duration kLongWait = 400ms;
  static constexpr Duration kPersistence = 800ms;
  static constexpr Duration kRecoveryTime = 500ms;

  Instant backlogged_since_ = kDistantFuture;
  Instant overloaded_until_ = kDistantPast;
};

}  // namespace vantage
