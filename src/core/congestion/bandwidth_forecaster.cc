#include "congestion/bandwidth_forecaster.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

// The medium average lags the fast one by about the time that a sender needs to react.
constexpr Duration kFastAveragingTime = 10ms;
constexpr Duration kMediumAveragingTime = 70ms;
constexpr Duration kSlowAveragingTime = 1s;
constexpr Duration kForecastTimeout = 300ms;
// The weight of one train in the mean errors.
constexpr double kErrorGain = 0.003;
// A forecast needs a mean error that is lower by this much for the fast average than for the slow.
constexpr double kMinErrorMargin = 0.01;
// Leaves room for a fall that has not begun yet.
constexpr double kSafetyFactor = 0.93;
// The forecast exceeds the medium average by at most this factor, which bounds the effect of a
// train that a late host has compressed.
constexpr double kMaxRise = 1.15;

}  // namespace

void BandwidthForecaster::AddTrain(Instant send_time, double byte_count, Duration span) {
  const double seconds = ToSeconds(span);
  const auto compute_error = [&](const TrainAverage& average) {
    const double predicted_seconds = ToSeconds(average.span) * byte_count / average.byte_count;
    return std::abs(seconds - predicted_seconds) / std::max(seconds, predicted_seconds);
  };
  if (slow_.byte_count > 0) {
    fast_error_ += kErrorGain * (compute_error(fast_) - fast_error_);
    slow_error_ += kErrorGain * (compute_error(slow_) - slow_error_);
  }
  const Duration gap = std::chrono::abs(send_time - std::exchange(last_send_time_, send_time));
  const auto compute_retention = [&](Duration averaging_time) {
    return ToSeconds(averaging_time) / ToSeconds(averaging_time + gap);
  };
  // A late host stretches or compresses single trains, so the averages take the median of three.
  const double seconds_per_byte = seconds / byte_count;
  const auto [low, high] = std::ranges::minmax(recent_seconds_per_byte_);
  const Duration median_span =
      low > 0 ? FromSeconds(byte_count * std::clamp(seconds_per_byte, low, high)) : span;
  recent_seconds_per_byte_ = {seconds_per_byte, recent_seconds_per_byte_[0]};
  fast_.Add(byte_count, median_span, compute_retention(kFastAveragingTime));
  medium_.Add(byte_count, median_span, compute_retention(kMediumAveragingTime));
  slow_.Add(byte_count, median_span, compute_retention(kSlowAveragingTime));
}

std::optional<Bandwidth> BandwidthForecaster::GetForecast(Instant send_time) const {
  if (fast_error_ >= slow_error_ - kMinErrorMargin ||
      send_time - last_send_time_ > kForecastTimeout) {
    return std::nullopt;
  }
  const double trend = fast_.GetRate() / medium_.GetRate();
  return medium_.GetRate() * kSafetyFactor *
         (trend < 1 ? trend * trend : std::min(trend, kMaxRise));
}

}  // namespace vantage
