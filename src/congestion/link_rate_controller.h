#pragma once

#include "base/random.h"
#include "congestion/burst_limit.h"
#include "congestion/competing_rate.h"
#include "congestion/competition_detector.h"
#include "congestion/feedback_sampler.h"
#include "congestion/headroom_limit.h"
#include "congestion/loss_guard.h"
#include "congestion/policer_memory.h"
#include "congestion/pulse_probe.h"
#include "congestion/rate_meter.h"

namespace vantage {

// Chooses the rate of one direction of a link so that the network's FIFOs hold about a millisecond.
//
// `share_` estimates the rate that the path gives this link. While a queue stands it follows the
// arrival rate; otherwise it grows slowly, and quickly through pulses. The sending rate is
// `share_`, corrected to move the queue to its target within about two round trips.
class LinkRateController {
 public:
  explicit LinkRateController(RandomSource& random) : random_(random) {}

  void SetPath(const PathProperties& path) { path_ = path; }
  // The receiver's limit.
  void SetCeiling(Instant now, Bandwidth ceiling);
  // Packets in sending order.
  void HandleFeedback(Instant now, const PacketFeedback& feedback);
  // Interactive traffic that the path carries without a queue is a lower bound on the share.
  void HandleInteractiveLoad(Bandwidth load);
  // Bulk starts after a pause, during which others may have taken the share.
  void Restart(Instant now);

  // Call when bulk waits for the rate. Starts a pulse if one is due.
  void StartPulseIfDue(Instant now, Duration timer_lateness);
  PulseProbe& GetPulse() { return pulse_; }
  const PulseProbe& GetPulse() const { return pulse_; }

  // For all lanes together.
  Bandwidth GetRate() const { return rate_; }
  // The rate at which an interactive burst leaves.
  Bandwidth GetBurstRate() const;
  // Bursts leave slower than the path's peak rate, because faster ones have overflowed a buffer.
  bool IsBurstLimited() const { return GetBurstLimit() < GetUnlimitedBurstRate(); }
  // What requests may have behind a long queue. A rate that has yielded to other programs' traffic
  // can be far lower.
  Bandwidth GetMinInteractiveRate() const;
  const PathProperties& GetPath() const { return path_; }
  Duration GetQueueDelay() const { return smoothed_queue_delay_; }
  Duration GetTargetDelay() const;
  // The rate is still well below what the path has been seen to carry.
  bool IsRampingUp() const;
  bool IsCompeting() const { return competition_.IsCompeting(); }
  Bandwidth GetCeiling() const { return ceiling_; }
  bool IsAtCeiling() const { return rate_ >= ceiling_; }

 private:
  static constexpr Bandwidth kInitialRate = Bandwidth::FromMbps(2);
  static constexpr double kMaxStep = 3;

  // The time from a change of rate to feedback about it.
  Duration GetLoopDelay() const;
  Bandwidth GetLimit(Instant now) const;
  Bandwidth GetBurstLimit() const;
  Bandwidth GetUnlimitedBurstRate() const;
  void HandleSample(Instant now, const PathSample& sample);
  bool CanFollowCeiling(Instant now) const;
  void UpdateShare(Instant now, const PathSample& sample);
  void PreventStarvation(const PathSample& sample);
  // The link recently had most of its narrowest hop.
  bool WasDominant() const;
  void UpdateHeadroom(Instant now, const PathSample& sample);
  void EqualizeShare(const PathSample& sample);
  void UpdateCompetition(Instant now, const PathSample& sample);
  void HandlePulse(Instant now, const PulseProbe::Measurement& measurement);
  void HandleExcessLoss(Instant now, Bandwidth delivered_rate);
  void UpdateRate(Instant now);

  RandomSource& random_;
  PathProperties path_{.base_rtt = 100ms};
  FeedbackSampler sampler_;
  PulseProbe pulse_;
  LossGuard loss_guard_;
  HeadroomLimit headroom_;
  PolicerMemory policer_;
  BurstLimit burst_limit_;
  CompetitionDetector competition_;
  RateMeter delivery_rate_{200ms};
  RateMeter loss_rate_{1500ms};

  Bandwidth share_ = kInitialRate;
  Bandwidth rate_ = kInitialRate;
  Bandwidth interactive_load_;
  Bandwidth ceiling_ = Bandwidth::Unlimited();
  // From when packets arrive at under half their sending rate until the queue stops growing: that
  // rate. Every millisecond spent waiting for a full window of such samples would queue many more.
  Bandwidth collapse_rate_ = Bandwidth::Unlimited();
  Duration queue_delay_{};
  Duration smoothed_queue_delay_{};
  Duration mean_queue_delay_{};
  Duration lasting_queue_delay_{};

  // The largest relative increase that the next pulse may cause. It is small after the path was
  // last seen full, because a token bucket passes any pulse, and grows with each success.
  double max_step_ = kMaxStep;
  Instant next_pulse_time_ = kDistantPast;
  uint64_t failed_pulse_count_ = 0;
  // When a queue last stood. kDistantFuture after the path has shown its limit by loss instead.
  Instant last_full_time_ = kDistantPast;

  // Until then, the path counts as having a limit below the receiver's ceiling.
  Instant other_limit_until_ = kDistantPast;

  // The last pulse that raised the share, and the peak rate then.
  Instant last_pulse_gain_time_ = kDistantPast;
  Bandwidth pulse_peak_rate_;

  // The highest recent share that met the delay target, and the rate held against competing
  // traffic.
  Bandwidth uncongested_share_ = kInitialRate;
  CompetingRate competing_rate_;
};

}  // namespace vantage
