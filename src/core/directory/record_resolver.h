#pragma once

#include <functional>
#include <map>

#include "directory/directory.h"

namespace vantage {

// Fetches records that this node does not hold from its offices, and answers such lookups.
class RecordResolver {
 public:
  // `failure_callback` runs from a timer when a lookup fails. A successful one shows as a change in
  // the MemberStore.
  RecordResolver(const ControlContext& context, const Directory& directory,
                 std::function<void(NodeId member, const Error& error)> failure_callback);

  // Fails within 3 s with kUnknownNode if the offices deny the member, and else with kUnreachable.
  // While the mesh starts, it waits for the member to appear.
  void Resolve(NodeId member);
  // Sends one lookup, also for a record that is held and may be stale, and reports no failure.
  // If `can_wait`, as ControlContext::TrySendInBackground() does.
  void RequestRecord(NodeId member, bool can_wait = false);

  void Handle(NodeId peer, const LookupMessage& message);
  void Handle(NodeId peer, const UnknownMemberMessage& message);

 private:
  struct Lookup {
    Instant deadline;
    Instant next_send_time = kDistantPast;
    // For each office that lacks the record, whether it last denied that the member exists.
    std::map<NodeId, bool> denials;
  };

  std::vector<NodeId> ListOffices() const;
  bool IsStarting() const;
  std::optional<Error> CheckFailure(NodeId member, const Lookup& lookup) const;
  void AdvanceLookups();

  const ControlContext& context_;
  const Directory& directory_;
  std::function<void(NodeId, const Error&)> failure_callback_;
  Instant creation_time_;
  // One per waiting session, so the bound on sessions applies.
  std::map<NodeId, Lookup> lookups_;
  Timer timer_;
};

}  // namespace vantage
