#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "base/rate_meter.h"
#include "link/link_table.h"
#include "relay/relay_queue.h"
#include "relay/relay_quota.h"

namespace vantage {

struct RelayLimits {
  bool enabled = true;
  std::optional<Bandwidth> max_rate;
  std::optional<uint64_t> monthly_quota;
};

// The circuits that pass through this node. All of it is soft state, which the opener's next probe
// recreates.
class RelayTable {
 public:
  // `willingness_callback` runs from a timer when IsWilling() has changed.
  RelayTable(LinkContext& context, LinkTable& links, StateStore& state_store,
             const Certificate& own_certificate, std::function<void()> willingness_callback);
  ~RelayTable();

  void Reconfigure(const RelayLimits& limits);
  // Refuses new circuits and asks the openers of the others to move.
  void StartDrain();
  // No data has been relayed for a while.
  bool IsDrained() const;
  bool IsWilling() const { return is_enabled_ && !is_draining_ && !quota_.IsExhausted(); }

  // Returns false if the packet belongs to no relayed circuit and sets none up. `body` follows
  // `header` in `payload`.
  bool ForwardPacket(Neighbor& from, const IncomingPayload& payload, const CircuitHeader& header,
                     ByteView body);
  // Returns false if the notice is about no relayed circuit.
  bool ForwardNotice(const Neighbor& from, const CircuitNotice& notice);

  size_t GetCircuitCount() const { return circuits_.size(); }
  RelayQuota& GetQuota() { return quota_; }
  uint64_t GetMonthlyBytes() const { return quota_.GetUsedBytes(); }

 private:
  struct Leg;
  struct Circuit;

  // Returns null, and refuses the circuit, if it cannot be relayed.
  Circuit* CreateCircuit(Neighbor& from, CircuitId id, const CircuitSetup& setup);
  void EnqueuePacket(Neighbor& from, Leg& leg, const IncomingPayload& payload,
                     const CircuitHeader& header, ByteView body);
  // Applies the configured cap and, at a home, the owner's priority.
  void UpdateMaxRate();
  // Tells the opener, at most a few times a second.
  void NotifyOpener(CircuitId id, Circuit& circuit, CircuitNotice::Reason reason);
  void HandleMaintenanceTimer();

  LinkContext& context_;
  LinkTable& links_;
  NodeId own_id_;
  bool is_office_;
  std::function<void()> willingness_callback_;
  RelayQuota quota_;
  RelayResources resources_;
  std::optional<Bandwidth> configured_max_rate_;
  RateMeter interactive_rate_{500ms};
  // For the interactive priorities of one direction of a circuit.
  Bandwidth max_circuit_rate_ = Bandwidth::Unlimited();
  Bandwidth capacity_ = Bandwidth::Unlimited();
  // The highest recent rate of all relayed packets, and when it was measured.
  Bandwidth peak_rate_;
  Instant peak_time_ = kDistantPast;
  RateMeter bulk_rate_{300ms};
  // Paced data has arrived without a pause since then.
  Instant bulk_start_time_ = kDistantPast;
  // As of its last packet.
  bool is_bulk_starved_ = false;
  // The last circuit that brought paced data, when it did, and when another one last did.
  CircuitId bulk_circuit_id_ = 0;
  Instant bulk_time_ = kDistantPast;
  Instant other_bulk_time_ = kDistantPast;
  Instant rate_update_time_ = kDistantPast;
  bool is_enabled_ = true;
  bool is_draining_ = false;
  bool was_willing_ = true;
  Instant last_data_time_ = kDistantPast;
  boost::unordered_flat_map<CircuitId, std::unique_ptr<Circuit>> circuits_;
  // By the neighbour that set them up, which is authenticated, unlike the opener.
  boost::unordered_flat_map<NodeId, size_t> circuit_counts_;
  Timer maintenance_timer_;
};

}  // namespace vantage
