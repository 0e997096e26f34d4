#include "congestion/bandwidth_probe.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace vantage {
namespace {

constexpr Bandwidth kProbedCapacity = Bandwidth::FromMbps(50);

constexpr size_t kSize = 1500;
constexpr Instant kStartTime(1h);
constexpr PathProperties kPath{.base_rtt = 50ms, .bandwidth = {.mean = kProbedCapacity}};

// `get_arrival_time` maps each packet's send time to its arrival time.
BandwidthProbe::Measurement SendProbe(BandwidthProbe& probe,
                                      const std::function<Instant(Instant)>& get_arrival_time) {
  Instant now = kStartTime;
  for (uint64_t sent_bytes = 0; probe.IsSending(now); sent_bytes += kSize) {
    now = probe.GetReleaseTime(now);
    probe.HandlePacketSent(now, kSize);
    if (const auto measurement =
            probe.AddFeedback({.sample = {now, get_arrival_time(now) - now, kSize},
                               .preceding_bytes = sent_bytes,
                               .mark = {.is_in_probe = true}},
                              kPath)) {
      return *measurement;
    }
  }
  return {};
}

// Probes an otherwise empty FIFO at twice `rate`.
BandwidthProbe::Measurement RunProbe(Bandwidth rate) {
  BandwidthProbe probe;
  probe.Start(kStartTime, rate, rate * 2, kPath, {});
  return SendProbe(probe, [departure_time = kStartTime](Instant now) mutable {
    departure_time = std::max(departure_time, now) + kProbedCapacity.GetTransferTime(kSize);
    EXPECT_LT(departure_time - now, 3ms);
    return departure_time;
  });
}

// Sends 300 KB in 6 ms.
BandwidthProbe::Measurement RunBurst(const std::function<Instant(Instant)>& get_arrival_time) {
  BandwidthProbe probe;
  probe.StartBurst(kStartTime, Bandwidth::FromMbps(40), Bandwidth::FromMbps(400), 300'000, {});
  const BandwidthProbe::Measurement measurement = SendProbe(probe, get_arrival_time);
  EXPECT_NEAR(ToMilliseconds(probe.GetPauseEndTime() - kStartTime), 60, 1);
  return measurement;
}

TEST(BandwidthProbeTest, BurstGivesTheRateAndDepthOfATokenBucket) {
  Instant token_time = kStartTime - kProbedCapacity.GetTransferTime(200'000);
  const BandwidthProbe::Measurement measurement = RunBurst([&](Instant now) {
    token_time += kProbedCapacity.GetTransferTime(kSize);
    return std::max(now, token_time);
  });
  EXPECT_FALSE(measurement.is_lower_bound);
  EXPECT_NEAR(measurement.available_rate.ToMbps(), 50, 1);
  EXPECT_NEAR(measurement.passed_bytes, 200'000, 10'000);
}

TEST(BandwidthProbeTest, StallAtTheEndOfABurstGivesNoRate) {
  const BandwidthProbe::Measurement measurement =
      RunBurst([](Instant now) { return now < kStartTime + 4ms ? now : kStartTime + 20ms; });
  EXPECT_EQ(measurement.available_rate, Bandwidth());
}

TEST(BandwidthProbeTest, ProbeThatBuildsNoQueueGivesALowerBound) {
  const BandwidthProbe::Measurement measurement = RunProbe(Bandwidth::FromMbps(10));
  EXPECT_TRUE(measurement.is_lower_bound);
  EXPECT_NEAR(measurement.available_rate.ToMbps(), 20, 0.5);
}

TEST(BandwidthProbeTest, SlopeOfTheDelaysGivesTheCapacity) {
  const BandwidthProbe::Measurement measurement = RunProbe(Bandwidth::FromMbps(40));
  EXPECT_FALSE(measurement.is_lower_bound);
  EXPECT_NEAR(measurement.available_rate.ToMbps(), 50, 3);
}

}  // namespace
}  // namespace vantage
