#pragma once

#include <array>
#include <optional>

#include "congestion/delay_sample.h"

namespace vantage {

// Predicts a bottleneck bandwidth that varies, as a radio link's does, from packet trains. There is
// a forecast only while the latest trains predict the next one better than a long average does.
// Timing noise is independent from train to train, so it does not produce one.
class BandwidthForecaster {
 public:
  void AddTrain(Instant send_time, double byte_count, Duration span);
  // The latest rate, less the continuation of its recent fall. Empty if no train has been sent for
  // a while before `send_time`.
  std::optional<Bandwidth> GetForecast(Instant send_time) const;

 private:
  Instant last_send_time_ = kDistantPast;
  std::array<double, 2> recent_seconds_per_byte_{};
  TrainAverage fast_;
  TrainAverage medium_;
  TrainAverage slow_;
  // The mean relative errors with which `fast_` and `slow_` have predicted a train's span.
  double fast_error_ = 0;
  double slow_error_ = 0;
};

}  // namespace vantage
