// Reduced forms of the full-scale runs in docs/internals/scale.md.

#include <algorithm>
#include <numeric>

#include "benchmark_test_support.h"
#include "network/test_scenarios.h"
#include "simulator/parallel_runner.h"

namespace vantage::testbed {
namespace {

constexpr size_t kThreadCount = 2;

std::string FormatStudio(int home_count, int office_count, double office_mbit) {
  return fmt::format(
      "[[node]]\nname = 'home'\nsite = 'city'\nrole = 'home'\ncount = {}\nsite_count = 20\n"
      "up_mbit = [5, 200]\ndown_mbit = [5, 200]\nbuffer_ms = [50, 2000]\n{}"
      "[[path]]\nbetween = ['*', '*']\nrtt_ms = [20, 250]\nloss_percent = [0.5, 3]\n",
      home_count,
      FormatNode("office", office_mbit, office_mbit,
                 fmt::format("buffer_ms = 100\ncount = {0}\nsite_count = {0}", office_count)));
}

std::string FormatLookups(double rate_per_s) {
  return FormatTraffic("interactive", "home-*", "office-*",
                       fmt::format("rate_per_s = {}\nrequest_bytes = 200\n"
                                   "response_bytes = [1000, 20000]",
                                   rate_per_s));
}

ParallelResults RunLargeMesh(const Scenario& scenario, SimulatorOptions options) {
  options.tuning.large_mesh = true;
  return RunInParallel(scenario, options, kThreadCount).value();
}

TEST(ScaleTest, SlowPullsAndNewLinksLeaveTheOfficeFifoEmpty) {
  const Scenario scenario = MakeTestScenario(
      FormatStudio(240, 4, 30) + FormatLookups(0.5) +
          FormatTraffic("bulk", "home-*", "office-*", "fraction = 0.5\nstart_s = [0, 6]"),
      "settle_s = 3\nduration_s = 14\nwarmup_s = 7");
  const Metrics metrics = RunLargeMesh(scenario, {}).metrics;

  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_LE(metrics.p99_latency_ratio, 1.5);
  EXPECT_LE(metrics.labels.at(0).excess_ms.p50, 3);
  EXPECT_GE(metrics.bulk.goodput_ratio, 0.85);
  EXPECT_GE(metrics.bulk.lowest_share, 0.5);
}

// The bursts that follow stalls must not lower the uplink's limit, and must cover the next stalls.
TEST(ScaleTest, OfficeFillsItsUplinkAlthoughItsHostStalls) {
  const std::vector<Metrics> runs = RunSeeds(3, [](uint64_t seed) {
    const Scenario scenario =
        MakeTestScenario(FormatStudio(60, 1, 100) + FormatLookups(1) +
                             FormatTraffic("bulk", "home-*", "office-*", "start_s = [0, 4]"),
                         "settle_s = 4\nduration_s = 20\nwarmup_s = 8", {.seed = seed});
    return RunLargeMesh(scenario, {.process_stalls = {.fraction = 0.15, .mean_duration = 3ms}})
        .metrics;
  });

  EXPECT_GE(GetMedian(runs, [](const Metrics& run) { return run.bulk.goodput_ratio; }), 0.85);
  EXPECT_LE(GetMedian(runs, [](const Metrics& run) { return run.p99_latency_ratio; }), 1.5);
}

// Each pull gets a packet per 20 ms, which is also the longest that an acknowledgment is held.
TEST(ScaleTest, SlowPullsShareOneAcknowledgmentAmongSeveralPackets) {
  const Scenario scenario = MakeTestScenario(
      FormatStudio(200, 1, 120) + FormatTraffic("bulk", "home-*", "office-*", "start_s = [0, 3]"),
      "settle_s = 4\nduration_s = 12\nwarmup_s = 7");
  WorkloadRunner runner(scenario, {.tuning = {.large_mesh = true}});
  const auto get_office_counters = [&](Duration time) {
    runner.GetSimulator().RunUntil(time);
    return runner.GetSimulator().FindNode(*scenario.FindNode("office-0"))->GetStatus().counters;
  };
  const auto start = get_office_counters(7s);
  const auto end = get_office_counters(12s);

  EXPECT_GT(end.datagrams_sent - start.datagrams_sent,
            (end.datagrams_received - start.datagrams_received) * 3 / 2);
  EXPECT_GE(runner.Run().bulk.goodput_ratio, 0.88);
}

// Each pull's share is that at the busiest office, and the lookups ask for twice the uplink.
TEST(ScaleTest, InteractiveOverloadStallsNoneOfManyPulls) {
  const Scenario scenario = MakeTestScenario(
      FormatStudio(160, 1, 60) + FormatTraffic("bulk", "home-*", "office-*", "start_s = [0, 3]") +
          FormatTraffic("interactive", "home-*", "office-*",
                        "rate_per_s = 9\nrequest_bytes = 200\nresponse_bytes = 10000\nstart_s = 7"),
      "settle_s = 4\nduration_s = 15\nwarmup_s = 6");
  const Metrics metrics = RunLargeMesh(scenario, {}).metrics;

  SCOPED_TRACE(FormatTextReport(metrics));
  EXPECT_GT(metrics.labels.at(0).failed_count, 1000);
  EXPECT_EQ(metrics.bulk.failed_count, 0);
  EXPECT_LT(metrics.bulk.longest_stall_ms, 3000);
}

// The first pulls try a home as a second route, and drop it.
TEST(ScaleTest, PullRegainsItsShareAfterATrialOfAnotherRoute) {
  const Scenario scenario = MakeTestScenario(
      FormatStudio(60, 1, 50) + FormatTraffic("bulk", "home-*", "office-*", "start_s = [0, 8]"),
      "settle_s = 6\nduration_s = 30\nwarmup_s = 14");
  const Metrics metrics = RunLargeMesh(scenario, {}).metrics;

  SCOPED_TRACE(FormatTextReport(metrics));
  EXPECT_GE(metrics.bulk.lowest_share, 0.7);
}

TEST(ScaleTest, OfficeFifoEmptiesAfterCompetingTcpEnds) {
  const Scenario scenario =
      MakeTestScenario(FormatStudio(120, 1, 60) + FormatNode("home-tcp", 1000, 1000) +
                           FormatPath("home-tcp", "office-0", 10) +
                           FormatPath("home-tcp", "city-*", 500) + FormatLookups(0.5) +
                           FormatTraffic("bulk", "home-[0-9]*", "office-*", "start_s = [0, 3]") +
                           FormatTraffic("bulk", "home-tcp", "office-*",
                                         "overlay = false\nstreams = 4\nstart_s = 3\nstop_s = 8"),
                       "settle_s = 3\nduration_s = 16\nwarmup_s = 11");
  const Metrics metrics = WorkloadRunner(scenario, {.tuning = {.large_mesh = true}}).Run();

  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_GT(metrics.seconds.at(7).floor_ratio.p50, 1.1);
  EXPECT_GT(metrics.seconds.at(7).goodput_mbit, 0.3 * 60);
  EXPECT_LE(metrics.labels.at(0).excess_ms.p50, 5);
}

// A thirtieth of the homes, on machines that are ten times as slow.
TEST(ScaleTest, MassStartAndOfficeRestartFailNoRequest) {
  const Scenario scenario = MakeTestScenario(
      FormatStudio(200, 1, 200) + FormatLookups(0.15) +
          FormatTraffic("idle", "home-*", "office-*", "start_s = [0, 10]\nstop_s = [20, 30]") +
          FormatEvent(14, "restart", "node = 'office-0'"),
      "settle_s = 63\nduration_s = 30");
  const Metrics metrics =
      RunLargeMesh(scenario, {.packet_cost = 100us, .start_spread = 60s}).metrics;

  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.slowest_request_ms, 3000);
  EXPECT_LT(metrics.seconds.back().floor_ratio.p50, 1.2);
}

// The server is too far to be a rendezvous office, so the directory opens no session to it.
TEST(ScaleTest, SessionsWithoutStreamsDoNotReturnToARestartedOffice) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("server", 200, 200) + FormatStudio(20, 3, 200) +
          FormatPath("server", "city-*", 400) + FormatTraffic("idle", "home-*", "server") +
          FormatEvent(12, "restart", "node = 'server'"),
      "settle_s = 4\nduration_s = 20");
  WorkloadRunner runner(scenario, {.tuning = {.large_mesh = true}});
  Simulator& simulator = runner.GetSimulator();
  const auto count_sessions = [&] {
    return simulator.FindNode(*scenario.FindNode("server"))->ListSessions().size();
  };

  simulator.RunUntil(11s);
  EXPECT_GE(count_sessions(), 20);
  simulator.RunUntil(19s);
  EXPECT_LE(count_sessions(), 6) << "at most one each way with the three other offices";
}

