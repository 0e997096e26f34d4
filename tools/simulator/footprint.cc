#include "simulator/footprint.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

namespace vantage::testbed {
namespace {

Bandwidth ComputeMeanRate(std::span<const uint64_t> second_bytes) {
  return Bandwidth::FromBytes(std::reduce(second_bytes.begin(), second_bytes.end(), 0.0),
                              std::max<size_t>(second_bytes.size(), 1) * 1s);
}

}  // namespace

std::string FormatFootprints(const Scenario& scenario, const Footprints& footprints,
                             const RawResults& results) {
  std::map<std::string, std::vector<double>> rows;
  for (const auto& [index, footprint] : footprints) {
    const NodeSpec& node = scenario.nodes[index];
    const auto add = [&](std::string_view quantity, auto value) {
      rows[fmt::format("{} {}", node.is_office ? "office" : "home", quantity)].push_back(
          static_cast<double>(value));
    };
    const std::span<const uint64_t> sent_bytes = results.sent_bytes.at(index);
    const Bandwidth rate = ComputeMeanRate(
        sent_bytes.subspan(std::min<size_t>(scenario.warmup / 1s, sent_bytes.size())));
    add("records", footprint.record_count);
    add("neighbours", footprint.neighbor_count);
    add("sessions", footprint.session_count);
    add("member count", footprint.member_count);
    add("sent kbit/s", rate.ToMbps() * 1000);
    add("sent % of uplink", rate / node.uplink.rate * 100);
    add("peak second % of uplink",
        Bandwidth::FromBytes(static_cast<double>(std::ranges::max(sent_bytes)), 1s) /
            node.uplink.rate * 100);
  }
  std::string text = fmt::format("{:32}{:>10}{:>10}{:>10}\n", "", "min", "mean", "max");
  for (const auto& [name, values] : rows) {
    text +=
        fmt::format("{:32}{:10.2f}{:10.2f}{:10.2f}\n", name, std::ranges::min(values),
                    std::reduce(values.begin(), values.end()) / static_cast<double>(values.size()),
                    std::ranges::max(values));
  }
  return text;
}

std::string FormatSeconds(const Scenario& scenario, const Footprints& footprints,
                          const RawResults& results, const Metrics& metrics) {
  std::vector<size_t> error_counts(metrics.seconds.size());
  for (const RequestResult& result : results.requests) {
    if (const auto second = static_cast<size_t>(result.finish / 1s);
        result.outcome != Outcome::kSuccess && second < error_counts.size()) {
      ++error_counts[second];
    }
  }
  std::string text =
      "second requests  errors     p50     p99  slowest ms  bulk Mbit/s  highest CPU load\n";
  for (size_t second = 0; second < metrics.seconds.size(); ++second) {
    std::pair<Duration, NodeIndex> busiest;
    for (const auto& [index, footprint] : footprints) {
      if (const std::vector<Duration>& times = footprint.cpu_times; second + 1 < times.size()) {
        busiest = std::max(busiest, {times[second + 1] - times[second], index});
      }
    }
    const SecondMetrics& row = metrics.seconds[second];
    text +=
        fmt::format("{:6}{:9}{:8}{:8.2f}{:8.2f}{:12.0f}{:13.1f}{:6.2f} {}\n", second,
                    row.floor_ratio.count, error_counts[second], row.floor_ratio.p50,
                    row.floor_ratio.p99, row.slowest_ms, row.goodput_mbit, ToSeconds(busiest.first),
                    busiest.first > 0s ? scenario.nodes[busiest.second].name : "");
  }
  return text;
}

std::string FormatRelayTimeline(const Scenario& scenario, const RawResults& results) {
  const std::vector<bool> is_endpoint = scenario.FindEndpoints();
  std::string text;
  for (const auto& [index, sent_bytes] : results.sent_bytes) {
    if (is_endpoint[index]) {
      continue;
    }
    text += scenario.nodes[index].name;
    for (size_t second = 0; second < std::min<size_t>(sent_bytes.size(), scenario.duration / 1s);
         ++second) {
      text += fmt::format(",{:.2f}", ComputeMeanRate({&sent_bytes[second], 1}).ToMbps());
    }
    text += "\n";
  }
  return text;
}

}  // namespace vantage::testbed
