#pragma once

#include <boost/intrusive/list.hpp>
#include <utility>
#include <vector>

#include "base/rate_meter.h"
#include "base/token_bucket.h"
#include "congestion/access_link_model.h"
#include "congestion/incast_monitor.h"
#include "congestion/preemption_schedule.h"
#include "congestion/queue_rate_meter.h"
#include "congestion/shallow_downlink_estimator.h"
#include "wire/link_packet.h"

namespace vantage {

// Divides a node's downlink among the links that send to it. Only the receiver sees all of them.
class DownlinkAllocator {
 public:
  // Longer than a lull between requests, which would otherwise give their room to bulk.
  static constexpr Duration kInteractiveAveragingTime = 1500ms;

  // The allocator's state for one link, owned by that link.
  class Sender : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   private:
    friend class DownlinkAllocator;

    // By another hop of its path, the sending node, or the application.
    bool IsLimitedElsewhere(Instant now) const;

    uint32_t link_ = 0;
    Duration base_rtt_{};
    double weight_ = 1;
    // As of the last window.
    Bandwidth recent_rate_;
    Instant last_demand_time_ = kDistantPast;
    Instant last_bulk_time_;
    // The current run of large messages without a pause.
    Instant large_run_start_ = kDistantPast;
    Instant last_large_time_ = kDistantPast;
    RateMeter bulk_rate_{100ms};
    RateMeter interactive_rate_{kInteractiveAveragingTime};
    // What reservations take from its bulk.
    RateMeter reserved_rate_{kInteractiveAveragingTime};
    Duration window_min_delay_ = Duration::max();
    // The consecutive windows in which the link had a queue elsewhere on its path.
    int remote_queue_count_ = 0;
    Instant remote_bottleneck_until_ = kDistantPast;
    // The fair share if the sender could use any rate, and given what it can use.
    Bandwidth max_share_;
    Bandwidth share_;
    // The part of `share_` that is free.
    Bandwidth grant_;
    IncastMonitor::Sender incast_state_;
  };

  struct Packet {
    // Any non-zero value that identifies the link.
    uint32_t link = 0;
    // By the sender's clock.
    Instant send_time;
    Instant arrival_time;
    size_t size = 0;
    Duration queue_delay{};
    UnfilteredQueueDelay unfiltered_delay;
    Duration base_rtt{};
    BottleneckBandwidth bandwidth;
    // The weight that the link's header declares.
    double demand_weight = 0;
    // An earlier packet of the link was lost.
    bool follows_loss = false;
    bool is_bulk = false;
    // Is deducted like interactive load, but needs no headroom and is never an incast.
    bool is_large_message = false;
    // The average of that load lags, so a backlog also gets a share, ahead of bulk.
    bool has_large_backlog = false;
    // Counts as the bulk of the other senders, which have left room for it.
    bool is_preempting = false;
  };

  struct BulkUsage {
    uint32_t link = 0;
    Bandwidth rate;
    double stream_count = 0;
  };

  explicit DownlinkAllocator(bool is_enabled) : is_enabled_(is_enabled) {}

  void HandlePacket(Instant now, Sender& sender, const Packet& packet);
  // The rate at which the sender's packets may arrive: its interactive load, and a grant for bulk.
  Bandwidth GetRateLimit(Instant now, const Sender& sender) const;
  // Returns the reservation for each link that should leave room for a reply of `size` stream
  // bytes, which will arrive on `reply_link` after `delay`.
  std::vector<std::pair<uint32_t, Reservation>> ReserveReply(Instant now, uint32_t reply_link,
                                                             double size, Duration delay);
  // A sender has announced a queue and the slot that drains it, so it is no congestion.
  void AddSlot(const PreemptionSchedule::Slot& slot) { preemptions_.AddSlot(slot); }
  // Returns none if there are more than `max_count`.
  std::vector<BulkUsage> ListBulkUsage(Instant now, size_t max_count) const;

  // See AccessLinkModel.
  void DiscardDrop(Instant now) {
    if (estimator_.DiscardDrop(now)) {
      shallow_estimator_ = {};
    }
  }

  const AccessLinkModel& GetEstimator() const { return estimator_; }
  // What one backlogged bulk stream may get. Zero until the capacity is known.
  Bandwidth GetFairRate() const { return fair_rate_; }
  // The links that have recently sent bulk.
  size_t GetSenderCount() const { return sender_count_; }
  Bandwidth GetReceiveRate(Instant now) const { return receive_rate_.GetRate(now); }
  IncastMonitor& GetIncastMonitor() { return incast_monitor_; }

 private:
  void CreditPreemptedSenders(Instant now, const Sender& preempting_sender, double size);
  double GetUnmanagedLoad(Instant now) const;
  void FinishWindow(Instant now, Instant end_time);
  void ComputeFairShares(Instant now, Bandwidth budget);
  void AllocateRateLimits(Instant now);

  bool is_enabled_;
  AccessLinkModel estimator_;
  ShallowDownlinkEstimator shallow_estimator_;
  IncastMonitor incast_monitor_;
  QueueRateMeter queue_rate_;
  // The senders of bulk.
  boost::intrusive::list<Sender, boost::intrusive::constant_time_size<false>> senders_;
  // At the end of the last window.
  size_t sender_count_ = 0;
  // Capacity that is neither used nor granted.
  Bandwidth spare_rate_;
  Bandwidth fair_rate_;
  TokenBucket reservation_budget_;
  PreemptionSchedule preemptions_;

  RateMeter receive_rate_{1s};
  // No rate limit holds this traffic back.
  RateMeter interactive_rate_{kInteractiveAveragingTime};
  // The part of it for which the sending link has too little bulk to pause.
  RateMeter unmanaged_rate_{kInteractiveAveragingTime};
  // Weighted by bytes.
  Duration mean_rtt_ = 100ms;

  Instant window_start_ = kDistantPast;
  double window_bytes_ = 0;
  CommonDelay window_delay_;
};

}  // namespace vantage
