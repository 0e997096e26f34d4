#include "network/topology.h"

#include <algorithm>
#include <tuple>

namespace vantage::testbed {
namespace {

// A restarted node counts as down until it must be ready.
constexpr Duration kStartupTime = 3s;
// kBaseDatagramSize with its IPv4 and UDP headers.
constexpr uint32_t kMinUsableMtu = 1100;

constexpr uint8_t kKilledBit = 1;
constexpr uint8_t kPausedBit = 2;
constexpr uint8_t kIsolatedBit = 4;
constexpr uint8_t kLowMtuBit = 8;

uint8_t UpdateFaults(uint8_t faults, const EventSpec& event) {
  switch (event.action) {
    case EventAction::kKill:
      return faults | kKilledBit;
    case EventAction::kRestart:
      return faults & ~(kKilledBit | kPausedBit);
    case EventAction::kPause:
      return faults | kPausedBit;
    case EventAction::kResume:
      return faults & ~kPausedBit;
    case EventAction::kIsolate:
      return faults | kIsolatedBit;
    case EventAction::kHeal:
      return faults & ~kIsolatedBit;
    case EventAction::kSetMtu:
      return event.mtu < kMinUsableMtu ? faults | kLowMtuBit : faults & ~kLowMtuBit;
    default:
      return faults;
  }
}

}  // namespace

Topology::Topology(const Scenario& scenario,
                   const std::map<uint32_t, std::vector<NodeIndex>>& event_nodes)
    : scenario_(scenario),
      events_(scenario.events),
      paths_(scenario.paths),
      outages_(scenario.nodes.size()) {
  for (const NodeSpec& node : scenario.nodes) {
    faults_.push_back(node.mtu < kMinUsableMtu ? kLowMtuBit : 0);
    uplinks_.emplace_back(node.uplink);
    downlinks_.emplace_back(node.downlink);
  }
  for (EventSpec& event : events_) {
    if (const auto found = event_nodes.find(event.index); found != event_nodes.end()) {
      event.nodes = found->second;
    }
    for (const NodeIndex node : event.nodes) {
      ApplyRateEvent(event, uplinks_.at(node), downlinks_.at(node));
    }
  }
  RecordOutages();
  SelectSiteRelays();
}

void Topology::RecordOutages() {
  std::vector<uint8_t> faults(faults_.size());
  for (const EventSpec& event : events_) {
    for (const NodeIndex node : event.nodes) {
      const bool is_restart = event.action == EventAction::kRestart;
      const bool was_live = faults[node] == 0;
      faults[node] = UpdateFaults(faults[node], event);
      if (was_live && (faults[node] != 0 || is_restart)) {
        outages_[node].push_back({.begin = event.time});
      }
      if (faults[node] == 0 && (!was_live || is_restart)) {
        outages_[node].back().end = event.time + (is_restart ? kStartupTime : 0s);
      }
    }
  }
}

Duration Topology::FindOutage(NodeIndex node, Duration time) const {
  for (const Outage& outage : outages_[node]) {
    if (outage.end > time) {
      return std::max(outage.begin, time);
    }
  }
  return kNever;
}

void Topology::AdvanceTo(Duration time) {
  const size_t first_index = next_event_index_;
  for (; next_event_index_ < events_.size() && events_[next_event_index_].time <= time;
       ++next_event_index_) {
    const EventSpec& event = events_[next_event_index_];
    for (const NodeIndex node : event.nodes) {
      faults_[node] = UpdateFaults(faults_[node], event);
    }
    for (const auto& [first, second] : event.site_pairs) {
      paths_[scenario_.GetPathIndex(first, second)].ApplyEvent(event);
      paths_[scenario_.GetPathIndex(second, first)].ApplyEvent(event);
    }
  }
  if (next_event_index_ != first_index) {
    SelectSiteRelays();
    approaches_.clear();
    routes_.clear();
  }
}

void Topology::SelectSiteRelays() {
  const auto get_rank = [&](NodeIndex node) {
    const NodeSpec& spec = scenario_.nodes[node];
    return std::tuple(spec.site, spec.access_delay,
                      -std::min(spec.uplink.rate, spec.downlink.rate).ToMbps(), node);
  };
  const auto get_site = [&](NodeIndex node) { return scenario_.nodes[node].site; };
  site_relays_.clear();
  for (NodeIndex node = 0; node < faults_.size(); ++node) {
    if (IsLive(node)) {
      site_relays_.push_back(node);
    }
  }
  std::ranges::sort(site_relays_, {}, get_rank);
  site_relays_.erase(std::ranges::unique(site_relays_, {}, get_site).begin(), site_relays_.end());
}

const PathSpec* Topology::FindPath(SiteIndex from, SiteIndex to) const {
  const PathSpec& path = paths_[scenario_.GetPathIndex(from, to)];
  return path.IsReachable() && path.loss < 1 ? &path : nullptr;
}

Duration Topology::GetPathRtt(SiteIndex from, SiteIndex to) const {
  const PathSpec* path = FindPath(from, to);
  return path != nullptr ? path->rtt : kNever;
}

Duration Topology::GetRelayedRtt(SiteIndex from, NodeIndex relay, Duration remaining_rtt) const {
  const NodeSpec& spec = scenario_.nodes[relay];
  return GetPathRtt(from, spec.site) + (4 * spec.access_delay) + remaining_rtt;
}

const std::vector<Topology::Approach>& Topology::GetApproaches(SiteIndex destination) {
  std::vector<Approach>& approaches = approaches_[destination];
  for (auto site = static_cast<SiteIndex>(approaches.size()); site < scenario_.sites.size();
       ++site) {
    Approach best{.rtt = GetPathRtt(site, destination)};
    for (const NodeIndex relay : site_relays_) {
      const Duration rtt =
          GetRelayedRtt(site, relay, GetPathRtt(destination, scenario_.nodes[relay].site));
      if (rtt < best.rtt) {
        best = {.rtt = rtt, .relay = relay};
      }
    }
    approaches.push_back(best);
  }
  return approaches;
}

IdealRoute Topology::ComputeBestRoute(NodeIndex source, NodeIndex destination) {
  const NodeSpec& from = scenario_.nodes[source];
  const NodeSpec& to = scenario_.nodes[destination];
  const std::vector<Approach>& approaches = GetApproaches(to.site);
  Approach best = approaches[from.site];
  std::optional<NodeIndex> first_relay;
  for (const NodeIndex relay : site_relays_) {
    const Approach& rest = approaches[scenario_.nodes[relay].site];
    if (const Duration rtt = GetRelayedRtt(from.site, relay, rest.rtt); rtt < best.rtt) {
      best = {.rtt = rtt, .relay = rest.relay};
      first_relay = relay;
    }
  }
  if (best.rtt == kNever || !IsLive(source) || !IsLive(destination)) {
    return {};
  }
  IdealRoute route{.rtt = best.rtt + (2 * (from.access_delay + to.access_delay))};
  for (const auto& node :
       {std::optional(source), first_relay, best.relay, std::optional(destination)}) {
    if (node) {
      route.nodes.push_back(*node);
    }
  }
  return route;
}

const IdealRoute* Topology::FindBestRoute(NodeIndex source, NodeIndex destination) {
  const auto [entry, is_new] = routes_.try_emplace({source, destination});
  if (is_new) {
    entry->second = ComputeBestRoute(source, destination);
  }
  return entry->second.nodes.empty() ? nullptr : &entry->second;
}

Duration Topology::GetSerializationTime(const IdealRoute& route, bool is_forward, Duration start,
                                        double byte_count) const {
  Duration longest{};
  for (size_t hop = 1; hop < route.nodes.size(); ++hop) {
    const NodeIndex sender = route.nodes[is_forward ? hop - 1 : hop];
    const NodeIndex receiver = route.nodes[is_forward ? hop : hop - 1];
    const PathSpec& path = paths_[scenario_.GetPathIndex(scenario_.nodes[sender].site,
                                                         scenario_.nodes[receiver].site)];
    longest = std::max({longest, uplinks_[sender].GetTransferTime(start, byte_count),
                        path.rate.GetTransferTime(byte_count),
                        downlinks_[receiver].GetTransferTime(start, byte_count)});
  }
  for (const NodeIndex node : route.nodes) {
    if (const auto& wifi = scenario_.nodes[node].wifi) {
      longest = std::max(longest, wifi->phy_rate.GetTransferTime(byte_count));
    }
  }
  return longest;
}

}  // namespace vantage::testbed
