#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "directory/replica.h"
#include "directory/rpc.h"
#include "membership/signed_policy.h"

namespace vantage {

inline PolicyRank GetPolicyRank(const ReplicaHealth& health) {
  return {health.policy_version, health.policy_fingerprint};
}

// Holds the policy with the greatest rank that this node has met. An office takes it from the log,
// and any node fetches it from a neighbour whose status shows a greater rank. It saves nothing.
class PolicyReplica {
 public:
  PolicyReplica(const ControlContext& context, Replica& replica);

  void Start();
  // Null without a policy.
  const std::shared_ptr<const SignedPolicy>& Get() const { return policy_; }
  const PolicyRank& GetRank() const { return rank_; }
  // `callback` runs after each change of Get().
  void AddChangeCallback(std::function<void()> callback);

  // Verifies a committed policy, and keeps it if its rank is greater. Whoever stole a revoked
  // intermediate can still sign, so a home cannot introduce a policy with a revoked signer, unless
  // an office has reported its rank, or the log must continue from that version because it began
  // later.
  Result<> Add(const SignedPolicy& policy, RevocationSet::Source source);
  void HandlePeerRank(NodeId peer, const PolicyRank& rank);

 private:
  void AddCommittedPolicy();

  const ControlContext& context_;
  Replica& replica_;
  // Has limits of its own, so that a new policy cannot delay the revocations.
  Rpc rpc_;
  std::shared_ptr<const SignedPolicy> policy_;
  PolicyRank rank_;
  // The latest report of each office that has a greater rank.
  std::map<NodeId, PolicyRank> office_ranks_;
  std::vector<std::function<void()>> change_callbacks_;
  // Separate, so that a home that announces what it lacks cannot delay a fetch from an office.
  Instant next_office_fetch_time_ = kDistantPast;
  Instant next_home_fetch_time_ = kDistantPast;
};

}  // namespace vantage
