#include "emulator/shard_plan.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <numeric>

#include "network/fair_share.h"
#include "network/workload.h"

namespace vantage::testbed {
namespace {

// Delivering data wakes a program for most packets, so it costs twice as much as reading that data
// and delivering its acknowledgments.
constexpr double kReceiverWeight = 2;

// A thread per `rate`, in weighted rates, but no more than one per `core_count` cores.
struct ThreadBudget {
  Bandwidth rate;
  size_t core_count = 0;
};
// The first keeps a thread a third busy, and leaves most cores to the daemons. The second only
// keeps it from saturating. See journal/emulator_shards.md.
constexpr std::array<ThreadBudget, 2> kThreadBudgets = {
    {{.rate = Bandwidth::FromMbps(450), .core_count = 3},
     {.rate = Bandwidth::FromMbps(1800), .core_count = 2}}};

struct NodeGroup {
  Bandwidth rate;
  std::vector<NodeIndex> nodes;
};

// Homes and offices exchange the same bytes, so the role with less capacity limits the other. The
// homes receive most of them.
std::vector<Bandwidth> EstimateRatesByRole(const Scenario& scenario) {
  const auto get_capacity = [](const NodeSpec& node) {
    return std::max(node.uplink.rate, node.downlink.rate);
  };
  std::array<Bandwidth, 2> role_capacities;
  for (const NodeSpec& node : scenario.nodes) {
    role_capacities.at(node.is_office ? 1 : 0) += get_capacity(node);
  }
  const auto [lower, higher] = std::ranges::minmax(role_capacities);
  const Bandwidth total = lower > Bandwidth() ? lower : higher;
  std::vector<Bandwidth> rates;
  rates.reserve(scenario.nodes.size());
  for (const NodeSpec& node : scenario.nodes) {
    const double share = get_capacity(node) / role_capacities.at(node.is_office ? 1 : 0);
    rates.push_back(total * share * (node.is_office ? 1 : kReceiverWeight));
  }
  return rates;
}

// Returns each node's part in the scenario's bulk streams, if all run at once.
std::vector<Bandwidth> ComputeBulkRates(const Scenario& scenario) {
  std::vector<FlowDemand> demands;
  for (const PlannedStream& stream : PlanWorkload(scenario).bulk) {
    demands.push_back(MakeFlowDemand(scenario, stream));
  }
  const Topology topology(scenario);
  const std::vector<Bandwidth> flow_rates = FairShareSolver(topology, 0s, 1s).Solve(demands);
  std::vector<Bandwidth> rates(scenario.nodes.size());
  for (size_t flow = 0; flow < demands.size(); ++flow) {
    rates[demands[flow].sender] += flow_rates[flow];
    rates[demands[flow].receiver] += flow_rates[flow] * kReceiverWeight;
  }
  return rates;
}

// A test may send traffic that the scenario does not list, and homes may pull from each other.
std::vector<Bandwidth> EstimateRates(const Scenario& scenario) {
  const std::array<std::vector<Bandwidth>, 2> estimates = {EstimateRatesByRole(scenario),
                                                           ComputeBulkRates(scenario)};
  return *std::ranges::max_element(estimates, {}, [](const std::vector<Bandwidth>& rates) {
    return std::accumulate(rates.begin(), rates.end(), Bandwidth());
  });
}

// Returns the groups of nodes that must share a shard, the busiest first.
std::vector<NodeGroup> GroupNodes(const Scenario& scenario, const std::vector<bool>& is_local) {
  const std::vector<bool> has_bottleneck = scenario.FindBottleneckSites();
  const std::vector<Bandwidth> rates = EstimateRates(scenario);
  std::vector<NodeGroup> groups(scenario.sites.size());
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (is_local[node]) {
      const SiteIndex site = scenario.nodes[node].site;
      NodeGroup& group = has_bottleneck[site] ? groups[site] : groups.emplace_back();
      group.rate += rates[node];
      group.nodes.push_back(node);
    }
  }
  std::erase_if(groups, [](const NodeGroup& group) { return group.nodes.empty(); });
  std::ranges::stable_sort(groups, std::greater(), &NodeGroup::rate);
  return groups;
}

}  // namespace

ShardPlan PlanShards(const Scenario& scenario, const std::vector<bool>& is_local,
                     size_t shard_count, size_t core_count) {
  const std::vector<NodeGroup> groups = GroupNodes(scenario, is_local);
  if (shard_count == 0) {
    Bandwidth total;
    for (const NodeGroup& group : groups) {
      total += group.rate;
    }
    for (const ThreadBudget& budget : kThreadBudgets) {
      const auto needed_count = static_cast<size_t>(std::ceil(total / budget.rate));
      shard_count = std::max(shard_count, std::min(needed_count, core_count / budget.core_count));
    }
  }
  ShardPlan plan{.shard_count = std::max<size_t>(1, std::min(shard_count, groups.size()))};
  plan.node_shards.resize(scenario.nodes.size());
  std::vector<Bandwidth> shard_rates(plan.shard_count);
  for (const NodeGroup& group : groups) {
    const auto lightest = std::ranges::min_element(shard_rates);
    *lightest += group.rate;
    for (const NodeIndex node : group.nodes) {
      plan.node_shards[node] = static_cast<uint32_t>(lightest - shard_rates.begin());
    }
  }
  return plan;
}

}  // namespace vantage::testbed
