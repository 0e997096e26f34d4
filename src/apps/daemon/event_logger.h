#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/address.h"
#include "node/node.h"
#include "routing/reports.h"
#include "stream/stream_types.h"

namespace vantage {

// Logs the changes of a node's state that an operator acts on. The core itself has no log.
class EventLogger {
 public:
  void LogChanges(const NodeStatus& status, const RoutingDiagnostics& diagnostics, Instant now);
  void LogEvictions(const StreamStatistics& statistics);

 private:
  void LogSeed(const SeedReport& seed);

  std::map<SocketAddress, SeedReport::State> seed_states_;
  uint64_t evicted_count_ = 0;
  uint64_t incompatible_datagram_count_ = 0;
  Instant next_incompatibility_log_time_ = kDistantPast;
};

}  // namespace vantage
