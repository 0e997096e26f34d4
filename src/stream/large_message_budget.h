#pragma once

#include "base/units.h"
#include "stream/attained_service.h"

namespace vantage {

// Keeps a transfer that is split into many short ones from passing bulk. It counts the attained
// service of a session's large messages together, and suspends their priority once that shows that
// the network limits them.
class LargeMessageBudget {
 public:
  // `size` new bytes of a large message were sent, after being the next for `wait_time`.
  void HandleSend(Instant now, uint64_t size, Duration wait_time);
  // True while large messages are to be sent as bulk.
  bool IsSuspended(Instant now) const { return now < resume_time_; }

 private:
  AttainedService service_;
  Instant last_send_time_ = kDistantPast;
  Instant resume_time_ = kDistantPast;
  // The suspensions in a row after which the budget was used up again at once. Saturates.
  int repeat_count_ = 0;
};

}  // namespace vantage
