#include "routing/relay_recovery.h"

#include <algorithm>
#include <vector>

namespace vantage {

// Most homes that have never answered are behind NAT, and only the map brings another probe.
void RelayRecovery::HandleProbeResult(NodeId member) {
  const LinkMap::Measurement* measurement = links_.FindMeasurement(member);
  if (!IsRetrying(member) && measurement != nullptr &&
      (measurement->link.is_office || measurement->is_reachable)) {
    RestartBackoff(member);
  }
}

void RelayRecovery::HandleRecordChange(const MemberRecordPtr& previous,
                                       const MemberRecordPtr& current) {
  if (previous && current && previous->relay_enabled && !current->relay_enabled) {
    RestartBackoff(current->GetId());
  }
  // The offices spread only public records to homes.
  if (previous && current && current->GetId() == context_.self && !IsPublic(*current) &&
      previous->relay_enabled != current->relay_enabled) {
    for (const NodeId peer : context_.neighbors.ListNeighbors()) {
      if (!context_.IsOffice(peer)) {
        context_.Send(peer, RecordMessage{CopyBytes(current->GetEncoded())});
      }
    }
  }
}

void RelayRecovery::HandleReconnection() {
  for (const NodeId member : ListRetriedMembers()) {
    RestartBackoff(member);
  }
}

void RelayRecovery::HandleMissingRoute() {
  std::vector<NodeId> members = ListRetriedMembers();
  std::ranges::stable_sort(members, {}, [this](NodeId id) { return GetState(id).fault_time; });
  for (const NodeId member : members) {
    if (!prober_.IsProbing(member) && urgent_budget_.TryConsume(context_.GetNow())) {
      RetryMember(member);
    }
  }
}

// The offices spread a public record, but repair the loss of that message only after about 20 s. So
// its member is asked too, for a while.
bool RelayRecovery::IsExcluded(NodeId member) const {
  const LinkMap::Measurement* measurement = links_.FindMeasurement(member);
  const MemberRecordPtr record = context_.members.FindRecord(member);
  const bool is_recent =
      GetState(member).first_fault_time > context_.GetNow() - kMapRefreshInterval;
  return measurement != nullptr && record &&
         (!measurement->is_reachable ||
          (!record->relay_enabled && !context_.is_office && (is_recent || !IsPublic(*record))));
}

std::vector<NodeId> RelayRecovery::ListRetriedMembers() {
  std::vector<NodeId> members;
  for (const auto& [member, measurement] : links_.GetMeasurements()) {
    if (IsRetrying(member) && IsExcluded(member)) {
      members.push_back(member);
    } else {
      hops_.Forget({member, member});
    }
  }
  return members;
}

void RelayRecovery::RestartBackoff(NodeId member) {
  hops_.Forget({member, member});
  if (IsExcluded(member)) {
    ExtendBackoff(member);
  }
}

void RelayRecovery::ExtendBackoff(NodeId member) {
  hops_.RecordFault(context_.GetNow(), {member, member}, HopFault::kExclusion,
                    context_.IsOffice(member) ? HopTable::kMaxBackoff : kMapRefreshInterval / 2);
  timer_.ArmNoLaterThan(GetState(member).retry_time);
}

// Each answer holds the member's record. An introduction also finds a new address, and passes NAT.
void RelayRecovery::RetryMember(NodeId member) {
  ExtendBackoff(member);
  if (context_.FindLink(member)) {
    context_.Send(member, LookupMessage{member});
    return;
  }
  prober_.Probe(member);
  const MemberRecordPtr record = context_.members.FindRecord(member);
  if (std::ranges::none_of(record->rendezvous_offices, [this](NodeId office) {
        return context_.neighbors.IsPeerLate(office);
      })) {
    hole_puncher_.RequestIntroduction(member);
  }
}

void RelayRecovery::RetryDueMembers() {
  for (const NodeId member : ListRetriedMembers()) {
    if (GetState(member).retry_time <= context_.GetNow()) {
      RetryMember(member);
    }
    timer_.ArmNoLaterThan(GetState(member).retry_time);
  }
}

}  // namespace vantage
