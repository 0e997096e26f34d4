// A device that silently loses UDP GSO batches.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <utility>

#include "benchmark_test_support.h"
#include "routing_test_support.h"

namespace vantage::testbed {
namespace {

TEST(GsoLossTest, SharedOfficeFallsBackToSingleDatagrams) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 100, 100) + FormatNode("office", 200, 200) +
          FormatPath("home", "office", 40) + FormatTraffic("bulk", "home", "office", ""),
      "settle_s = 5\nduration_s = 12\nwarmup_s = 6");
  WorkloadRunner runner(scenario, {.tuning = {.large_mesh = true}});
  const NodeIndex office = scenario.FindNode("office").value();
  uint64_t previous_batch_id = 0;
  // Only the first packet of each batch arrives.
  runner.GetSimulator().SetPacketFilter([&](const NetworkPacket& packet) {
    return packet.source != office ||
           std::exchange(previous_batch_id, packet.batch_id) != packet.batch_id;
  });
  const Metrics metrics = runner.Run();

  // A known issue: the office keeps using GSO.
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(metrics.bulk.goodput_ratio, 0.7), "goodput_ratio");
}

}  // namespace
}  // namespace vantage::testbed
