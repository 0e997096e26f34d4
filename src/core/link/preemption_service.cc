#include "link/preemption_service.h"

#include <algorithm>
#include <utility>

#include "link/link_table.h"

namespace vantage {
namespace {

constexpr size_t kMaxSubscriberCount = 8;
constexpr Duration kSubscriptionTimeout = 10min;
// Every pull begins as a large message, and an office with thousands must not get their lists.
constexpr Duration kSharedSubscriptionTimeout = 10s;
// A list is checked for changes at the first interval, and repeated at the second.
constexpr Duration kPublishInterval = 250ms;
constexpr Duration kRefreshInterval = LargeMessagePacer::kSenderListLifetime / 4;
// A rate counts as changed by this fraction of the node's receive rate.
constexpr double kMinRateChange = 0.04;
// A lost request would queue the whole message on the downlink.
constexpr int kRequestCopyCount = 2;
// A message counts as delayed if it waits for this part of a round trip.
constexpr double kMinDelayFraction = 0.2;
// A server supplies a message in parts, whose requests are closer together than this.
constexpr Duration kMaxRequestGap = 8ms;
// Bulk can share the last hop of only one sender, so that one must have nearly all such slots.
constexpr double kMinDelayedSlotShare = 0.9;
constexpr double kMinDelayedSlotCount = 8;
constexpr Duration kDelayedSlotMemory = 8s;

Duration GetBaseRtt(const Neighbor& neighbor) {
  return neighbor.GetActiveLink()->GetPath().GetPacer().GetController().GetPath().base_rtt;
}

void SendWithCopies(Neighbor& next_hop, const Preemption& preemption) {
  const Bytes payload = EncodePreemption(preemption);
  for (int index = 0; index < kRequestCopyCount; ++index) {
    next_hop.SendPayload(PayloadKind::kExtended, payload);
  }
}

}  // namespace

void PreemptionService::Subscriber::CountSlot(Instant now, const PreemptionSchedule::Slot& slot,
                                              Duration rtt) {
  if (now - std::exchange(last_request_time, now) > kMaxRequestGap) {
    message_duration = {};
  }
  // A shorter message has left in a burst, and its slot only drains the queue.
  const Duration min_time = Scale(rtt, kMinDelayFraction);
  const bool was_short = message_duration <= min_time;
  message_duration += slot.duration;
  if (was_short && std::min(slot.lead_time, message_duration) > min_time) {
    delayed_slot_count.Add(1, now, kDelayedSlotMemory);
  }
}

PreemptionService::PreemptionService(LinkContext& context, LinkTable& links, NodeId own_id)
    : context_(context),
      links_(links),
      own_id_(own_id),
      publish_timer_(context.runtime, [this] { PublishSenders(); }) {}

void PreemptionService::HandleLargeMessage(const Neighbor& sender) {
  if (!context_.tuning.preemption) {
    return;
  }
  const Instant now = context_.runtime.GetNow();
  if (const auto found = std::ranges::find(subscribers_, sender.GetId(), &Subscriber::node);
      found != subscribers_.end()) {
    found->last_message_time = now;
  } else if (subscribers_.size() < kMaxSubscriberCount) {
    subscribers_.push_back({sender.GetId(), now});
    publish_timer_.ArmAt(now);
  } else {
    *std::ranges::min_element(subscribers_, {}, &Subscriber::last_message_time) = {sender.GetId(),
                                                                                   now};
  }
}

std::optional<NodeId> PreemptionService::FindDelayedSender() const {
  const Instant now = context_.runtime.GetNow();
  double total_count = 0;
  for (const Subscriber& subscriber : subscribers_) {
    total_count += subscriber.delayed_slot_count.GetValue(now, kDelayedSlotMemory);
  }
  const auto found = std::ranges::find_if(subscribers_, [&](const Subscriber& subscriber) {
    return subscriber.delayed_slot_count.GetValue(now, kDelayedSlotMemory) >
           std::max(kMinDelayedSlotCount, total_count * kMinDelayedSlotShare);
  });
  return found == subscribers_.end() ? std::nullopt : std::optional(found->node);
}

std::vector<DownlinkSender> PreemptionService::ListSenders() const {
  std::vector<DownlinkSender> senders;
  const auto add_sender = [&](const Neighbor* neighbor, const DownlinkAllocator::BulkUsage& usage) {
    if (neighbor != nullptr && neighbor->IsUp() &&
        std::ranges::count(senders, neighbor->GetId(), &DownlinkSender::node) == 0) {
      senders.push_back({neighbor->GetId(), GetBaseRtt(*neighbor), usage.rate, usage.stream_count,
                         neighbor->GetActiveLink()->ComputePreemptionToken(Direction::kInbound)});
    }
  };
  for (const DownlinkAllocator::BulkUsage& usage :
       context_.downlink.ListBulkUsage(context_.runtime.GetNow(), SenderList::static_capacity)) {
    add_sender(links_.FindLinkOwner(usage.link), usage);
  }
  for (const Subscriber& subscriber : subscribers_) {
    add_sender(senders.empty() ? nullptr : links_.FindNeighbor(subscriber.node), {});
  }
  return senders;
}

void PreemptionService::PublishSenders() {
  const Instant now = context_.runtime.GetNow();
  std::erase_if(subscribers_, [&](const Subscriber& subscriber) {
    const Neighbor* neighbor = links_.FindNeighbor(subscriber.node);
    return neighbor == nullptr ||
           now - subscriber.last_message_time > (neighbor->GetPeerLoad().IsShared(false)
                                                     ? kSharedSubscriptionTimeout
                                                     : kSubscriptionTimeout);
  });
  const std::vector<DownlinkSender> senders = ListSenders();
  const Bandwidth tolerance = context_.downlink.GetReceiveRate(now) * kMinRateChange;
  const auto is_similar = [&](const DownlinkSender& left, const DownlinkSender& right) {
    const auto [low, high] = std::minmax(left.bulk_rate, right.bulk_rate);
    return left.token == right.token && high - low <= tolerance;
  };
  for (Subscriber& subscriber : subscribers_) {
    SenderList others;
    for (const DownlinkSender& sender : senders) {
      if (sender.node != subscriber.node && others.size() < SenderList::static_capacity) {
        others.push_back(sender);
      }
    }
    Neighbor& neighbor = *links_.FindNeighbor(subscriber.node);
    const bool is_due = !std::ranges::equal(others, subscriber.senders, is_similar) ||
                        (!others.empty() && now - subscriber.list_time > kRefreshInterval);
    if (is_due && neighbor.IsUp() && !neighbor.GetPeerLoad().IsLate()) {
      neighbor.SendPayload(PayloadKind::kExtended, EncodeSenderList(others));
      subscriber.senders = others;
      subscriber.list_time = now;
    }
  }
  if (!subscribers_.empty()) {
    publish_timer_.ArmAfter(kPublishInterval);
  }
}

PreemptionService::RequestRoute PreemptionService::SelectRoute(Neighbor& receiver,
                                                               const DownlinkSender& target) const {
  const Duration forwarded_rtt = GetBaseRtt(receiver) + target.base_rtt;
  Neighbor* neighbor = links_.FindNeighbor(target.node);
  if (neighbor != nullptr && neighbor->IsUp() && GetBaseRtt(*neighbor) < forwarded_rtt) {
    return {neighbor, GetBaseRtt(*neighbor) / 2};
  }
  return {&receiver, forwarded_rtt / 2};
}

void PreemptionService::RequestSlot(Neighbor& receiver) {
  const Instant now = context_.runtime.GetNow();
  LinkPacer& pacer = receiver.GetPacer();
  const std::span<const DownlinkSender> targets = pacer.GetLargeMessagePacer().GetOtherSenders();
  if (targets.empty()) {
    return;
  }
  // A packet that leaves after the lead time arrives with the start of the target's gap.
  const auto get_lead_time = [&](const DownlinkSender& target) {
    return SelectRoute(receiver, target).delay + ((target.base_rtt - GetBaseRtt(receiver)) / 2);
  };
  Duration lead_time{};
  Bandwidth total_rate;
  for (const DownlinkSender& target : targets) {
    total_rate += target.bulk_rate;
    if (target.bulk_rate > RateController::kMinRate) {
      lead_time = std::max(lead_time, get_lead_time(target));
    }
  }
  const std::optional<PreemptionSchedule::Slot> slot = pacer.PlanSlot(now, lead_time);
  if (!slot) {
    return;
  }
  Preemption request{.id = slot->id,
                     .receiver = receiver.GetId(),
                     .target = receiver.GetId(),
                     .lead_time = lead_time,
                     .delay = lead_time,
                     .duration = slot->duration};
  receiver.SendPayload(PayloadKind::kExtended, EncodePreemption(request));
  for (const DownlinkSender& target : targets) {
    request.target = target.node;
    request.token = target.token;
    request.delay = lead_time - get_lead_time(target);
    request.rate = slot->rate * (target.bulk_rate / total_rate);
    SendWithCopies(*SelectRoute(receiver, target).next_hop, request);
  }
}

bool PreemptionService::HandlePreemption(const Neighbor& from, ByteView encoded) {
  const std::optional<Preemption> preemption = ParsePreemption(encoded);
  if (!preemption) {
    return false;
  }
  const Instant now = context_.runtime.GetNow();
  const PreemptionSchedule::Slot slot{.id = preemption->id,
                                      .start_time = now + preemption->delay,
                                      .lead_time = preemption->lead_time,
                                      .duration = preemption->duration,
                                      .rate = preemption->rate};
  if (preemption->receiver == own_id_) {
    const auto subscriber = std::ranges::find(subscribers_, from.GetId(), &Subscriber::node);
    Neighbor* target = links_.FindNeighbor(preemption->target);
    if (subscriber != subscribers_.end() && preemption->target == own_id_) {
      context_.downlink.AddSlot(slot);
      subscriber->CountSlot(now, slot, GetBaseRtt(from));
    } else if (subscriber != subscribers_.end() && target != nullptr &&
               std::ranges::count(subscriber->senders, preemption->target, &DownlinkSender::node) >
                   0) {
      target->SendPayload(PayloadKind::kExtended, EncodePreemption(*preemption));
    }
    return true;
  }
  Neighbor* receiver = links_.FindNeighbor(preemption->receiver);
  if (preemption->target == own_id_ && receiver != nullptr && receiver->IsUp() &&
      preemption->token ==
          receiver->GetActiveLink()->ComputePreemptionToken(Direction::kOutbound)) {
    receiver->GetPacer().GetLargeMessagePacer().AddSlot(slot);
  }
  return true;
}

}  // namespace vantage
