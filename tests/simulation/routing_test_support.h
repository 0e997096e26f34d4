#pragma once

#include <set>
#include <string>
#include <vector>

#include "network/test_scenarios.h"
#include "simulator_test_support.h"

// Scenarios in which the node "home" opens a session to the node "office".
namespace vantage::testbed {

using Names = std::vector<std::string>;

inline constexpr std::string_view kTiming = "settle_s = 8\nduration_s = 30\nwarmup_s = 15";

// The direct path takes 200 ms, the route through relay-a 60 ms, and that through relay-b 90 ms.
inline std::string FormatDetour(double home_down_mbit = 20, double relay_mbit = 100) {
  return FormatNode("home", 20, home_down_mbit) + FormatNode("office", 200, 200) +
         FormatNode("relay-a", relay_mbit, relay_mbit) +
         FormatNode("relay-b", relay_mbit, relay_mbit) + FormatPath("*", "*", 45) +
         FormatPath("*", "relay-a", 30) + FormatPath("home", "office", 200);
}

inline std::string FormatRequests(std::string_view from = "home", std::string_view to = "office") {
  return FormatTraffic("interactive", from, to,
                       "rate_per_s = 5\nrequest_bytes = 200\nresponse_bytes = 2000");
}

// Returns the relays of each circuit of the home's session to the office that `has_role`.
std::set<Names> ListRoutes(Simulator& simulator, const auto& has_role) {
  std::set<Names> routes;
  for (const SessionMetrics& session : GetNode(simulator, "home").ListSessions()) {
    for (const CircuitMetrics& circuit : session.circuits) {
      if (session.peer != GetNodeId("office") || !has_role(session.roles, circuit.number)) {
        continue;
      }
      Names relays;
      for (const NodeId relay : circuit.route) {
        relays.push_back(WakeRouter(simulator, "office").GetMemberName(relay));
      }
      routes.insert(relays);
    }
  }
  return routes;
}

inline Names GetInteractiveRoute(Simulator& simulator) {
  return *ListRoutes(simulator, [](const CircuitRoles& roles, CircuitNumber number) {
            return roles.interactive == number;
          }).begin();
}

inline std::set<Names> ListBulkRoutes(Simulator& simulator) {
  return ListRoutes(simulator, [](const CircuitRoles& roles, CircuitNumber number) {
    return roles.CarriesBulk(number);
  });
}

}  // namespace vantage::testbed
