#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulator/simulator.h"

namespace vantage::testbed {

// Prints each change in the nodes' links, sessions and circuits, without affecting the run.
class StateTracer {
 public:
  // Must outlive the run.
  // `prints_rates` adds the rates of every link, every 50 ms.
  StateTracer(Simulator& simulator, bool prints_rates);

 private:
  void PrintChanges();
  void PrintRates() const;
  std::string DescribeNode(const Node& node) const;
  std::string DescribeCircuit(const CircuitMetrics& circuit, const CircuitRoles& roles) const;

  Simulator& simulator_;
  bool prints_rates_;
  std::map<NodeId, NodeIndex> indexes_;
  std::vector<std::string> descriptions_;
};

// What a StateTracer prints during the run.
enum class Trace : uint8_t { kNone, kStates, kStatesAndRates };

// Returns null for Trace::kNone.
std::unique_ptr<StateTracer> StartTracer(Simulator& simulator, Trace trace);

}  // namespace vantage::testbed
