#pragma once

#include <array>
#include <optional>

#include "congestion/bandwidth_estimator.h"
#include "congestion/delay_sample.h"

namespace vantage {

enum class Direction : uint8_t { kOutbound, kInbound };

// The spaced packets that give one estimate of the jitter.
inline constexpr int kJitterSampleCount = 12;

// Separates queueing from propagation in the one-way delays of both directions of a link.
//
// The two base delays each include the unknown offset between the clocks, but their sum is the base
// round trip. Clock drift therefore moves them in opposite directions, and only a route change
// moves their sum.
class DelayEstimator {
 public:
  // Returns the packet's queueing delay, net of serialization and jitter. `is_consecutive` is false
  // if the packet before it was not sampled, which reordering causes too.
  Duration AddSample(Instant now, Direction direction, const DelaySample& sample,
                     bool is_consecutive, bool follows_loss = false);

  // std::nullopt until both directions have a sample.
  std::optional<Duration> GetBaseRtt() const { return base_rtt_; }
  // The spread of delays on the idle path.
  Duration GetJitter(Direction direction) const { return GetState(direction).jitter; }
  // The delay of the latest sample, before AddSample() subtracted the jitter.
  UnfilteredQueueDelay GetLatestUnfilteredQueueDelay(Direction direction) const;
  const BandwidthEstimator& GetBandwidthEstimator(Direction direction) const {
    return GetState(direction).bandwidth;
  }
  // The reference for expanding a truncated delay. Zero before the first sample.
  Duration GetLatestDelay(Direction direction) const { return GetState(direction).latest_delay; }

 private:
  static constexpr Duration kUnknown = Duration::max() / 4;

  struct Spread {
    Duration min = kUnknown;
    Duration max = -kUnknown;
    Duration second_max = -kUnknown;
    int count = 0;

    void Add(Duration value);
    Duration GetSize() const { return max - min; }
  };

  // Consecutive epochs with nearly the same minimum delay.
  struct Plateau {
    Spread minima;
    // Of one epoch.
    double max_bytes = 0;
    double packet_count = 0;
    double gap_count = 0;
  };

  // The packets from which the next estimate of the jitter follows.
  struct JitterWindow {
    Spread samples;
    std::array<Duration, kJitterSampleCount> values{};
    // Also those between the samples, and how many of all followed a lost one.
    double packet_count = 0;
    double gap_count = 0;
  };

  struct State {
    Duration base = kUnknown;
    Duration latest_delay{};
    Duration latest_excess{};  // Over the base and the serialization.
    Instant latest_send_time = kDistantPast;
    BandwidthEstimator bandwidth;

    // The current epoch, of about half a second.
    Instant epoch_start = kDistantPast;
    Duration epoch_min = kUnknown;
    Duration previous_epoch_min = kUnknown;
    double epoch_bytes = 0;
    int epoch_packet_count = 0;
    // Packets that followed a lost one.
    int epoch_gap_count = 0;
    // Most packets of the previous epoch were full.
    bool was_loaded = false;

    Plateau plateau;

    JitterWindow jitter_window;
    // When a window last showed an overflowing buffer.
    Instant overflow_time = kDistantPast;
    Duration jitter{};
    // The part of `jitter` by which packets have passed each other.
    Duration reordering_jitter{};
    // Between the send times of successive batches.
    Duration mean_gap{};
    // The part of `jitter` that is subtracted from a packet's delay.
    Duration allowance{};
    bool has_jitter = false;
  };

  const State& GetState(Direction direction) const {
    return states_[static_cast<size_t>(direction)];
  }
  static Duration EstimateSerialization(const State& state, double size);
  static void AddJitterSample(Instant now, State& state, const DelaySample& sample, Duration delay,
                              bool follows_loss);
  static bool ShowsOverflow(Instant now, const State& state);
  static void UpdateJitter(State& state);
  static void UpdateAllowance(Instant now, State& state, const DelaySample& sample);
  void UpdateBases(Instant now, State& state, State& opposite, Duration delay);
  void FinishEpoch(Instant now, State& state, State& opposite);
  void DetectRouteChange(State& state, State& opposite, bool is_loaded);

  std::array<State, 2> states_;
  std::optional<Duration> base_rtt_;
};

}  // namespace vantage
