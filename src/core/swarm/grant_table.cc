#include "swarm/grant_table.h"

#include <algorithm>
#include <utility>

namespace vantage::swarm {

void GrantTable::AddGrant(std::shared_ptr<const Certificate> reader,
                          const Announcement& announcement, const TrackerReply& reply,
                          Instant now) {
  std::vector<NodeId> sources = announcement.known_sources;
  std::ranges::transform(reply.candidates, std::back_inserter(sources), &Candidate::id);
  const NodeId id = reader->GetId();
  entries_.insert_or_assign(id, Entry{std::move(reader), std::move(sources), now});
}

void GrantTable::RemoveExpiredGrants(Instant now) {
  std::erase_if(entries_, [now](const auto& entry) {
    return now > entry.second.issue_time + PieceServer::kMaxGrantAge;
  });
}

GrantTable::ReaderLists GrantTable::WithdrawGrants(
    const PieceServer::ReaderCheck& is_reader_allowed) {
  ReaderLists lists;
  std::erase_if(entries_, [&](const auto& pair) {
    const auto& [id, entry] = pair;
    if (is_reader_allowed(*entry.reader)) {
      return false;
    }
    lists[id].insert(lists[id].begin(), id);
    for (const NodeId source : entry.sources) {
      lists[source].push_back(id);
    }
    return true;
  });
  return lists;
}

}  // namespace vantage::swarm
