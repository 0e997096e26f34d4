#include "network/metrics.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <map>

#include "network/bulk_metrics.h"
#include "network/release_metrics.h"
#include "network/topology.h"

namespace vantage::testbed {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr size_t kSlowestCount = 100;
// A request is excused by an outage of its own client or server that begins within R plus this
// time.
constexpr Duration kOutageMargin = 1s;

// A request meets the stalls within this many floors of its start. With its own duration instead,
// requests that are slow for any other reason would be left out more often than fast ones.
constexpr double kStallWindowFloors = 2;
// Shorter stalls are so frequent that only the requests with the shortest floors would meet none.
constexpr double kMinStallFloors = 0.05;

struct BandAxis {
  std::string_view name;
  std::string_view unit;
  std::array<double, 3> limits;
};
constexpr std::array<BandAxis, 3> kBandAxes = {
    {{.name = "rtt", .unit = "ms", .limits = {50, 100, 175}},
     {.name = "rate", .unit = "Mbit/s", .limits = {10, 20, 50}},
     {.name = "loss", .unit = "%", .limits = {1, 2, 3}}}};

struct Observation {
  RequestSample sample;
  NodeIndex client = 0;
  NodeIndex server = 0;
  double refusal_ms = -1;  // Negative unless the request was refused.
  std::array<double, kBandAxes.size()> band_values{};

