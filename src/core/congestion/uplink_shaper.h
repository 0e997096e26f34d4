#pragma once

#include <array>

#include "base/rate_meter.h"
#include "base/token_bucket.h"
#include "congestion/access_link_model.h"
#include "congestion/interactive_shaper.h"
#include "congestion/packet_feedback.h"
#include "congestion/queue_rate_meter.h"
#include "congestion/send_tick.h"
#include "congestion/stall_buffer.h"
#include "wire/priority.h"

namespace vantage {

// Paces all of a node's links together just under its uplink's capacity, so that the queue forms in
// the node's scheduler instead of the modem.
class UplinkShaper {
 public:
  UplinkShaper(const Runtime& runtime, bool is_enabled)
      : runtime_(runtime), is_enabled_(is_enabled) {}

  // The number of links whose bulk waits for the shaper.
  void SetWaitingLinkCount(size_t count) { waiting_link_count_ = count; }
  // Call only if `priority` has a packet to send. A result that is not after `now` means "send".
  Instant GetReleaseTime(Instant now, Priority priority);
  // Whether a link that has just sent a packet of `priority` may send another.
  bool CanContinueTurn(Instant now, Priority priority);
  void HandlePacketSent(Instant now, Priority priority, size_t size);
  // Of the packet that was last sent. See PacketFeedback::burst_delay.
  Duration GetBurstDelay() const { return burst_delay_; }
  void HandleFeedback(Instant now, const SampledLink& link, const PacketFeedback& feedback);

  // See SendTick. Zero selects kPacingTick.
  void SetRequestRtt(Duration rtt) { tick_ = SendTick(start_time_, rtt); }
  const SendTick& GetTick() const { return tick_; }
  // See AccessLinkModel.
  void SetConservative(bool is_conservative) { estimator_.SetConservative(is_conservative); }
  void DiscardDrop(Instant now) { estimator_.DiscardDrop(now); }
  const AccessLinkModel& GetEstimator() const { return estimator_; }
  Bandwidth GetSendRate(Instant now) const { return send_rate_.GetRate(now); }
  // The scheduler gave `byte_count` bytes per unit of weight to every backlogged bulk source.
  void HandleBulkService(Instant now, double byte_count) { fair_rate_.Add(now, byte_count); }
  // While IsLimiting(): the rate that one backlogged bulk stream gets.
  Bandwidth GetFairRate(Instant now) const { return fair_rate_.GetRate(now); }
  // Bulk has recently waited for the shaper.
  bool IsLimiting(Instant now) const { return now - last_blocked_time_ < 100ms; }
  // The shaper knows the capacity, and divides it among more than a dozen links.
  bool IsShapingManyLinks(Instant now) const {
    return is_enabled_ && estimator_.GetCapacity() && estimator_.HasManyLinks(now);
  }
  InteractiveShaper& GetInteractiveShaper(Instant now) {
    Refill(now);
    return interactive_;
  }
  // See InteractiveShaper.
  bool WasOverloaded(Instant now) const { return interactive_.WasOverloaded(now); }
  Duration GetQueueDelay(Instant now) const { return interactive_.GetQueueDelay(now); }

 private:
  static constexpr Duration kBinDuration = 5ms;

  // The packets that left the StallBuffer in one interval. Feedback about them arrives at each
  // link's own round trip.
  struct Bin {
    int64_t index = -1;
    double sent_bytes = 0;
    // The part in large packets.
    double data_bytes = 0;
    CommonDelay delay;
  };

  // The packets that have been reported as delivered since `start_time`, whenever they were sent.
  struct DeliveryInterval {
    Instant start_time = kDistantPast;
    double byte_count = 0;
    CommonDelay delay;
  };

  static int64_t GetBinIndex(Instant time) { return time.time_since_epoch() / kBinDuration; }
  Bin& GetBin(int64_t index) { return bins_[static_cast<size_t>(index) % bins_.size()]; }
  void Refill(Instant now);
  void EvaluateBins(Instant now);
  void FinishWindow(Instant now);
  void FinishDeliveryInterval(Instant now);
  void AddWindow(Instant now, AccessLinkModel::Window window, const CommonDelay& delay);

  const Runtime& runtime_;
  bool is_enabled_;
  Instant start_time_ = runtime_.GetNow();
  SendTick tick_;
  AccessLinkModel estimator_;
  TokenBucket budget_;
  Instant refill_time_ = kDistantPast;
  // Bulk waits for `budget_`, so only a late event loop can make it overflow.
  bool is_awaiting_budget_ = false;
  StallBuffer stall_buffer_;
  Duration burst_delay_{};
  // Releases bulk whatever the other priorities have used.
  TokenBucket reserved_bulk_budget_;
  size_t waiting_link_count_ = 0;
  InteractiveShaper interactive_;
  RateMeter send_rate_{1s};
  RateMeter fair_rate_{1s};
  Instant last_blocked_time_ = kDistantPast;

  std::array<Bin, 128> bins_;
  // The mean age of feedback. Bins are evaluated when they are this old.
  Duration feedback_age_ = 100ms;
  // The highest recent age. Until the capacity is known, bins wait for the feedback of every link.
  Duration max_feedback_age_{};
  int64_t next_bin_index_ = 0;
  Bin window_;
  int window_bin_count_ = 0;

  QueueRateMeter queue_rate_;
  DeliveryInterval delivery_;
  // Behind a long queue, bins close before their feedback arrives. Until this time the estimator
  // gets `delivery_` instead.
  Instant long_queue_end_time_ = kDistantPast;
};

}  // namespace vantage
