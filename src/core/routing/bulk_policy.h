#pragma once

#include <vector>

#include "wire/route.h"

namespace vantage {

// Chooses the routes that carry one direction of a session's bulk traffic.
class BulkPolicy {
 public:
  virtual ~BulkPolicy() = default;

  // Called a few times per second. May open circuits. `interactive_route` has one.
  virtual void Update(const Route& interactive_route) = 0;
  // Empty if bulk should follow interactive traffic.
  virtual const std::vector<Route>& GetRoutes() const = 0;
  // True if the circuit on `route` should stay although it has no role.
  virtual bool NeedsCircuit(const Route& route) const = 0;
  // True if the circuit on `route` should be probed often although it has a role.
  virtual bool NeedsProbes(const Route& route) const = 0;
};

}  // namespace vantage
