#pragma once

#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <functional>

#include "base/units.h"
#include "wire/circuit_frames.h"

namespace vantage {

// A node's limit travels with its acknowledgments, so an opener with nothing in flight would learn
// of it only by sending a stream into the queue. This sends the limit to such openers.
class RecentOpeners {
 public:
  // Owned by the responder's session.
  struct Opener : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    // Call for each frame that the opener is sent.
    void RecordLimit(Instant now, const OpenLimitFrame& limit) {
      limit_time = now;
      pause_end_time = now + limit.pause;
    }

    // Must only schedule the frame.
    std::function<void()> send_limit;
    // The opener has used up the share that it was last sent, and has room in it again.
    std::function<bool()> has_regained_share = [] { return false; };
    Instant open_time = kDistantPast;
    Instant limit_time = kDistantPast;
    Instant pause_end_time = kDistantPast;
  };

  // Call for each stream that arrives.
  void AddStream(Instant now, Opener& opener);
  // Sends `limit` to the recent openers whose copy is missing, outdated or about to expire. Returns
  // the number of recent openers.
  size_t RenewLimits(Instant now, const OpenLimitFrame& limit) const;

 private:
  // The opener of the newest stream is first.
  boost::intrusive::list<Opener, boost::intrusive::constant_time_size<false>> openers_;
};

}  // namespace vantage
