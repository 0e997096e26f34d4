#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "network/network_model.h"
#include "network/scenario.h"

namespace vantage::testbed {

// Yields a scenario's events on time, with "busiest-relay", "active-relays" and "previous" resolved
// from the traffic of the preceding two seconds.
class EventSchedule {
 public:
  using CounterSource = std::function<NodeCounters(NodeIndex)>;

  // `scenario` must outlive the schedule.
  EventSchedule(const Scenario& scenario, CounterSource get_counters);

  // Returns when Poll() has work next, or kNever.
  Duration GetNextDeadline() const;
  // Returns the next event that is due, with `nodes` filled in. The caller passes it to
  // NetworkModel::ApplyEvent(), acts on processes, and records it in RawResults::event_nodes.
  std::optional<EventSpec> Poll(Duration now);

 private:
  std::vector<NodeCounters> SampleCounters() const;
  std::vector<NodeIndex> ResolveNodes(size_t event_index);

  const Scenario& scenario_;
  CounterSource get_counters_;
  size_t next_event_index_ = 0;
  size_t next_sample_index_ = 0;
  std::map<size_t, std::vector<NodeCounters>> samples_;  // By event index.
  std::vector<NodeIndex> previous_nodes_;
};

}  // namespace vantage::testbed
