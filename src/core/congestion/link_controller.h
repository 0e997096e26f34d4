#pragma once

#include "base/rate_meter.h"
#include "congestion/burst_limit.h"
#include "congestion/excess_loss_detector.h"
#include "congestion/feedback_sampler.h"
#include "congestion/rate_controller.h"
#include "congestion/startup_search.h"
#include "wire/priority.h"

namespace vantage {

// Chooses the rate of one direction of a link. It runs a RateController on the link's feedback,
// finds spare capacity for it with bandwidth probes, and applies the receiver's rate limit.
class LinkController {
 public:
  void SetPath(const PathProperties& path) { path_ = path; }
  // `utilization` is the fraction of GetRate() that `weight` bulk streams and the requests use.
  void SetDemand(double utilization, double weight);
  // A finite limit also says that the receiver controls the link's bottleneck.
  void SetReceiverLimit(Instant now, Bandwidth limit);
  // The receiver is short of CPU time, and the link sends it long turns.
  void SetReceiverBusy(bool is_busy) { is_receiver_busy_ = is_busy; }
  bool IsReceiverBusy() const { return is_receiver_busy_; }
  // The time between bursts on the BatchGrid, or zero.
  void SetBatchPeriod(Duration period) { batch_period_ = period; }
  // Of this node's uplink and the neighbour's downlink. Bandwidth::Unlimited() if unknown.
  void SetAccessCapacities(Bandwidth uplink, Bandwidth downlink) {
    uplink_capacity_ = uplink;
    downlink_capacity_ = downlink;
  }
  // See RateController::Conditions::is_own_queue.
  void SetOwnQueue(bool is_own_queue) { is_own_queue_ = is_own_queue; }
  bool HasOwnQueue() const { return is_own_queue_; }
  // Packets in sending order.
  void HandleFeedback(Instant now, const PacketFeedback& feedback);
  // Interactive traffic that the path carries without a queue is a lower bound on its capacity.
  void HandleInteractiveLoad(Bandwidth load);
  // `priority` starts after a pause. Others may have taken bulk's share, so it starts lower. A
  // large message would be over before the rate had recovered.
  void Restart(Instant now, Priority priority);

  // Call when bulk waits for the rate. Starts a bandwidth probe if one is due.
  void StartProbeIfDue(Instant now, Duration timer_lateness);
  BandwidthProbe& GetProbe() { return startup_.GetProbe(); }

  // For all priorities together.
  Bandwidth GetRate() const;
  // The rate at which an interactive burst leaves.
  Bandwidth GetBurstRate() const;
  // Faster bursts have overflowed a buffer.
  Bandwidth GetBurstLimit() const;
  // Bursts leave below the bottleneck bandwidth, because faster ones have overflowed a buffer.
  bool IsBurstLimited() const { return GetBurstLimit() < GetUnlimitedBurstRate(); }
  // What requests may have behind a long queue. A rate that has yielded to other programs' traffic
  // can be far lower.
  Bandwidth GetMinInteractiveRate() const;
  const PathProperties& GetPath() const { return path_; }
  Duration GetQueueDelay() const { return smoothed_queue_delay_; }
  // The rate is still well below what the path has been seen to carry.
  bool IsRampingUp() const;
  bool NeedsForecast() const { return controller_.NeedsForecast(); }
  bool IsCompeting() const { return IsInState(RateController::State::kCompete); }
  // The fill rate of a token bucket that the link has had to itself, or Bandwidth::Unlimited().
  Bandwidth GetBucketRate() const {
    const bool is_known = controller_.HasTokenBucket() && controller_.IsDominant();
    return is_known ? controller_.GetCapacity() : Bandwidth::Unlimited();
  }
  // A token bucket lets trains pass at over twice the capacity.
  bool PassesBursts() const {
    return path_.bandwidth.mean > std::min(downlink_capacity_, GetBucketRate()) * 2;
  }
  Bandwidth GetReceiverLimit() const { return receiver_limit_; }
  bool IsAtReceiverLimit() const { return controller_.GetRate() >= receiver_limit_; }
  void PrefetchState() const { sampler_.PrefetchState(); }

 private:
  bool IsInState(RateController::State state) const { return controller_.GetState() == state; }
  Duration GetLoopDelay() const;
  Duration GetThreshold() const;
  Bandwidth GetUnlimitedBurstRate() const;
  void HandleSample(Instant now, const PathSample& sample);
  StartupSearch::Context GetStartupContext();

  PathProperties path_{.base_rtt = 100ms};
  RateController controller_;
  FeedbackSampler sampler_;
  StartupSearch startup_;
  ExcessLossDetector loss_detector_;
  BurstLimit burst_limit_;
  RateMeter delivery_rate_{200ms};

  double utilization_ = 0;
  double weight_ = 1;
  bool is_own_queue_ = false;
  bool is_restart_due_ = false;
  bool is_receiver_busy_ = false;
  Duration batch_period_{};
  Bandwidth interactive_load_;
  Bandwidth uplink_capacity_ = Bandwidth::Unlimited();
  Bandwidth downlink_capacity_ = Bandwidth::Unlimited();
  Bandwidth receiver_limit_ = Bandwidth::Unlimited();
  // From when packets arrive at under half their sending rate until the queue stops growing: that
  // rate. Every millisecond spent waiting for a full window of such samples would queue many more.
  Bandwidth collapse_rate_ = Bandwidth::Unlimited();
  Duration queue_delay_{};
  Duration smoothed_queue_delay_{};
  Instant next_restart_time_ = kDistantPast;
};

}  // namespace vantage
