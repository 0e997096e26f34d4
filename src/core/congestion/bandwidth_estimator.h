#pragma once

#include <array>
#include <optional>

#include "congestion/bandwidth_forecaster.h"
#include "congestion/delay_sample.h"

namespace vantage {

// Estimates the raw rate of a path's narrowest link from how far it spreads packets that were sent
// back to back. Cross traffic biases the result low; a token bucket or aggregation biases it high.
class BandwidthEstimator {
 public:
  // Packets in sending order. `is_consecutive` is false after a lost one.
  void AddPacket(const DelaySample& sample, bool is_consecutive, Duration jitter = {},
                 Duration queue_delay = {});
  // `excess` is a packet's delay above that of small packets. Until a train arrives, which it never
  // does through a buffer of one packet, the lowest excess counts as the time to serialize `size`.
  void AddExcessDelay(size_t size, Duration excess);

  const BottleneckBandwidth& GetBandwidth() const { return bandwidth_; }
  // Only single packets have arrived, at a rate at which the smallest buffers hold no more.
  bool PassesNoPair() const { return bandwidth_.mean && !bandwidth_.max; }

 private:
  void FinishTrain(Duration jitter);
  void AddQueuedTrain(Duration jitter);
  void DetectRateChange();

  // The train in progress. Its first packet only marks the start.
  DelaySample first_;
  TrainAverage current_;
  int packet_count_ = 0;

  bool is_queued_ = false;
  // Of the latest packet.
  Duration queue_delay_{};
  TrainAverage total_;
  Duration total_jitter_{};
  TrainAverage queued_total_;
  // Of the previous train, if that was queued.
  Bandwidth last_queued_rate_ = Bandwidth::Unlimited();
  std::array<Bandwidth, 8> recent_rates_{};
  size_t next_index_ = 0;
  // The highest rate that AddExcessDelay() has shown, and among how many packets.
  Bandwidth single_rate_;
  int single_count_ = 0;
  BottleneckBandwidth bandwidth_;
  BandwidthForecaster forecaster_;
};

}  // namespace vantage