TEST(ScaleTest, SilentStreamsOfSixThousandNeighborsWouldTakeUnderOnePercentOfAnOffice) {
  constexpr int kHomeCount = 100;
  constexpr int kStartSecond = 230;
  constexpr int kMeasuredSeconds = 300;
  const Scenario scenario = MakeTestScenario(
      FormatStudio(kHomeCount, 1, 200) +
          FormatTraffic("idle", "home-*", "office-*", "start_s = [70, 100]"),
      fmt::format("settle_s = 0\nduration_s = {}", kStartSecond + kMeasuredSeconds + 1));
  const ParallelResults results = RunLargeMesh(scenario, {.start_spread = 60s});

  const auto first = results.raw.sent_bytes.at(kHomeCount).begin() + kStartSecond;
  const Bandwidth rate = Bandwidth::FromBytes(std::reduce(first, first + kMeasuredSeconds, 0.0),
                                              kMeasuredSeconds * 1s);
  EXPECT_LT(rate.ToMbps() * 6000 / kHomeCount, 0.01 * 200);
}

struct HomeMeans {
  double record_count = 0;
  double neighbor_count = 0;
  double sent_bytes = 0;
};

HomeMeans MeasureIdleHomes(int home_count) {
  const Scenario scenario =
      MakeTestScenario(FormatStudio(home_count, 3, 200), "settle_s = 100\nduration_s = 10");
  const ParallelResults results = RunLargeMesh(scenario, {.start_spread = 10s});
  HomeMeans means;
  const double weight = 1.0 / home_count;
  for (NodeIndex home = 0; home < static_cast<NodeIndex>(home_count); ++home) {
    const NodeFootprint& footprint = results.footprints.at(home);
    const std::vector<uint64_t>& sent_bytes = results.raw.sent_bytes.at(home);
    means.record_count += weight * static_cast<double>(footprint.record_count);
    means.neighbor_count += weight * static_cast<double>(footprint.neighbor_count);
    means.sent_bytes += weight * std::reduce(sent_bytes.begin(), sent_bytes.end(), 0.0);
  }
  return means;
}

