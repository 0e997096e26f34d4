#pragma once

#include "routing/address_observer.h"
#include "routing/link_map.h"
#include "routing/rtt_prober.h"
#include "routing/site_table.h"

namespace vantage {

// Distributes the latency map. A home gives its row to its rendezvous offices, and gets the rows of
// a fast relay in each site around them. With its own probe of those, it knows both hops of a route
// through each to every office.
class MapExchange {
 public:
  MapExchange(const ControlContext& context, LinkMap& links, RttProber& prober,
              const AddressObserver& addresses)
      : context_(context), links_(links), prober_(prober), addresses_(addresses) {}

  void Query(NodeId office);

  void Handle(NodeId peer, const MapQuery& query);
  void Handle(NodeId peer, const MapPage& page);
  void HandleLinkDown(NodeId peer) { sites_.Remove(peer); }
  void HandleRecordChange(const MemberRecord& record);

 private:
  const ControlContext& context_;
  LinkMap& links_;
  RttProber& prober_;
  const AddressObserver& addresses_;
  // Empty at a home.
  SiteTable sites_;
};

}  // namespace vantage
