#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "network/scenario.h"

namespace vantage::testbed {

// The division of a machine's nodes among the emulator's threads.
struct ShardPlan {
  size_t shard_count = 1;
  // By node. Empty for a node of another machine.
  std::vector<std::optional<uint32_t>> node_shards;
};

// Balances the estimated traffic of the nodes for which `is_local` holds. A `shard_count` of 0
// selects as many shards as that traffic needs, up to half of `core_count`. The nodes of a site
// that ever has a core bottleneck stay together, because one model must hold that queue.
ShardPlan PlanShards(const Scenario& scenario, const std::vector<bool>& is_local,
                     size_t shard_count, size_t core_count);

}  // namespace vantage::testbed
