#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

#include "network/scenario.h"

// Builds scenario text for tests. Each `extra` holds more "key = value" lines of the same table.
namespace vantage::testbed {

// The node is at a site of its own name, and is an office unless its name starts with "home".
inline std::string FormatNode(std::string_view name, double up_mbit, double down_mbit,
                              std::string_view extra = "buffer_ms = 100") {
  return fmt::format(
      "[[node]]\nname = '{0}'\nsite = '{0}'\nrole = '{1}'\nup_mbit = {2}\ndown_mbit = {3}\n{4}\n",
      name, name.starts_with("home") ? "home" : "office", up_mbit, down_mbit, extra);
}

inline std::string FormatPath(std::string_view first, std::string_view second, double rtt_ms,
                              std::string_view extra = "") {
  return fmt::format("[[path]]\nbetween = ['{}', '{}']\nrtt_ms = {}\n{}\n", first, second, rtt_ms,
                     extra);
}

// `table` is "interactive", "bulk" or "idle".
inline std::string FormatTraffic(std::string_view table, std::string_view from, std::string_view to,
                                 std::string_view extra = "") {
  return fmt::format("[[{}]]\nfrom = '{}'\nto = '{}'\n{}\n", table, from, to, extra);
}

inline std::string FormatEvent(double at_s, std::string_view action, std::string_view extra) {
  return fmt::format("[[event]]\nat_s = {}\naction = '{}'\n{}\n", at_s, action, extra);
}

// Aborts with the parser's message if the text is invalid.
inline Scenario MakeTestScenario(std::string_view tables,
                                 std::string_view timing = "duration_s = 10",
                                 const ScenarioOverrides& overrides = {}) {
  auto scenario =
      ParseScenario(fmt::format("name = 'test'\n{}\n{}", timing, tables), "test", overrides);
  CheckInvariant(scenario.has_value(), scenario ? "" : scenario.error().message);
  return *std::move(scenario);
}

}  // namespace vantage::testbed
