#include "emulator/shard_plan.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

// Nodes 0-7 are offices of 200 Mbit/s, and 8-807 are homes at one site.
Scenario MakeStudio(const std::string& events = "") {
  return MakeTestScenario(
      FormatNode("office", 200, 200, "buffer_ms = 9\ncount = 8\nsite_count = 8") +
      FormatNode("home", 10, 100, "buffer_ms = 9\ncount = 800") + FormatPath("*", "*", 50) +
      events);
}

ShardPlan PlanAllNodes(const Scenario& scenario, size_t shard_count, size_t core_count) {
  return PlanShards(scenario, std::vector<bool>(scenario.nodes.size(), true), shard_count,
                    core_count);
}

TEST(ShardPlanTest, CountFollowsTheLocalTrafficAndTheCores) {
  const Scenario scenario = MakeStudio();
  EXPECT_EQ(PlanAllNodes(scenario, 0, 64).shard_count, 11);
  EXPECT_EQ(PlanAllNodes(scenario, 0, 12).shard_count, 4);
  EXPECT_EQ(PlanAllNodes(scenario, 0, 4).shard_count, 2);
  EXPECT_EQ(PlanAllNodes(scenario, 0, 1).shard_count, 1);

  // Each home's 10 Mbit/s are sent and received.
  EXPECT_GT(PlanAllNodes(MakeStudio(FormatTraffic("bulk", "home-*", "home-*")), 0, 99).shard_count,
            20);

  std::vector<bool> is_local(scenario.nodes.size());
  is_local[0] = is_local[8] = true;
  const ShardPlan plan = PlanShards(scenario, is_local, 0, 32);
  EXPECT_EQ(plan.shard_count, 1);
  EXPECT_EQ(std::ranges::count(plan.node_shards, std::optional<uint32_t>()), 806);
}

TEST(ShardPlanTest, EachShardGetsTheSameTraffic) {
  const ShardPlan plan = PlanAllNodes(MakeStudio(), 4, 32);
  for (uint32_t shard = 0; shard < 4; ++shard) {
    EXPECT_EQ(std::count(plan.node_shards.begin(), plan.node_shards.begin() + 8, shard), 2);
    EXPECT_EQ(std::ranges::count(plan.node_shards, shard), 202);
  }
}

TEST(ShardPlanTest, SiteStaysTogetherIfAnEventGivesItABottleneck) {
  const ShardPlan plan = PlanAllNodes(
      MakeStudio(FormatEvent(5, "set_path", "between = ['home', 'office-0']\nrate_mbit = 5")), 4,
      32);
  EXPECT_EQ(std::ranges::count(plan.node_shards, plan.node_shards[8]), 800);
}

}  // namespace
}  // namespace vantage::testbed
