#include "congestion/bandwidth_forecaster.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

// The medium average lags the fast one by about the time that a sender needs to react.
constexpr Duration kFastAveragingTime = 8ms;
constexpr Duration kMediumAveragingTime = 70ms;
constexpr Duration kSlowAveragingTime = 1s;
// The weight of one train in the mean errors.
constexpr double kErrorGain = 0.01;
// A forecast needs an RMS error that is lower by this much for the fast average than for the slow.
constexpr double kMinErrorMargin = 0.05;
// Leaves room for a fall that has not begun yet.
constexpr double kSafetyFactor = 0.93;
// The forecast exceeds the medium average by at most this factor, which bounds the effect of a
// train that a late host has compressed.
constexpr double kMaxRise = 1.15;

}  // namespace

void BandwidthForecaster::MovingAverage::Add(double train_bytes, double train_seconds,
                                             double retention) {
  byte_count = (byte_count * retention) + train_bytes;
  seconds = (seconds * retention) + train_seconds;
}

void BandwidthForecaster::AddTrain(Instant send_time, double byte_count, Duration span) {
  const double seconds = ToSeconds(span);
  const auto compute_error = [&](const MovingAverage& average) {
    const double predicted_seconds = byte_count / average.GetBytesPerSecond();
    const double error = (seconds - predicted_seconds) / std::max(seconds, predicted_seconds);
    return error * error;
  };
  if (slow_.byte_count > 0) {
    fast_error_ += kErrorGain * (compute_error(fast_) - fast_error_);
    slow_error_ += kErrorGain * (compute_error(slow_) - slow_error_);
  }
  const Duration gap = std::chrono::abs(send_time - std::exchange(last_send_time_, send_time));
  const auto compute_retention = [&](Duration averaging_time) {
    return ToSeconds(averaging_time) / ToSeconds(averaging_time + gap);
  };
  fast_.Add(byte_count, seconds, compute_retention(kFastAveragingTime));
  medium_.Add(byte_count, seconds, compute_retention(kMediumAveragingTime));
  slow_.Add(byte_count, seconds, compute_retention(kSlowAveragingTime));

  const double trend = fast_.GetBytesPerSecond() / medium_.GetBytesPerSecond();
  forecast_.reset();
  if (std::sqrt(fast_error_) < std::sqrt(slow_error_) - kMinErrorMargin) {
    forecast_ = Bandwidth::FromBytes(medium_.GetBytesPerSecond(), 1s) * kSafetyFactor *
                (trend < 1 ? trend * trend : std::min(trend, kMaxRise));
  }
}

}  // namespace vantage
