#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/node_id.h"
#include "base/units.h"
#include "wire/health_report.h"
#include "wire/replica_health.h"

namespace vantage {

// The unreliable messages that neighbours exchange on a link. Each fits in one datagram.

// A summary of the sender's directory. A digest is the XOR of the fingerprints in a set.
struct StatusMessage {
  bool requests_reply = false;
  ReplicaHealth health;
  uint64_t revocation_digest = 0;
  uint64_t public_digest = 0;
  uint64_t full_digest = 0;
  uint64_t member_count = 0;
  // Of the receiver's record as the sender holds it, or 0.
  uint64_t held_fingerprint = 0;
  // The receiver's address as the sender sees it.
  SocketAddress observed_address;
  WallTime wall_time;
  // From an office, for another: the fingerprint of the membership log's head.
  uint64_t log_digest = 0;

  bool operator==(const StatusMessage&) const = default;
};

struct RecordMessage {
  Bytes encoded;

  bool operator==(const RecordMessage&) const = default;
};

struct RevocationMessage {
  Bytes encoded;

  bool operator==(const RevocationMessage&) const = default;
};

// Answered with a RecordMessage or an UnknownMemberMessage.
struct LookupMessage {
  NodeId member{};

  bool operator==(const LookupMessage&) const = default;
};

struct UnknownMemberMessage {
  NodeId member{};
  // False if the sender is still catching up.
  bool is_final = false;

  bool operator==(const UnknownMemberMessage&) const = default;
};

// Answered with a LinkReport.
struct LinkQuery {
  enum class Scope : uint8_t { kLoadOnly, kAllLinks };

  Scope scope = Scope::kAllLinks;
  // Bulk that the sender is about to relay through the receiver. Later reports count it as load
  // until it can have started, so that simultaneous senders do not all see the same spare capacity.
  Bandwidth reserved_rate;

  bool operator==(const LinkQuery&) const = default;
};

// One direction of a node's access link.
struct AccessLoad {
  // The capacity, or a lower bound on it. Zero if unknown.
  Bandwidth capacity;
  Bandwidth rate;
  // What one backlogged bulk stream gets. Zero unless `rate` is at a measured capacity.
  Bandwidth fair_rate;

  bool operator==(const AccessLoad&) const = default;
};

struct NodeLoad {
  AccessLoad uplink;
  AccessLoad downlink;

  bool operator==(const NodeLoad&) const = default;
};

struct ReportedLink {
  NodeId peer{};
  // Encoded in steps of 0.1 ms, up to 3.2 s.
  Duration rtt{};
  // The mean of both directions, encoded in steps of 1/255.
  float loss = 0;
  bool is_office = false;

  bool operator==(const ReportedLink&) const = default;
};

inline constexpr size_t kMaxReportedLinkCount = 88;

struct LinkReport {
  // False if the report has only the load.
  bool has_links = false;
  NodeLoad load;
  std::vector<ReportedLink> links;

  bool operator==(const LinkReport&) const = default;
};

// Asks an office to send an Introduction to the sender and to `target`.
struct IntroductionRequest {
  NodeId target{};

  bool operator==(const IntroductionRequest&) const = default;
};

// Tells the receiver to open a NAT mapping towards `peer`.
struct Introduction {
  NodeId peer{};
  SocketAddress address;

  bool operator==(const Introduction&) const = default;
};

// `responder` has data for a session of `opener` and no working circuit. An office passes it on.
struct StallNotice {
  NodeId responder{};
  NodeId opener{};

  bool operator==(const StallNotice&) const = default;
};

// Asks a neighbour for an Attestation from each of a few offices.
struct AttestationRequest {
  NodeId requester{};
  // Of the requester's process.
  uint64_t incarnation = 0;

  bool operator==(const AttestationRequest&) const = default;
};

// An office's encoded StatusMessage, and its signature of the request and that status.
struct Attestation {
  NodeId requester{};
  NodeId office{};
  Bytes status;
  Bytes signature;

  bool operator==(const Attestation&) const = default;
};

// From an office to one of its monitors.
struct Heartbeat {
  // True if the receiver is not, or no longer, a monitor.
  bool is_last = false;

  bool operator==(const Heartbeat&) const = default;
};

// Answered with a Heartbeat.
struct HeartbeatRequest {
  bool operator==(const HeartbeatRequest&) const = default;
};

// Whether a member takes new streams, from best to worst.
enum class ServingState : uint8_t {
  kServing,
  // It holds them until it has caught up with the mesh's revocations.
  kStarting,
  // It takes them, but is about to stop.
  kDraining,
  // It refuses them, and exits within a second.
  kStopping,
  kUnreachable,
};

// From `member` itself, or from an office about another.
struct StateNotice {
  NodeId member{};
  ServingState state = ServingState::kServing;
  bool requests_acknowledgment = false;

  bool operator==(const StateNotice&) const = default;
};

struct StateAcknowledgment {
  // Of the StateNotice.
  NodeId member{};

  bool operator==(const StateAcknowledgment&) const = default;
};

// Answered with `packet_count` large TrainPackets and a small one, back to back.
struct TrainRequest {
  uint64_t packet_count = 0;

  bool operator==(const TrainRequest&) const = default;
};

// Only the link reads it, for its arrival time.
struct TrainPacket {
  Bytes padding;

  bool operator==(const TrainPacket&) const = default;
};

// A home's row of the latency map: its round trips to a list of offices.
struct MapRow {
  NodeId member{};
  // The lower of its two directions. Zero if unknown.
  Bandwidth capacity;
  // In the order of the list; zero where it has none. Encoded in steps of 0.1 ms, up to 6.5 s.
  std::vector<Duration> rtts;

  bool operator==(const MapRow&) const = default;
};

inline constexpr size_t kMaxMapOfficeCount = 64;

// From a home to a rendezvous office, which answers with MapPages.
struct MapQuery {
  std::vector<NodeId> offices;
  // The sender's, whatever its `member` says.
  MapRow row;
  bool is_behind_nat = false;

  bool operator==(const MapQuery&) const = default;
};

// Rows of homes that the receiver may use as relays, for the `offices` of its query.
struct MapPage {
  std::vector<NodeId> offices;
  std::vector<MapRow> rows;

  bool operator==(const MapPage&) const = default;
};

// The index of an alternative is its type on the wire: append only.
using ControlMessage =
    std::variant<StatusMessage, RecordMessage, RevocationMessage, LookupMessage,
                 UnknownMemberMessage, LinkQuery, LinkReport, IntroductionRequest, Introduction,
                 StallNotice, AttestationRequest, Attestation, Heartbeat, HeartbeatRequest,
                 StateNotice, StateAcknowledgment, TrainRequest, TrainPacket, HealthReport,
                 MapQuery, MapPage>;

Bytes EncodeControlMessage(const ControlMessage& message);
// Returns std::nullopt for a malformed message or one of an unknown type.
std::optional<ControlMessage> DecodeControlMessage(ByteView encoded);

Bytes EncodeHealthMessage(const HealthMessage& message);
std::optional<HealthMessage> DecodeHealthMessage(ByteView encoded);

}  // namespace vantage
