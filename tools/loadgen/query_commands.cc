#include <algorithm>
#include <array>
#include <boost/json.hpp>
#include <cmath>
#include <iostream>
#include <numeric>
#include <set>
#include <span>

#include "base/address.h"
#include "emulator/ip_packet.h"
#include "emulator/scenario_options.h"
#include "loadgen/commands.h"
#include "loadgen/node_workload.h"
#include "network/json_codec.h"
#include "network/report.h"
#include "network/topology.h"

namespace vantage::testbed {
namespace {

namespace json = boost::json;

// Any of the clients may open a stream to any of the servers.
struct Traffic {
  std::vector<NodeIndex> clients;
  std::vector<NodeIndex> servers;
  std::string_view channel;
  bool is_overlay = true;
};

std::vector<Traffic> ListTraffic(const Scenario& scenario) {
  std::vector<Traffic> traffic;
  const auto add_tables = [&](const auto& specs) {
    for (const auto& spec : specs) {
      traffic.push_back(
          {spec.traffic.clients, spec.traffic.servers, GetChannelName(spec.traffic, true)});
    }
  };
  add_tables(scenario.interactive);
  // Each pair takes a port, and a pull may choose among thousands of homes.
  for (const PlannedStream& stream : PlanWorkload(scenario).bulk) {
    const BulkSpec& spec = scenario.bulk[stream.spec_index];
    traffic.push_back({{stream.client},
                       {stream.server},
                       GetChannelName(spec.traffic, spec.is_overlay),
                       spec.is_overlay});
  }
  add_tables(scenario.idle);
  return traffic;
}

// Orders `sites` by recursive bisection, so that consecutive ones are near each other. Each cut is
// across the longest axis, and has as many nodes on one side as on the other.
void SortByProximity(const Scenario& scenario, const std::vector<size_t>& node_counts,
                     std::span<SiteIndex> sites) {
  if (sites.size() <= 2) {
    return;
  }
  const auto get_rtt = [&](SiteIndex from, SiteIndex to) {
    return ToSeconds(std::min<Duration>(scenario.GetPath(from, to).rtt, 1min));
  };
  const auto find_farthest = [&](SiteIndex from) {
    return std::ranges::max(sites, {}, [&](SiteIndex site) { return get_rtt(from, site); });
  };
  const SiteIndex last = find_farthest(sites[0]);
  const SiteIndex first = find_farthest(last);
  std::ranges::stable_sort(
      sites, {}, [&](SiteIndex site) { return get_rtt(first, site) - get_rtt(last, site); });
  size_t total_count = 0;
  for (const SiteIndex site : sites) {
    total_count += node_counts[site];
  }
  size_t cut = 1;
  for (size_t count = node_counts[sites[0]]; cut + 1 < sites.size() && 2 * count < total_count;) {
    count += node_counts[sites[cut++]];
  }
  SortByProximity(scenario, node_counts, sites.first(cut));
  SortByProximity(scenario, node_counts, sites.subspan(cut));
}

std::vector<SiteIndex> ListSitesByProximity(const Scenario& scenario) {
  std::vector<size_t> node_counts(scenario.sites.size());
  for (const NodeSpec& node : scenario.nodes) {
    ++node_counts[node.site];
  }
  std::vector<SiteIndex> sites(scenario.sites.size());
  std::iota(sites.begin(), sites.end(), 0);
  SortByProximity(scenario, node_counts, sites);
  return sites;
}

json::object DescribeNode(const Scenario& scenario, NodeIndex index, bool site_has_bottleneck) {
  constexpr std::array<std::string_view, 3> kNatNames = {"none", "port-restricted", "symmetric"};
  const NodeSpec& node = scenario.nodes[index];
  const std::string address = SocketAddress::FromIpv4(GetNodeAddress(index), 0).ToString();
  return {{"index", index},
          {"name", node.name},
          {"role", node.is_office ? "office" : "home"},
          {"address", address.substr(0, address.find(':'))},
          {"site", node.site},
          {"site_has_bottleneck", site_has_bottleneck},
          {"nat", kNatNames.at(static_cast<size_t>(node.nat))},
          {"udp_limit_mbit", node.udp_limit_mbit.value_or(-1)},
          {"up_mbit", node.uplink.rate.ToMbps()},
          {"down_mbit", node.downlink.rate.ToMbps()},
          {"up_buffer_bytes", std::llround(node.uplink.buffer_bytes)},
          {"down_buffer_bytes", std::llround(node.downlink.buffer_bytes)},
          {"burst_bytes", std::llround(node.uplink.burst_bytes)}};
}

json::object DescribeRoute(const Topology& topology, const IdealRoute& route) {
  json::array names;
  for (const NodeIndex node : route.nodes) {
    names.emplace_back(topology.GetScenario().nodes[node].name);
  }
  constexpr double kProbeBytes = 1e5;
  const Duration time = topology.GetSerializationTime(route, /*is_forward=*/false, 0s, kProbeBytes);
  return {{"nodes", names},
          {"rtt_ms", ToMilliseconds(route.rtt)},
          {"rate_mbit", Bandwidth::FromBytes(kProbeBytes, time).ToMbps()}};
}

// Returns null if the scenario has no release.
json::value DescribeRelease(const Scenario& scenario) {
  if (!scenario.release) {
    return nullptr;
  }
  json::object start_times;
  for (const FetchSpec& fetch : scenario.release->fetches) {
    for (const NodeIndex node : fetch.nodes) {
      start_times[scenario.nodes[node].name] = ToSeconds(fetch.start);
    }
  }
  return {{"origin", scenario.nodes[scenario.release->origin].name},
          {"size", scenario.release->size},
          {"file_count", scenario.release->file_count},
          {"start_times_s", start_times}};
}

// Makes every node that is not in `present_names` count as killed at time zero.
void ExcludeMissingNodes(const std::set<std::string>& present_names, Scenario& scenario,
                         RawResults& results) {
  EventSpec kill{.action = EventAction::kKill};
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (!present_names.contains(scenario.nodes[node].name)) {
      kill.nodes.push_back(node);
    }
  }
  if (kill.nodes.empty()) {
    return;
  }
  // Inserting renumbers the events, so resolve the recorded ones first.
  for (const auto& [index, nodes] : std::exchange(results.event_nodes, {})) {
    scenario.events.at(index).nodes = nodes;
    scenario.events.at(index).target = EventTarget::kListed;
  }
  // A later restart must not revive a missing node.
  for (EventSpec& event : scenario.events) {
    std::erase_if(event.nodes,
                  [&](NodeIndex node) { return std::ranges::binary_search(kill.nodes, node); });
  }
  scenario.events.insert(std::ranges::upper_bound(scenario.events, 0ns, {}, &EventSpec::time),
                         kill);
  for (uint32_t index = 0; EventSpec & event : scenario.events) {
    event.index = index++;
  }
}

// Returns what a time breakdown needs beyond the metrics. `requests` has a row for each measured
// one: client, server, time in ms or null, floor in ms, and whether it met a stall. `streams` has a
// row for each node: its idle and bulk streams as a client, and the start of the last one in s.
json::object DescribeDetails(const Scenario& scenario, const WorkloadPlan& plan,
                             const Metrics& metrics) {
  json::array requests;
  for (const RequestSample& sample : metrics.samples) {
    const PlannedRequest& request = plan.requests[sample.index];
    requests.push_back({request.client, request.server, EncodeJson(sample.time_ms), sample.floor_ms,
                        sample.met_stall});
  }
  std::vector<std::pair<size_t, double>> streams(scenario.nodes.size());
  for (const auto* planned_streams : {&plan.idle, &plan.bulk}) {
    for (const PlannedStream& stream : *planned_streams) {
      auto& [count, last_start_s] = streams[stream.client];
      ++count;
      last_start_s = std::max(last_start_s, ToSeconds(stream.start));
    }
  }
  return {{"requests", std::move(requests)}, {"streams", EncodeJson(streams)}};
}

}  // namespace

