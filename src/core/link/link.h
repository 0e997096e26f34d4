#pragma once

#include <array>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "crypto/keys.h"
#include "crypto/link_mac.h"
#include "crypto/replay_window.h"
#include "link/hop_repair.h"
#include "link/link_path.h"
#include "membership/certificate.h"
#include "overload/peer_load.h"
#include "scheduler/egress_scheduler.h"
#include "wire/log_scale.h"

namespace vantage {

// An authenticated payload from a neighbour.
struct IncomingPayload {
  PayloadKind kind = PayloadKind::kNone;
  ReportUrgency urgency = ReportUrgency::kNone;
  MutableByteView bytes;
  Instant receive_time;
  // The last hop's contribution to the queueing delay that a circuit's controller sees. Zero while
  // the queue is other programs', to which the circuit would yield everything.
  Duration queue_delay{};
  bool is_batched = false;
};

// One authenticated UDP hop: its keys, address, liveness and probes.
//
// The keys come from Noise message 1 alone, so both sides can send at once. A replayed hello
// creates a link too, but one that never comes up: that takes a report of this side's random
// sequence numbers.
class Link {
 public:
  // The most bytes of a datagram that are not payload or report.
  static constexpr size_t kOverhead = LinkHeader::kSize + kLinkTagSize;
  // The same for paced data of kind kCircuitBulk, which carries a report only if it has room for
  // kOverhead too.
  static constexpr size_t kCompactOverhead = LinkHeader::kCompactSize + LinkHeader::kCompactTagSize;

  static size_t GetTagSize(const LinkHeader& header) {
    return header.IsCompact() ? LinkHeader::kCompactTagSize : kLinkTagSize;
  }

  // Callbacks must not destroy the link.
  class Owner {
   public:
    virtual ~Owner() = default;
    // IsUp() changed.
    virtual void HandleLinkStateChange(Link& link) = 0;
    // A release time may have moved earlier.
    virtual void HandleLinkFeedback() = 0;
    virtual double GetDemandWeight() const = 0;
    virtual PeerLoad& GetPeerLoad() = 0;
  };

  struct Parameters {
    LinkId id = 0;
    AddressPair address;
    Secret secret{};
    std::shared_ptr<const Certificate> peer_certificate;
    DhPublicKey peer_setup_key;
    // The encoded hello if this node opens the link; otherwise empty.
    Bytes hello;
  };

  Link(LinkContext& context, Owner& owner, Parameters parameters);

  // Returns std::nullopt unless `datagram`, which starts with `header`, is authentic and fresh.
  std::optional<IncomingPayload> HandleDatagram(Instant receive_time, const AddressPair& address,
                                                const LinkHeader& header, MutableByteView datagram);
  // The peer says that it lacks this link.
  void HandleUnknownAtPeer();
  void HandleReservation(const Reservation& reservation) {
    path_.GetPacer().AddReservation(context_.runtime.GetNow(), reservation);
  }

  // See EgressPort.
  Instant GetReleaseTime(Priority priority);
  size_t SendPacket(PacketSource& source);
  size_t SendRun(PacketSource& source, size_t max_packet_count);
  // Sends a packet that the peer reports at once, and more until it does or the link is down.
  void SendProbe();
  // Makes the next report start a test of an MTU that was too small.
  void RetryMtu() { path_.GetMtu().RetryBaseSize(context_.runtime.GetNow()); }

  // Returns the first circuit packets of a link that is still awaiting the peer, once.
  std::vector<Bytes> TakeFirstFlight() { return std::exchange(first_flight_, {}); }

  LinkId GetId() const { return id_; }
  const AddressPair& GetAddress() const { return address_; }
  const std::shared_ptr<const Certificate>& GetPeerCertificate() const { return peer_certificate_; }
  const DhPublicKey& GetPeerSetupKey() const { return peer_setup_key_; }
  const LinkPath& GetPath() const { return path_; }
  void SetRateCapWait(Duration wait) { path_.SetRateCapWait(wait); }
  void AddRelayedPacket(size_t size, Bandwidth circuit_rate) {
    path_.AddRelayedPacket(size, circuit_rate);
  }
  LinkPacer& GetPacer() { return path_.GetPacer(); }
  PreemptionToken ComputePreemptionToken(Direction direction) const;
  // The creation time until a packet arrives.
  Instant GetCreationTime() const { return creation_time_; }
  Instant GetLastReceiveTime() const { return last_receive_time_; }

