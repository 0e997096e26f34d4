#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "network/bottleneck.h"
#include "network/fast_random.h"
#include "network/scenario.h"

namespace vantage::testbed {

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

// The fate of a packet in one stage.
struct StageResult {
  std::optional<DropReason> drop;
  Duration departure{};    // The arrival at the next stage, propagation included.
  Duration queue_delay{};  // Without the packet's own serialization.
  // Core path only. If `corruption` is nonzero, flip that bit (modulo the bit count) of the
  // payload.
  bool is_duplicated = false;
  uint32_t corruption = 0;
};

// The three stages that a packet crosses, as functions of its arrival time and IP size. They hold
// no packets. A stage serves packets in the order of the calls, so arrival times that are slightly
// out of order are harmless. Calls for different nodes' access links may come from different
// threads; CrossCore() and ApplyEvent() are not thread-safe.
class NetworkStages {
 public:
  // `scenario` must outlive this object.
  explicit NetworkStages(const Scenario& scenario);

  StageResult CrossUplink(NodeIndex node, Duration arrival, uint32_t size);
  StageResult CrossCore(NodeIndex source, NodeIndex destination, Duration arrival, uint32_t size,
                        uint32_t batch_id);
  StageResult CrossDownlink(NodeIndex node, Duration arrival, uint32_t size);

  // True if packets between these nodes share a FIFO in the core, so that the order of calls to
  // CrossCore() matters.
  bool HasCoreBottleneck(NodeIndex source, NodeIndex destination) const;

  // Applies set_rate, set_path, set_mtu, isolate and heal to `event.nodes`; ignores other actions.
  void ApplyEvent(const EventSpec& event);

  const NodeCounters& GetCounters(NodeIndex node) const { return counters_[node]; }
  const CapacityCurve& GetUplinkCapacity(NodeIndex node) const;
  const CapacityCurve& GetDownlinkCapacity(NodeIndex node) const;

 private:
  struct AccessLink {
    Bottleneck fifo;
    FastRandom random;
    uint32_t mtu = 0;
    bool is_blocked = false;
    Duration last_departure = -kNever;
  };
  // One direction of a path, created by its first packet.
  struct CoreLink {
    FastRandom random;
    std::optional<Bottleneck> fifo;
    bool is_in_loss_burst = false;
  };

  StageResult CrossAccessLink(const NodeSpec& spec, AccessLink& link, AccessCounters& counters,
                              Duration arrival, uint32_t size);
  CoreLink& GetCoreLink(size_t path_index);
  void ApplyRates(const EventSpec& event);
  void ApplyPath(const EventSpec& event, SiteIndex from, SiteIndex to);

  const Scenario& scenario_;
  std::vector<PathSpec> paths_;
  std::vector<AccessLink> uplinks_;
  std::vector<AccessLink> downlinks_;
  std::vector<NodeCounters> counters_;
  boost::unordered_flat_map<size_t, CoreLink> core_links_;  // By path index.
};

}  // namespace vantage::testbed
