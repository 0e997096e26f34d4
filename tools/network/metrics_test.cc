#include "network/metrics.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "network/report.h"
#include "network/test_scenarios.h"
#include "network/topology.h"

namespace vantage::testbed {
namespace {

// The direct path has 180 ms and 20 Mbit/s. The relay has 100 Mbit/s and adds 4 ms to two 45 ms
// paths.
std::string FormatDetour(double home_down_mbit) {
  return FormatNode("home", 8, home_down_mbit) +
         FormatNode("relay", 100, 100, "buffer_ms = 100\naccess_delay_ms = 1") +
         FormatNode("office", 1000, 1000) + FormatPath("home", "office", 180, "rate_mbit = 20") +
         FormatPath("home", "relay", 45) + FormatPath("relay", "office", 45);
}

// 100 requests whose request takes 1 ms at 8 Mbit/s, and whose response takes 5 ms at 16 Mbit/s.
std::string FormatLookups() {
  return FormatTraffic(
      "interactive", "home", "office",
      "arrivals = 'periodic'\nrate_per_s = 10\nrequest_bytes = 1000\nresponse_bytes = 10000");
}

RawResults CompleteRequests(const WorkloadPlan& plan, Duration time) {
  RawResults results;
  for (uint32_t index = 0; index < plan.requests.size(); ++index) {
    results.requests.push_back({.index = index, .finish = plan.requests[index].start + time});
  }
  return results;
}

BulkResult DeliverSteadily(double mbit, Duration end = 10s) {
  BulkResult result;
  for (Duration time = 50ms; time < end; time += kBulkBinWidth) {
    result.RecordDelivery(time, static_cast<size_t>(mbit * 12'500), 0s);
  }
  return result;
}

Metrics Evaluate(const std::string& tables, const RawResults& results = {}) {
  const Scenario scenario = MakeTestScenario(tables);
  return ComputeMetrics(scenario, PlanWorkload(scenario), results);
}

TEST(MetricsTest, PercentilesUseNearestRank) {
  std::vector<double> values(1000);
  std::iota(values.rbegin(), values.rend(), 1);
  const Percentiles percentiles = ComputePercentiles(values);
  EXPECT_EQ(std::tie(percentiles.p50, percentiles.p95, percentiles.p99, percentiles.p999,
                     percentiles.max),
            std::tuple(500, 950, 990, 999, 1000));
}

TEST(TopologyTest, BestRouteUsesUpToTwoLiveRelays) {
  std::string tables;
  for (const std::string_view name : {"a", "b", "c", "d", "e"}) {
    tables += FormatNode(name, 10, 10);
  }
  const Scenario scenario = MakeTestScenario(
      tables + FormatPath("*", "*", 500) + FormatPath("a", "b", 10) + FormatPath("b", "c", 10) +
      FormatPath("c", "d", 10) + FormatPath("d", "e", 10) + FormatEvent(1, "kill", "node = 'c'") +
      FormatEvent(2, "isolate", "node = 'd'"));
  Topology topology(scenario);
  EXPECT_EQ(topology.FindBestRoute(0, 3)->nodes, (std::vector<NodeIndex>{0, 1, 2, 3}));
  EXPECT_EQ(topology.FindBestRoute(0, 3)->rtt, 30ms);
  EXPECT_EQ(topology.FindBestRoute(0, 4)->rtt, 500ms);
  topology.AdvanceTo(1s);
  EXPECT_EQ(topology.FindBestRoute(0, 3)->rtt, 500ms);
  topology.AdvanceTo(2s);
  EXPECT_EQ(topology.FindBestRoute(0, 3), nullptr);
}

TEST(MetricsTest, FloorIsBestRoutePlusSerializationAndFailuresAreInfinite) {
  const Scenario scenario = MakeTestScenario(FormatDetour(16) + FormatLookups());
  const WorkloadPlan plan = PlanWorkload(scenario);
  RawResults results = CompleteRequests(plan, 150ms);
  results.requests.pop_back();
  Metrics metrics = ComputeMetrics(scenario, plan, results);
  EXPECT_NEAR(metrics.p99_latency_ratio, 1.5, 1e-6);
  EXPECT_NEAR(metrics.labels.at(0).rtt_ratio.p50, 150.0 / 94, 1e-6);
  EXPECT_NEAR(metrics.labels.at(0).excess_ms.p95, 50, 1e-4);
  EXPECT_EQ(metrics.labels.at(0).bands.at(1).name, "rate 10-20 Mbit/s");
  EXPECT_TRUE(std::isinf(metrics.slowest_request_ms));

  results.requests[0].outcome = Outcome::kRefused;
  metrics = ComputeMetrics(scenario, plan, results);
  EXPECT_EQ(metrics.labels.at(0).failed_count, 2);
  EXPECT_NEAR(metrics.labels.at(0).refusal_excess_ms.max, 56, 1e-4);
  EXPECT_EQ(metrics.labels.at(0).accepted_floor_ratio.count,
            metrics.labels.at(0).floor_ratio.count - 1);
  EXPECT_TRUE(FormatTextReport(metrics).ends_with(
      "headline inf goodput_ratio 0.000 lowest_share 0.00 slowest_ms inf failed 2 corrupt 0\n"));
  EXPECT_NE(FormatJsonReport(metrics).find("\"headline\":null"), std::string::npos);
}

TEST(MetricsTest, FloorFollowsAnEventResolvedAtRunTime) {
  const Scenario scenario = MakeTestScenario(FormatDetour(16) + FormatLookups() +
                                             FormatEvent(5, "kill", "node = 'busiest-relay'"));
  const WorkloadPlan plan = PlanWorkload(scenario);
  RawResults results = CompleteRequests(plan, 186ms);
  results.event_nodes[0] = {1};
  const Metrics metrics = ComputeMetrics(scenario, plan, results);
  EXPECT_NEAR(metrics.seconds[4].floor_ratio.max, 1.86, 1e-6);
  EXPECT_NEAR(metrics.seconds[5].floor_ratio.max, 1, 1e-6);
}

// The direct path has 40 ms and no bottleneck, except from 3 s to 7 s. The relay has 10 Mbit/s and
// a round trip of 60 ms.
std::string FormatDegradingPath(std::string_view change) {
  const std::string between = "between = ['home', 'office']\n";
  return FormatNode("home", 8, 80) + FormatNode("relay", 10, 10) + FormatNode("office", 100, 100) +
         FormatPath("*", "*", 30) + FormatPath("home", "office", 40) +
         FormatEvent(3, "set_path", between + std::string(change)) +
         FormatEvent(7, "set_path", between + "rtt_ms = 40\nunlimited = true");
}

TEST(MetricsTest, FloorFollowsAPathThatDegradesAndRecovers) {
  for (const auto& [change, floor_ms] :
       {std::pair("rate_mbit = 4", 40 + 2 + 20), std::pair("rtt_ms = 200", 60 + 1 + 8)}) {
    const Scenario scenario = MakeTestScenario(FormatDegradingPath(change) + FormatLookups());
    const WorkloadPlan plan = PlanWorkload(scenario);
    const Metrics metrics = ComputeMetrics(scenario, plan, CompleteRequests(plan, 84ms));
    for (size_t second = 0; second < 10; ++second) {
      EXPECT_NEAR(metrics.seconds[second].floor_ratio.max,
                  second >= 3 && second < 7 ? 84.0 / floor_ms : 2, 1e-6);
    }
  }
}

TEST(MetricsTest, FairRateFollowsAPathThatDegradesAndRecovers) {
  // The responses take 0.8 Mbit/s. What the narrow path cannot carry takes the relay's capacity.
  const Metrics metrics = Evaluate(FormatDegradingPath("rate_mbit = 0.3") + FormatLookups() +
                                   FormatTraffic("bulk", "home", "office"));
  for (size_t second = 0; second < 10; ++second) {
    EXPECT_NEAR(metrics.seconds[second].fair_mbit, second >= 3 && second < 7 ? 9.5 : 79.2, 1e-3);
  }
}

TEST(MetricsTest, RequestsThatMetNoStallAreReportedBesideAll) {
  // The floor is 100 ms, and a request starts every 100 ms.
  const Scenario scenario = MakeTestScenario(FormatDetour(16) + FormatLookups());
  const WorkloadPlan plan = PlanWorkload(scenario);
  RawResults results = CompleteRequests(plan, 110ms);
  const auto make_stall = [&](size_t index) {
    return Stall{.begin = plan.requests[index].start + 1ms,
                 .end = plan.requests[index].start + 9ms};
  };
  results.machines = {{.nodes = {0}, .stalls = {make_stall(20)}},
                      {.nodes = {1}, .stalls = {make_stall(10)}},
                      {.nodes = {2}, .stalls = {make_stall(50)}}};
  results.requests[20].finish += 900ms;
  results.requests[50].finish += 900ms;
  // A stall during this request is too late to be the cause of its delay.
  results.requests[47].finish += 390ms;

  const Metrics metrics = ComputeMetrics(scenario, plan, results);
  const LabelMetrics& label = metrics.labels.at(0);
  EXPECT_NEAR(metrics.p99_latency_ratio, 10.1, 1e-6);
  EXPECT_EQ(label.stall_free_floor_ratio.count, 96);
  EXPECT_NEAR(label.stall_free_floor_ratio.max, 5, 1e-6);
  EXPECT_NE(FormatTextReport(metrics).find("96 met no stall"), std::string::npos);
}

TEST(MetricsTest, StallsOfUnderATwentiethOfTheFloorExcuseNoRequest) {
  const Scenario scenario = MakeTestScenario(FormatDetour(16) + FormatLookups());
  const WorkloadPlan plan = PlanWorkload(scenario);
  RawResults results = CompleteRequests(plan, 110ms);
  const Duration start = plan.requests[20].start;
  results.machines = {
      {.nodes = {0}, .stalls = {{start + 1ms, start + 5ms}, {start + 6ms, start + 10ms}}}};
  EXPECT_EQ(ComputeMetrics(scenario, plan, results).labels.at(0).stall_free_floor_ratio.count, 100);
  results.machines[0].stalls[1].end += 2ms;
  EXPECT_EQ(ComputeMetrics(scenario, plan, results).labels.at(0).stall_free_floor_ratio.count, 98);
}

TEST(RawResultsTest, OverlappingStallsAreJoined) {
  std::vector<Stall> stalls;
  for (const Stall stall : {Stall{1s, 2s}, Stall{4s, 5s}, Stall{6s, 7s}, Stall{3s, 8s}}) {
    AppendStall(stall, stalls);
  }
  ASSERT_EQ(stalls.size(), 2);
  EXPECT_EQ(std::pair(stalls[1].begin, stalls[1].end), (std::pair<Duration, Duration>(3s, 8s)));
}

TEST(MetricsTest, OnlyAnOutageOfAnEndpointExcusesAFailure) {
  const std::string tables = FormatDetour(16) + FormatLookups();
  EXPECT_EQ(Evaluate(tables + FormatEvent(0, "kill", "node = 'relay'")).labels.at(0).failed_count,
            100);
  EXPECT_EQ(Evaluate(tables + FormatEvent(0, "kill", "node = 'office'")).no_route_count, 100);
}

TEST(MetricsTest, FairTotalIncludesRelaysAndExcludesInteractivePayload) {
  const std::string pull = FormatTraffic("bulk", "home", "office");
  EXPECT_NEAR(Evaluate(FormatDetour(200) + pull).bulk.fair_mbit, 120, 1e-3);
  EXPECT_NEAR(Evaluate(FormatDetour(50) + pull).bulk.fair_mbit, 50, 1e-3);
  EXPECT_NEAR(Evaluate(FormatDetour(50) + pull + FormatLookups()).bulk.fair_mbit, 49.2, 1e-3);
  EXPECT_NEAR(
      Evaluate(FormatDetour(200) + pull + FormatEvent(5, "pause", "node = 'relay'")).bulk.fair_mbit,
      70, 1e-3);
  EXPECT_NEAR(Evaluate(FormatDetour(50) + pull +
                       FormatEvent(8, "set_rate", "node = 'home'\ndown_mbit = 10"))
                  .bulk.fair_mbit,
              42, 1e-3);
  EXPECT_NEAR(
      Evaluate(FormatDetour(50) + FormatTraffic("bulk", "home", "office", "direction = 'push'"))
          .bulk.fair_mbit,
      8, 1e-3);
  EXPECT_NEAR(Evaluate(FormatDetour(10) + pull +
                       FormatTraffic("bulk", "home", "office", "overlay = false\nstart_s = 6"))
                  .bulk.fair_mbit,
              8, 1e-3);
}

TEST(MetricsTest, SharesAreMaxMinFair) {
  // The office's 60 Mbit/s divide into 10 for the slow home and 50 for the other.
  const std::string tables = FormatNode("home-a", 10, 10) + FormatNode("home-b", 10, 100) +
                             FormatNode("office", 60, 60) + FormatPath("*", "*", 20) +
                             FormatTraffic("bulk", "home-*", "office");
  const BulkMetrics bulk =
      Evaluate(tables, {.bulk = {{0, DeliverSteadily(10)}, {1, DeliverSteadily(50, 5s)}}}).bulk;
  EXPECT_NEAR(bulk.goodput_ratio, 35.0 / 60, 1e-6);
  EXPECT_NEAR(bulk.lowest_share, 0.5, 1e-6);
  EXPECT_NEAR(bulk.jain_index, 0.9, 1e-6);
  EXPECT_NEAR(bulk.longest_stall_ms, 5050, 1e-3);
  EXPECT_EQ(bulk.stalled_count, 1);
}

TEST(MetricsTest, FairRatesAreExactForManyConsecutiveStreams) {
  std::string tables = FormatDetour(10);
  RawResults results;
  for (uint32_t index = 0; index < 100; ++index) {
    const double start_s = (index * 6.1) + 0.03;
    tables += FormatTraffic("bulk", "home", "office",
                            fmt::format("start_s = {}\nstop_s = {}", start_s, start_s + 1.04));
    // 1.04 s at 9 Mbit/s.
    results.bulk[index].RecordDelivery(FromSeconds(start_s + 1), 1'170'000, 0s);
  }
  const Scenario scenario = MakeTestScenario(tables, "duration_s = 610");
  const BulkMetrics bulk = ComputeMetrics(scenario, PlanWorkload(scenario), results).bulk;
  EXPECT_NEAR(bulk.goodput_ratio, 0.9, 1e-6);
  EXPECT_NEAR(bulk.lowest_share, 0.9, 1e-6);
}

TEST(MetricsTest, RelayVariationIsOverSeconds) {
  RawResults results{.bulk = {{0, DeliverSteadily(10)}}};
  for (size_t second = 0; second < 10; ++second) {
    results.sent_bytes[1].push_back(second % 2 == 0 ? 1'500'000 : 500'000);
  }
  const RelayMetrics relay =
      Evaluate(FormatDetour(50) + FormatTraffic("bulk", "home", "office"), results).relays.at(0);
  EXPECT_NEAR(relay.mean_mbit, 8, 1e-6);
  EXPECT_NEAR(relay.variation, 0.5, 1e-6);
}

TEST(RawResultsTest, MergesSerializedParts) {
  const RawResults client{.requests = {{.index = 3, .finish = 5ms}},
                          .bulk = {{0, {.outcome = Outcome::kFailed}}},
                          .event_nodes = {{1, {2}}}};
  const RawResults server{.bulk = {{0, DeliverSteadily(8)}}, .sent_bytes = {{4, {1, 2}}}};
  RawResults merged = ParseRawResults(SerializeRawResults(client)).value();
  merged.Merge(ParseRawResults(SerializeRawResults(server)).value());

  RawResults expected = client;
  expected.bulk = server.bulk;
  expected.bulk[0].outcome = Outcome::kFailed;
  expected.sent_bytes = server.sent_bytes;
  EXPECT_EQ(SerializeRawResults(merged), SerializeRawResults(expected));
  EXPECT_EQ(merged.requests.at(0).finish, 5ms);
  EXPECT_FALSE(ParseRawResults(R"({"version": 3})"));
  EXPECT_FALSE(ParseRawResults(R"({"version": 2})"));
}

}  // namespace
}  // namespace vantage::testbed
