#pragma once

#include <map>
#include <memory>
#include <vector>

#include "swarm/piece_server.h"

namespace vantage::swarm {

// The origin's list of the readers whose grant for one swarm may still be valid.
class GrantTable {
 public:
  using ReaderLists = std::map<NodeId, std::vector<NodeId>>;

  // Call with each `reply` that has a grant.
  void AddGrant(std::shared_ptr<const Certificate> reader, const Announcement& announcement,
                const TrackerReply& reply, Instant now);
  void RemoveExpiredGrants(Instant now);
  // Removes the readers that fail `is_reader_allowed`. Returns them by the member that must learn
  // of it: each reader itself, first in its list, and its sources.
  ReaderLists WithdrawGrants(const PieceServer::ReaderCheck& is_reader_allowed);

 private:
  struct Entry {
    std::shared_ptr<const Certificate> reader;
    std::vector<NodeId> sources;
    Instant issue_time;
  };

  std::map<NodeId, Entry> entries_;
};

}  // namespace vantage::swarm
