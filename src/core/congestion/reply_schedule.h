#pragma once

#include <vector>

#include "wire/link_packet.h"

namespace vantage {

// Assigns time slots on a node's downlink to the replies that it expects. Replies of different
// links that overlap delay each other and may overflow the buffer. In slots, only the later
// request's reply waits, and it waits at its sender.
class ReplySchedule {
 public:
  struct Reply {
    // The last hop and its round trip.
    LinkId link = 0;
    Duration link_rtt{};
    // When the reply will reach the downlink, and how long it will occupy it.
    Instant start_time;
    Duration duration{};
  };

  // Gives `reply` the earliest free time from its `start_time` on. Returns the pauses that keep its
  // link out of other links' slots until then.
  std::vector<Reservation> AddReply(Instant now, const Reply& reply);

 private:
  struct Slot {
    LinkId link = 0;
    Instant start_time;
    Instant end_time;
  };

  // Disjoint, and in order of time.
  std::vector<Slot> slots_;
};

}  // namespace vantage
