#pragma once

#include <optional>
#include <vector>

#include "routing/circuit_table.h"

namespace vantage {

// The relay-disjoint routes that carry one direction of a session's bulk. Each has a circuit.
class BulkRouteSet {
 public:
  BulkRouteSet(const CircuitTable& circuits, BulkDirection direction)
      : circuits_(circuits), direction_(direction) {}

  // Drops the routes that have failed for good. Call before the other methods whenever the
  // CircuitTable has changed.
  void Refresh(Instant now, const Route& interactive_route);

  // Empty while bulk follows the interactive route.
  const std::vector<Route>& GetAssigned() const { return routes_; }
  // Never empty.
  std::vector<Route> ListUsed() const;
  size_t CountFailed() const;
  // The number of backlogged streams, at least 1.
  double GetStreamCount() const;
  // Returns the circuit that carries least, and that on `spared_route` only if it is alone.
  const TrackedCircuit& FindSlowest(const std::optional<Route>& spared_route) const;
  // True if `circuit` queues much more than a circuit that carries more bulk. Queueing that both
  // see is on an access link, and does not count.
  bool IsOverloaded(const TrackedCircuit& circuit) const;

  // `route` must have a circuit.
  void Add(const Route& route);
  void Remove(const Route& route) { std::erase(routes_, route); }
  // Leaves out the routes that have no circuit.
  void Assign(std::vector<Route> routes);

 private:
  const CircuitTable& circuits_;
  BulkDirection direction_;
  Route interactive_route_;
  std::vector<Route> routes_;
};

}  // namespace vantage
