#pragma once

#include <optional>
#include <utility>

#include "membership/member_store.h"
#include "routing/router.h"
#include "simulator/simulator.h"

namespace vantage::testbed {

inline NodeIndex GetIndex(const Simulator& simulator, std::string_view node) {
  return simulator.GetScenario().FindNode(node).value();
}

inline const Node& GetNode(const Simulator& simulator, std::string_view node) {
  return *simulator.FindNode(GetIndex(simulator, node));
}

inline Router& WakeRouter(Simulator& simulator, std::string_view node) {
  return simulator.WakeNode(GetIndex(simulator, node))->GetRouter();
}

// Passes a callback to `start`, and runs the simulator until that callback has its result.
template <typename T>
Result<T> AwaitResult(Simulator& simulator, const auto& start) {
  std::optional<Result<T>> result;
  start([&result](Result<T> value) { result = std::move(value); });
  CheckInvariant(simulator.RunUntil([&] { return result.has_value(); }, 20s),
                 "the operation ends within 20 s");
  return *std::move(result);
}

inline Result<PingReport> RunPing(Simulator& simulator, std::string_view source,
                                  std::string_view destination, bool with_load = false) {
  return AwaitResult<PingReport>(simulator, [&](Router::Callback<PingReport> callback) {
    WakeRouter(simulator, source).Ping(destination, with_load, std::move(callback));
  });
}

// Counts the running nodes that satisfy `predicate`.
inline size_t CountNodes(const Simulator& simulator, const auto& predicate) {
  size_t count = 0;
  for (NodeIndex index = 0; index < simulator.GetScenario().nodes.size(); ++index) {
    const Node* node = simulator.FindNode(index);
    count += node != nullptr && predicate(*node) ? 1 : 0;
  }
  return count;
}

}  // namespace vantage::testbed
