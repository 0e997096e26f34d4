#include "directory/record_resolver.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Just under the 3 s within which a new stream without a route must fail.
constexpr Duration kLookupTimeout = 2900ms;
constexpr Duration kRetryInterval = 250ms;

}  // namespace

RecordResolver::RecordResolver(const ControlContext& context, const Directory& directory,
                               std::function<void(NodeId, const Error&)> failure_callback)
    : context_(context),
      directory_(directory),
      failure_callback_(std::move(failure_callback)),
      creation_time_(context.GetNow()),
      timer_(context.runtime, [this] { AdvanceLookups(); }) {}

void RecordResolver::Resolve(NodeId member) {
  lookups_.try_emplace(member, Lookup{.deadline = context_.GetNow() + kLookupTimeout});
  timer_.ArmAfter(Duration::zero());
}

void RecordResolver::RequestRecord(NodeId member, bool can_wait) {
  std::vector<NodeId> offices = ListOffices();
  context_.KeepRandom(offices, 1);
  for (const NodeId office : offices) {
    if (!can_wait || context_.neighbors.TryChargeBackgroundWork(office)) {
      context_.Send(office, LookupMessage{member});
    }
  }
}

void RecordResolver::Handle(NodeId peer, const LookupMessage& message) {
  if (const MemberRecordPtr record = context_.members.FindRecord(message.member)) {
    context_.Send(peer, RecordMessage{CopyBytes(record->GetEncoded())});
  } else {
    context_.Send(peer,
                  UnknownMemberMessage{message.member, directory_.CanDenyMember(message.member)});
  }
}

void RecordResolver::Handle(NodeId peer, const UnknownMemberMessage& message) {
  const auto found = lookups_.find(message.member);
  if (found == lookups_.end() || !context_.IsOffice(peer)) {
    return;
  }
  found->second.denials[peer] = message.is_final;
  if (message.is_final) {
    timer_.ArmAfter(Duration::zero());
  }
}

// The rendezvous offices, or for an office the first few others, that have a link.
std::vector<NodeId> RecordResolver::ListOffices() const {
  std::vector<NodeId> offices = directory_.GetRendezvousOffices();
  std::erase_if(offices, [this](NodeId office) { return !context_.FindLink(office); });
  if (offices.empty()) {
    offices = directory_.GetReplica().ListLinkedOffices();
    offices.resize(std::min(offices.size(), kMaxRendezvousOfficeCount));
  }
  return offices;
}

// Members that start together with this node may not have reached an office yet.
bool RecordResolver::IsStarting() const {
  return context_.GetNow() < creation_time_ + CatchUpMonitor::kStartupTime;
}

std::optional<Error> RecordResolver::CheckFailure(NodeId member, const Lookup& lookup) const {
  std::map<NodeId, bool> denials = lookup.denials;
  if (context_.is_office) {
    denials[context_.self] = directory_.CanDenyMember(member);
  }
  const bool is_denied = !denials.empty() && std::ranges::all_of(denials, [](const auto& entry) {
    return entry.second;
  });
  const bool has_all_answers =
      std::ranges::all_of(ListOffices(), [&](NodeId office) { return denials.contains(office); });
  if ((!is_denied || !has_all_answers || IsStarting()) && context_.GetNow() < lookup.deadline) {
    return std::nullopt;
  }
  if (is_denied) {
    return Error{ErrorCode::kUnknownNode, "no member of the mesh has this name"};
  }
  if (!denials.empty()) {
    return Error{
        ErrorCode::kUnreachable,
        "no office knows where this node is: it is offline, or an office has not caught up"};
  }
  return Error{ErrorCode::kUnreachable,
               fmt::format("no office answered the lookup of node {}; check the seeds",
                           context_.GetName(member))};
}

void RecordResolver::AdvanceLookups() {
  std::vector<std::pair<NodeId, Error>> failures;
  std::erase_if(lookups_, [&](const auto& entry) {
    if (context_.members.FindRecord(entry.first)) {
      return true;
    }
    const std::optional<Error> error = CheckFailure(entry.first, entry.second);
    if (error) {
      failures.emplace_back(entry.first, *error);
    }
    return error.has_value();
  });
  for (auto& [member, lookup] : lookups_) {
    if (context_.GetNow() >= lookup.next_send_time) {
      lookup.next_send_time = context_.GetNow() + context_.DrawInterval(kRetryInterval);
      for (const NodeId office : ListOffices()) {
        context_.Send(office, LookupMessage{member});
      }
    }
    timer_.ArmNoLaterThan(std::min(lookup.next_send_time, lookup.deadline));
  }
  for (const auto& [member, error] : failures) {
    failure_callback_(member, error);
  }
}

}  // namespace vantage
