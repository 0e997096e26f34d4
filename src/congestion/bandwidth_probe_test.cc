#include "congestion/bandwidth_probe.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vantage {
namespace {

constexpr Bandwidth kProbedCapacity = Bandwidth::FromMbps(50);

// Probes an otherwise empty FIFO at twice `rate`.
BandwidthProbe::Measurement RunProbe(Bandwidth rate) {
  constexpr size_t kSize = 1500;
  const PathProperties path{.base_rtt = 50ms, .bandwidth = {.mean = kProbedCapacity}};
  Instant now(1h);
  Instant departure_time = now;
  BandwidthProbe probe;
  probe.Start(now, rate, rate * 2, path, {});
  for (uint64_t sent_bytes = 0; probe.IsSending(now); sent_bytes += kSize) {
    now = probe.GetReleaseTime();
    probe.HandlePacketSent(now, kSize);
    departure_time = std::max(departure_time, now) + kProbedCapacity.GetTransferTime(kSize);
    if (const auto measurement = probe.AddFeedback({.sample = {now, departure_time - now, kSize},
                                                    .preceding_bytes = sent_bytes,
                                                    .mark = {.is_in_probe = true}},
                                                   path)) {
      EXPECT_LT(departure_time - now, 3ms);
      return *measurement;
    }
  }
  return {};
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
