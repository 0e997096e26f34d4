#pragma once

#include <string_view>
#include <vector>

#include "directory/backoff_timer.h"
#include "directory/replica.h"
#include "routing/reports.h"

namespace vantage {

// Turns seed addresses into records and links. A seed is queried until it answers, and again
// whenever no office is linked, or its member is not linked and does not list that address.
class SeedClient {
 public:
  SeedClient(const ControlContext& context, const Replica& replica);

  void SetSeeds(const std::vector<SocketAddress>& addresses);
  const std::vector<SeedReport>& GetSeeds() const { return seeds_; }

  void HandleRecordReply(const SocketAddress& address, NodeId member);
  void HandleInvalidRecord(const SocketAddress& address, std::string_view reason, bool is_revoked);
  void HandleLinkDown(NodeId peer);

 private:
  SeedReport* FindSeed(const SocketAddress& address);
  // True if the record of the seed's member lacks the seed's address, as behind a port forward.
  bool IsAddressUnlisted(const SeedReport& seed) const;
  void QuerySeeds();

  const ControlContext& context_;
  const Replica& replica_;
  std::vector<SeedReport> seeds_;
  BackoffTimer timer_;
};

}  // namespace vantage
