#pragma once

#include <array>
#include <optional>

#include "base/units.h"

namespace vantage {

// Predicts a bottleneck bandwidth that varies, as a radio link's does, from packet trains. There is
// a forecast only while the latest trains predict the next one better than a long average does.
// Timing noise is independent from train to train, so it does not produce one.
class BandwidthForecaster {
 public:
  void AddTrain(Instant send_time, double byte_count, Duration span);
  // Ends the forecast if no train has been sent for a while before `send_time`.
  void ExpireForecast(Instant send_time);
  // The latest rate, less the continuation of its recent fall.
  std::optional<Bandwidth> GetForecast() const { return forecast_; }

 private:
  // Total bytes over total span, with weights that decay over time.
  struct MovingAverage {
    double byte_count = 0;
    double seconds = 0;

    void Add(double train_bytes, double train_seconds, double retention);
    double GetBytesPerSecond() const { return byte_count / seconds; }
  };

  Instant last_send_time_ = kDistantPast;
  std::array<double, 2> recent_seconds_per_byte_{};
  MovingAverage fast_;
  MovingAverage medium_;
  MovingAverage slow_;
  // The mean relative errors with which `fast_` and `slow_` have predicted a train's span.
  double fast_error_ = 0;
  double slow_error_ = 0;
  std::optional<Bandwidth> forecast_;
};

}  // namespace vantage
