#include "network/event_schedule.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "network/fast_random.h"

namespace vantage::testbed {
namespace {

// A node is an active relay if it both sent and received this rate in the window before an event.
constexpr Duration kTrafficWindow = 2s;
constexpr Bandwidth kMinRelayRate = Bandwidth::FromMbps(0.25);

struct Traffic {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
};

std::vector<NodeIndex> FindBusiestRelay(const Scenario& scenario,
                                        const std::vector<Traffic>& traffic) {
  const std::vector<bool> is_endpoint = scenario.FindEndpoints();
  std::vector<NodeIndex> busiest;
  for (NodeIndex node = 0; node < traffic.size(); ++node) {
    if (!is_endpoint[node] &&
        (busiest.empty() || traffic[node].sent_bytes > traffic[busiest[0]].sent_bytes)) {
      busiest = {node};
    }
  }
  return busiest;
}

// Seen from outside, a relay is a node that sends about as much as it receives.
std::vector<NodeIndex> DrawActiveRelays(const Scenario& scenario, const EventSpec& event,
                                        const std::vector<Traffic>& traffic) {
  std::vector<NodeIndex> relays;
  for (NodeIndex node = 0; node < traffic.size(); ++node) {
    const auto [smaller, larger] =
        std::minmax(traffic[node].sent_bytes, traffic[node].received_bytes);
    if (static_cast<double>(smaller) >= kMinRelayRate.GetBytesIn(kTrafficWindow) &&
        2 * smaller >= larger) {
      relays.push_back(node);
    }
  }
  const auto count =
      static_cast<size_t>(std::ceil(event.fraction * static_cast<double>(relays.size())));
  FastRandom random(scenario.seed, (4ULL << 56) + event.index);
  while (relays.size() > count) {
    std::swap(relays[random.DrawIndex(relays.size())], relays.back());
    relays.pop_back();
  }
  return relays;
}

}  // namespace

EventSchedule::EventSchedule(const Scenario& scenario, CounterSource get_counters)
    : scenario_(scenario), get_counters_(std::move(get_counters)) {}

Duration EventSchedule::GetNextDeadline() const {
  const std::vector<EventSpec>& events = scenario_.events;
  return std::min(next_event_index_ < events.size() ? events[next_event_index_].time : kNever,
                  next_sample_index_ < events.size()
                      ? events[next_sample_index_].time - kTrafficWindow
                      : kNever);
}

std::vector<NodeCounters> EventSchedule::SampleCounters() const {
  std::vector<NodeCounters> counters;
  counters.reserve(scenario_.nodes.size());
  for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
    counters.push_back(get_counters_(node));
  }
  return counters;
}

std::vector<NodeIndex> EventSchedule::ResolveNodes(size_t event_index) {
  const EventSpec& event = scenario_.events[event_index];
  if (event.target == EventTarget::kListed) {
    return event.nodes;
  }
  if (event.target == EventTarget::kPrevious) {
    return previous_nodes_;
  }
  const std::vector<NodeCounters> before = std::move(samples_.extract(event_index).mapped());
  std::vector<Traffic> traffic;
  for (size_t node = 0; const NodeCounters& counters : SampleCounters()) {
    traffic.push_back(
        {.sent_bytes = counters.uplink.byte_count - before[node].uplink.byte_count,
         .received_bytes = counters.downlink.byte_count - before[node].downlink.byte_count});
    ++node;
  }
  return event.target == EventTarget::kBusiestRelay ? FindBusiestRelay(scenario_, traffic)
                                                    : DrawActiveRelays(scenario_, event, traffic);
}

std::optional<EventSpec> EventSchedule::Poll(Duration now) {
  const std::vector<EventSpec>& events = scenario_.events;
  for (; next_sample_index_ < events.size() &&
         events[next_sample_index_].time - kTrafficWindow <= now;
       ++next_sample_index_) {
    const EventTarget target = events[next_sample_index_].target;
    if (target == EventTarget::kBusiestRelay || target == EventTarget::kActiveRelays) {
      samples_.emplace(next_sample_index_, SampleCounters());
    }
  }
  if (next_event_index_ == events.size() || events[next_event_index_].time > now) {
    return std::nullopt;
  }
  EventSpec event = events[next_event_index_];
  event.nodes = previous_nodes_ = ResolveNodes(next_event_index_++);
  return event;
}

}  // namespace vantage::testbed
