#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/units.h"
#include "directory/reports.h"

namespace vantage {

// One link of a route. Queueing and loss are per direction; outbound leads away from this node.
struct HopReport {
  std::string from;
  std::string to;
  Duration base_rtt{};
  Duration outbound_queue_delay{};
  Duration inbound_queue_delay{};
  double outbound_loss = 0;
  double inbound_loss = 0;
};

struct RouteReport {
  // Names of the relays; empty for the direct path.
  std::vector<std::string> relays;
  // False if the route did not answer, in which case the remaining fields are unset.
  bool is_working = false;
  Duration base_rtt{};
  Duration smoothed_rtt{};
  std::vector<HopReport> hops;
};

// Application-level round trips of small messages on one stream.
struct LatencySummary {
  size_t sample_count = 0;
  Duration minimum{};
  Duration median{};
  Duration maximum{};
};

struct LoadReport {
  LatencySummary latency;
  // Payload rate of the bulk pull.
  Bandwidth goodput;
  // The interactive route, measured while the pull ran.
  RouteReport route;
  // Names of the relays of each circuit that carried the pull.
  std::vector<std::vector<std::string>> bulk_routes;
};

struct PingReport {
  std::string node;
  // The route of interactive traffic.
  RouteReport route;
  RouteReport direct;
  std::optional<RouteReport> standby;
  LatencySummary idle_latency;
  // Present if the ping ran with load.
  std::optional<LoadReport> load;
};

struct SeedReport {
  enum class State : uint8_t { kNoAnswer, kMember, kThisNode, kInvalidRecord };

  SocketAddress address;
  State state = State::kNoAnswer;
  // The member's name, or why the record is invalid, such as a foreign CA.
  std::string detail;
  bool is_revoked = false;
};

enum class NatKind : uint8_t {
  // No office has reported an address yet.
  kUnknown,
  kNone,
  // Translated, as seen by a single office.
  kTranslated,
  // Several offices see the same translated address, so hole punching can work.
  kEndpointIndependent,
  // Each office sees another port. Peers that are behind NAT too need a relay.
  kSymmetric,
};

// Returns "unknown", "none", "translated", "endpoint_independent" or "symmetric".
std::string_view GetNatKindName(NatKind kind);

struct PathEstimate {
  // Of the best measured route: see RouteCostModel::ComputePathCost().
  Duration cost{};
  bool is_directly_reachable = false;
};

struct RoutingDiagnostics {
  std::vector<SeedReport> seeds;
  // This node's address as its offices see it, without duplicates.
  std::vector<SocketAddress> observed_addresses;
  NatKind nat_kind = NatKind::kUnknown;
  // Offices through which peers reach this node.
  std::vector<std::string> rendezvous_offices;
  size_t known_office_count = 0;
  size_t linked_office_count = 0;
  // An office's wall clock minus this node's: the median over the offices that answered.
  std::optional<Duration> clock_offset;
};

}  // namespace vantage
