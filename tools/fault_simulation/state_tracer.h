#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulator/simulator.h"

namespace vantage::testbed {

// Prints each change in the nodes' links, sessions and circuits, without affecting the run.
class StateTracer {
 public:
  // Must outlive the run.
  explicit StateTracer(Simulator& simulator);

 private:
  void PrintChanges();
  std::string DescribeNode(const Node& node) const;
  std::string DescribeCircuit(const CircuitMetrics& circuit, const CircuitRoles& roles) const;

  Simulator& simulator_;
  std::map<NodeId, NodeIndex> indexes_;
  std::vector<std::string> descriptions_;
};

}  // namespace vantage::testbed
