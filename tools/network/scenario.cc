#include "network/scenario.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace vantage::testbed {

double Range::InterpolateLinear(double fraction) const { return std::lerp(low, high, fraction); }

double Range::InterpolateLogarithmic(double fraction) const {
  // A range that starts at zero has no logarithm.
  return low > 0 ? low * std::pow(high / low, fraction) : InterpolateLinear(fraction);
}

void PathSpec::ApplyEvent(const EventSpec& event) {
  if (event.path_rate && (event.path_buffer || !HasBottleneck())) {
    buffer_bytes = event.path_rate->GetBytesIn(event.path_buffer.value_or(kDefaultPathBuffer));
    burst_bytes = event.path_burst_bytes;
  }
  rtt = event.rtt.value_or(rtt);
  loss = event.loss.value_or(loss);
  rate = event.path_rate.value_or(rate);
}

std::string_view GetActionName(EventAction action) {
  return kActionNames.at(static_cast<size_t>(action));
}

std::optional<NodeIndex> Scenario::FindNode(std::string_view node_name) const {
  const auto found = std::ranges::find(nodes, node_name, &NodeSpec::name);
  if (found == nodes.end()) {
    return std::nullopt;
  }
  return static_cast<NodeIndex>(found - nodes.begin());
}

NodeIndex Scenario::FindNearestServer(const TrafficSpec& traffic, NodeIndex client) const {
  return std::ranges::min(traffic.servers, {}, [&](NodeIndex server) {
    return GetPath(nodes[client].site, nodes[server].site).rtt;
  });
}

std::vector<bool> Scenario::FindEndpoints() const {
  std::vector<bool> is_endpoint(nodes.size());
  const auto mark_endpoints = [&](const auto& specs) {
    for (const auto& spec : specs) {
      for (const auto* list : {&spec.traffic.clients, &spec.traffic.servers}) {
        for (const NodeIndex node : *list) {
          is_endpoint[node] = true;
        }
      }
    }
  };
  mark_endpoints(interactive);
  mark_endpoints(bulk);
  mark_endpoints(idle);
  if (release) {
    is_endpoint[release->origin] = true;
    for (const FetchSpec& fetch : release->fetches) {
      for (const NodeIndex node : fetch.nodes) {
        is_endpoint[node] = true;
      }
    }
  }
  return is_endpoint;
}

std::vector<bool> Scenario::FindBottleneckSites() const {
  std::vector<bool> has_bottleneck(sites.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    if (paths[index].HasBottleneck()) {
      has_bottleneck[index / sites.size()] = true;
    }
  }
  for (const EventSpec& event : events) {
    for (const auto& [first, second] : event.site_pairs) {
      if (event.AddsBottleneck()) {
        has_bottleneck[first] = has_bottleneck[second] = true;
      }
    }
  }
  return has_bottleneck;
}

}  // namespace vantage::testbed