  double GetFloorRatio() const { return sample.time_ms / sample.floor_ms; }
};
using Observations = std::vector<Observation>;

// Returns the RTT, the narrowest rate of the response, and the one-way loss of `route`.
std::array<double, 3> MeasureRoute(const Topology& topology, const IdealRoute& route,
                                   Duration time) {
  const std::vector<NodeSpec>& nodes = topology.GetScenario().nodes;
  double delivery = 1;
  for (size_t hop = 1; hop < route.nodes.size(); ++hop) {
    const NodeSpec& from = nodes[route.nodes[hop - 1]];
    const NodeSpec& to = nodes[route.nodes[hop]];
    delivery *= (1 - from.loss) * (1 - topology.FindPath(from.site, to.site)->loss) * (1 - to.loss);
  }
  constexpr double kProbeBytes = 1e5;
  const Bandwidth rate = Bandwidth::FromBytes(
      kProbeBytes, topology.GetSerializationTime(route, false, time, kProbeBytes));
  return {ToMilliseconds(route.rtt), rate.ToMbps(), 100 * (1 - delivery)};
}

// Returns the server of an anycast request that has the best live route, if any has one.
NodeIndex FindBestServer(Topology& topology, const TrafficSpec& traffic,
                         const PlannedRequest& request) {
  return std::ranges::min(traffic.servers, {}, [&](NodeIndex server) {
    const IdealRoute* route = topology.FindBestRoute(request.client, server);
    const bool is_up = topology.FindOutage(server, request.start) > request.start;
    return route != nullptr && is_up ? route->rtt : kNever;
  });
}

// True if the outage of a server began within kOutageMargin before `time`.
bool HasRecentFailure(const Topology& topology, const TrafficSpec& traffic, Duration time) {
  return std::ranges::any_of(traffic.servers, [&](NodeIndex server) {
    const Duration outage = topology.FindOutage(server, time - kOutageMargin);
    return outage > time - kOutageMargin && outage <= time;
  });
}

// Returns std::nullopt if the network gave the request no chance.
std::optional<Observation> ObserveRequest(Topology& topology, uint32_t index,
                                          PlannedRequest request, const RequestResult* result) {
  topology.AdvanceTo(request.start);
  const bool is_success = result != nullptr && result->outcome == Outcome::kSuccess;
  if (const TrafficSpec& traffic = topology.GetScenario().interactive[request.spec_index].traffic;
      traffic.is_anycast) {
    if (HasRecentFailure(topology, traffic, request.start)) {
      return std::nullopt;
    }
    request.server = FindBestServer(topology, traffic, request);
  }
  const IdealRoute* route = topology.FindBestRoute(request.client, request.server);
  if (route == nullptr) {
    return std::nullopt;
  }
  const Duration outage = std::min(topology.FindOutage(request.client, request.start),
                                   topology.FindOutage(request.server, request.start));
  if (outage <
      std::min(is_success ? result->finish : kNever, request.start + route->rtt + kOutageMargin)) {
    return std::nullopt;
  }
  const Duration floor =
      route->rtt +
      topology.GetSerializationTime(*route, true, request.start, request.request_bytes) +
      topology.GetSerializationTime(*route, false, request.start + route->rtt,
                                    request.response_bytes);
  const double time_ms =
      result != nullptr ? ToMilliseconds(result->finish - request.start) : kInfinity;
  Observation observation{
      .sample = {.index = index,
                 .time_ms = time_ms,
                 .rtt_ms = ToMilliseconds(route->rtt),
                 .floor_ms = ToMilliseconds(floor),
                 .lost_packet = result != nullptr && result->lost_packet},
      .client = request.client,
      .server = request.server,
      .refusal_ms = result != nullptr && result->outcome == Outcome::kRefused ? time_ms : -1,
      .band_values = MeasureRoute(topology, *route, request.start)};
  if (!is_success) {
    observation.sample.time_ms = kInfinity;
  }
  return observation;
}

// Returns each node's machine, or null.
std::vector<const MachineResult*> IndexMachines(const RawResults& results, size_t node_count) {
  std::vector<const MachineResult*> machines(node_count);
  for (const MachineResult& machine : results.machines) {
    for (const NodeIndex node : machine.nodes) {
      machines.at(node) = &machine;
    }
  }
  return machines;
}

bool MeetsStall(const std::vector<const MachineResult*>& machines, const Observation& observation,
                Duration start) {
  const Duration floor = FromMilliseconds(observation.sample.floor_ms);
  const Duration end = start + Scale(floor, kStallWindowFloors);
  return std::ranges::any_of(
      std::array{observation.client, observation.server}, [&](NodeIndex node) {
        return machines[node] != nullptr &&
               machines[node]->FindLongestStall(start, end) > Scale(floor, kMinStallFloors);
      });
}

// `select` returns the value of an observation, or std::nullopt to skip it.
template <typename Selector>
Percentiles Summarize(const Observations& observations, Selector select) {
  std::vector<double> values;
  for (const Observation& observation : observations) {
    if (const std::optional<double> value = select(observation)) {
      values.push_back(*value);
    }
  }
  return ComputePercentiles(std::move(values));
}

void AddBands(const Observations& observations, size_t axis_index, LabelMetrics& label) {
  const BandAxis& axis = kBandAxes.at(axis_index);
  std::map<size_t, std::vector<double>> ratios;
  for (const Observation& observation : observations) {
    // The margin puts a value that equals a limit, up to rounding, in the lower band.
    const double value = observation.band_values.at(axis_index) - 1e-3;
    ratios[std::ranges::lower_bound(axis.limits, value) - axis.limits.begin()].push_back(
        observation.GetFloorRatio());
  }
  for (auto& [band, values] : ratios) {
    const std::string range =
        band == axis.limits.size()
            ? fmt::format(">{}", axis.limits.back())
            : fmt::format("{}-{}", band == 0 ? 0 : axis.limits.at(band - 1), axis.limits.at(band));
    label.bands.push_back({.name = fmt::format("{} {} {}", axis.name, range, axis.unit),
                           .floor_ratio = ComputePercentiles(std::move(values))});
  }
}

GroupMetrics FindWorstClient(const Scenario& scenario, const Observations& observations) {
  std::map<NodeIndex, std::vector<double>> ratios;
  for (const Observation& observation : observations) {
    ratios[observation.client].push_back(observation.GetFloorRatio());
  }
  GroupMetrics worst;
  for (auto& [client, values] : ratios) {
    if (const Percentiles ratio = ComputePercentiles(std::move(values));
        ratio.p99 > worst.floor_ratio.p99) {
      worst = {.name = scenario.nodes[client].name, .floor_ratio = ratio};
    }
  }
  return worst;
}

LabelMetrics SummarizeLabel(const Scenario& scenario, const Observations& observations,
                            bool tracks_packet_loss) {
  using Value = std::optional<double>;
  LabelMetrics label;
  label.time_ms =
      Summarize(observations, [](const Observation& entry) { return entry.sample.time_ms; });
  label.floor_ratio =
      Summarize(observations, [](const Observation& entry) { return entry.GetFloorRatio(); });
  label.rtt_ratio = Summarize(observations, [](const Observation& entry) {
    return entry.sample.time_ms / entry.sample.rtt_ms;
  });
  label.excess_ms = Summarize(observations, [](const Observation& entry) {
    return entry.sample.time_ms - entry.sample.floor_ms;
  });
  label.refusal_excess_ms = Summarize(observations, [](const Observation& entry) {
    return entry.refusal_ms >= 0 ? Value(entry.refusal_ms - entry.sample.rtt_ms) : std::nullopt;
  });
  label.accepted_floor_ratio = Summarize(observations, [](const Observation& entry) {
    return entry.refusal_ms < 0 ? Value(entry.GetFloorRatio()) : std::nullopt;
  });
  label.stall_free_floor_ratio = Summarize(observations, [](const Observation& entry) {
    return entry.sample.met_stall ? std::nullopt : Value(entry.GetFloorRatio());
  });
  const auto summarize_by_loss = [&](bool lost_packet) {
    return Summarize(observations, [&](const Observation& entry) {
      return tracks_packet_loss && entry.sample.lost_packet == lost_packet
                 ? Value(entry.sample.time_ms / entry.sample.rtt_ms)
                 : std::nullopt;
    });
  };
  label.lossless_rtt_ratio = summarize_by_loss(false);
  label.lossy_rtt_ratio = summarize_by_loss(true);
  label.refused_count = label.refusal_excess_ms.count;
  label.failed_count = std::ranges::count_if(
      observations, [](const Observation& entry) { return std::isinf(entry.sample.time_ms); });
  for (size_t axis_index = 0; axis_index < kBandAxes.size(); ++axis_index) {
    AddBands(observations, axis_index, label);
  }
  label.worst_client = FindWorstClient(scenario, observations);
  return label;
}

std::vector<const RequestResult*> IndexResults(const std::vector<RequestResult>& results,
                                               size_t count, Metrics& metrics) {
  std::vector<const RequestResult*> indexed(count);
  for (const RequestResult& result : results) {
    // If both sides report a request, a failure outranks a success.
    if (const RequestResult*& entry = indexed.at(result.index);
        entry == nullptr || result.outcome > entry->outcome) {
      entry = &result;
    }
    metrics.corrupt_count += result.outcome == Outcome::kCorrupt ? 1 : 0;
  }
  return indexed;
}

void AddIdleMetrics(const Topology& topology, const WorkloadPlan& plan, const RawResults& results,
                    Metrics& metrics) {
  const auto indexed = IndexResults(results.idle, plan.idle.size(), metrics);
  for (size_t index = 0; index < plan.idle.size(); ++index) {
    const PlannedStream& stream = plan.idle[index];
    if (indexed[index] == nullptr || indexed[index]->outcome != Outcome::kSuccess) {
      const Duration outage = std::min(topology.FindOutage(stream.client, stream.start),
                                       topology.FindOutage(stream.server, stream.start));
      ++(outage < stream.stop + kOutageMargin ? metrics.no_route_count : metrics.idle_failed_count);
    }
  }
}

void AddSlowest(Metrics& metrics) {
  std::vector<RequestSample>& samples = metrics.samples;
  metrics.slowest.resize(std::min(kSlowestCount, samples.size()));
  std::ranges::partial_sort(
      samples, samples.begin() + std::ssize(metrics.slowest), std::greater(),
      [](const RequestSample& sample) { return sample.time_ms / sample.floor_ms; });
  std::copy_n(samples.begin(), metrics.slowest.size(), metrics.slowest.begin());
}

}  // namespace

