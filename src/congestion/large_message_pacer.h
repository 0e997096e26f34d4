#pragma once

#include "base/token_bucket.h"
#include "congestion/link_controller.h"
#include "wire/priority.h"

namespace vantage {

// Lets a link's large messages exceed its controller's rate, up to the path's capacity. A message
// is over before feedback could raise that rate. Where other senders may be filling the path, the
// excess is bounded so that its queue stays a small part of a round trip.
class LargeMessagePacer {
 public:
  // The node's uplink and the neighbour's downlink. A capacity is unlimited while it is unknown.
  struct AccessLinks {
    Bandwidth uplink_capacity = Bandwidth::Unlimited();
    Bandwidth downlink_capacity = Bandwidth::Unlimited();
    bool is_uplink_limiting = false;
  };

  void SetAccessLinks(const AccessLinks& access_links) { access_links_ = access_links; }
  // True if the link has recently sent large messages, and no bulk.
  bool HasOnlyLargeMessages(Instant now) const;

  // The highest rate of large messages.
  Bandwidth GetCapacity(const LinkController& controller) const;
  // When a large message may send beyond the controller's rate.
  Instant GetReleaseTime(const Runtime& runtime, const LinkController& controller);
  // For the packets of all priorities. `is_excess` marks those that GetReleaseTime() has allowed.
  void HandlePacketSent(Instant now, Priority priority, double size, bool is_excess);

 private:
  bool HasRecentBulk(Instant now) const;
  // The rate at which the link can send without building a queue, as far as known.
  Bandwidth GetFreeRate(Instant now, const LinkController& controller) const;

  // Fills at the path's capacity, and is charged for every packet.
  TokenBucket capacity_budget_;
  TokenBucket excess_budget_;
  // The parameters of `capacity_budget_`.
  Bandwidth capacity_ = Bandwidth::Unlimited();
  double batch_size_ = 0;
  AccessLinks access_links_;
  Instant last_bulk_time_ = kDistantPast;
  Instant last_message_time_ = kDistantPast;
  Instant last_long_queue_time_ = kDistantPast;
};

}  // namespace vantage
