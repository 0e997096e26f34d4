#pragma once

#include <map>
#include <span>

#include "directory/broadcaster.h"
#include "directory/replica.h"

namespace vantage {

// Repeats the notice of an office's failure to each neighbour until that one acknowledges it. A
// node that missed it would trust its last measurement of the office for minutes.
class NoticeRetransmitter {
 public:
  NoticeRetransmitter(const ControlContext& context, const Replica& replica);

  // Adds nothing if `office` has not been heard from since its previous failure.
  void AddFailure(NodeId office, std::span<const NodeId> recipients);
  void HandleAcknowledgment(NodeId sender, NodeId office);
  // `peer` may have been offline during any of the failures.
  void HandleLinkUp(NodeId peer);

 private:
  struct Failure {
    Instant report_time;
    Instant min_notice_time = kDistantPast;
    // When the retransmissions to each recipient end.
    std::map<NodeId, Instant> deadlines;
  };

  // True if the link to `office` works, and has received a packet after `time`.
  bool HasAnswered(NodeId office, Instant time) const;
  void AddRecipient(Failure& failure, NodeId recipient);
  void RemoveEndedFailures();
  void RetransmitNotices();
  void RetransmitNotice(NodeId office, Failure& failure);

  const ControlContext& context_;
  const Replica& replica_;
  Broadcaster broadcaster_;
  // At most one for each office.
  std::map<NodeId, Failure> failures_;
  Timer timer_;
};

}  // namespace vantage
