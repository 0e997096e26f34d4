#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/token_bucket.h"
#include "congestion/link_controller.h"
#include "congestion/message_rate_estimator.h"
#include "congestion/preemption_schedule.h"
#include "wire/preemption.h"
#include "wire/priority.h"

namespace vantage {

// Lets a link's large messages exceed its controller's rate, up to the path's capacity. A message
// is over before feedback could raise that rate. Where other senders fill the path, the excess is
// what they yield, and a burst whose queue stays a small part of a round trip.
class LargeMessagePacer {
 public:
  // The node's uplink and the neighbour's downlink. A capacity is unlimited while it is unknown.
  struct AccessLinks {
    Bandwidth uplink_capacity = Bandwidth::Unlimited();
    Bandwidth downlink_capacity = Bandwidth::Unlimited();
    bool is_uplink_limiting = false;
  };

  static constexpr Duration kSenderListLifetime = 4s;

  void SetAccessLinks(const AccessLinks& access_links) { access_links_ = access_links; }
  // True if the link has recently sent large messages, and no bulk.
  bool HasOnlyLargeMessages(Instant now) const;

  // The highest rate of large messages.
  Bandwidth GetCapacity(const LinkController& controller) const;
  // What one more bulk stream would get beside the link's own `bulk_weight` and the other senders,
  // or Bandwidth::Unlimited() if there is no bulk.
  Bandwidth GetFairRate(Instant now, const LinkController& controller, double bulk_weight) const;
  // The bytes by which a message may overdraw the link's rate, if it then ends. A shaper has saved
  // tokens for them.
  static double GetMaxDebt(const LinkController& controller);
  // When a large message may send beyond the controller's rate.
  Instant GetReleaseTime(const Runtime& runtime, const LinkController& controller);
  // For the packets of all priorities. `is_excess` marks those that GetReleaseTime() has allowed.
  void HandlePacketSent(Instant now, Priority priority, double size, bool is_excess);
  void HandleFeedback(const PacketFeedback& feedback, const LinkController& controller);
  // The link has left `size` bytes of its rate unused, which drains the queue of an earlier burst.
  void HandleUnusedRate(double size) { excess_budget_.Consume(shared_ ? -size : 0); }

  // The other nodes that send to the neighbour, as it has listed them.
  void SetOtherSenders(Instant now, const SenderList& senders);
  std::span<const DownlinkSender> GetOtherSenders() const;
  // Schedules and returns the slot that `backlog` IP bytes still need, if any. The other senders
  // can yield their rate after `lead_time`.
  std::optional<PreemptionSchedule::Slot> PlanSlot(Runtime& runtime,
                                                   const LinkController& controller, double backlog,
                                                   Duration lead_time);
  // Adds another sender's slot.
  void AddSlot(const PreemptionSchedule::Slot& slot);
  // Returns the bytes that the link has yielded to such slots since the previous call.
  double RunSlots(Instant now);
  bool HasOwnSlot() const { return shared_ && shared_->schedule.GetRemainingBytes().gained > 0; }
  // See PreemptionSchedule.
  bool ExpectsQueue(Instant send_time) const {
    return shared_ && shared_->schedule.ExpectsQueue(send_time);
  }
  // How long a large message waits for its slot.
  Duration GetLeadTime() const { return shared_ ? shared_->lead_time : Duration(); }

 private:
  // Exists only while other nodes are known to send to the neighbour.
  struct SharedDownlink {
    Instant expiry = kDistantPast;
    Instant list_expiry = kDistantPast;
    SenderList senders;
    // The sum over `senders`.
    Bandwidth bulk_rate;
    PreemptionSchedule schedule;
    Duration lead_time{};
    // The IP bytes that wait, and the part that fitted into a burst when it arrived.
    double backlog = 0;
    double burst_size = 0;
    // The backlog cannot end before its slot, so a burst would only delay requests.
    bool is_awaiting_slot = false;
  };

  // Creates `shared_` if necessary, and keeps it until at least `expiry`.
  SharedDownlink& AcquireSharedDownlink(Instant expiry);
  bool HasRecentBulk(Instant now) const;
  bool HasOtherBulk() const { return shared_ && shared_->bulk_rate > RateController::kMinRate; }
  // The rate at which the link can send without building a queue, as far as known.
  Bandwidth GetFreeRate(Instant now, const LinkController& controller) const;
  // Returns the tokens that must remain in `excess_budget_`.
  double RefillExcessBudget(Instant now, const LinkController& controller);

  // Fills at the path's capacity, and is charged for every packet.
  TokenBucket capacity_budget_;
  // Lacks the bytes that the excess keeps queued.
  TokenBucket excess_budget_;
  // The parameters of `capacity_budget_`.
  Bandwidth capacity_ = Bandwidth::Unlimited();
  double batch_size_ = 0;
  AccessLinks access_links_;
  MessageRateEstimator message_rate_;
  std::unique_ptr<SharedDownlink> shared_;
  Instant last_bulk_time_ = kDistantPast;
  Instant last_message_time_ = kDistantPast;
  Instant last_long_queue_time_ = kDistantPast;
  // Until then, `capacity_` may be the rate of trains that a token bucket has passed.
  Instant untrusted_until_ = kDistantPast;
};

}  // namespace vantage
