#pragma once

#include <optional>
#include <set>

#include "base/node_id.h"

namespace vantage {

// Has one element per RelayClaim that is set.
using RelayClaims = std::multiset<NodeId>;

// Tells a node's other sessions which relay one session has chosen, until it is destroyed.
class RelayClaim {
 public:
  // `claims` must outlive this object.
  explicit RelayClaim(RelayClaims& claims) : claims_(claims) {}
  RelayClaim(const RelayClaim&) = delete;
  RelayClaim& operator=(const RelayClaim&) = delete;
  ~RelayClaim() { Set(std::nullopt); }

  void Set(std::optional<NodeId> relay) {
    if (relay == relay_) {
      return;
    }
    if (relay_) {
      claims_.erase(claims_.find(*relay_));
    }
    if (relay) {
      claims_.insert(*relay);
    }
    relay_ = relay;
  }

  bool IsHeldByOthers(NodeId relay) const {
    const auto [first, end] = claims_.equal_range(relay);
    return (relay == relay_ ? std::next(first) : first) != end;
  }

 private:
  RelayClaims& claims_;
  std::optional<NodeId> relay_;
};

}  // namespace vantage
