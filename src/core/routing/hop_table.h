#pragma once

#include <cstdint>
#include <map>

#include "base/node_id.h"
#include "base/random.h"
#include "base/units.h"
#include "wire/route.h"

namespace vantage {

// The path between two consecutive nodes of a route, in both directions.
struct Hop {
  // The end that is nearer to this node.
  NodeId from{};
  NodeId to{};

  auto operator<=>(const Hop&) const = default;
};

using RouteHops = boost::container::static_vector<Hop, kMaxRelayCount + 1>;

RouteHops ListHops(NodeId self, const Route& route, NodeId peer);

enum class HopFault : uint8_t {
  kNone,
  // A circuit did not connect, or stopped working.
  kFailure,
  // Requests were slower than on another route.
  kDelay,
  // Of the hop from a member to itself: it does not answer, or does not relay.
  kExclusion,
};

// What the sessions of this node have found wrong with a hop.
struct HopState {
  // The latest fault, and the time of that and of the first one without a long pause since.
  HopFault fault = HopFault::kNone;
  Instant fault_time = kDistantPast;
  Instant first_fault_time = kDistantFuture;
  // The end of the backoff, before which no session tests the hop again.
  Instant retry_time = kDistantPast;
  // The delay that requests met at `penalty_time`.
  Duration penalty{};
  Instant penalty_time = kDistantPast;
  // From then to the first test. Random, so that the nodes which left together return in turn.
  Duration max_wait{};
  // Bulk has queued or gained nothing, and avoids the hop until then. Requests do not.
  Instant bulk_retry_time = kDistantPast;

  // The decayed `penalty`. It is part of the cost of every route over the hop.
  Duration GetPenalty(Instant now) const;
  bool IsBackingOff(Instant now, HopFault cause) const {
    return fault == cause && now < retry_time;
  }
};

// The node's memory of bad routes, which all its sessions share. A hop has one penalty and one
// backoff. The end of the backoff permits a test, and only a test that passes removes the penalty.
class HopTable {
 public:
  static constexpr Duration kMaxBackoff = 40s;

  explicit HopTable(RandomSource& random) : random_(random) {}

  // Changes whenever a HopState does.
  uint64_t GetVersion() const { return version_; }
  // Returns the default state for a hop without a recent fault.
  const HopState& GetState(const Hop& hop) const;
  const std::map<Hop, HopState>& GetStates() const { return states_; }

  // Starts a backoff, whose mean is a third of the time since the first fault, within bounds.
  void RecordFault(Instant now, const Hop& hop, HopFault fault, Duration max_backoff = kMaxBackoff);
  void RecordBulkLimit(Instant now, const Hop& hop);
  void Forget(const Hop& hop) { states_.erase(hop); }
  // Records HopFault::kDelay, and raises the penalty to `delay`.
  void ChargePenalty(Instant now, const Hop& hop, Duration delay);
  // A test of `hop` has passed.
  void ClearPenalty(const Hop& hop);
  // A circuit over `hop` has begun to work.
  void ClearFailure(const Hop& hop);
  // The same for each hop from `neighbor`, and that from `self` to it.
  void ClearFailures(NodeId self, NodeId neighbor);
  // Restarts the backoff of each failure. Call after an outage, in which all routes failed alike.
  void ResetFailureBackoff(Instant now);

 private:
  HopState& AcquireState(Instant now, const Hop& hop);

  RandomSource& random_;
  std::map<Hop, HopState> states_;
  uint64_t version_ = 0;
};

}  // namespace vantage