Percentiles ComputePercentiles(std::vector<double> values) {
  if (values.empty()) {
    return {};
  }
  std::ranges::sort(values);
  const auto get_rank = [&](size_t permille) {
    return values[(((values.size() * permille) + 999) / 1000) - 1];
  };
  return {.count = values.size(),
          .p50 = get_rank(500),
          .p95 = get_rank(950),
          .p99 = get_rank(990),
          .p999 = get_rank(999),
          .max = values.back()};
}

Metrics ComputeMetrics(const Scenario& scenario, const WorkloadPlan& plan,
                       const RawResults& results) {
  Metrics metrics{.scenario = scenario.name, .seed = scenario.seed};
  metrics.seconds.resize(std::chrono::ceil<std::chrono::seconds>(scenario.duration).count());
  Topology topology(scenario, results.event_nodes);
  const Duration end = FindReleaseEnd(topology, results);
  const auto indexed = IndexResults(results.requests, plan.requests.size(), metrics);
  const auto machines = IndexMachines(results, scenario.nodes.size());
  std::map<std::string, Observations> by_label;
  std::vector<std::vector<double>> ratios_by_second(metrics.seconds.size());
  for (uint32_t index = 0; index < plan.requests.size() && plan.requests[index].start < end;
       ++index) {
    const PlannedRequest& request = plan.requests[index];
    auto observation = ObserveRequest(topology, index, request, indexed[index]);
    if (!observation) {
      ++metrics.no_route_count;
      continue;
    }
    const auto second = static_cast<size_t>(request.start / 1s);
    ratios_by_second[second].push_back(observation->GetFloorRatio());
    metrics.seconds[second].slowest_ms =
        std::max(metrics.seconds[second].slowest_ms, observation->sample.time_ms);
    if (request.start >= scenario.warmup) {
      observation->sample.met_stall = MeetsStall(machines, *observation, request.start);
      by_label[scenario.interactive[request.spec_index].label].push_back(*observation);
      metrics.samples.push_back(observation->sample);
    }
  }
  for (size_t second = 0; second < metrics.seconds.size(); ++second) {
    metrics.seconds[second].floor_ratio = ComputePercentiles(std::move(ratios_by_second[second]));
  }
  for (const auto& [name, observations] : by_label) {
    LabelMetrics& label = metrics.labels.emplace_back(
        SummarizeLabel(scenario, observations, results.tracks_packet_loss));
    label.label = name;
    metrics.p99_latency_ratio = std::max(metrics.p99_latency_ratio, label.floor_ratio.p99);
    metrics.slowest_request_ms = std::max(metrics.slowest_request_ms, label.time_ms.max);
  }
  AddSlowest(metrics);
  AddIdleMetrics(topology, plan, results, metrics);
  AddBulkMetrics(scenario, plan, results, metrics);
  AddReleaseMetrics(topology, results, metrics);
  return metrics;
}

}  // namespace vantage::testbed
