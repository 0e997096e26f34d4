#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/range_set.h"
#include "wire/byte_io.h"
#include "wire/extension.h"
#include "wire/priority.h"
#include "wire/route.h"

// The encrypted frames that belong to a circuit. They precede a packet's stream frames.
// docs/internals/protocol.md has the layouts.

namespace vantage {

// Identifies a circuit within its session. Never reused.
using CircuitNumber = uint32_t;

inline constexpr size_t kMaxCircuitsPerSession = 12;

struct AckFrame {
  static constexpr size_t kMaxRangeCount = 40;

  Priority priority = Priority::kUrgent;
  // Since the arrival of the highest packet.
  Duration ack_delay{};
  // Bulk priority only: the encoded queueing delay in that packet's header.
  uint8_t queue_delay = 0;
  // Not empty, in descending order.
  boost::container::static_vector<Range, kMaxRangeCount> ranges;
};

// Applies to both directions. A circuit with no role is a candidate: it is probed on request only,
// and carries data only while no circuit with a role works.
struct CircuitRoles {
  CircuitNumber interactive = 0;
  // Gets a copy of interactive packets while `interactive` is unconfirmed or has a timeout pending,
  // and takes over when that fails.
  std::optional<CircuitNumber> standby;
  // Gets a copy of interactive packets while no standby needs one. That shows whether its route can
  // carry them, and delays none if it cannot.
  std::optional<CircuitNumber> mirror;
  // The circuits of the responder's bulk. It spreads over those that work, each as fast as it
  // allows; together they take one fair share of a common bottleneck. With none, bulk follows
  // interactive traffic.
  std::vector<CircuitNumber> pull;
  // The same for the opener's bulk. Not sent, because the responder has no use for it.
  std::vector<CircuitNumber> push;

  bool HasBulkRole(CircuitNumber number) const;
  // True also of the interactive circuit while no circuit has a bulk role.
  bool CarriesBulk(CircuitNumber number) const;
  bool operator==(const CircuitRoles&) const = default;
};

// The opener's description of a session's circuits.
struct CircuitPlan {
  uint64_t version = 0;
  CircuitRoles roles;
  // A circuit whose number is below `next_number` and not in `open_circuits` is closed.
  std::vector<CircuitNumber> open_circuits;
  CircuitNumber next_number = 0;
};

// The opener's probe, or the responder's reply to one.
struct ProbeFrame {
  // The hops of the receiver's sending direction, from the last probe that it sent.
  RouteMetrics echoed_hops;
  // In a reply, only `version` is set: that of the newest plan that the responder has.
  CircuitPlan plan;
  // The sender's data-sized packets time out on this circuit.
  bool is_failing = false;
  // The sender does not doubt the circuit, so one copy of the answer is enough.
  bool is_routine = false;
  // The responder's other circuits that are failing, and so cannot carry that news themselves.
  std::vector<CircuitNumber> failing_circuits;
};

// One repair symbol for the interactive packets [first_packet_number, +source_count).
struct RepairFrame {
  static constexpr size_t kHeaderSize = 3;

  uint64_t first_packet_number = 0;
  size_t source_count = 0;
  size_t index = 0;
  ByteView symbol;
};

// All but a session's route are shared by the sessions of a node.
enum class Bottleneck : uint8_t { kRoute, kUplink, kDownlink, kCpu };

// Asks the opener to refuse a part of its new streams, because the responder is overloaded.
struct OpenLimitFrame {
  // The part that may open, from 0 to 1.
  double open_fraction = 1;
  Bottleneck bottleneck = Bottleneck::kUplink;
  // The opener names it in its refusals. The CPU's counts 10 KB per stream.
  Bandwidth capacity;
  // No stream should arrive for this long, while a queue drains.
  Duration pause{};
  // See CpuLoad. An opener behind a relay gets no link header from the responder.
  Duration lateness{};
  // Unless zero, the opener keeps this time between two streams instead of applying the fraction.
  Duration open_gap{};
  // The queue of a long incast at the responder, or zero. See IncastMonitor.
  Duration incast_delay{};
  // The limit does not apply until the opener's DemandFrame::open_count reaches this. See
  // FairShare.
  uint64_t share_open_count = 0;

  bool IsLimiting() const {
    return open_fraction < 1 || std::max(pause, open_gap) > Duration::zero();
  }
};

// Tells the responder the demand that it does not see. Both are totals of the session.
struct DemandFrame {
  // Includes the streams that have not left yet.
  uint64_t open_count = 0;
  // The streams that the opener has refused for an OpenLimitFrame.
  uint64_t refusal_count = 0;
};

// The plaintext of one packet.
struct PacketFrames {
  boost::container::static_vector<AckFrame, kPriorityCount> acks;
  bool has_ping = false;
  std::optional<ProbeFrame> probe;
  std::optional<RepairFrame> repair;
  // The opener has abandoned the session.
  bool has_close = false;
  // The responder refuses new streams, and its process is about to exit.
  bool has_stop = false;
  std::optional<OpenLimitFrame> open_limit;
  DemandFrame demand;
  ByteView stream_frames;

  bool IsAckEliciting() const { return has_ping || probe || repair || !stream_frames.empty(); }
};

// Writes as many of the highest ranges as fit in `max_size` bytes, and at least one.
void WriteAckFrame(const AckFrame& ack, size_t max_size, ByteWriter& writer);
void WritePingFrame(ByteWriter& writer);
void WriteProbeFrame(const ProbeFrame& probe, ByteWriter& writer);
void WriteCloseFrame(ByteWriter& writer);
void WriteStopFrame(ByteWriter& writer);
void WriteOpenLimitFrame(const OpenLimitFrame& limit, ByteWriter& writer);
void WriteDemandFrame(const DemandFrame& demand, ByteWriter& writer);
// Elicits no acknowledgment and is not retransmitted.
void WriteExtensionFrame(const Extension& extension, ByteWriter& writer);
// Both extend to the end of the packet. The block of `repair` directly precedes its repair packets,
// which are numbered consecutively, so `first_packet_number` is implied.
void WriteRepairFrame(const RepairFrame& repair, ByteWriter& writer);
// Padding extends to the end of the packet: the receiver ignores any frame after it.
void WritePadding(size_t size, ByteWriter& writer);

// The views in `frames` point into `plaintext`.
[[nodiscard]] bool ParsePacketFrames(ByteView plaintext, uint64_t packet_number,
                                     PacketFrames& frames);

}  // namespace vantage
