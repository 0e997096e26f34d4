#pragma once

#include <cstdint>
#include <optional>

#include "routing/circuit_table.h"

namespace vantage {

// Finds out whether a route that has been impaired is better than the interactive one again,
// without delaying a request. Probes and packet trains can pass a path that is too narrow for the
// requests, so the route must also carry a copy of those.
class RouteTester {
 public:
  RouteTester(const RoutingContext& context, CircuitTable& circuits, RouteRanker& ranker)
      : context_(context), circuits_(circuits), ranker_(ranker) {}

  // Tests a route whose backoff has ended, if one would cost under `get_limit` without its
  // impairment.
  void Start(const TrackedCircuit& current, const std::function<Duration(const Route&)>& get_limit);
  // Returns true once the route has passed at a cost under `limit`. It then has no penalty.
  bool Advance(const TrackedCircuit& current, Duration limit);
  void Cancel() { state_ = State::kIdle; }

  bool IsTesting() const { return state_ != State::kIdle; }
  // Of the latest test. Has a circuit while IsTesting().
  const Route& GetRoute() const { return route_; }
  bool IsMirroring() const { return state_ == State::kMirroring && has_room_; }

 private:
  // Each state leads to the next, or to kIdle if the route fails.
  enum class State : uint8_t {
    kIdle,
    // Waits for the answer to a probe.
    kProbing,
    // Requests trains for as long as they lower the route's cost.
    kMeasuringBandwidth,
    kMirroring,
  };

  // `gain` is what `route` would save each request.
  bool IsWorthARelapse(const Route& route, Duration gain) const;
  void SetState(State state, const TrackedCircuit& circuit);
  Duration ComputeCost(const TrackedCircuit& circuit, Duration excess) const;
  bool AdvanceMirror(const TrackedCircuit& circuit, Duration excess, Duration limit);
  void Fail(const TrackedCircuit& circuit);

  const RoutingContext& context_;
  CircuitTable& circuits_;
  RouteRanker& ranker_;
  // The interactive circuit as of the last Start(), and the integral of its excess delay in s².
  std::optional<CircuitNumber> current_number_;
  Instant update_time_{};
  double excess_sum_ = 0;
  State state_ = State::kIdle;
  Route route_;
  // The access links can carry the copies.
  bool has_room_ = false;
  // Of the latest probe, and the moving average of the excess delays of those in this state.
  Instant reply_time_ = kDistantPast;
  Duration mean_excess_{};
  // As of the last SetState().
  Instant state_time_;
  uint64_t start_bytes_ = 0;
  Duration start_narrow_cost_{};
};

}  // namespace vantage
