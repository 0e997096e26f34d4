#pragma once

#include <map>
#include <utility>
#include <vector>

#include "member_log/log_peers.h"

namespace vantage {

// Chooses the voters among the offices that have run. Its choice affects availability only: each
// entry is decided by the voters that the entries before it name.
class VoterSelector {
 public:
  // A voter that is down for this long is replaced if another office is up. Otherwise one of five
  // is removed, so that a reboot of the others does not wait for it.
  static constexpr Duration kReplacementDelay = 2min;

  VoterSelector(const LogContext& context, const LocalLog& log, const LogPeers& peers)
      : context_(context), log_(log), peers_(peers) {}

  // Returns the voters for an entry of `batches`, or nothing if they should stay. Call it at least
  // every few seconds, because it also notes which voters are up.
  std::vector<Voter> SelectVoters(const std::vector<Batch>& batches);
  // Treats the voter `office` as revoked for kExclusionTime, in which its revocation follows. A
  // later office of its name is not affected.
  void ExcludeVoter(NodeId office);

 private:
  static constexpr Duration kExclusionTime = 30s;

  const LogContext& context_;
  const LocalLog& log_;
  const LogPeers& peers_;
  // Since when each voter that is down has been so.
  std::map<NodeId, Instant> failure_times_;
  // The office with its `issued_at`, and the end of its exclusion.
  std::map<std::pair<NodeId, WallTime>, Instant> exclusion_deadlines_;
};

}  // namespace vantage
