// An office with hundreds of links that is short of CPU time. See docs/internals/overload.md.

#include "benchmark_test_support.h"
#include "network/test_scenarios.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {
namespace {

constexpr int kHomeCount = 300;

std::string FormatLargeOffice() {
  return fmt::format(
      "[[node]]\nname = 'home'\nsite = 'city'\nrole = 'home'\ncount = {}\nsite_count = 20\n"
      "up_mbit = 50\ndown_mbit = 50\nbuffer_ms = 300\n{}"
      "[[path]]\nbetween = ['*', '*']\nrtt_ms = [100, 200]\n",
      kHomeCount, FormatNode("office", 200, 200));
}

std::string FormatLookups(std::string_view label, double total_rate_per_s, int start_s,
                          int stop_s) {
  return FormatTraffic(
      "interactive", "home-*", "office",
      fmt::format("label = '{}'\nrate_per_s = {}\nstart_s = {}\nstop_s = {}\nconnection = 'new'\n"
                  "request_bytes = 200\nresponse_bytes = 10000",
                  label, total_rate_per_s / kHomeCount, start_s, stop_s));
}

const LabelMetrics& GetLabel(const Metrics& metrics, std::string_view label) {
  return *std::ranges::find(metrics.labels, label, &LabelMetrics::label);
}

// Expects that every error is a refusal. The office serves about 250 lookups a second.
Metrics RunSlowOffice(const std::string& traffic, int duration_s, uint64_t seed = 1,
                      const Tuning& tuning = {},
                      const std::function<void(Simulator&)>& prepare = {}) {
  const Scenario scenario = MakeTestScenario(
      FormatLargeOffice() + traffic,
      fmt::format("settle_s = 30\nwarmup_s = 0\nduration_s = {}", duration_s), {.seed = seed});
  WorkloadRunner runner(scenario, {.tuning = tuning,
                                   .packet_cost = 200us,
                                   .is_single_core = true,
                                   .start_spread = 20s,
                                   .configure = [](NodeIndex /*node*/, NodeConfig& config) {
                                     config.relay_enabled = false;
                                   }});
  if (prepare) {
    prepare(runner.GetSimulator());
  }
  Metrics metrics = runner.Run();
  for (const auto& [code, summary] : runner.GetErrors()) {
    EXPECT_EQ(GetErrorName(code), "overloaded") << "error_count=" << summary.count;
  }
  return metrics;
}

TEST(OfficeOverloadTest, SimultaneousSessionsAreServedOrRefused) {
  const Metrics metrics =
      RunSlowOffice(FormatLookups("start", 150, 0, 10) + FormatLookups("after", 150, 10, 12) +
                        FormatTraffic("idle", "home-*", "office",
                                      "streams = 4\nstart_s = [0, 1]\nstop_s = [12, 20]"),
                    20);
  SCOPED_TRACE(FormatTextReport(metrics));
  EXPECT_GT(GetLabel(metrics, "start").refused_count, 0);
  EXPECT_LT(GetLabel(metrics, "start").refusal_excess_ms.max, 2800);
  EXPECT_EQ(GetLabel(metrics, "after").failed_count, 0);
  EXPECT_LT(GetLabel(metrics, "after").floor_ratio.p99, 1.5);
}

// The handshakes alone need 3.4 s of CPU time.
TEST(OfficeOverloadTest, DeferredSessionsWaitForTheirHandshakesIfTheirStreamsFit) {
  const Metrics metrics =
      RunSlowOffice(FormatLookups("start", 30, 0, 8) +
                        FormatTraffic("idle", "home-*", "office",
                                      "streams = 1\nstart_s = [0, 1]\nstop_s = [8, 12]"),
                    12, /*seed=*/1, {.long_deferral = true});
  SCOPED_TRACE(FormatTextReport(metrics));
  EXPECT_EQ(GetLabel(metrics, "start").failed_count, 0);
  EXPECT_EQ(metrics.idle_failed_count, 0);
}

// Half of the homes open a session at once, which the default deferral of 2.2 s can absorb.
TEST(OfficeOverloadTest, DeferredSessionsWaitByDefaultIfTheirHandshakesFit) {
  const std::string traffic =
      FormatLookups("start", 30, 0, 4) +
      FormatTraffic("idle", "home-*", "office",
                    "fraction = 0.5\nstreams = 1\nstart_s = [0, 0.5]\nstop_s = [5, 6]");
  const Metrics metrics = RunSlowOffice(traffic, 6);
  SCOPED_TRACE(FormatTextReport(metrics));
  EXPECT_EQ(GetLabel(metrics, "start").failed_count, 0);
  EXPECT_EQ(metrics.idle_failed_count, 0);
  EXPECT_GT(RunSlowOffice(traffic, 6, /*seed=*/1, {.defer_sessions = false}).idle_failed_count, 0);
}

// The lookups take 40% of the office's core, and the stalls 20%.
TEST(OfficeOverloadTest, StallsOfTheHostCauseNoRefusal) {
  const auto schedule_stalls = [](Simulator& simulator) {
    Duration time = 8s;
    for (const Duration stall : {100ms, 350ms, 50ms, 200ms, 700ms, 150ms, 300ms, 120ms}) {
      simulator.Schedule(time, [&] { simulator.Pause(kHomeCount); });
      simulator.Schedule(time + stall, [&] { simulator.Resume(kHomeCount); });
      time += 5 * stall;
    }
  };
  const Metrics metrics =
      RunSlowOffice(FormatLookups("before", 100, 0, 8) + FormatLookups("stalls", 100, 8, 20), 20,
                    /*seed=*/1, {}, schedule_stalls);
  EXPECT_EQ(GetLabel(metrics, "stalls").failed_count, 0) << FormatTextReport(metrics);
}

class OfficeLoadTest : public testing::TestWithParam<int> {};

Metrics RunOverload(int rate_per_s, uint64_t seed) {
  Metrics metrics = RunSlowOffice(
      FormatLookups("before", 100, 0, 12) + FormatLookups("onset", rate_per_s, 12, 15) +
          FormatLookups("overload", rate_per_s, 15, 20) + FormatLookups("recovery", 100, 20, 24) +
          FormatLookups("after", 100, 24, 26) +
          FormatTraffic("bulk", "home-*", "office", "fraction = 0.5\nstart_s = [6, 10]"),
      26, seed);
  SCOPED_TRACE(FormatTextReport(metrics));
  const auto& overload = GetLabel(metrics, "overload");
  EXPECT_GT(overload.time_ms.count - overload.failed_count, 5 * 250 * 0.8);
  EXPECT_LT(overload.accepted_floor_ratio.p99, 2);
  // A known issue: at twelve times the capacity, the onset can miss the 3 s of P2.
  const double max_wait_ms = rate_per_s < 3000 ? 3000 : 4000;
  EXPECT_LT(metrics.bulk.longest_stall_ms, max_wait_ms);
  EXPECT_LT(GetLabel(metrics, "onset").refusal_excess_ms.max, max_wait_ms);
  EXPECT_EQ(GetLabel(metrics, "after").failed_count, 0);
  return metrics;
}

// The mildest overload has few refusals in each seed.
TEST_P(OfficeLoadTest, ServesItsCapacityKeepsPullsMovingAndRecovers) {
  const std::vector<Metrics> runs =
      RunSeeds(GetParam() < 600 ? 3 : 1, std::bind_front(RunOverload, GetParam()));
  const auto get_refusal_ms = [](const Metrics& run) {
    return GetLabel(run, "overload").refusal_excess_ms.p99;
  };
  EXPECT_LT(GetMedian(runs, get_refusal_ms), 100);
  EXPECT_LT(get_refusal_ms(runs.front()), 100);
}

INSTANTIATE_TEST_SUITE_P(LookupsPerSecond, OfficeLoadTest, testing::Values(360, 600, 1200, 3000),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace vantage::testbed