  bool IsUp() const { return is_up_; }
  bool IsOverTcp() const { return tunnel_ != 0; }
  // Added to timeouts: over TCP, a packet waits for the retransmission of those before it.
  Duration GetRetransmissionDelay() const;
  // Over TCP, the most by which the timeout of a circuit may exceed its lowest round trip.
  std::optional<Duration> GetMaxTimeoutExcess(bool is_repeated) const;
  // The link is not up, or a report is overdue.
  bool IsHoldingBulk() const;
  // Probes have timed out, or the peer lacks the link.
  bool IsDown() const { return is_unknown_at_peer_ || probe_count_ > kMaxProbeCount; }
  // A probe, or over TCP any packet, is unanswered, and nothing else has arrived for a while.
  bool IsPeerSilent() const;
  bool IsUnknownAtPeer() const { return is_unknown_at_peer_; }
  // This node opened the link and has received nothing on it.
  bool IsAwaitingPeer() const { return !hello_.empty(); }

 private:
  static constexpr int kMaxProbeCount = 5;

  class Run;

  static LinkTag ComputeTag(const LinkMac& mac, uint64_t sequence, const LinkHeader& header,
                            ByteView packet, size_t payload_size);
  OutgoingPayload StartPacket(size_t max_payload_size);
  LinkHeader BuildHeader(Priority priority, const OutgoingPayload& payload, bool has_report);
  size_t FinishPacket(Priority priority, const OutgoingPayload& payload, size_t max_datagram_size);
  void SendControlPacket(ReportUrgency urgency, PayloadKind kind = PayloadKind::kNone,
                         size_t padded_size = 0);
  void SendHello();
  void ScheduleReport(ReportUrgency urgency);
  void HandleReportTimer();
  void HandleReport(const DelayReport& report);
  void ResendLostPayloads(const DelayReport& report, uint64_t last_sequence);
  void StartAddressValidation();
  // Starts the path's measurements afresh if the link has moved between UDP and TCP.
  void UpdateTransport();
  Instant GetTunnelReleaseTime(Priority priority);
  // True if the interactive lane is full. It is then offered a packet only behind a silent peer.
  bool IsDroppedAtTunnel(Priority priority) const;
  size_t TransmitPacket(Priority priority, PayloadKind kind, size_t size);
  bool IsTunnelReportOverdue() const;
  void ReportUdpLosses();
  bool CanDialTcp() const;

  LinkLimits GetLimits() const { return owner_.GetPeerLoad().GetLinkLimits(); }
  Instant GetWindowReleaseTime(Priority priority) const;
  Instant GetReportDeadline() const;
  Instant GetProbeDeadline() const;
  void HandleLivenessTimer();
  bool IsSuppressingPackets() const;
  bool IsWorthCalibrating() const;
  void HandleCalibrationTimer();
  void UpdateState();

  LinkContext& context_;
  Owner& owner_;
  LinkId id_;
  AddressPair address_;
  // The tunnel that packets are sent through, or zero.
  TunnelId tunnel_ = 0;
  // The link has left a tunnel, and no report has arrived since.
  bool has_lost_tunnel_ = false;
  std::shared_ptr<const Certificate> peer_certificate_;
  DhPublicKey peer_setup_key_;
  LinkMac send_mac_;
  LinkMac receive_mac_;
  ReplayWindow replay_window_;
  // Above every accepted sequence number of other packets, and of kind kCircuitBulk.
  std::array<uint64_t, 2> lane_sequence_ends_{};
  Bytes hello_;
  std::vector<Bytes> first_flight_;
  LinkPath path_;
  WeightEncoder demand_encoder_;
  HopRepair hop_repair_;
  bool was_last_packet_interactive_ = false;

  bool was_probe_unpinned_ = false;
  bool is_up_ = false;
  bool has_been_up_ = false;
  bool has_avoided_gso_ = false;  // For the last packet.
  bool is_unknown_at_peer_ = false;
  Instant last_receive_time_;
  Instant creation_time_ = last_receive_time_;
  // When the highest sequence number so far arrived.
  Instant last_in_order_time_;

  // A report of this sequence number or a later one proves that the peer is at `address_`. Until
  // then only `unvalidated_allowance_` more bytes may go there.
  std::optional<uint64_t> validation_sequence_;
  int64_t unvalidated_allowance_ = 0;

  // Since when a report has been due, the last packet that asked for one, and the probes since.
  Instant unanswered_since_ = kDistantFuture;
  uint64_t last_eliciting_sequence_ = 0;
  int probe_count_ = 0;
  Instant suppression_end_ = kDistantPast;
  Instant last_probe_time_ = kDistantPast;
  int jitter_probe_count_ = 0;
  // The inbound queueing delay from which a jump is measured.
  Duration alarm_delay_{};

  Timer report_timer_;
  Timer liveness_timer_;
  Timer calibration_timer_;
};

}  // namespace vantage
