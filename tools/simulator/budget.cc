#include "simulator/budget.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

namespace vantage::testbed {
namespace {

constexpr size_t kMaxLinkCount = 8;

struct LinkBudget {
  std::string name;
  double capacity_bytes = 0;
  ByteCounts counts{};
  uint64_t dropped_bytes = 0;

  double GetPercent(uint64_t byte_count) const {
    return 100 * static_cast<double>(byte_count) / capacity_bytes;
  }
  double GetUsedPercent() const {
    return GetPercent(std::accumulate(counts.begin(), counts.end(), uint64_t{0}));
  }
};

double GetIntervalMs(Duration begin, Duration end) {
  return begin == kNever || end == kNever ? NAN : ToMilliseconds(end - begin);
}

// `arrival` is when the receiving application had the whole message.
std::string FormatMessage(const MessageTrace& message, Duration ready, Duration arrival) {
  return fmt::format(
      "{:>6.1f} {:>6.1f} {:>7.1f} {:>6.1f} {:>3}/{}/{}", GetIntervalMs(ready, message.first_send),
      GetIntervalMs(message.first_send, message.last_send),
      GetIntervalMs(message.last_send, arrival), ToMilliseconds(message.max_queue_delay),
      message.packet_count, message.lost_count, message.retransmission_count);
}

}  // namespace

std::string FormatByteBudget(const WorkloadRunner& runner) {
  const Scenario& scenario = runner.GetSimulator().GetScenario();
  const NetworkStages& stages = runner.GetSimulator().GetNetwork().GetStages();
  const auto get_capacity = [&](const CapacityCurve& curve) {
    return curve.GetCumulativeBytes(scenario.duration) - curve.GetCumulativeBytes(scenario.warmup);
  };
  std::vector<LinkBudget> links;
  for (NodeIndex node = 0; const NodeByteCounts& counts : runner.GetTracer().GetByteCounts()) {
    const std::string& name = scenario.nodes[node].name;
    links.push_back({.name = name + ".up",
                     .capacity_bytes = get_capacity(stages.GetUplinkCapacity(node)),
                     .counts = counts.sent,
                     .dropped_bytes = counts.dropped});
    links.push_back({.name = name + ".down",
                     .capacity_bytes = get_capacity(stages.GetDownlinkCapacity(node)),
                     .counts = counts.delivered});
    ++node;
  }
  std::ranges::stable_sort(links, std::greater(), &LinkBudget::GetUsedPercent);
  std::string text =
      "% of capacity     Mbit/s    bulk  inter.  resent headers  repair circuit    link   cross    "
      "idle dropped\n";
  for (const LinkBudget& link : links | std::views::take(kMaxLinkCount)) {
    text += fmt::format(
        "{:<16}{:>8.1f}", link.name,
        Bandwidth::FromBytes(link.capacity_bytes, scenario.duration - scenario.warmup).ToMbps());
    for (const uint64_t byte_count : link.counts) {
      text += fmt::format("{:>8.2f}", link.GetPercent(byte_count));
    }
    text += fmt::format("{:>8.2f}{:>8.2f}\n", 100 - link.GetUsedPercent(),
                        link.GetPercent(link.dropped_bytes));
  }
  return text;
}

std::string FormatSlowestRequests(const WorkloadRunner& runner, const Metrics& metrics,
                                  size_t count) {
  const Scenario& scenario = runner.GetSimulator().GetScenario();
  constexpr std::string_view kMessageColumns = "  wait   send transit   fifo sent/lost/resent";
  std::string text =
      fmt::format("{:<41}|{:<46}| response\n start_s T/floor       T   floor       R |{} |{}\n",
                  "slowest requests, in ms", " request", kMessageColumns, kMessageColumns);
  for (const RequestSample& sample : metrics.slowest | std::views::take(count)) {
    const PlannedRequest& request = runner.GetPlan().requests[sample.index];
    const RequestTrace& trace = runner.GetTracer().GetRequests()[sample.index];
    const Duration finish =
        std::isinf(sample.time_ms) ? kNever : request.start + FromMilliseconds(sample.time_ms);
    text += fmt::format("{:>8.3f}{:>8.2f}{:>8.1f}{:>8.1f}{:>8.1f} |{:<45} |{:<45} {} {}>{}\n",
                        ToSeconds(request.start), sample.time_ms / sample.floor_ms, sample.time_ms,
                        sample.floor_ms, sample.rtt_ms,
                        FormatMessage(trace.request, request.start, trace.response.write_time),
                        FormatMessage(trace.response, trace.response.write_time, finish),
                        scenario.interactive[request.spec_index].label,
                        scenario.nodes[request.client].name, scenario.nodes[request.server].name);
  }
  return text;
}

}  // namespace vantage::testbed
