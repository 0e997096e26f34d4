#pragma once

#include <cstddef>
#include <optional>

#include "base/units.h"
#include "congestion/queue_thresholds.h"

namespace vantage {

// The IP size of a full packet, as the controllers assume it.
inline constexpr double kFullPacketSize = 1500;

// The spacing of smaller packets is mostly timing noise.
inline constexpr size_t kMinTrainPacketSize = 900;

// The packets that a circuit sends back to back while CPU time is short.
inline constexpr int kMaxBatchLength = 20;

// The smallest buffer that access links have.
inline constexpr Duration kMinBufferDepth = 3ms;

// Interactive bursts up to this size are exempt from the rates of the link and of the uplink.
inline constexpr double kBurstAllowance = 48 * 1024;

// More loss than this on all links together is overflow of their access link.
inline constexpr double kMaxRandomLoss = 0.08;
// The relative error of a measured capacity.
inline constexpr double kCapacityError = 0.011;
// The fraction of a bottleneck that its only sender leaves free.
inline constexpr double kMinHeadroom = 0.015;
// Refills a token bucket for the next reply, and keeps a shallow buffer empty.
inline constexpr double kBucketHeadroom = 0.03;
// Startup ends this fraction under the bottleneck bandwidth, because probes miss others' bursts.
inline constexpr double kStartupMargin = 0.06;

// Single trains are meaningless beyond this jitter, which is about the span of one at 30 Mbit/s.
inline constexpr Duration kMaxTrainJitter = 800us;

// A sender whose loop delay is longer cannot use BottleneckBandwidth::forecast.
inline constexpr Duration kForecastHorizon = 130ms;

// The raw rate of a path's narrowest hop, from packet trains. Each is empty until measured.
struct BottleneckBandwidth {
  // Total bytes over total time of recent trains.
  std::optional<Bandwidth> mean;
  // The fastest of recent trains: rarely below the true rate.
  std::optional<Bandwidth> max;
  // Of recent trains, or zero. Unlike the mean of a few, one stalled host does not move it.
  Bandwidth median;
  // Of the trains that waited in a queue. Only they show the fill rate of a token bucket.
  std::optional<Bandwidth> queued;
  // `mean` without the time by which jitter may have stretched the trains.
  Bandwidth upper_bound = Bandwidth::Unlimited();
  // Only while the rate varies. See BandwidthForecaster.
  std::optional<Bandwidth> forecast;
};

// Total bytes over total span, in which earlier trains weigh less.
struct TrainAverage {
  double byte_count = 0;
  Duration span{};

  void Add(double train_bytes, Duration train_span, double retention) {
    byte_count = (byte_count * retention) + train_bytes;
    span = Scale(span, retention) + train_span;
  }
  Bandwidth GetRate() const { return Bandwidth::FromBytes(byte_count, span); }
};

// One packet's passage over one direction of a link.
struct DelaySample {
  // By the sender's clock.
  Instant send_time;
  // Receiver's clock at arrival minus `send_time`, so it includes the offset between the clocks.
  Duration delay{};
  // IP bytes.
  size_t size = 0;

  Instant GetArrivalTime() const { return send_time + delay; }
};

// A packet's queueing delay together with its jitter.
struct UnfilteredQueueDelay {
  Duration delay{};
  // The link's estimate, once it has one.
  std::optional<Duration> jitter;
};

}  // namespace vantage
