#pragma once

#include <functional>
#include <map>

#include "directory/policy_replica.h"

namespace vantage {

// Holds back an office's comparison with a peer until everything that grants access is in effect:
// the office has the peer's policy or a later one, and the daemon has reconfigured its services.
//
// The daemon does that from a timer without delay, after each new policy or revocation. This class
// arms one at the same time, and a node runs all due timers before it dispatches a stream.
class ComparisonBarrier {
 public:
  // `time` is when this office had every revocation of `peer`.
  using Callback = std::function<void(NodeId peer, const ReplicaHealth& health, Instant time)>;

  ComparisonBarrier(const ControlContext& context, PolicyReplica& policy, Callback callback);

  void Start();
  // Passes the arguments to the callback, now or later. Replaces a held comparison with `peer`.
  void AddComparison(NodeId peer, const ReplicaHealth& health, Instant time);
  // True while a change is not in effect yet, or a linked office has reported a later policy.
  bool IsBlocking() const;

 private:
  struct Comparison {
    ReplicaHealth health;
    Instant time;
  };

  void ReleaseComparisons();

  const ControlContext& context_;
  PolicyReplica& policy_;
  Callback callback_;
  // At most one for each member.
  std::map<NodeId, Comparison> held_comparisons_;
  Timer change_timer_{context_.runtime, [this] { ReleaseComparisons(); }};
};

}  // namespace vantage
