#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "network/network_model.h"

namespace vantage::testbed {

// Divides the nodes among shards, and passes packets between the shards' threads. The office is
// alone in the last shard. A packet is passed on when it enters the core path, so the receiving
// thread may be late by that path's delay without effect.
class PacketExchange {
 public:
  PacketExchange(size_t node_count, NodeIndex office, size_t home_shard_count)
      : node_count_(node_count), office_(office), inboxes_(home_shard_count + 1) {}

  NodeIndex GetOffice() const { return office_; }
  size_t GetShardIndex(NodeIndex node) const {
    const size_t home_shard_count = inboxes_.size() - 1;
    return node == office_ ? home_shard_count : node % home_shard_count;
  }
  std::vector<bool> MarkNodes(size_t shard_index) const {
    std::vector<bool> is_member(node_count_);
    for (NodeIndex node = 0; node < node_count_; ++node) {
      is_member[node] = GetShardIndex(node) == shard_index;
    }
    return is_member;
  }

  void PostPacket(NetworkPacket packet) {
    Inbox& inbox = inboxes_[GetShardIndex(packet.destination)];
    const std::scoped_lock lock(inbox.mutex);
    if (inbox.packets.size() < kMaxInboxPacketCount) {
      inbox.packets.push_back(std::move(packet));
    }
  }
  std::vector<NetworkPacket> TakePackets(size_t shard_index) {
    Inbox& inbox = inboxes_[shard_index];
    const std::scoped_lock lock(inbox.mutex);
    return std::exchange(inbox.packets, {});
  }

 private:
  // Several seconds of traffic. A run with a thread that late is void anyway.
  static constexpr size_t kMaxInboxPacketCount = 262'144;

  struct Inbox {
    std::mutex mutex;
    std::vector<NetworkPacket> packets;
  };

  size_t node_count_;
  NodeIndex office_;
  std::vector<Inbox> inboxes_;
};

}  // namespace vantage::testbed
