#pragma once

#include <deque>
#include <set>
#include <utility>

#include "membership/setup_key_ring.h"
#include "wire/link_packet.h"

namespace vantage {

// The hellos of the latest links that have come up. Their senders never repeat them, so a copy that
// arrives after its link has ended is a replay.
class UsedHellos {
 public:
  void AddHello(LinkId id, const DhPublicKey& peer_key) {
    if (const auto [entry, is_new] = hellos_.emplace(id, GetSetupKeyHint(peer_key)); is_new) {
      order_.push_back(entry);
    }
    if (order_.size() > kMaxHelloCount) {
      hellos_.erase(order_.front());
      order_.pop_front();
    }
  }
  bool ContainsHello(LinkId id, const DhPublicKey& peer_key) const {
    return hellos_.contains({id, GetSetupKeyHint(peer_key)});
  }

 private:
  using HelloSet = std::set<std::pair<LinkId, SetupKeyHint>>;

  // About 5 MB.
  static constexpr size_t kMaxHelloCount = 65'536;

  HelloSet hellos_;
  // Oldest first.
  std::deque<HelloSet::iterator> order_;
};

}  // namespace vantage
