#pragma once

#include <list>
#include <map>
#include <vector>

#include "wire/control_message.h"

namespace vantage {

// An office's part of the latency map: the rows of the homes that have it as a rendezvous office.
// Homes with nearly equal rows form a site, usually a city, and are interchangeable as relays.
class SiteTable {
 public:
  struct Relay {
    NodeId member{};
    Bandwidth capacity;
    bool is_behind_nat = false;
    // To offices, sorted by peer.
    std::vector<ReportedLink> links;
  };

  // Replaces the member's earlier row.
  void Store(Relay relay);
  void Remove(NodeId member);

  // Returns at most `max_count` relays for `home`: one of each site, then a second one, and so on.
  // Each is drawn from the fastest quarter of its site, by a hash, so that one home gets the same
  // relays again and different homes get different ones. Valid until the next change.
  std::vector<const Relay*> SelectRelays(NodeId home, size_t max_count) const;

 private:
  // Never empty. Those that any home can reach come first, and then the fastest.
  using Site = std::vector<const Relay*>;

  struct Entry {
    Relay relay;
    std::list<Site>::iterator site;
  };

  std::list<Site>::iterator FindSite(const Relay& relay);

  // The office's links bound their number.
  std::map<NodeId, Entry> entries_;
  std::list<Site> sites_;
};

}  // namespace vantage
