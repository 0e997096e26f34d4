#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/node_id.h"
#include "base/units.h"

namespace vantage {

// What a member says about itself, for `vantage members --health`. A rate of 0 is unknown.
struct HealthReport {
  static constexpr size_t kMaxProblemSize = 400;

  Bandwidth uplink_rate;
  Bandwidth downlink_rate;
  Bandwidth send_rate;
  Bandwidth receive_rate;
  // Of the path to the member's nearest office, or its nearest neighbour without one.
  Duration rtt{};
  double loss = 0;
  // A NatKind.
  uint8_t nat_kind = 0;
  // Of the policy that is in effect.
  uint64_t policy_version = 0;
  // Empty if there is none.
  std::string problem;

  bool operator==(const HealthReport&) const = default;
};

struct ListedHealth {
  NodeId member{};
  HealthReport report;
  uint32_t age_seconds = 0;
  // The member had no link to an office.
  bool is_relayed = false;

  bool operator==(const ListedHealth&) const = default;
};

// The response to a request of the "_reports" service. An office asks with an empty one.
struct HealthList {
  std::vector<ListedHealth> members;

  bool operator==(const HealthList&) const = default;
};

// A request of the "_reports" service. The index of an alternative is its type: append only.
using HealthMessage = std::variant<HealthList, HealthReport>;

}  // namespace vantage
