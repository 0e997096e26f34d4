#pragma once

#include "network/test_scenarios.h"
#include "simulator_test_support.h"

namespace vantage::testbed {

// Homes "home-N" and offices "office-N" at 80 ms from each other, with 3% loss.
inline Scenario MakeMesh(int home_count, int office_count, std::string_view extra = "",
                         std::string_view timing = "settle_s = 6\nduration_s = 10") {
  const auto format_count = [](int count) {
    return fmt::format("buffer_ms = 100\ncount = {}\nsite_count = {}", count, std::min(count, 8));
  };
  return MakeTestScenario(FormatNode("home", 5, 5, format_count(home_count)) +
                              FormatNode("office", 200, 200, format_count(office_count)) +
                              FormatPath("*", "*", 80, "loss_percent = 3") + std::string(extra),
                          timing);
}

inline Bytes SignRevocation(Simulator& simulator, std::string_view name) {
  return Revocation::Sign(simulator.GetAuthority().GetRoot(), name, WallTime(1s))->Encode();
}

inline Result<RevocationReport> Revoke(Simulator& simulator, std::string_view node,
                                       ByteView revocation) {
  return AwaitResult<RevocationReport>(simulator, [&](Router::Callback<RevocationReport> callback) {
    WakeRouter(simulator, node).Revoke(revocation, std::move(callback));
  });
}

inline bool HasRevocation(const Node& node) {
  return node.GetMembers().GetRevocations().GetSize() > 0;
}
inline bool IsReady(const Node& node) { return node.GetStatus().ready; }

}  // namespace vantage::testbed
