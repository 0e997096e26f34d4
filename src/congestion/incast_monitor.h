#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/units.h"

namespace vantage {

// Detects an incast: the interactive packets of several links together keep a queue in a node's
// downlink. No rate limit holds them back, and each sender sees only its own part. An incast may be
// a burst or an overload. See journal/overload.md.
class IncastMonitor {
 public:
  // The monitor's state for one link, owned by that link.
  struct Sender {
    // The last busy period in which the link delivered a packet.
    uint64_t period_number = 0;
  };

  // Call for each packet that is not bulk. `bottleneck_bandwidth` is that of its link.
  void AddPacket(Sender& sender, size_t size, Duration queue_delay,
                 std::optional<Bandwidth> bottleneck_bandwidth);
  // `common_delay` is the lowest queueing delay since the previous call; see CommonDelay.
  void FinishWindow(Instant now, Duration common_delay);

  // Returns the queue of an incast, or zero if there is none.
  Duration GetIncastDelay(Instant now) const;
  // Returns the rate of an incast's packets, once it has lasted long enough to show that.
  std::optional<Bandwidth> GetIncastRate(Instant now) const;
  // The mean queueing delay of the last few packets, from any hop of their links.
  Duration GetMeanDelay() const { return mean_delay_; }
  // The total size of the packets.
  uint64_t GetReceivedBytes() const { return received_bytes_; }

 private:
  // Consecutive windows with a standing queue.
  struct BusyPeriod {
    uint64_t number = 0;
    Instant start_time = kDistantPast;
    int link_count = 0;
    double byte_count = 0;
    // How long the packets take at their links' bottleneck bandwidths.
    Duration peak_time{};
  };

  uint64_t received_bytes_ = 0;
  Duration mean_delay_{};
  BusyPeriod period_;
  // The rest is as of the last window.
  Instant window_end_time_ = kDistantPast;
  bool is_busy_ = false;
  Duration incast_delay_{};
  std::optional<Bandwidth> incast_rate_;
};

}  // namespace vantage
