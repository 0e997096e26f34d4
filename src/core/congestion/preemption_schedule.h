#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/units.h"

namespace vantage {

// The time slots in which large messages preempt bulk on a neighbour's downlink, as one of its
// senders knows them. Slots run one after another in the order of their requested starts, so all
// senders that have the same requests derive the same schedule.
class PreemptionSchedule {
 public:
  struct Slot {
    uint16_t id = 0;
    // This link gains `rate` during its own slots, and yields it during the others.
    bool is_own = false;
    // The earliest time at which the slot may run.
    Instant start_time;
    // The start of the message has been in the queue for this long by then.
    Duration lead_time{};
    Duration duration{};
    Bandwidth rate;
  };

  // The rates of slots, integrated over time.
  struct ByteCounts {
    double gained = 0;
    double yielded = 0;
  };

  // Ignores a slot that is already scheduled, or that exceeds the schedule's bounds.
  void AddSlot(const Slot& slot);
  // Runs the slots up to `now`, and returns the bytes since the previous call.
  ByteCounts AdvanceTo(Instant now) { return slots_.empty() ? ByteCounts() : RunSlots(now); }

  // The following describe what is left after the last AdvanceTo().
  bool HasRoom() const;
  ByteCounts GetRemainingBytes() const;
  // Returns kDistantPast without a slot.
  Instant GetEndTime() const;
  // True if a packet sent at `send_time` has met a queue that a slot drains.
  bool ExpectsQueue(Instant send_time) const;

 private:
  ByteCounts RunSlots(Instant now);

  // Sorted by `start_time`. Each `duration` is the part that has not run yet.
  std::vector<Slot> slots_;
  // The starts and ends of the latest intervals for which ExpectsQueue() holds.
  std::vector<std::pair<Instant, Instant>> queue_intervals_;
  // Slots have run up to this time.
  Instant time_ = kDistantPast;
};

}  // namespace vantage
