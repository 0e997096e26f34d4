#include "network/fair_share.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "network/wifi_medium.h"

namespace vantage::testbed {
namespace {

// Bytes per second below which a resource counts as full; absorbs rounding.
constexpr double kMinResidual = 1;

size_t GetUplinkResource(NodeIndex node) { return 2 * size_t{node}; }
size_t GetDownlinkResource(NodeIndex node) { return GetUplinkResource(node) + 1; }

}  // namespace

FlowDemand MakeFlowDemand(const Scenario& scenario, const PlannedStream& bulk_stream) {
  const BulkSpec& spec = scenario.bulk[bulk_stream.spec_index];
  return {.sender = spec.is_push ? bulk_stream.client : bulk_stream.server,
          .receiver = spec.is_push ? bulk_stream.server : bulk_stream.client,
          .may_use_relays = spec.is_overlay};
}

FairShareSolver::FairShareSolver(const Topology& topology, Duration begin, Duration end)
    : topology_(topology), scenario_(topology.GetScenario()) {
  for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
    for (const CapacityCurve* link : {&topology.GetUplink(node), &topology.GetDownlink(node)}) {
      const double byte_count = link->GetCumulativeBytes(end) - link->GetCumulativeBytes(begin);
      Bandwidth rate = Bandwidth::FromBytes(byte_count, end - begin);
      if (const auto& wifi = scenario_.nodes[node].wifi) {
        rate = std::min(rate, GetSaturationRate(*wifi));
      }
      resources_.push_back({.residual = topology.IsLive(node) ? rate.ToBytesPerSecond() : 0});
    }
  }
}

size_t FairShareSolver::GetPathResource(SiteIndex from, SiteIndex to) {
  const auto [entry, is_new] =
      path_resources_.emplace(scenario_.GetPathIndex(from, to), resources_.size());
  if (is_new) {
    resources_.push_back({.residual = topology_.FindPath(from, to)->rate.ToBytesPerSecond()});
  }
  return entry->second;
}

FairShareSolver::ResourceList FairShareSolver::ListResources(std::span<const NodeIndex> route) {
  ResourceList resources;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    resources.push_back(GetUplinkResource(route[hop - 1]));
    resources.push_back(GetDownlinkResource(route[hop]));
    const SiteIndex from = scenario_.nodes[route[hop - 1]].site;
    const SiteIndex to = scenario_.nodes[route[hop]].site;
    if (const PathSpec* path = topology_.FindPath(from, to);
        path != nullptr && path->HasBottleneck()) {
      resources.push_back(GetPathResource(from, to));
    }
  }
  return resources;
}

void FairShareSolver::Reserve(std::span<const NodeIndex> nodes, bool is_forward, Bandwidth rate) {
  std::vector<NodeIndex> route(nodes.begin(), nodes.end());
  if (!is_forward) {
    std::ranges::reverse(route);
  }
  const auto is_hop_full = [&](NodeIndex sender, NodeIndex receiver) {
    return !IsHopOpen(sender, receiver);
  };
  if (std::ranges::adjacent_find(route, is_hop_full) != route.end()) {
    RankRelays();
    route = FindOpenRoute({.sender = route.front(), .receiver = route.back()});
  }
  for (const size_t resource : ListResources(route)) {
    resources_[resource].residual -= rate.ToBytesPerSecond();
  }
}

bool FairShareSolver::HasRoom(size_t resource) const {
  return resources_[resource].residual > kMinResidual;
}

bool FairShareSolver::IsHopOpen(NodeIndex sender, NodeIndex receiver) const {
  const SiteIndex from = scenario_.nodes[sender].site;
  const SiteIndex to = scenario_.nodes[receiver].site;
  if (sender == receiver || topology_.FindPath(from, to) == nullptr) {
    return false;
  }
  const auto found = path_resources_.find(scenario_.GetPathIndex(from, to));
  return found == path_resources_.end() || HasRoom(found->second);
}

void FairShareSolver::RankRelays() {
  const auto get_room = [&](size_t resource) {
    return HasRoom(resource) ? resources_[resource].residual /
                                   static_cast<double>(resources_[resource].flow_count + 1)
                             : 0;
  };
  std::vector<std::pair<double, NodeIndex>> best(scenario_.sites.size());
  for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
    auto& site_best = best[scenario_.nodes[node].site];
    site_best = std::max(
        site_best,
        {std::min(get_room(GetUplinkResource(node)), get_room(GetDownlinkResource(node))), node});
  }
  std::ranges::sort(best, std::greater());
  relays_.clear();
  for (const auto& [room, node] : best) {
    if (room > 0) {
      relays_.push_back(node);
    }
  }
}

std::vector<NodeIndex> FairShareSolver::FindOpenRoute(const FlowDemand& demand) const {
  const NodeIndex sender = demand.sender;
  const NodeIndex receiver = demand.receiver;
  if (!HasRoom(GetUplinkResource(sender)) || !HasRoom(GetDownlinkResource(receiver))) {
    return {};
  }
  if (IsHopOpen(sender, receiver)) {
    return {sender, receiver};
  }
  if (!demand.may_use_relays) {
    return {};
  }
  for (const NodeIndex relay : relays_) {
    if (IsHopOpen(sender, relay) && IsHopOpen(relay, receiver)) {
      return {sender, relay, receiver};
    }
  }
  for (const NodeIndex first : relays_) {
    if (!IsHopOpen(sender, first)) {
      continue;
    }
    for (const NodeIndex second : relays_) {
      if (IsHopOpen(first, second) && IsHopOpen(second, receiver)) {
        return {sender, first, second, receiver};
      }
    }
  }
  return {};
}

void FairShareSolver::Reroute(const FlowDemand& demand, ResourceList& resources) {
  for (const size_t resource : resources) {
    --resources_[resource].flow_count;
  }
  resources = ListResources(FindOpenRoute(demand));
  for (const size_t resource : resources) {
    ++resources_[resource].flow_count;
  }
}

std::vector<Bandwidth> FairShareSolver::Solve(std::span<const FlowDemand> demands) {
  std::vector<Bandwidth> rates(demands.size());
  std::vector<ResourceList> routes(demands.size());
  std::vector<size_t> rising(demands.size());
  std::iota(rising.begin(), rising.end(), 0);
  double level = 0;
  while (true) {
    RankRelays();
    for (const size_t flow : rising) {
      rates[flow] = Bandwidth::FromBytesPerSecond(level);
      if (routes[flow].empty() ||
          !std::ranges::all_of(routes[flow], [&](size_t resource) { return HasRoom(resource); })) {
        Reroute(demands[flow], routes[flow]);
      }
    }
    std::erase_if(rising, [&](size_t flow) { return routes[flow].empty(); });
    if (rising.empty()) {
      return rates;
    }
    double step = std::numeric_limits<double>::max();
    for (const Resource& resource : resources_) {
      if (resource.flow_count > 0) {
        step = std::min(step, resource.residual / static_cast<double>(resource.flow_count));
      }
    }
    for (Resource& resource : resources_) {
      resource.residual -= step * static_cast<double>(resource.flow_count);
    }
    level += step;
  }
}

}  // namespace vantage::testbed
