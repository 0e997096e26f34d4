#include "simulator/timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>
#include <utility>

namespace vantage::testbed {
namespace {

constexpr size_t kDefaultNodeCount = 4;
constexpr size_t kMaxStreamColumnCount = 6;

std::vector<NodeIndex> SelectNodes(const Scenario& scenario) {
  std::vector<NodeIndex> nodes;
  std::set<SiteIndex> sites;
  for (NodeIndex node = 0; node < scenario.nodes.size() && nodes.size() < kDefaultNodeCount;
       ++node) {
    if (sites.insert(scenario.nodes[node].site).second ||
        scenario.nodes.size() <= kDefaultNodeCount) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

double ComputeBinMbit(uint64_t byte_count) {
  return Bandwidth::FromBytes(static_cast<double>(byte_count), kBulkBinWidth).ToMbps();
}

void AppendLinkColumns(const AccessCounters& before, const AccessCounters& after,
                       std::vector<double>& row) {
  const auto packet_count =
      static_cast<double>(std::max<uint64_t>(after.packet_count - before.packet_count, 1));
  row.push_back(ComputeBinMbit(after.byte_count - before.byte_count));
  row.push_back(ToMilliseconds(after.total_queue_delay - before.total_queue_delay) / packet_count);
}

// Returns the longest T in milliseconds of the requests that started in each interval.
std::vector<double> FindSlowestRequests(const WorkloadRunner& runner, size_t bin_count) {
  const std::vector<PlannedRequest>& requests = runner.GetPlan().requests;
  std::vector<double> times_ms(requests.size(), std::numeric_limits<double>::infinity());
  for (const RequestResult& result : runner.GetResults().requests) {
    if (result.outcome == Outcome::kSuccess) {
      times_ms[result.index] = ToMilliseconds(result.finish - requests[result.index].start);
    }
  }
  std::vector<double> slowest_ms(bin_count + 1);
  for (size_t index = 0; index < requests.size(); ++index) {
    double& slowest = slowest_ms.at(requests[index].start / kBulkBinWidth);
    slowest = std::max(slowest, times_ms[index]);
  }
  return slowest_ms;
}

}  // namespace

Timeline::Timeline(WorkloadRunner& runner, std::vector<NodeIndex> nodes)
    : runner_(runner), nodes_(std::move(nodes)) {
  Simulator& simulator = runner.GetSimulator();
  if (nodes_.empty()) {
    nodes_ = SelectNodes(simulator.GetScenario());
  }
  start_counters_.resize(simulator.GetScenario().nodes.size());
  max_queue_delays_.resize(start_counters_.size());
  simulator.AddObserver(*this);
  for (Duration time{}; time <= simulator.GetScenario().duration; time += kBulkBinWidth) {
    simulator.Schedule(time, [this] { Sample(); });
  }
}

void Timeline::HandleDelivered(const NetworkPacket& packet) {
  Duration& maximum = max_queue_delays_[packet.destination];
  maximum = std::max(maximum, packet.queue_delay);
}

void Timeline::Sample() {
  std::vector<double> row;
  for (const NodeIndex node : nodes_) {
    const NodeCounters& after = runner_.GetSimulator().GetNetwork().GetCounters(node);
    const NodeCounters before = std::exchange(start_counters_[node], after);
    AppendLinkColumns(before.uplink, after.uplink, row);
    AppendLinkColumns(before.downlink, after.downlink, row);
    row.push_back(ToMilliseconds(std::exchange(max_queue_delays_[node], {})));
    row.push_back(static_cast<double>(after.uplink.overflow_count + after.downlink.overflow_count -
                                      before.uplink.overflow_count -
                                      before.downlink.overflow_count));
  }
  if (runner_.GetSimulator().GetNow() > 0s) {
    link_rows_.push_back(std::move(row));
  }
}

std::vector<std::string> Timeline::GetColumnNames() const {
  std::vector<std::string> names = {"time_s", "slowest_ms", "goodput"};
  for (size_t stream = 0; stream < std::min(kMaxStreamColumnCount, runner_.GetPlan().bulk.size());
       ++stream) {
    names.push_back(fmt::format("bulk{}", stream));
  }
  for (const NodeIndex node : nodes_) {
    for (const std::string_view column : {"up", "up_ms", "down", "down_ms", "max_ms", "drops"}) {
      names.push_back(
          fmt::format("{}.{}", runner_.GetSimulator().GetScenario().nodes[node].name, column));
    }
  }
  return names;
}

std::string Timeline::Format(bool is_csv) const {
  const std::vector<std::string> names = GetColumnNames();
  const std::string_view separator = is_csv ? "," : " ";
  const std::vector<double> slowest_ms = FindSlowestRequests(runner_, link_rows_.size());
  std::string text = fmt::format("{}\n", fmt::join(names, separator));
  for (size_t bin = 0; bin < link_rows_.size(); ++bin) {
    std::vector<double> row = {ToSeconds(kBulkBinWidth) * static_cast<double>(bin), slowest_ms[bin],
                               0};
    const size_t first_stream_column = row.size();
    row.resize(names.size() - link_rows_[bin].size());
    for (const auto& [stream, result] : runner_.GetResults().bulk) {
      const double mbit = bin < result.bin_bytes.size() ? ComputeBinMbit(result.bin_bytes[bin]) : 0;
      row[first_stream_column - 1] += mbit;
      if (stream < kMaxStreamColumnCount) {
        row[first_stream_column + stream] = mbit;
      }
    }
    row.insert(row.end(), link_rows_[bin].begin(), link_rows_[bin].end());
    for (size_t column = 0; column < row.size(); ++column) {
      text += is_csv ? fmt::format("{:.3f}", row[column])
                     : fmt::format("{:>{}.1f}", row[column], names[column].size());
      text += column + 1 < row.size() ? separator : "\n";
    }
  }
  return text;
}

}  // namespace vantage::testbed
