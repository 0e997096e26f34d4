#pragma once

#include <algorithm>
#include <deque>
#include <set>
#include <utility>
#include <variant>

#include "base/address.h"
#include "base/node_id.h"
#include "base/units.h"

namespace vantage {

// A queue of sessions that is stored at their openers. Each opener is told when to try again, and
// sends nothing until then. So the retries arrive at the rate at which handshakes finish, however
// many openers wait. See docs/internals/overload.md.
class RetrySchedule {
 public:
  // Lets the handshakes that are already pending finish.
  static constexpr Duration kMinDelay = 200ms;
  static constexpr Duration kMaxDelay = 5s;

  // The node that a session's setup names, or the source of a hello. Neither is authenticated.
  using Opener = std::variant<NodeId, SocketAddress>;

  // Reserves `service_time` after all earlier reservations, and returns the delay until it begins.
  // Returns zero, and reserves nothing, if that would exceed `max_delay`.
  Duration Reserve(Instant now, Duration service_time, Duration max_delay = kMaxDelay) {
    const Duration delay = std::max(end_time_, now + kMinDelay) - now;
    if (delay > max_delay) {
      return {};
    }
    end_time_ = now + delay + service_time;
    return delay;
  }

  // `opener` has been given the latest reservation.
  void AddOpener(Instant now, const Opener& opener) {
    for (; !expiries_.empty() && expiries_.front().first < now; expiries_.pop_front()) {
      openers_.erase(expiries_.front().second);
    }
    if (openers_.size() < kMaxOpenerCount && openers_.insert(opener).second) {
      expiries_.emplace_back(end_time_ + kMaxDelay, opener);
    }
  }
  // True from AddOpener() until some time after the reservation.
  bool HasOpener(Instant now, const Opener& opener) const {
    return now < end_time_ + kMaxDelay && openers_.contains(opener);
  }

 private:
  static constexpr size_t kMaxOpenerCount = 32'768;

  Instant end_time_ = kDistantPast;
  std::set<Opener> openers_;
  std::deque<std::pair<Instant, Opener>> expiries_;
};

}  // namespace vantage
