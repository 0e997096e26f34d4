#pragma once

#include <vector>

#include "base/action_budget.h"
#include "routing/hole_puncher.h"
#include "routing/hop_table.h"
#include "routing/link_map.h"
#include "routing/rtt_prober.h"

namespace vantage {

// Keeps the exclusion of a relay from outlasting its cause. The LinkMap excludes a member that did
// not answer, or whose record says that it does not relay. This class asks it again after each
// backoff of the HopTable.
class RelayRecovery {
 public:
  RelayRecovery(const ControlContext& context, LinkMap& links, HopTable& hops, RttProber& prober,
                HolePuncher& hole_puncher)
      : context_(context),
        links_(links),
        hops_(hops),
        prober_(prober),
        hole_puncher_(hole_puncher) {}

  // Call both after the LinkMap has recorded the event.
  void HandleLinkDown(NodeId peer) { RestartBackoff(peer); }
  void HandleProbeResult(NodeId member);
  void HandleRecordChange(const MemberRecordPtr& previous, const MemberRecordPtr& current);
  // This node has a link to an office again, so the failures may have been its own.
  void HandleReconnection();
  // A stream has no route, so the backoff does not apply. May be called at any rate.
  void HandleMissingRoute();
  // True while the measurement of `member` is needed to ask it again.
  bool IsRetrying(NodeId member) const { return GetState(member).fault == HopFault::kExclusion; }

 private:
  const HopState& GetState(NodeId member) const { return hops_.GetState({member, member}); }
  bool IsExcluded(NodeId member) const;
  // Also ends the backoff of each member that is no longer excluded.
  std::vector<NodeId> ListRetriedMembers();
  void RestartBackoff(NodeId member);
  void ExtendBackoff(NodeId member);
  void RetryMember(NodeId member);
  void RetryDueMembers();

  const ControlContext& context_;
  LinkMap& links_;
  HopTable& hops_;
  RttProber& prober_;
  HolePuncher& hole_puncher_;
  ActionBudget urgent_budget_{50ms, 16};
  Timer timer_{context_.runtime, [this] { RetryDueMembers(); }};
};

}  // namespace vantage