void PrintDescription(const Scenario& scenario) {
  const std::vector<bool> has_bottleneck = scenario.FindBottleneckSites();
  json::array nodes;
  for (NodeIndex index = 0; index < scenario.nodes.size(); ++index) {
    nodes.push_back(DescribeNode(scenario, index, has_bottleneck[scenario.nodes[index].site]));
  }
  json::array traffic;
  for (const auto& [clients, servers, channel, is_overlay] : ListTraffic(scenario)) {
    traffic.push_back({{"clients", json::value_from(clients)},
                       {"servers", json::value_from(servers)},
                       {"channel", channel}});
  }
  std::cout << json::object{
      {"name", scenario.name},
      {"seed", scenario.seed},
      {"settle_s", ToSeconds(scenario.settle)},
      {"warmup_s", ToSeconds(scenario.warmup)},
      {"duration_s", ToSeconds(scenario.duration)},
      {"drain_timeout_s", ToSeconds(kDrainTimeout)},
      {"nodes", nodes},
      {"sites_by_proximity", json::value_from(ListSitesByProximity(scenario))},
      {"traffic", traffic},
      {"release", DescribeRelease(scenario)}};
}

void PrintRoutes(const Scenario& scenario) {
  std::set<std::pair<NodeIndex, NodeIndex>> pairs;
  for (const auto& [clients, servers, channel, is_overlay] : ListTraffic(scenario)) {
    for (const NodeIndex client : clients) {
      for (const NodeIndex server : servers) {
        if (is_overlay && client != server) {
          pairs.emplace(client, server);
        }
      }
    }
  }
  Topology topology(scenario);
  json::array routes;
  for (const auto& [client, server] : pairs) {
    const IdealRoute* route = topology.FindBestRoute(client, server);
    if (route == nullptr) {
      throw std::runtime_error(fmt::format("no route from {} to {}", scenario.nodes[client].name,
                                           scenario.nodes[server].name));
    }
    routes.push_back(DescribeRoute(topology, *route));
  }
  std::cout << json::object{{"routes", routes}};
}

void PrintReport(Scenario scenario) {
  const json::value request = json::parse(std::cin);
  RawResults results;
  for (const json::value& share : request.at("results").as_array()) {
    results.Merge(GetOrThrow(ParseRawResults(json::serialize(share))));
  }
  ExcludeMissingNodes(json::value_to<std::set<std::string>>(request.at("nodes")), scenario,
                      results);
  const WorkloadPlan plan = PlanWorkload(scenario);
  const Metrics metrics = ComputeMetrics(scenario, plan, results);
  json::object report = {{"metrics", json::parse(FormatJsonReport(metrics))},
                         {"text", FormatTextReport(metrics)},
                         {"headline", FormatSummaryLine(metrics)}};
  if (const json::value* flag = request.as_object().if_contains("has_details");
      flag != nullptr && flag->as_bool()) {
    report["details"] = DescribeDetails(scenario, plan, metrics);
  }
  std::cout << report;
}

}  // namespace vantage::testbed