TEST(ScaleTest, HomeStateAndControlTrafficStayFlatWhenTheMeshTriples) {
  const HomeMeans small = MeasureIdleHomes(150);
  const HomeMeans large = MeasureIdleHomes(450);

  EXPECT_LT(large.record_count, 1.5 * small.record_count);
  EXPECT_LT(large.neighbor_count, 1.25 * small.neighbor_count);
  EXPECT_LT(large.sent_bytes, 1.25 * small.sent_bytes);
}

// The pulls alone would need three times the office's CPU, and the lookups half of it.
TEST(ScaleTest, OfficeThatIsShortOfCpuTimeSlowsItsPullsAndRefusesNothing) {
  const Scenario scenario = ParseScenario(R"(
    name = "slow-office"
    settle_s = 8
    duration_s = 12
    warmup_s = 5
    node = [
      {name="home", count=60, role="home", site="a", up_mbit=20, down_mbit=50, buffer_ms=300},
      {name="office", role="office", site="b", up_mbit=200, down_mbit=200, buffer_ms=100},
    ]
    path = [{between=["a", "b"], rtt_ms=100, loss_percent=1}]
    bulk = [{from="home-*", to="office", streams=1, direction="pull", start_s=[0, 2]}]
    [[interactive]]
    from = "home-*"
    to = "office"
    rate_per_s = 3
    request_bytes = 200
    response_bytes = 10000
    connection = "new")",
                                          "scenario")
                                .value();
  const Metrics metrics = WorkloadRunner(scenario, {.packet_cost = 150us}).Run();
  EXPECT_LT(metrics.p99_latency_ratio, 1.5);
  EXPECT_GT(metrics.bulk.goodput_mbit, 15);
  EXPECT_LT(metrics.bulk.longest_stall_ms, 1500);
}

}  // namespace
}  // namespace vantage::testbed
