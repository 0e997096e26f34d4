#include "routing/bulk_trial.h"

#include <algorithm>

namespace vantage {
namespace {

// The start-up that LinkController is built to meet.
constexpr Duration kMinRampTime = 1s;
constexpr int kRampRoundTripCount = 10;
// A full downlink passes its rate from one sender to another in this time.
constexpr Duration kHandoverTime = 2s;

// Rates relative to that before the trial. The first two are just beyond the variation of a steady
// rate. The last two are beyond any noise, and end the trial early.
constexpr double kMinRateAfterAddition = 1.08;
constexpr double kMinRateAfterRemoval = 0.93;
constexpr double kEvidentGain = 1.5;
constexpr double kEvidentLoss = 0.7;
// A route that gains nothing does not cost this much.
constexpr double kMinUndisturbedRate = 0.8;

}  // namespace

Duration GetRampTime(Duration rtt) { return std::max(kMinRampTime, kRampRoundTripCount * rtt); }

void BulkTrial::RestartMeasurement(Instant now, Duration rtt) {
  end_time_ = now + GetRampTime(rtt) + kBulkRateWindow;
}

void BulkTrial::ExpectRamp() {
  expects_ramp_ = true;
  end_time_ += kHandoverTime;
}

BulkTrial::Outcome BulkTrial::Evaluate(Instant now, Bandwidth rate) const {
  const bool is_evident =
      IsRemoval() ? rate < previous_rate_ * kEvidentLoss : rate > previous_rate_ * kEvidentGain;
  if (now < end_time_ && (!is_evident || expects_ramp_)) {
    return Outcome::kPending;
  }
  if (!IsRemoval() && rate < previous_rate_ * kMinUndisturbedRate) {
    return Outcome::kVoid;
  }
  if (expects_ramp_) {
    return rate >= previous_rate_ * kMinUndisturbedRate ? Outcome::kSuccess : Outcome::kFailure;
  }
  return rate >= previous_rate_ * (IsRemoval() ? kMinRateAfterRemoval : kMinRateAfterAddition)
             ? Outcome::kSuccess
             : Outcome::kFailure;
}

}  // namespace vantage
