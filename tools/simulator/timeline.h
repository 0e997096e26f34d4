#pragma once

#include <string>
#include <vector>

#include "simulator/workload_runner.h"

namespace vantage::testbed {

// Samples some nodes' access links every kBulkBinWidth, from time zero.
class Timeline final : public PacketObserver {
 public:
  // Construct it before `runner` runs. Without `nodes` it samples a few from different sites.
  Timeline(WorkloadRunner& runner, std::vector<NodeIndex> nodes);

  void HandleDelivered(const NetworkPacket& packet) override;

  // Returns a row per interval with the links, the first streams' goodput and the slowest request.
  std::string Format(bool is_csv) const;

 private:
  void Sample();
  std::vector<std::string> GetColumnNames() const;

  WorkloadRunner& runner_;
  std::vector<NodeIndex> nodes_;
  // By node, for the current interval.
  std::vector<NodeCounters> start_counters_;
  std::vector<Duration> max_queue_delays_;
  std::vector<std::vector<double>> link_rows_;
};

}  // namespace vantage::testbed
