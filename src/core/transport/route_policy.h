#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/node_id.h"
#include "base/units.h"
#include "wire/circuit_frames.h"
#include "wire/route.h"

namespace vantage {

enum class CircuitState : uint8_t {
  // Nothing has been acknowledged yet.
  kConnecting,
  kWorking,
  // Data-sized packets timed out in at least one direction. The transport avoids the circuit and
  // keeps probing it, so it returns to kWorking by itself.
  kFailing,
  // A relay refused the circuit or is draining. Traffic continues only if nothing else works. The
  // state ends when the relay forwards a later packet without repeating its notice.
  kRefused,
};

// Totals of one direction of a circuit. A late packet lowers `lost_count` again.
struct PacketCounts {
  int64_t sent_count = 0;
  int64_t lost_count = 0;
};

struct CircuitMetrics {
  CircuitNumber number = 0;
  Route route;
  CircuitState state = CircuitState::kConnecting;
  // A packet has timed out, and nothing has been acknowledged since.
  bool is_suspected = false;
  // Since when an acknowledgment has been due, or kDistantFuture.
  Instant unanswered_since = kDistantFuture;
  // Interactive round trips: the minimum of recent samples, their average and the last. Zero until
  // measured.
  Duration base_rtt{};
  Duration smoothed_rtt{};
  Duration latest_rtt{};
  // From the latest probe, in the order of travel; empty until one has returned.
  RouteMetrics outbound_hops;
  RouteMetrics inbound_hops;
  Instant last_probe_reply_time = kDistantPast;
  // Totals of bulk packets acknowledged by the peer, and received from it.
  uint64_t bulk_bytes_delivered = 0;
  uint64_t bulk_bytes_received = 0;
  // The same for the interactive priority.
  uint64_t interactive_bytes_delivered = 0;
  uint64_t interactive_bytes_received = 0;
  // The circuit's part of the backlogged bulk streams, at this end and at the peer.
  double sent_bulk_weight = 0;
  double received_bulk_weight = 0;
  // Inbound losses are counted before erasure decoding, and outbound ones after it. Neither
  // includes outages.
  PacketCounts inbound_packets;
  PacketCounts outbound_packets;
};

// The directions in which a session's route, rather than an endpoint, causes refusals.
struct RouteLimits {
  bool is_outbound_limited = false;
  // The rate at which the responder has found the route full.
  std::optional<Bandwidth> inbound_capacity;
  // The rate at which this node has found its own downlink full. A narrow path can pass for that.
  std::optional<Bandwidth> downlink_capacity;
};

struct SessionMetrics {
  NodeId peer{};
  bool is_opener = false;
  bool is_established = false;
  // Streams are open and no circuit has worked for 3 s.
  bool is_stalled = false;
  // An endpoint's access link or CPU causes refusals, as it would on any route.
  bool is_endpoint_overloaded = false;
  // Only in RoutedSession::GetMetrics(). The first is true if that endpoint is the peer.
  bool is_peer_overloaded = false;
  RouteLimits route_limits;
  size_t stream_count = 0;
  // When a stream was last opened, or one of its frames sent or received. Now, if one waits.
  Instant last_activity_time;
  CircuitRoles roles;
  std::vector<CircuitMetrics> circuits;
};

// A session that this node opened, as routing uses it. It stays the same object when the transport
// repeats the handshake after a peer's restart. Its methods never call the RoutePolicy.
class RoutedSession {
 public:
  virtual ~RoutedSession() = default;

  virtual NodeId GetPeer() const = 0;
  virtual SessionMetrics GetMetrics() const = 0;
  // True if no route has worked for the stall timeout, and no stream waits for one.
  virtual bool IsDormant() const = 0;
  // True unless the session has a stream to another service than `service`, or has had one that was
  // not internal.
  virtual bool HasOnlyStreamsTo(std::string_view service) const = 0;

  // Sets up and probes a circuit, with no round trip before it can carry data. The first circuit
  // takes the interactive role. Returns std::nullopt if the MemberStore has no record of the peer
  // or the session has kMaxCircuitsPerSession circuits.
  virtual std::optional<CircuitNumber> AddCircuit(const Route& route) = 0;
  // Unacknowledged data is sent again on the other circuits.
  virtual void RemoveCircuit(CircuitNumber number) = 0;
  virtual void SetRoles(const CircuitRoles& roles) = 0;
  // Refreshes the circuit's metrics. Circuits with a role are probed regularly without this.
  virtual void ProbeCircuit(CircuitNumber number) = 0;
  // Makes the next new stream cause a circuit update, before any of its data leaves.
  virtual void ReportNextStream() = 0;
  // Until `time`, new streams wait instead of being refused for the limit of their route.
  virtual void ExpectRouteChange(Instant time) = 0;
  // Another route has lacked the delay of this one, so a limit of this node's downlink ends.
  virtual void HandlePathFault() = 0;
  // Fails every stream with `error` and closes the session after the current event.
  virtual void Abort(const Error& error) = 0;
};

// Chooses the circuits of the sessions that this node opens.
class RoutePolicy {
 public:
  virtual ~RoutePolicy() = default;

  // The first stream is waiting. The policy adds circuits now, or once it has found the peer's
  // record, or aborts the session.
  virtual void HandleSessionOpened(RoutedSession& session) = 0;
  // A circuit changed its state, or a probe of it returned.
  virtual void HandleCircuitUpdate(RoutedSession& session, CircuitNumber number) = 0;
  // `session` is destroyed after this call. A new session to its peer may already have opened.
  virtual void HandleSessionClosed(RoutedSession& session) = 0;
  // `responder` has said in a session that its process is about to exit.
  virtual void HandleResponderStop(NodeId responder) = 0;
  // A session that `opener` opened to this node has data and no working circuit. Repeats.
  virtual void HandleResponderStall(NodeId opener) = 0;
};

}  // namespace vantage
