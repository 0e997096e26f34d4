#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/node_id.h"
#include "base/rate_meter.h"
#include "base/units.h"

namespace vantage {

// Detects an incast: the interactive packets of several peers together keep a queue in a node's
// downlink, or in a relay before it. No rate limit holds them back, and each sender sees only its
// own part. An incast may be a burst or an overload. See journal/overload.md.
class IncastMonitor {
 public:
  // The monitor's state for one link, owned by that link.
  struct Sender {
    // The last busy period in which the link delivered a packet, and a large one.
    uint64_t period_number = 0;
    uint64_t data_period_number = 0;
  };

  // Call for each packet that is not bulk. `bottleneck_bandwidth` is that of its link, on which an
  // earlier packet was lost if `follows_loss`.
  void AddPacket(Instant now, Sender& sender, size_t size, Duration queue_delay,
                 std::optional<Bandwidth> bottleneck_bandwidth, bool follows_loss = false);
  // Call also for each of those packets that relays bring from `peer`, and that has waited `delay`
  // before its last hop. `is_relay_full` is true if the last relay reports an incast of its own.
  void AddRelayedPacket(Instant now, NodeId peer, size_t size, Duration delay, bool is_relay_full);
  // `common_delay` is the lowest queueing delay since the previous call; see CommonDelay.
  // `is_own_queue` is true if the node's bulk and its other packets together fill the downlink.
  void FinishWindow(Instant now, Duration common_delay, bool is_own_queue);

  // See AccessLinkModel::GetLimit().
  void SetDownlinkLimit(Bandwidth limit) { downlink_limit_ = limit; }
  // Counts interactive data for this node that no refusal could have prevented.
  void AddOpenStreamBytes(Instant now, double size) { open_stream_rate_.Add(now, size); }
  // Counts interactive packets that this node relays.
  void AddForwardedBytes(Instant now, double size) { forwarded_rate_.Add(now, size); }

  // Returns the queue of an incast, or zero if there is none.
  Duration GetIncastDelay(Instant now) const;
  // Returns the rate of an incast's packets, once it has lasted long enough to show that.
  std::optional<Bandwidth> GetIncastRate(Instant now) const;
  // The mean queueing delay of the last few packets, from any hop or relay.
  Duration GetMeanDelay(Instant now) const;
  // The rate to which each link's interactive packets must keep, or Bandwidth::Unlimited().
  // Refusals end most incasts, but not one of streams that are open already. A lasting one
  // therefore starts this limit, which converges on the max-min fair share and moves the queue into
  // the senders.
  Bandwidth GetSenderLimit() const;
  // The total size of the packets.
  uint64_t GetReceivedBytes() const { return received_bytes_; }

 private:
  // Consecutive windows with a standing queue.
  struct BusyPeriod {
    uint64_t number = 0;
    Instant start_time = kDistantPast;
    int link_count = 0;
    int data_link_count = 0;
    std::optional<NodeId> relayed_peer;
    bool has_several_relayed_peers = false;
    // Nearly all bytes of a window have waited in a relay's incast.
    bool has_full_relay = false;
    double byte_count = 0;
    // How long the packets take at their links' bottleneck bandwidths.
    Duration peak_time{};
  };

  struct Window {
    double byte_count = 0;
    // The part that has waited in a relay's standing queue, and its delay in byte-seconds.
    double delayed_bytes = 0;
    double delay_sum = 0;
    // The part that has waited in a relay's incast.
    double full_relay_bytes = 0;
    Duration min_delay = Duration::max();
  };

  Window window_;
  // The fraction of recent large packets that queued and followed a lost one.
  double overflow_rate_ = 0;
  // What that adds to the delay of the latest one.
  Duration overflow_delay_{};
  uint64_t received_bytes_ = 0;
  Duration mean_delay_{};
  // The last packet's time, and its weight in `mean_delay_`.
  Instant packet_time_ = kDistantPast;
  double packet_weight_ = 0;
  BusyPeriod period_;
  // The rest is as of the last window.
  Instant window_end_time_ = kDistantPast;
  bool is_busy_ = false;
  Duration incast_delay_{};
  std::optional<Bandwidth> incast_rate_;
  RateMeter open_stream_rate_{300ms};
  RateMeter forwarded_rate_{300ms};
  Bandwidth downlink_limit_ = Bandwidth::Unlimited();
  // Each sender may use `downlink_limit_` divided by this. At most 1 while there is no limit.
  double sender_divisor_ = 0;
};

}  // namespace vantage
