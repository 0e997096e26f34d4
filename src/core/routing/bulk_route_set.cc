#include "routing/bulk_route_set.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Covers the restart of a relay. The transport avoids a failing circuit, and resumes it by itself.
constexpr Duration kMaxRecoveryWait = 30s;
// Twice the wait that DelayController keeps inside a relay.
constexpr Duration kMaxExcessQueueDelay = 40ms;

// The circuit's own round trips would show a path that has become longer as a queue, for seconds.
Duration GetQueueDelay(const TrackedCircuit& circuit, BulkDirection direction) {
  Duration delay{};
  for (const HopMetrics& hop : circuit.GetHops(direction)) {
    delay += hop.queue_delay;
  }
  return delay;
}

}  // namespace

void BulkRouteSet::Refresh(Instant now, const Route& interactive_route) {
  interactive_route_ = interactive_route;
  std::erase_if(routes_, [&](const Route& route) {
    const TrackedCircuit* circuit = circuits_.Find(route);
    return circuit == nullptr || circuit->state == CircuitState::kRefused ||
           (!circuit->IsWorking() && now > circuit->state_time + kMaxRecoveryWait);
  });
  if (std::ranges::none_of(
          routes_, [this](const Route& route) { return circuits_.Find(route)->IsWorking(); })) {
    Add(interactive_route);
  }
  if (routes_.size() == 1 && routes_.front() == interactive_route) {
    routes_.clear();
  }
}

std::vector<Route> BulkRouteSet::ListUsed() const {
  return routes_.empty() ? std::vector{interactive_route_} : routes_;
}

size_t BulkRouteSet::CountFailed() const {
  return static_cast<size_t>(std::ranges::count_if(
      ListUsed(), [this](const Route& route) { return !circuits_.Find(route)->IsWorking(); }));
}

double BulkRouteSet::GetStreamCount() const {
  double weight = 0;
  for (const Route& route : ListUsed()) {
    if (const TrackedCircuit& circuit = *circuits_.Find(route); circuit.IsWorking()) {
      weight += direction_ == BulkDirection::kPull ? circuit.received_bulk_weight
                                                   : circuit.sent_bulk_weight;
    }
  }
  return std::max(1.0, weight);
}

const TrackedCircuit& BulkRouteSet::FindSlowest(const std::optional<Route>& spared_route) const {
  return *circuits_.Find(std::ranges::min(ListUsed(), {}, [&](const Route& route) {
    return route == spared_route ? Bandwidth::Unlimited()
                                 : circuits_.Find(route)->GetBulkRate(direction_);
  }));
}

bool BulkRouteSet::IsOverloaded(const TrackedCircuit& circuit) const {
  return std::ranges::any_of(circuits_.GetCircuits(), [&](const TrackedCircuit& other) {
    return other.IsWorking() && other.GetBulkRate(direction_) > circuit.GetBulkRate(direction_) &&
           GetQueueDelay(circuit, direction_) >
               GetQueueDelay(other, direction_) + kMaxExcessQueueDelay;
  });
}

void BulkRouteSet::Add(const Route& route) {
  routes_ = ListUsed();
  if (!Contains(routes_, route)) {
    routes_.push_back(route);
  }
}

void BulkRouteSet::Assign(std::vector<Route> routes) {
  routes_ = std::move(routes);
  std::erase_if(routes_, [this](const Route& route) { return circuits_.Find(route) == nullptr; });
}

}  // namespace vantage
