#pragma once

#include <vector>

#include "base/exponential_moving_sum.h"
#include "link/neighbor.h"
#include "wire/preemption.h"

namespace vantage {

// Lets a large message pass the bulk that other nodes send to the same downlink. The receiver lists
// its senders for those that send it large messages. One that has such a message then asks the
// others directly for their rate, which is faster than any feedback from the receiver.
class PreemptionService {
 public:
  PreemptionService(LinkContext& context, LinkTable& links, NodeId own_id);

  // As a receiver: a packet of a large message has arrived from `sender`.
  void HandleLargeMessage(const Neighbor& sender);
  // Returns the neighbour whose large messages keep waiting for their slots, if only one does.
  std::optional<NodeId> FindDelayedSender() const;
  // As a sender: requests the rate that the large messages waiting for `receiver` lack.
  void RequestSlot(Neighbor& receiver);
  // Returns false if `encoded` is invalid.
  bool HandlePreemption(const Neighbor& from, ByteView encoded);

 private:
  // A neighbour that has sent large messages.
  struct Subscriber {
    void CountSlot(Instant now, const PreemptionSchedule::Slot& slot, Duration rtt);

    NodeId node{};
    Instant last_message_time;
    // The last list that it was sent.
    SenderList senders;
    Instant list_time = kDistantPast;
    Instant last_request_time = kDistantPast;
    // Of the slots of its latest message together.
    Duration message_duration{};
    ExponentialMovingSum delayed_slot_count;
  };

  // Of a request, with its one-way delay.
  struct RequestRoute {
    Neighbor* next_hop = nullptr;
    Duration delay{};
  };

  // Returns the fastest first.
  std::vector<DownlinkSender> ListSenders() const;
  void PublishSenders();
  RequestRoute SelectRoute(Neighbor& receiver, const DownlinkSender& target) const;

  LinkContext& context_;
  LinkTable& links_;
  NodeId own_id_;
  std::vector<Subscriber> subscribers_;
  Timer publish_timer_;
};

}  // namespace vantage
