// Congestion control in the situations that each of its mechanisms exists for.

#include "benchmark_test_support.h"

namespace vantage::testbed {
namespace {

const SimulatorOptions kLateHost{.wakeup_latency = 150us, .network_timing_error = 100us};

// Returns p99 of T / floor after checking the run's other results.
double MeasureLatencyRatio(const std::string& name, double min_goodput_ratio,
                           const ScenarioOverrides& overrides = {},
                           const SimulatorOptions& options = {}) {
  const Metrics metrics = RunScenarioFile(name, overrides, options);
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_GE(metrics.bulk.goodput_ratio, min_goodput_ratio);
  return metrics.p99_latency_ratio;
}

TEST(CongestionControlTest, LoneLinkKeepsNoStandingQueue) {
  const Metrics metrics = RunScenarioFile("bufferbloat", {.duration_s = 20});
  SCOPED_TRACE(FormatTextReport(metrics));
  EXPECT_GE(metrics.bulk.goodput_ratio, 0.87);
  // Delay control alone gives 2.6 ms.
  EXPECT_LT(metrics.labels.at(0).excess_ms.p50, 1.8);
}

TEST(CongestionControlTest, RateDropQueuesLittleBeyondTheDataInFlight) {
  const Metrics metrics = RunScenarioFile("rate_drop");
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.slowest_request_ms, 860);
  // The downlink falls to 10 Mbit/s at 15 s and returns to 100 Mbit/s at 30 s.
  EXPECT_LT(metrics.seconds.at(17).floor_ratio.p50, 1.2);
  // A lost packet moves up to a round trip of goodput into the next second.
  const auto sum_two_seconds = [&](size_t first) {
    return metrics.seconds.at(first).goodput_mbit + metrics.seconds.at(first + 1).goodput_mbit;
  };
  EXPECT_GT(sum_two_seconds(32), 0.9 * sum_two_seconds(12));
}

TEST(CongestionControlTest, PullsFromSeveralOfficesLeaveRoomForRequests) {
  EXPECT_LE(MeasureLatencyRatio("churn", 0.8), 1.35);
}

TEST(CongestionControlTest, BulkLeavesRoomForAnotherSendersReply) {
  EXPECT_LE(MeasureLatencyRatio("cases/reservation", 0.82), 1.3);
  EXPECT_GT(
      MeasureLatencyRatio("cases/reservation", 0, {}, {.tuning = {.reply_reservation = false}}),
      1.3);
}

TEST(CongestionControlTest, SeveralSendersLeaveAPolicersTokensToReplies) {
  EXPECT_LE(MeasureLatencyRatio("cases/slow_policer", 0.78), 1.3);
}

TEST(CongestionControlTest, UnrelatedSendersKeepASharedQueueShort) {
  const std::vector<Metrics> runs = RunSeeds(5, [](uint64_t seed) {
    return RunScenarioFile("shared_core", {.seed = seed, .duration_s = 30});
  });
  std::ranges::for_each(runs, ExpectNoFailure);
  EXPECT_LE(GetMedian(runs, &Metrics::p99_latency_ratio), 1.25);
  EXPECT_GE(GetMedian(runs, [](const Metrics& run) { return run.bulk.goodput_ratio; }), 0.86);
  EXPECT_LE(MeasureLatencyRatio("shared_core_branch", 0.84, {.duration_s = 30}), 1.35);
}

TEST(CongestionControlTest, RepeatedTransfersDoNotOvershootAShaper) {
  EXPECT_LE(MeasureLatencyRatio("shaper", 0.84), 1.35);
}

TEST(CongestionControlTest, BurstsFindTheRateOfAnUnknownShaper) {
  EXPECT_LE(MeasureLatencyRatio("shapers/first_transfer", 0.85), 3);
}

TEST(CongestionControlTest, OnlyTheFirstTransferOvershootsADeepBucket) {
  EXPECT_LE(MeasureLatencyRatio("shapers/repeated", 0.8), 1.7);
}

TEST(CongestionControlTest, RateFollowsAVaryingLink) {
  EXPECT_LE(MeasureLatencyRatio("cases/varying_rate", 0.65), 1.55);
}

TEST(CongestionControlTest, LateHostDoesNotIdleALongFastLink) {
  EXPECT_LE(MeasureLatencyRatio("long_haul", 0.86, {.duration_s = 20}, kLateHost), 1.2);
}

TEST(CongestionControlTest, HeadroomKeepsATokenBucketFull) {
  const std::vector<Metrics> runs = RunSeeds(
      5, [](uint64_t seed) { return RunScenarioFile("cases/token_bucket", {.seed = seed}); });
  std::ranges::for_each(runs, ExpectNoFailure);
  EXPECT_LE(GetMedian(runs, &Metrics::p99_latency_ratio), 1.1);
  EXPECT_GE(GetMedian(runs, [](const Metrics& run) { return run.bulk.goodput_ratio; }), 0.85);
  EXPECT_LE(runs.front().p99_latency_ratio, 1.1);
  EXPECT_GE(runs.front().bulk.goodput_ratio, 0.85);
}

TEST(CongestionControlTest, SharedPolicerIsNotEmptiedToTestItsRate) {
  // About one seed in a hundred loses packets of over 1% of its requests.
  int miss_count = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const double ratio = MeasureLatencyRatio("cases/shared_policer", 0.8, {.seed = seed});
    if (seed <= 3) {
      EXPECT_LE(ratio, 1.2) << "seed=" << seed;
    }
    miss_count += ratio > 1.2 ? 1 : 0;
  }
  EXPECT_LE(miss_count, 1);
}

TEST(CongestionControlTest, BufferOfOnePacketPassesRepliesAndBulk) {
  std::vector<double> ratios;
  for (uint64_t seed = 1; seed <= 9; ++seed) {
    ratios.push_back(
        MeasureLatencyRatio("cases/one_packet_buffer", 0.7, {.seed = seed}, kLateHost));
  }
  std::ranges::sort(ratios, std::greater());
  EXPECT_LE(ratios[0], 2.1);
  EXPECT_LE(ratios[4], 1.5);
}

TEST(CongestionControlTest, YieldingToATcpDownloadDoesNotThrottleRequests) {
  for (const uint64_t seed : {1, 4, 10}) {
    EXPECT_LE(MeasureLatencyRatio("household", 0.75, {.seed = seed}, kLateHost), 5) << seed;
  }
}

TEST(CongestionControlTest, TcpBehindAShortBufferDoesNotStarveBulk) {
  EXPECT_LE(MeasureLatencyRatio("cases/household_short_buffer", 0.8), 2.5);
}

TEST(CongestionControlTest, OverflowWithoutBulkDoesNotThrottleRequests) {
  EXPECT_LE(MeasureLatencyRatio("cases/short_buffer", 0, {.disable_bulk = true}), 1.35);
}

}  // namespace
}  // namespace vantage::testbed
