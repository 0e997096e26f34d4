#pragma once

#include <list>
#include <map>
#include <utility>
#include <vector>

#include "anycast/notice_retransmitter.h"
#include "base/action_budget.h"
#include "directory/broadcaster.h"
#include "directory/directory.h"

namespace vantage {

// Sends StateNotices. The offices pass each notice about an office on to the homes whose rendezvous
// office they are, so it also reaches the homes that exchange no packet with that office.
class StateAnnouncer {
 public:
  StateAnnouncer(const ControlContext& context, const Directory& directory);

  // Tells every neighbour, if this node offers a service.
  void AnnounceOwnState(ServingState state);
  // True until the streams that were sent before that notice have arrived.
  bool IsAnnouncingOwnState() const { return own_state_timer_.IsArmed(); }
  // Tells every office and home.
  void AnnounceFailure(NodeId office);
  void Handle(NodeId sender, const StateNotice& notice);
  void Handle(NodeId sender, const StateAcknowledgment& acknowledgment);
  void HandleLinkUp(NodeId peer) { retransmitter_.HandleLinkUp(peer); }

 private:
  struct Announcement {
    StateNotice notice;
    // The last one is told first.
    std::vector<NodeId> recipients;
    int repetition_count = 0;
  };

  // The homes whose rendezvous office this is. Those that are likeliest to use `office` come last.
  std::vector<NodeId> ListHomes(NodeId office) const;
  void NotifyHomes(const StateNotice& notice);
  void StartAnnouncement(const StateNotice& notice, std::vector<NodeId> recipients);
  void RepeatAnnouncements();

  const ControlContext& context_;
  const Directory& directory_;
  Broadcaster broadcaster_;
  NoticeRetransmitter retransmitter_;
  // Bounds `announcements_`, and the traffic that a flapping link between offices causes.
  ActionBudget budget_{500ms, 32};
  std::list<Announcement> announcements_;
  // Until when the homes are not told of each office's state again.
  std::map<std::pair<NodeId, ServingState>, Instant> suppression_end_times_;
  Timer repetition_timer_;
  Timer own_state_timer_;
};

}  // namespace vantage
