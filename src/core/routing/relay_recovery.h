#pragma once

#include <map>

#include "base/action_budget.h"
#include "routing/hole_puncher.h"
#include "routing/link_map.h"
#include "routing/rtt_prober.h"

namespace vantage {

// Keeps the exclusion of a relay from outlasting its cause. The LinkMap excludes a member that did
// not answer, or whose record says that it does not relay. Nothing else tells a home when either
// changes for another home, so this class asks again, with a backoff.
class RelayRecovery {
 public:
  RelayRecovery(const ControlContext& context, LinkMap& links, RttProber& prober,
                HolePuncher& hole_puncher);

  void Start();
  // Call after the LinkMap has recorded the failure.
  void HandleLinkDown(NodeId peer);
  void HandleRecordChange(const MemberRecordPtr& previous, const MemberRecordPtr& current);
  // This node has a link to an office again, so the failures may have been its own.
  void HandleReconnection();
  // A stream has no route, so the backoff does not apply. May be called at any rate.
  void HandleMissingRoute();

 private:
  struct Exclusion {
    Instant start_time;
    Instant retry_time;
    Instant last_retry_time = kDistantPast;
  };

  bool IsExcluded(NodeId member) const;
  void AddExclusion(NodeId member);
  void RemoveEndedExclusions();
  void RetryMember(NodeId member, Exclusion& exclusion);
  void RetryDueMembers();
  void ScanMeasurements();

  const ControlContext& context_;
  LinkMap& links_;
  RttProber& prober_;
  HolePuncher& hole_puncher_;
  // Only members that have a measurement, which bounds their number.
  std::map<NodeId, Exclusion> exclusions_;
  ActionBudget urgent_budget_{50ms, 16};
  Timer retry_timer_;
  Timer scan_timer_;
};

}  // namespace vantage
