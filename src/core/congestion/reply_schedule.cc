#include "congestion/reply_schedule.h"

#include <algorithm>

namespace vantage {
namespace {

// A shorter reply delays another by less than the error of a prediction.
constexpr Duration kMinReplyDuration = 1500us;
constexpr size_t kMaxSlotCount = 32;
// A longer wait shows an overload, which admission control must see in the downlink's queue.
constexpr Duration kMaxWait = 50ms;
// A pause starts this long before the slot, in case the reply is early.
constexpr Duration kPauseLead = 1ms;

}  // namespace

std::vector<Reservation> ReplySchedule::AddReply(Instant now, const Reply& reply) {
  std::erase_if(slots_, [now](const Slot& slot) { return slot.end_time < now; });
  if (reply.duration < kMinReplyDuration || slots_.size() >= kMaxSlotCount) {
    return {};
  }
  std::vector<Slot> slots = slots_;
  std::vector<Reservation> pauses;
  // What the link sends after receiving a pause reaches the downlink from this time on.
  const Instant reaction_time = now + reply.link_rtt;
  Instant time = reply.start_time;
  Duration remaining_duration = reply.duration;
  for (auto slot = slots.begin(); remaining_duration > Duration::zero(); ++slot) {
    const Instant next_start_time = slot == slots.end() ? kDistantFuture : slot->start_time;
    if (next_start_time > time) {
      const Instant end_time = std::min(time + remaining_duration, next_start_time);
      slot = slots.insert(slot, {reply.link, time, end_time});
      remaining_duration -= end_time - time;
    } else if (slot->link != reply.link && slot->end_time > std::max(time, reaction_time)) {
      const Instant pause_time = std::max(time - kPauseLead, reaction_time);
      pauses.push_back(
          {.delay = pause_time - reaction_time, .pause_duration = slot->end_time - pause_time});
    }
    time = std::max(time, slot->end_time);
  }
  if (time > reply.start_time + reply.duration + kMaxWait) {
    return {};
  }
  slots_ = std::move(slots);
  return pauses;
}

}  // namespace vantage
