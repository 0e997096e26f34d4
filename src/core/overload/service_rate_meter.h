#pragma once

#include <optional>
#include <utility>

#include "base/units.h"

namespace vantage {

// Measures the rate at which a bottleneck has served the last few tenths of a second of its queue.
class ServiceRateMeter {
 public:
  // Call when the queue is empty.
  void Reset() { older_.time = kDistantFuture; }

  // Call while the queue stands, with the total that has passed. Returns nothing at first.
  std::optional<Bandwidth> MeasureRate(Instant now, double carried_bytes) {
    if (older_.time == kDistantFuture) {
      older_ = newer_ = {now, carried_bytes};
    } else if (now - newer_.time >= kCheckpointInterval) {
      older_ = std::exchange(newer_, {now, carried_bytes});
    }
    if (now - older_.time < kMinDuration) {
      return std::nullopt;
    }
    return Bandwidth::FromBytes(carried_bytes - older_.carried_bytes, now - older_.time);
  }

 private:
  static constexpr Duration kMinDuration = 60ms;
  static constexpr Duration kCheckpointInterval = 300ms;

  struct Checkpoint {
    Instant time = kDistantFuture;
    double carried_bytes = 0;
  };

  Checkpoint older_;
  Checkpoint newer_;
};

}  // namespace vantage
