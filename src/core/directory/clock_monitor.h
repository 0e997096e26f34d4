#pragma once

#include <map>

#include "directory/control_context.h"

namespace vantage {

// Compares an office's wall clock with those that the other offices report, so that one wrong clock
// cannot decide whether a token or a certificate has expired.
class ClockMonitor {
 public:
  static constexpr std::chrono::minutes kMaxOffset{5};

  explicit ClockMonitor(const ControlContext& context) : context_(context) {}

  void HandleReport(NodeId office, WallTime time) { reports_[office] = {time, context_.GetNow()}; }
  // Returns the latest of the clocks within kMaxOffset of this office's. Fails with kUnreachable
  // unless those are more than half of the known clocks.
  Result<WallTime> GetAgreedTime() const;

 private:
  struct Report {
    WallTime wall_time;
    Instant receive_time;
  };

  const ControlContext& context_;
  std::map<NodeId, Report> reports_;
};

}  // namespace vantage
