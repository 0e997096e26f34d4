#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"
#include "wire/route.h"

namespace vantage {

// Rates are compared over this long, which spans several loss recoveries.
inline constexpr Duration kBulkRateWindow = 2s;

// The time within which a link reaches its rate.
Duration GetRampTime(Duration rtt);

// A change of a session's bulk routes, which is undone unless the total rate confirms it.
class BulkTrial {
 public:
  enum class Kind : uint8_t { kAddition, kRemoval };
  // kVoid: something other than the trial has changed the rate.
  enum class Outcome : uint8_t { kPending, kSuccess, kFailure, kVoid };

  // `routes` and `rate` are those before the change.
  BulkTrial(Kind kind, std::vector<Route> routes, Bandwidth rate)
      : kind_(kind), previous_routes_(std::move(routes)), previous_rate_(rate) {}

  // Call after each change that is part of the trial.
  void RestartMeasurement(Instant now, Duration rtt);
  // The remaining route starts at a low rate, so the trial must not end early.
  void ExpectRamp();
  // `rate` is the mean over kBulkRateWindow.
  Outcome Evaluate(Instant now, Bandwidth rate) const;

  bool IsRemoval() const { return kind_ == Kind::kRemoval; }
  Bandwidth GetPreviousRate() const { return previous_rate_; }
  const std::vector<Route>& GetPreviousRoutes() const { return previous_routes_; }

 private:
  Kind kind_;
  std::vector<Route> previous_routes_;
  Bandwidth previous_rate_;
  bool expects_ramp_ = false;
  Instant end_time_ = kDistantFuture;
};

}  // namespace vantage
