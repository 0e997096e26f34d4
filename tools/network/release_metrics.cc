#include "network/release_metrics.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <span>

namespace vantage::testbed {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

const FetchResult* FindResult(const RawResults& results, NodeIndex node) {
  const auto found = results.fetches.find(node);
  return found != results.fetches.end() ? &found->second : nullptr;
}

// Returns the nodes of `fetch`, except those that have no copy and had an outage.
std::vector<NodeIndex> ListCountedNodes(const Topology& topology, const FetchSpec& fetch,
                                        const RawResults& results) {
  std::vector<NodeIndex> nodes = fetch.nodes;
  std::erase_if(nodes, [&](NodeIndex node) {
    const FetchResult* result = FindResult(results, node);
    const bool has_copy = result != nullptr && (result->outcome == Outcome::kSuccess ||
                                                result->outcome == Outcome::kCorrupt);
    return !has_copy && topology.FindOutage(node, fetch.start) < topology.GetScenario().duration;
  });
  return nodes;
}

// Returns the bytes that the origin and the fetching nodes can send in [begin, end]. A node sends
// from the start of its fetch until an outage that lasts for the rest of the scenario.
double SumUplinkBytes(const Topology& topology, Duration begin, Duration end) {
  const Scenario& scenario = topology.GetScenario();
  const auto get_bytes = [&](NodeIndex node, Duration start) {
    const bool is_lost = topology.FindOutage(node, scenario.duration) == scenario.duration;
    const Duration stop = is_lost ? std::min(end, topology.FindOutage(node, start)) : end;
    const CapacityCurve& uplink = topology.GetUplink(node);
    return std::max(0.0, uplink.GetCumulativeBytes(stop) - uplink.GetCumulativeBytes(start));
  };
  double byte_count = get_bytes(scenario.release->origin, begin);
  for (const FetchSpec& fetch : scenario.release->fetches) {
    for (const NodeIndex node : fetch.nodes) {
      byte_count += get_bytes(node, std::max(begin, fetch.start));
    }
  }
  return byte_count;
}

// The bound of Kumar and Ross (Peer-Assisted File Distribution: The Minimum Distribution Time,
// 2006) at raw link rates, for `nodes` that begin at `start`.
Duration ComputeBound(const Topology& topology, Duration start, std::span<const NodeIndex> nodes) {
  const ReleaseSpec& release = *topology.GetScenario().release;
  const auto size = static_cast<double>(release.size);
  const Duration first_start = std::ranges::min(release.fetches, {}, &FetchSpec::start).start;
  Duration low = std::max(Duration::zero(),
                          topology.GetUplink(release.origin).GetTransferTime(first_start, size) -
                              (start - first_start));
  for (const NodeIndex node : nodes) {
    low = std::max(low, topology.GetDownlink(node).GetTransferTime(start, size));
  }
  Duration high = std::max<Duration>(low, 8760h);
  while (high - low > 1us) {
    const Duration middle = low + ((high - low) / 2);
    const bool is_sufficient =
        SumUplinkBytes(topology, start, start + middle) >= size * static_cast<double>(nodes.size());
    (is_sufficient ? high : low) = middle;
  }
  return high;
}

}  // namespace

Duration FindReleaseEnd(const Topology& topology, const RawResults& results) {
  const Scenario& scenario = topology.GetScenario();
  if (!scenario.release) {
    return scenario.duration;
  }
  Duration end{};
  for (const FetchSpec& fetch : scenario.release->fetches) {
    for (const NodeIndex node : ListCountedNodes(topology, fetch, results)) {
      const FetchResult* result = FindResult(results, node);
      end = std::max(end, result != nullptr ? result->finish : kNever);
    }
  }
  return std::min(end, scenario.duration);
}

void AddReleaseMetrics(const Topology& topology, const RawResults& results, Metrics& metrics) {
  const std::optional<ReleaseSpec>& release = topology.GetScenario().release;
  if (!release) {
    return;
  }
  for (const FetchSpec& fetch : release->fetches) {
    const std::vector<NodeIndex> nodes = ListCountedNodes(topology, fetch, results);
    FetchMetrics& group = metrics.release.fetches.emplace_back(FetchMetrics{.label = fetch.label});
    std::vector<double> times;
    for (const NodeIndex node : nodes) {
      const FetchResult* result = FindResult(results, node);
      const bool is_success = result != nullptr && result->outcome == Outcome::kSuccess;
      times.push_back(is_success ? ToSeconds(result->finish - fetch.start) : kInfinity);
      group.failed_count += is_success ? 0 : 1;
      metrics.corrupt_count += result != nullptr && result->outcome == Outcome::kCorrupt ? 1 : 0;
    }
    metrics.no_route_count += fetch.nodes.size() - nodes.size();
    group.time_s = ComputePercentiles(std::move(times));
    group.bound_s = ToSeconds(ComputeBound(topology, fetch.start, nodes));
    group.bound_ratio = group.time_s.max / group.bound_s;
  }
  const Duration end = FindReleaseEnd(topology, results);
  metrics.release.end_s = ToSeconds(end);
  if (const auto sent = results.sent_bytes.find(release->origin);
      sent != results.sent_bytes.end()) {
    const auto second_count =
        std::min(std::ssize(sent->second), std::chrono::ceil<std::chrono::seconds>(end).count());
    metrics.release.origin_copy_count =
        std::accumulate(sent->second.begin(), sent->second.begin() + second_count, 0.0) /
        static_cast<double>(release->size);
  }
}

}  // namespace vantage::testbed
