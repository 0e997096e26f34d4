#pragma once

#include "congestion/buffer_depth_estimator.h"
#include "congestion/delay_estimator.h"
#include "congestion/loss_estimator.h"
#include "congestion/packet_feedback.h"
#include "congestion/rtt_estimator.h"

namespace vantage {

// Everything that a link measures about its path: the delay and the bandwidth of both directions,
// and the buffer and the loss of the outbound one. It decides which losses are random and which are
// overflow. Controllers read it and never change it.
class BottleneckModel {
 public:
  DelayEstimator& GetDelays() { return delays_; }
  const DelayEstimator& GetDelays() const { return delays_; }
  // Excludes the time that the peer holds a report.
  RttEstimator& GetRtt() { return rtt_; }
  const RttEstimator& GetRtt() const { return rtt_; }
  BottleneckBandwidth GetBandwidth(Direction direction) const {
    return delays_.GetBandwidthEstimator(direction).GetBandwidth();
  }
  PathProperties GetOutboundProperties() const;

  // Call for each reported packet, in sending order. Detects a buffer that stays full although its
  // queue is too short to count as long: no packet finds it empty, and many are lost.
  void DetectFullBuffer(Instant now, const PacketFeedback& feedback);
  // Call next, unless the packet was lost for its size. `may_be_random` is false if the owner knows
  // of another cause of loss. See LossEstimator for `is_adjacent`.
  void AddOutcome(const PacketFeedback& feedback, bool may_be_random, bool is_adjacent);
  // The earlier losses had a cause that no longer applies.
  void ResetLoss() { random_loss_ = {}; }

  // The loss that repair packets should be sized for.
  LossStatistics GetRepairedLoss(bool passes_bursts, bool is_competing) const;
  bool IsBufferFull(Instant now) const { return now < full_until_; }
  // Unlike IsBufferFull(), false as soon as a packet has found the buffer half empty.
  bool IsBufferOverflowing(Instant now) const {
    return IsBufferFull(now) && latest_delay_ >= full_delay_ / 2;
  }
  // The buffer has been full in the last minute, is not shallow, and has queued the last delivered
  // packet. A loss is then probably its overflow too.
  bool IsBehindQueue() const { return is_behind_queue_; }

 private:
  // Consecutive packets that were queued or lost.
  struct Period {
    Instant start_time = kDistantFuture;
    Duration min_delay = Duration::max();
    Duration max_delay{};
    // The rest counts only large packets.
    int packet_count = 0;
    int lost_count = 0;
    int loss_run_count = 0;
    size_t min_lost_size = SIZE_MAX;
    bool was_last_packet_lost = false;
  };

  DelayEstimator delays_;
  RttEstimator rtt_;
  LossEstimator random_loss_;
  BufferDepthEstimator buffer_;
  Period period_;
  Instant full_until_ = kDistantPast;
  Duration full_delay_{};
  Duration latest_delay_{};
  bool is_behind_queue_ = false;
};

}  // namespace vantage
