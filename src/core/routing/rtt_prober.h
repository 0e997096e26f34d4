#pragma once

#include <functional>
#include <map>

#include "directory/record_resolver.h"
#include "routing/link_map.h"

namespace vantage {

// Measures the round trip to a member by timing a record query, which costs neither side a
// handshake or any state. Probes are paced, to spare narrow uplinks and NAT tables.
class RttProber {
 public:
  // `result_callback` runs after a result has entered `links`.
  RttProber(const ControlContext& context, LinkMap& links, RecordResolver& resolver,
            std::function<void(NodeId member)> result_callback);

  // Fetches the member's record first if necessary: from `reporter`, which spares the offices, or
  // else from an office. Returns false if the member is being probed already or the queue is full.
  bool Probe(NodeId member, NodeId reporter = {});
  bool IsProbing(NodeId member) const { return probes_.contains(member); }

  void HandleRecordReply(NodeId member);
  void HandleRecordAdded(NodeId member);

 private:
  struct PendingProbe {
    NodeId reporter{};
    size_t attempt_count = 0;
    // The time of the next attempt.
    Instant due_time = kDistantPast;
    // kDistantFuture until a query has left.
    Instant send_time = kDistantFuture;
  };

  void SendNextProbe();
  void Attempt(NodeId member, PendingProbe& probe);
  void Finish(NodeId member, std::optional<Duration> rtt);
  void ScheduleNextProbe();

  const ControlContext& context_;
  LinkMap& links_;
  RecordResolver& resolver_;
  std::function<void(NodeId member)> result_callback_;
  std::map<NodeId, PendingProbe> probes_;
  Instant next_send_time_ = kDistantPast;
  Timer timer_;
};

}  // namespace vantage
