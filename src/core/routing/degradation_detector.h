#pragma once

#include <optional>
#include <vector>

#include "routing/circuit_table.h"

namespace vantage {

// Charges a penalty when a session's interactive route has become slower than another route is at
// the same moment. A queue on an endpoint's access link delays every route alike, and so charges
// none.
//
// While the route has an excess delay, the detector probes all circuits in rounds, and opens more
// until one wins. It charges once the delay that the winner would have saved outweighs the detour.
class DegradationDetector {
 public:
  DegradationDetector(const RoutingContext& context, CircuitTable& circuits, RouteRanker& ranker)
      : context_(context), circuits_(circuits), ranker_(ranker) {}

  // `current` is the interactive circuit.
  void Update(const TrackedCircuit& current);
  // When Update() is due, or kDistantFuture.
  Instant GetDeadline() const;
  // True if `circuit` should stay for the comparison.
  bool NeedsCircuit(const TrackedCircuit& circuit) const;

 private:
  struct Comparison {
    Route route;
    Instant start_time;
    // The current round, and the circuit's losses at its start.
    Instant round_time = kDistantPast;
    Instant round_end_time = kDistantPast;
    int64_t lost_count = 0;
    // The consecutive rounds that another circuit has won, the last such circuit's route, and the
    // sum of their gains times their durations, in s².
    int win_count = 0;
    std::optional<Route> winner;
    double saving = 0;
    // Random, so that the sessions which overload a hop together do not all leave it at once.
    Duration horizon{};
    std::vector<Route> tried_routes;
  };

  // Returns the best circuit that has answered in this round and beats `current`, or null.
  const TrackedCircuit* FindWinner(const TrackedCircuit& current) const;
  void FinishRound(const TrackedCircuit& current, const TrackedCircuit* winner);
  void StartRound(const TrackedCircuit& current);
  // Tries the candidates that promise to be much faster than `best`.
  void OpenAlternatives(const TrackedCircuit& current, const TrackedCircuit& best);

  const RoutingContext& context_;
  CircuitTable& circuits_;
  RouteRanker& ranker_;
  std::optional<Comparison> comparison_;
  // When the last one started, unless that found a better route.
  Instant comparison_time_ = kDistantPast;
};

}  // namespace vantage
