#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <queue>
#include <vector>

#include "base/bytes.h"
#include "network/network_stages.h"
#include "network/scenario.h"
#include "network/wifi_medium.h"

namespace vantage::testbed {

struct NetworkPacket {
  NodeIndex source = 0;
  NodeIndex destination = 0;
  uint32_t size = 0;  // IP bytes.
  // Nonzero and equal for the packets that the source passed to its kernel as one GSO message.
  uint32_t batch_id = 0;
  uint64_t tag = 0;  // For the caller; copied to duplicates.
  Bytes data;        // Never read by the model.

  // The model sets the remaining fields.
  // Nonzero if the caller must flip bit (`corruption` modulo the bit count) of the payload.
  uint32_t corruption = 0;
  // When the packet is due at its destination or, for a remote one, at that node's access link.
  Duration time{};
  // Waiting in the FIFOs so far, without the packet's own serialization.
  Duration queue_delay{};
};

// Carries packets through the source's uplink, the core path and the destination's downlink, and
// through the Wi-Fi hop of either node. It has no clock: `now` comes from the caller and must not
// decrease. Results depend only on the scenario's seed and the calls made, and not on how late
// Poll() is called. The cost per packet is O(log of the packets in flight). Not thread-safe.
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

  void SetDropHandler(DropHandler handler) { drop_handler_ = std::move(handler); }

  // The source must be local.
  void Send(NetworkPacket packet, Duration now);
  // Takes a packet that another model's Poll() returned. The destination must be local.
  void Receive(NetworkPacket packet);
  // Returns the next packet that is due at a local node, or that leaves for a remote one.
  std::optional<NetworkPacket> Poll(Duration now);
  // Returns when Poll() has work next, or kNever.
  Duration GetNextDeadline() const { return steps_.empty() ? kNever : steps_.top().time; }

  // Applies set_rate, set_path, set_mtu, isolate and heal to `event.nodes`; ignores other actions.
  void ApplyEvent(const EventSpec& event) { stages_.ApplyEvent(event); }

  const NodeCounters& GetCounters(NodeIndex node) const { return stages_.GetCounters(node); }
  const NetworkStages& GetStages() const { return stages_; }

 private:
  enum class Stage : uint8_t { kCore, kDownlink, kWifiDownstream, kWifiDeadline, kExit };
  struct Step {
    Duration time{};
    uint64_t sequence = 0;  // Keeps simultaneous packets in order.
    uint32_t slot = 0;      // The node, for kWifiDeadline.
    Stage stage = Stage::kCore;

    bool operator>(const Step& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  uint32_t StorePacket(NetworkPacket packet);
  NetworkPacket TakePacket(uint32_t slot);
  void Schedule(uint32_t slot, Stage stage, Duration time);
  // Updates the packet. Returns false, having freed `slot`, if it was dropped.
  bool ApplyResult(uint32_t slot, const StageResult& result);
  void EnqueueOnWifi(NodeIndex node, uint32_t slot, bool is_upstream);
  void HandleWifiDeadline(NodeIndex node, Duration now);
  void CrossUplink(uint32_t slot, Duration now);
  void CrossCore(uint32_t slot, Duration now);
  void CrossDownlink(uint32_t slot, Duration now);

  NetworkStages stages_;
  std::vector<std::unique_ptr<WifiMedium>> wifi_media_;  // By node; null without Wi-Fi.
  std::vector<bool> is_local_;
  DropHandler drop_handler_;
  std::vector<NetworkPacket> packets_;
  std::vector<uint32_t> free_slots_;
  std::priority_queue<Step, std::vector<Step>, std::greater<>> steps_;
  uint64_t next_sequence_ = 0;
};

}  // namespace vantage::testbed
