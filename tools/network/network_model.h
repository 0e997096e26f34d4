#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "network/scenario.h"

namespace vantage::testbed {

struct NetworkPacket {
  NodeIndex source = 0;
  NodeIndex destination = 0;
  uint32_t size = 0;  // IP bytes.
  uint64_t tag = 0;   // For the caller; copied to duplicates.
  Bytes data;         // Never read by the model.

  // The model sets the remaining fields.
  // Nonzero if the caller must flip bit (`corruption` modulo the bit count) of the payload.
  uint32_t corruption = 0;
  // When the packet is due at its destination or, for a remote one, at that node's access link.
  Duration time{};
  // Waiting in the FIFOs so far, without the packet's own serialization.
  Duration queue_delay{};
};

enum class DropReason : uint8_t { kRandomLoss, kOverflow, kTooLarge, kIsolated, kUnreachable };

// Counters since construction for one direction of an access link.
struct AccessCounters {
  uint64_t packet_count = 0;  // Accepted by the FIFO.
  uint64_t byte_count = 0;
  uint64_t overflow_count = 0;
  Duration total_queue_delay{};
};

struct NodeCounters {
  AccessCounters uplink;
  AccessCounters downlink;
};

// Carries packets through the source's uplink, the core path and the destination's downlink. It has
// no clock: `now` comes from the caller and must not decrease. Results depend only on the
// scenario's seed and the calls made, and not on how late Poll() is called. The cost per packet is
// O(log of the packets in flight). Not thread-safe.
//
// To span threads or machines, give each a model with its own `is_local`. The source's model runs
// the uplink and the core path, and Poll() returns the packet ahead of its `time`; the caller
// passes it to Receive() of the destination's model. A core bottleneck is shared only within one
// model.
class NetworkModel {
 public:
  using DropHandler = std::function<void(const NetworkPacket&, DropReason)>;

  // `scenario` must outlive the model. An empty `is_local` makes every node local.
  explicit NetworkModel(const Scenario& scenario, std::vector<bool> is_local = {});
  NetworkModel(const NetworkModel&) = delete;
  NetworkModel& operator=(const NetworkModel&) = delete;
  ~NetworkModel();

  void SetDropHandler(DropHandler handler);

  // The source must be local.
  void Send(NetworkPacket packet, Duration now);
  // Takes a packet that another model's Poll() returned. The destination must be local.
  void Receive(NetworkPacket packet);
  // Returns the next packet that is due at a local node, or that leaves for a remote one.
  std::optional<NetworkPacket> Poll(Duration now);
  // Returns when Poll() has work next, or kNever.
  Duration GetNextDeadline() const;

  // Applies set_rate, set_path, set_mtu, isolate and heal to `event.nodes`; ignores other actions.
  void ApplyEvent(const EventSpec& event);

  const NodeCounters& GetCounters(NodeIndex node) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace vantage::testbed
