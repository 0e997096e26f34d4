#include "simulator/footprint.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

#include "membership/member_store.h"

namespace vantage::testbed {
namespace {

Bandwidth ComputeMeanRate(std::span<const uint64_t> second_bytes) {
  return Bandwidth::FromBytes(std::reduce(second_bytes.begin(), second_bytes.end(), 0.0),
                              std::max<size_t>(second_bytes.size(), 1) * 1s);
}

}  // namespace

Footprints CollectFootprints(const Simulator& simulator) {
  Footprints footprints;
  for (NodeIndex index = 0; index < simulator.GetScenario().nodes.size(); ++index) {
    if (const Node* node = simulator.IsLocal(index) ? simulator.FindNode(index) : nullptr) {
      footprints[index] = {node->GetMembers().GetRecords().size(),
                           node->GetNeighbors().ListNeighbors().size(), node->ListSessions().size(),
                           node->GetStatus().member_count};
    }
  }
  return footprints;
}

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
