#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/timer.h"
#include "link/neighbors.h"
#include "membership/member_store.h"
#include "stream/stream_host.h"
#include "wire/control_message.h"

namespace vantage {

// The parts of a node that every component of its control plane uses.
struct ControlContext {
  Runtime& runtime;
  MemberStore& members;
  Neighbors& neighbors;
  StreamHost& streams;
  NodeId self{};
  bool is_office = false;

  Instant GetNow() const { return runtime.GetNow(); }
  // Returns a random duration in [0.5, 1.5] * `mean`, which keeps the nodes' timers out of phase.
  Duration DrawInterval(Duration mean) const { return runtime.GetRandom().DrawInterval(mean); }

  void Send(NodeId peer, const ControlMessage& message) const;
  // For a message that can wait: drops it, and returns false, while either CPU is short.
  bool TrySendInBackground(NodeId peer, const ControlMessage& message) const;
  // Returns std::nullopt unless a link to `peer` is up.
  std::optional<LinkMetrics> FindLink(NodeId peer) const;
  // False for a member whose record is not held.
  bool IsOffice(NodeId id) const { return members.IsOffice(id); }
  // Returns the ID in hexadecimal if the member's record is not held.
  std::string GetName(NodeId id) const;

  // Keeps at most `max_count` elements, chosen at random and in random order.
  template <typename T>
  void KeepRandom(std::vector<T>& elements, size_t max_count) const {
    const size_t count = std::min(max_count, elements.size());
    for (size_t index = 0; index < count; ++index) {
      std::swap(elements[index],
                elements[index + runtime.GetRandom()() % (elements.size() - index)]);
    }
    elements.resize(count);
  }
};

// Every node holds the public records; only offices hold all others.
inline bool IsPublic(const MemberRecord& record) {
  return record.IsOffice() || record.HasServices();
}

template <typename Range, typename T>
bool Contains(const Range& range, const T& value) {
  return std::find(range.begin(), range.end(), value) != range.end();
}

}  // namespace vantage
