#pragma once

#include <optional>
#include <vector>

#include "transport/session.h"

namespace vantage {

// How well a peer is expected to serve a new stream. The defaults mean that nothing speaks against
// it.
struct PeerAvailability {
  // The part of new streams that the opener sends. It refuses the others for the peer's overload.
  double open_fraction = 1;
  // See CpuLoad.
  Duration lateness{};
  // How long an answer has been overdue while nothing else arrived.
  Duration silence{};
  // The unloaded round trip of the route in use, if that has a relay.
  Duration relayed_rtt{};
};

// The end of a session that opens its streams. It starts the handshake, owns the circuits' routes
// and roles, and sends the probes and keepalives.
class OpenerSession final : public Session, public RoutedSession {
 public:
  OpenerSession(SessionContext& context, NodeId peer);

  // Returns null if the session must not take new streams. Fails no stream, because a loop over
  // this session's streams can open one.
  StreamMultiplexer* PrepareForNewStream();
  PeerAvailability GetAvailability() const;
  bool HandlePacket(Circuit& circuit, const CircuitHeader& header, MutableByteView body,
                    const IncomingPayload& payload) override;

  NodeId GetPeer() const override { return GetPeerId(); }
  SessionMetrics GetMetrics() const override;
  bool IsDormant() const override { return Session::IsDormant(); }
  bool HasOnlyStreamsTo(std::string_view service) const override {
    return streams_->HasOnlyStreamsTo(service);
  }
  std::optional<CircuitNumber> AddCircuit(const Route& route) override;
  void RemoveCircuit(CircuitNumber number) override;
  void SetRoles(const CircuitRoles& roles) override;
  void ProbeCircuit(CircuitNumber number) override;
  void ReportNextStream() override { reports_next_stream_ = true; }
  void ExpectRouteChange(Instant time) override { GetAdmission().ExpectRouteChange(time); }
  void HandlePathFault() override { GetAdmission().HandlePathFault(); }
  void Abort(const Error& error) override;

 private:
  CircuitPlan GetPlan() const override { return plan_; }
  void HandleFrames(Circuit& circuit, Priority priority, const PacketFrames& frames) override;
  void HandleHealthChange(Circuit& circuit) override;
  void HandleIdleEnd() override;
  void HandleSelectionChange() override;
  Instant ProcessTimeouts() override;
  Duration UpdateNewStreams() override;

  bool StartHandshake(const DhPublicKey& setup_key);
  bool FinishHandshake(ByteView response);
  Circuit& OpenCircuit(CircuitNumber number, const Route& route);
  bool HandleRejection(const Circuit& circuit, ByteView body);
  // Starts a new handshake on the same routes, with the streams whose data the peer cannot have.
  void Restart(const SessionRejection& rejection);

  // Each returns when it is next due.
  Instant SendProbes();
  Instant SendKeepalive();
  Instant VerifyNewStreams();

  // True if a packet sent within kOpenTimeout has reached the responder, or has reached the first
  // relay while acknowledgments of earlier ones keep arriving.
  bool HasRecentRoute() const;
  void RecordValidRoutes();
  // `open_time` is that of the oldest new stream.
  void SendVerificationPings(Instant open_time);
  // True if a circuit's timeout allows for lateness of either end, which then explains a late ping.
  bool IsExcusedByLateness() const;
  // A route that drops large packets keeps answering small pings. The streams that opened after the
  // returned time have seen no such answer, so their route may have failed since.
  Instant GetSmallPacketTime() const;
  Duration GetVerificationDelay() const;
  void QueuePolicyUpdate(const Circuit& circuit);
  void NotifyPolicy();

  std::optional<NoiseInitiator> handshake_;
  CircuitPlan plan_;
  // Probes repeat quickly until the responder has the last plan that moved traffic.
  uint64_t urgent_plan_version_ = 0;
  uint64_t confirmed_plan_version_ = 0;
  Instant last_keepalive_time_ = kDistantPast;
  Instant next_verification_time_ = kDistantPast;
  // When the newest acknowledged packet of any circuit was sent, and when it was acknowledged.
  Instant delivery_time_ = kDistantPast;
  Instant ack_time_ = kDistantPast;
  // Randomizes the periodic probes, so that sessions do not synchronize.
  double interval_factor_ = 1;
  bool reports_next_stream_ = false;

  // The policy may destroy circuits, so it is told from a timer.
  std::vector<CircuitNumber> updated_circuits_;
  Timer policy_timer_;
  Timer verification_timer_;
};

}  // namespace vantage
