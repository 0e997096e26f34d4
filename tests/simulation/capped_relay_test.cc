// Requests that exceed a relay's `max_rate_mbit`. See docs/internals/overload.md.

#include <gtest/gtest-spi.h>

#include "benchmark_test_support.h"
#include "network/test_scenarios.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {
namespace {

// Of homes that offer `load` times the cap, from 8 s after the onset.
LabelMetrics MeasureOverload(int home_count, int request_bytes, int response_bytes, double load = 2,
                             double cap_mbit = 10) {
  const std::string network = "[[node]]\nname = 'home'\nsite = 'city'\nrole = 'home'\ncount = " +
                              std::to_string(home_count) +
                              "\n"
                              "up_mbit = 50\ndown_mbit = 50\nbuffer_ms = 300\n"
                              "[[path]]\nbetween = ['city', 'relay']\nrtt_ms = 40\n"
                              "[[path]]\nbetween = ['office', 'relay']\nrtt_ms = 40\n" +
                              FormatNode("office", 200, 200) + FormatNode("relay", 200, 200);
  const Scenario scenario = MakeTestScenario(
      network + FormatTraffic("interactive", "home-*", "office",
                              fmt::format("rate_per_s = {}\nconnection = 'new'\n"
                                          "request_bytes = {}\nresponse_bytes = {}",
                                          12.5 * load * cap_mbit / home_count, request_bytes,
                                          response_bytes)),
      "seed = 1\nsettle_s = 6\nwarmup_s = 8\nduration_s = 24");
  WorkloadRunner runner(scenario, {.configure = [=](NodeIndex /*node*/, NodeConfig& config) {
                          config.relay_max_rate = Bandwidth::FromMbps(cap_mbit);
                        }});
  return runner.Run().labels.front();
}

TEST(CappedRelayTest, ExcessOfManyHomesIsRefused) {
  for (const LabelMetrics& requests :
       {MeasureOverload(30, 10'000, 200), MeasureOverload(30, 200, 10'000)}) {
    EXPECT_EQ(requests.failed_count, requests.refused_count);
    EXPECT_GT(requests.time_ms.count - requests.failed_count, 500);
    EXPECT_LT(requests.accepted_floor_ratio.p50, 1.5);
  }
}

TEST(CappedRelayTest, ExcessOfRepliesToFewHomesIsRefused) {
  for (const int home_count : {2, 4, 8}) {
    for (const double load : {1.3, 3.0}) {
      SCOPED_TRACE(fmt::format("home_count={}, load={}", home_count, load));
      const LabelMetrics requests = MeasureOverload(home_count, 200, 10'000, load, 5);
      EXPECT_EQ(requests.failed_count, requests.refused_count);
      EXPECT_GT(requests.time_ms.count - requests.failed_count, 400);
      EXPECT_LT(requests.accepted_floor_ratio.p50, 1.5);
      EXPECT_LT(requests.accepted_floor_ratio.max, 25);
    }
  }
}

// Known bug: the cap passes 100 ms of excess without a delay, so the limit overshoots it.
TEST(CappedRelayTest, ExcessOfRepliesToEightHomesIsRefused) {
  const double ratio = MeasureOverload(8, 200, 10'000).accepted_floor_ratio.p99;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ratio, 1.5), "ratio");
}

}  // namespace
}  // namespace vantage::testbed
