#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <vector>

#include "emulator/emulator.h"
#include "network/event_schedule.h"

namespace vantage::testbed {

// Executes the emulator's control commands, which docs/internals/testbed.md lists.
class ControlChannel {
 public:
  // `scenario_text` and `overrides` are what `scenario` was parsed from. `scenario` and `emulator`
  // must outlive the channel.
  ControlChannel(const Scenario& scenario, std::string scenario_text, ScenarioOverrides overrides,
                 Emulator& emulator);

  // Takes and returns one JSON object. A bad command yields {"error": message} and has no effect.
  std::string HandleCommand(const std::string& line);

 private:
  boost::json::value DispatchCommand(const boost::json::value& command);
  boost::json::value ListNamespaces() const;
  boost::json::value ListCounters() const;
  boost::json::value GetStatus() const;
  boost::json::value PollEvents(const boost::json::value& command);
  void ApplyScenarioEvent(const boost::json::value& command);
  EventSpec ParseEvent(const std::string& fields) const;

  const Scenario& scenario_;
  std::string scenario_text_;
  ScenarioOverrides overrides_;
  Emulator& emulator_;
  // Of the nodes on all machines, as last passed to "poll_events".
  std::vector<NodeCounters> counters_;
  EventSchedule schedule_;
  RawResults event_results_;
};

}  // namespace vantage::testbed
