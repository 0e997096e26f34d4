#include "loadgen/node_workload.h"

#include <algorithm>
#include <array>
#include <vector>

namespace vantage::testbed {

std::string_view GetChannelName(const TrafficSpec& traffic, bool is_overlay) {
  if (!is_overlay) {
    return "cross";
  }
  // By PinnedClass.
  static constexpr std::array kNames = {"auto", "interactive", "bulk"};
  static constexpr std::array kAnycastNames = {"any-auto", "any-interactive", "any-bulk"};
  return (traffic.is_anycast ? kAnycastNames : kNames)
      .at(static_cast<size_t>(traffic.pinned_class));
}

NodeWorkload SelectNodeWorkload(const Scenario& scenario, const WorkloadPlan& plan, NodeIndex node,
                                size_t max_tcp_idle_count) {
  NodeWorkload workload;
  for (uint32_t index = 0; index < plan.requests.size(); ++index) {
    if (plan.requests[index].client == node) {
      workload.requests.emplace(index, plan.requests[index]);
    }
  }
  for (uint32_t index = 0; index < plan.bulk.size(); ++index) {
    const PlannedStream& stream = plan.bulk[index];
    if (stream.client == node) {
      workload.bulk.emplace(index, stream);
    }
    if (stream.server == node && !scenario.bulk[stream.spec_index].is_overlay) {
      workload.served_cross_traffic.insert(index);
    }
  }
  std::vector<size_t> tcp_counts(scenario.nodes.size());
  for (uint32_t index = 0; index < plan.idle.size(); ++index) {
    const PlannedStream& stream = plan.idle[index];
    if (stream.client == node) {
      workload.idle.emplace(index, stream);
    }
    if (std::max(tcp_counts[stream.client], tcp_counts[stream.server]) < max_tcp_idle_count) {
      ++tcp_counts[stream.client];
      ++tcp_counts[stream.server];
    } else if (stream.client == node) {
      workload.library_idle.insert(index);
    } else if (stream.server == node) {
      workload.serves_library_streams = true;
    }
  }
  return workload;
}

}  // namespace vantage::testbed
