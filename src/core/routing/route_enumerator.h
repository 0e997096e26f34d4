#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "routing/link_map.h"
#include "wire/route.h"

namespace vantage {

// What the LinkMap says about one route.
struct RouteEstimate {
  // How much is known of a route, in descending order of preference.
  enum class Basis : uint8_t {
    // Every hop has been measured by someone.
    kMeasured,
    // It ends with an office to which the peer keeps a link, so it works even behind NAT.
    kRendezvous,
    kGuess,
    // It leads through a neighbour to a relay that this node may be unable to reach itself.
    kFallback,
  };

  Route route;
  Duration rtt{};
  // One way.
  double loss = 0;
  Basis basis = Basis::kMeasured;
  // Its only relay is a home that is collocated with an endpoint.
  bool is_collocated = false;
};

struct EnumerationOptions {
  // A route for which this is true takes no part of a quota, so it cannot displace a working one.
  std::function<bool(const Route&)> has_failed = [](const Route&) { return false; };
  // Adds a route through every relay that may reach the peer. The LinkMap bounds their number.
  // Also adds the routes of Basis::kFallback.
  bool is_exhaustive = false;
  // Set while the direct path is impaired, to its round trip from before. A home with a short hop
  // and one that is about as long as that then counts as collocated.
  std::optional<Duration> impaired_direct_rtt;
  // A whole city then needs relays, so this seed selects among homes of nearly equal round trips.
  uint64_t salt = 0;
};

// Returns a bounded number of relayed routes to `peer`, in no particular order: the fastest through
// one home, through one office and through two relays, and those through the peer's rendezvous
// offices. Offices and collocated homes have quotas of their own, because the latter share the
// direct path's faults.
std::vector<RouteEstimate> EnumerateRelayedRoutes(const ControlContext& context, LinkMap& links,
                                                  NodeId peer,
                                                  const EnumerationOptions& options = {});

}  // namespace vantage
