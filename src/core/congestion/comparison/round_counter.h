#pragma once

#include <cstdint>

#include "base/units.h"
#include "congestion/circuit_controller.h"

namespace vantage {

// Delimits round trips. A round ends when a packet sent during it is acknowledged.
class RoundCounter {
 public:
  // Returns true if `sample` starts a new round.
  bool HandleAck(const AckSample& sample) {
    if (sample.send_time < round_start_) {
      return false;
    }
    round_start_ = sample.now;
    return true;
  }

 private:
  Instant round_start_ = kDistantPast;
};

}  // namespace vantage
