#include "network/bulk_metrics.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "network/fair_share.h"
#include "network/topology.h"

namespace vantage::testbed {
namespace {

// In a shorter interval, a single request would seem to fill its links.
constexpr Duration kMinRequestWindow = 1s;
// A shorter stream has no meaningful rate of its own.
constexpr Duration kMinStreamTime = 1s;
constexpr Duration kMinStallTime = 3s;
// Of the bulk goodput. A node that sends less carries only control traffic, and is not reported.
constexpr double kMinRelayShare = 0.01;

struct StreamTotals {
  // The part of its planned life, after the warm-up, before any outage of an endpoint.
  Duration begin{};
  Duration end{};
  double fair_bytes = 0;
};

// A stream's goodput divided by its fair rate.
using StreamShare = std::pair<double, const PlannedStream*>;

double ComputeMbit(double byte_count, Duration interval) {
  return Bandwidth::FromBytes(byte_count, interval).ToMbps();
}

// Returns the times between which demand and topology are constant. Each interval costs one max-min
// solution.
std::vector<Duration> FindIntervalBounds(const Scenario& scenario,
                                         const std::vector<StreamTotals>& streams) {
  std::set<Duration> bounds = {scenario.warmup, scenario.duration};
  const auto add_bound = [&](Duration time) {
    bounds.insert(std::clamp(time, scenario.warmup, scenario.duration));
  };
  for (const StreamTotals& stream : streams) {
    add_bound(stream.begin);
    add_bound(stream.end);
  }
  for (const EventSpec& event : scenario.events) {
    add_bound(event.time);
  }
  return {bounds.begin(), bounds.end()};
}

void ReserveInteractivePayload(const WorkloadPlan& plan, Duration begin, Duration end,
                               Topology& topology, FairShareSolver& solver) {
  const Duration margin = std::max<Duration>(kMinRequestWindow - (end - begin), 0s) / 2;
  begin = std::max<Duration>(begin - margin, 0s);
  end = std::min(end + margin, topology.GetScenario().duration);
  auto request = std::ranges::lower_bound(plan.requests, begin, {}, &PlannedRequest::start);
  for (; request != plan.requests.end() && request->start < end; ++request) {
    if (const IdealRoute* route = topology.FindBestRoute(request->client, request->server)) {
      solver.Reserve(route->nodes, true, Bandwidth::FromBytes(request->request_bytes, end - begin));
      solver.Reserve(route->nodes, false,
                     Bandwidth::FromBytes(request->response_bytes, end - begin));
    }
  }
}

void AddFairRate(Bandwidth rate, Duration begin, Duration end,
                 std::vector<SecondMetrics>& seconds) {
  for (Duration second = std::chrono::floor<std::chrono::seconds>(begin); second < end;
       second += 1s) {
    const Duration overlap = std::min(end, second + 1s) - std::max(begin, second);
    seconds.at(second / 1s).fair_mbit += rate.ToMbps() * ToSeconds(overlap);
  }
}

void AddFairBytes(const WorkloadPlan& plan, Topology& topology, std::vector<StreamTotals>& streams,
                  std::vector<SecondMetrics>& seconds) {
  const Scenario& scenario = topology.GetScenario();
  const std::vector<Duration> bounds = FindIntervalBounds(scenario, streams);
  for (size_t index = 1; index < bounds.size(); ++index) {
    const Duration begin = bounds[index - 1];
    const Duration end = bounds[index];
    topology.AdvanceTo(begin);
    FairShareSolver solver(topology, begin, end);
    ReserveInteractivePayload(plan, begin, end, topology, solver);
    std::vector<FlowDemand> demands;
    std::vector<StreamTotals*> active;
    for (size_t stream = 0; stream < streams.size(); ++stream) {
      if (streams[stream].begin <= begin && begin < streams[stream].end) {
        demands.push_back(MakeFlowDemand(scenario, plan.bulk[stream]));
        active.push_back(&streams[stream]);
      }
    }
    Bandwidth overlay_rate;
    for (size_t flow = 0; const Bandwidth rate : solver.Solve(demands)) {
      overlay_rate += demands[flow].may_use_relays ? rate : Bandwidth();
      active[flow++]->fair_bytes += rate.GetBytesIn(end - begin);
    }
    AddFairRate(overlay_rate, begin, end, seconds);
  }
}

double SumBins(const BulkResult& result, Duration begin, Duration end) {
  double total = 0;
  for (auto bin = static_cast<size_t>(begin / kBulkBinWidth);
       bin < result.bin_bytes.size() && static_cast<int64_t>(bin) * kBulkBinWidth < end; ++bin) {
    total += result.bin_bytes[bin];
  }
  return total;
}

Duration GetLongestStall(const BulkResult& result, const StreamTotals& stream) {
  const Duration last_delivery =
      result.last_delivery == kNever ? stream.begin : result.last_delivery;
  return std::max(result.longest_gap, stream.end - last_delivery);
}

void AddFairness(const Scenario& scenario, const std::vector<StreamShare>& shares,
                 BulkMetrics& bulk) {
  double sum = 0;
  double square_sum = 0;
  for (const auto& [share, stream] : shares) {
    sum += share;
    square_sum += share * share;
  }
  if (sum > 0) {
    const auto [share, stream] = std::ranges::min(shares);
    bulk.lowest_share = share;
    bulk.lowest_share_stream =
        scenario.nodes[stream->client].name + ">" + scenario.nodes[stream->server].name;
    bulk.jain_index = sum * sum / (static_cast<double>(shares.size()) * square_sum);
  }
}

void AddRelayMetrics(const Scenario& scenario, const RawResults& results, Metrics& metrics) {
  const std::vector<bool> is_endpoint = scenario.FindEndpoints();
  const auto first_second = static_cast<size_t>(std::ceil(ToSeconds(scenario.warmup)));
  const auto end_second = static_cast<size_t>(ToSeconds(scenario.duration));
  for (const auto& [node, sent_bytes] : results.sent_bytes) {
    if (is_endpoint.at(node) || end_second <= first_second) {
      continue;
    }
    double sum = 0;
    double square_sum = 0;
    for (size_t second = first_second; second < std::min(end_second, sent_bytes.size()); ++second) {
      const double mbit = ComputeMbit(static_cast<double>(sent_bytes[second]), 1s);
      sum += mbit;
      square_sum += mbit * mbit;
    }
    const auto count = static_cast<double>(end_second - first_second);
    const double mean = sum / count;
    if (mean > kMinRelayShare * metrics.bulk.goodput_mbit && metrics.bulk.stream_count > 0) {
      const double variance = std::max(0.0, (square_sum / count) - (mean * mean));
      metrics.relays.push_back({.name = scenario.nodes[node].name,
                                .mean_mbit = mean,
                                .variation = std::sqrt(variance) / mean});
    }
  }
}

}  // namespace

void AddBulkMetrics(const Scenario& scenario, const WorkloadPlan& plan, const RawResults& results,
                    Metrics& metrics) {
  Topology topology(scenario, results.event_nodes);
  std::vector<StreamTotals> streams;
  streams.reserve(plan.bulk.size());
  for (const PlannedStream& planned : plan.bulk) {
    streams.push_back(
        {.begin = std::max(planned.start, scenario.warmup),
         .end = std::min({planned.stop, topology.FindOutage(planned.client, planned.start),
                          topology.FindOutage(planned.server, planned.start)})});
  }
  AddFairBytes(plan, topology, streams, metrics.seconds);

  const Duration window = scenario.duration - scenario.warmup;
  const BulkResult missing_result;
  BulkMetrics& bulk = metrics.bulk;
  std::vector<StreamShare> shares;
  for (uint32_t index = 0; index < streams.size(); ++index) {
    const StreamTotals& stream = streams[index];
    const auto found = results.bulk.find(index);
    const BulkResult& result = found != results.bulk.end() ? found->second : missing_result;
    const double received_bytes = SumBins(result, stream.begin, stream.end);
    if (!scenario.bulk[plan.bulk[index].spec_index].is_overlay) {
      bulk.cross_traffic_mbit += ComputeMbit(received_bytes, window);
      continue;
    }
    for (Duration time{}; SecondMetrics & second : metrics.seconds) {
      second.goodput_mbit += ComputeMbit(SumBins(result, time, time + 1s), 1s);
      time += 1s;
    }
    const bool lost_endpoint = stream.end < plan.bulk[index].stop;
    metrics.no_route_count += lost_endpoint ? 1 : 0;
    metrics.corrupt_count += result.outcome == Outcome::kCorrupt ? 1 : 0;
    bulk.failed_count += result.outcome != Outcome::kSuccess && !lost_endpoint ? 1 : 0;
    bulk.refused_count += result.outcome == Outcome::kRefused && !lost_endpoint ? 1 : 0;
    if (stream.end <= stream.begin) {
      continue;
    }
    ++bulk.stream_count;
    bulk.goodput_mbit += ComputeMbit(received_bytes, window);
    bulk.fair_mbit += ComputeMbit(stream.fair_bytes, window);
    if (!lost_endpoint) {
      const Duration stall = GetLongestStall(result, stream);
      bulk.longest_stall_ms = std::max(bulk.longest_stall_ms, ToMilliseconds(stall));
      bulk.stalled_count += stall >= kMinStallTime ? 1 : 0;
    }
    if (stream.end - stream.begin >= kMinStreamTime && stream.fair_bytes > 0) {
      shares.emplace_back(received_bytes / stream.fair_bytes, &plan.bulk[index]);
    }
  }
  bulk.goodput_ratio = bulk.fair_mbit > 0 ? bulk.goodput_mbit / bulk.fair_mbit : 0;
  AddFairness(scenario, shares, bulk);
  AddRelayMetrics(scenario, results, metrics);
}

}  // namespace vantage::testbed
