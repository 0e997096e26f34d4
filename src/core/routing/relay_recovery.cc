#include "routing/relay_recovery.h"

#include <algorithm>
#include <vector>

namespace vantage {
namespace {

// The mean interval is a third of an exclusion's age, within these bounds.
constexpr Duration kMinRetryInterval = 3s;
constexpr Duration kMaxRetryInterval = 10min;
constexpr Duration kScanInterval = 30s;
// A member with a public record is asked only for this long after it has stopped relaying. The
// offices spread its next record, but repair the loss of that message only after about 20 s.
constexpr Duration kPublicRetryTime = 10min;
// Of the measurement of a home that has never answered. Most of those are behind NAT.
constexpr Duration kUnreachableLifetime = 10min;

}  // namespace

RelayRecovery::RelayRecovery(const ControlContext& context, LinkMap& links, RttProber& prober,
                             HolePuncher& hole_puncher)
    : context_(context),
      links_(links),
      prober_(prober),
      hole_puncher_(hole_puncher),
      retry_timer_(context.runtime, [this] { RetryDueMembers(); }),
      scan_timer_(context.runtime, [this] { ScanMeasurements(); }) {}

void RelayRecovery::Start() { scan_timer_.ArmAfter(kScanInterval); }

void RelayRecovery::HandleLinkDown(NodeId peer) {
  if (IsExcluded(peer)) {
    AddExclusion(peer);
  }
}

void RelayRecovery::HandleRecordChange(const MemberRecordPtr& previous,
                                       const MemberRecordPtr& current) {
  if (previous && current && previous->relay_enabled && !current->relay_enabled &&
      links_.FindMeasurement(current->GetId()) != nullptr) {
    AddExclusion(current->GetId());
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
  for (const auto& [member, exclusion] : exclusions_) {
    AddExclusion(member);
  }
}

void RelayRecovery::HandleMissingRoute() {
  RemoveEndedExclusions();
  std::multimap<Instant, NodeId> by_last_retry;
  for (const auto& [member, exclusion] : exclusions_) {
    by_last_retry.emplace(exclusion.last_retry_time, member);
  }
  for (const auto& [time, member] : by_last_retry) {
    if (!prober_.IsProbing(member) && urgent_budget_.TryConsume(context_.GetNow())) {
      RetryMember(member, exclusions_.at(member));
    }
  }
}

bool RelayRecovery::IsExcluded(NodeId member) const {
  const LinkMap::Measurement* measurement = links_.FindMeasurement(member);
  const MemberRecordPtr record = context_.members.FindRecord(member);
  const auto exclusion = exclusions_.find(member);
  const bool is_recent = exclusion != exclusions_.end() &&
                         context_.GetNow() < exclusion->second.start_time + kPublicRetryTime;
  return measurement != nullptr && record &&
         (!measurement->is_reachable ||
          (!record->relay_enabled && !context_.is_office && (is_recent || !IsPublic(*record))));
}

void RelayRecovery::AddExclusion(NodeId member) {
  const Instant retry_time = context_.GetNow() + kMinRetryInterval;
  exclusions_[member] = {context_.GetNow(), retry_time};
  retry_timer_.ArmNoLaterThan(retry_time);
}

void RelayRecovery::RemoveEndedExclusions() {
  std::erase_if(exclusions_, [this](const auto& entry) { return !IsExcluded(entry.first); });
}

// Each answer holds the member's record. An introduction also finds a new address, and passes NAT.
void RelayRecovery::RetryMember(NodeId member, Exclusion& exclusion) {
  exclusion.last_retry_time = context_.GetNow();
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
  const Instant now = context_.GetNow();
  RemoveEndedExclusions();
  for (auto& [member, exclusion] : exclusions_) {
    // The NeighborSelector has the backoff of offices.
    if (context_.IsOffice(member)) {
      continue;
    }
    if (exclusion.retry_time <= now) {
      exclusion.retry_time =
          now + context_.DrawInterval(std::clamp((now - exclusion.start_time) / 3,
                                                 kMinRetryInterval, kMaxRetryInterval));
      RetryMember(member, exclusion);
    }
    retry_timer_.ArmNoLaterThan(exclusion.retry_time);
  }
}

// Discovery skips the members that have a measurement.
void RelayRecovery::ScanMeasurements() {
  scan_timer_.ArmAfter(kScanInterval);
  std::vector<NodeId> expired;
  for (const auto& [member, measurement] : links_.GetMeasurements()) {
    if (exclusions_.contains(member)) {
      continue;
    }
    if ((measurement.is_reachable || measurement.link.is_office) && IsExcluded(member)) {
      AddExclusion(member);
    } else if (!measurement.is_reachable &&
               context_.GetNow() > measurement.time + kUnreachableLifetime) {
      expired.push_back(member);
    }
  }
  for (const NodeId member : expired) {
    links_.ForgetMeasurement(member);
  }
}

}  // namespace vantage
