// Bulk and requests of daemons that share a core, or lose theirs to stalls.

#include <gtest/gtest.h>

#include "benchmark_test_support.h"

namespace vantage::testbed {
namespace {

TEST(SharedCpuTest, DaemonsOnOneCoreRelayLittleAndKeepRequestsFast) {
  const Scenario scenario =
      LoadScenario(std::filesystem::path(VANTAGE_SCENARIO_DIRECTORY) / "shared_cpu.toml",
                   {.duration_s = 20})
          .value();
  WorkloadRunner runner(scenario, {.packet_cost = 7us, .shared_core_count = 1});
  const Metrics metrics = runner.Run();
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.labels.front().floor_ratio.p99, 1.4);
  EXPECT_GT(metrics.bulk.goodput_ratio, 0.55);

  uint64_t sent_bytes = 0;
  uint64_t relayed_bytes = 0;
  for (NodeIndex index = 0; index < scenario.nodes.size(); ++index) {
    const auto& counters = runner.GetSimulator().WakeNode(index)->GetCounters();
    sent_bytes += counters.bytes_sent;
    relayed_bytes += counters.relayed_bytes;
  }
  EXPECT_LT(relayed_bytes, sent_bytes / 20);
}

TEST(SharedCpuTest, StallsOfTheHostsCostBulkLittleMoreThanTheirOwnTime) {
  const Metrics metrics =
      RunScenarioFile("head_of_line", {.duration_s = 20}, {.process_stalls = {0.2, 10ms}});
  ExpectNoFailure(metrics);
  EXPECT_GT(metrics.bulk.goodput_ratio, 0.6);
}

}  // namespace
}  // namespace vantage::testbed
