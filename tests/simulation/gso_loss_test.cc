// A device that silently loses UDP GSO batches.

#include <gtest/gtest.h>

#include <tuple>
#include <utility>

#include "benchmark_test_support.h"
#include "routing_test_support.h"

namespace vantage::testbed {
namespace {

// The parameters are the seed, and whether the device works at first.
class GsoLossTest : public testing::TestWithParam<std::tuple<uint64_t, bool>> {};

TEST_P(GsoLossTest, SharedOfficeFallsBackToSingleDatagrams) {
  const auto [seed, works_at_first] = GetParam();
  Scenario scenario = MakeTestScenario(
      FormatNode("home", 100, 100) + FormatNode("office", 200, 200) +
          FormatPath("home", "office", 40) + FormatTraffic("bulk", "home", "office", ""),
      "settle_s = 5\nduration_s = 12\nwarmup_s = 6");
  scenario.seed = seed;
  WorkloadRunner runner(scenario, {.tuning = {.large_mesh = true}});
  const NodeIndex office = scenario.FindNode("office").value();
  bool is_broken = !works_at_first;
  runner.GetSimulator().Schedule(3s, [&] { is_broken = true; });
  uint64_t previous_batch_id = 0;
  // Only the first packet of each batch arrives.
  runner.GetSimulator().SetPacketFilter([&](const NetworkPacket& packet) {
    return packet.source != office ||
           std::exchange(previous_batch_id, packet.batch_id) != packet.batch_id || !is_broken;
  });

  EXPECT_GT(runner.Run().bulk.goodput_ratio, 0.7);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GsoLossTest,
                         testing::Combine(testing::Range<uint64_t>(1, 5), testing::Bool()));

}  // namespace
}  // namespace vantage::testbed
