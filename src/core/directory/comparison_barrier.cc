#include "directory/comparison_barrier.h"

#include <algorithm>
#include <utility>

namespace vantage {

ComparisonBarrier::ComparisonBarrier(const ControlContext& context, PolicyReplica& policy,
                                     Callback callback)
    : context_(context), policy_(policy), callback_(std::move(callback)) {}

void ComparisonBarrier::Start() {
  policy_.AddChangeCallback([this] { change_timer_.ArmAfter(Duration::zero()); });
  context_.members.AddRevocationCallback(
      [this](const Revocation&) { change_timer_.ArmAfter(Duration::zero()); });
}

void ComparisonBarrier::AddComparison(NodeId peer, const ReplicaHealth& health, Instant time) {
  if (change_timer_.IsArmed() || policy_.GetRank() < GetPolicyRank(health)) {
    held_comparisons_[peer] = {health, time};
    policy_.HandlePeerRank(peer, GetPolicyRank(health));
  } else {
    held_comparisons_.erase(peer);
    callback_(peer, health, time);
  }
}

bool ComparisonBarrier::IsBlocking() const {
  return change_timer_.IsArmed() ||
         std::ranges::any_of(held_comparisons_, [this](const auto& held) {
           return context_.IsOffice(held.first) && context_.FindLink(held.first);
         });
}

void ComparisonBarrier::ReleaseComparisons() {
  for (const auto& [peer, comparison] : std::map(held_comparisons_)) {
    AddComparison(peer, comparison.health, comparison.time);
  }
}

}  // namespace vantage
