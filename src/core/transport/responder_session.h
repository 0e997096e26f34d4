#pragma once

#include "transport/session.h"

namespace vantage {

// The end of a session that accepts its streams. It follows the opener's circuits and roles.
class ResponderSession final : public Session {
 public:
  using VerificationCallback = std::function<void(const ResponderSession&)>;

  // `acceptance` has the reply to the handshake of `setup`. `verification_callback` runs when the
  // opener first uses the final key, which a replay cannot.
  ResponderSession(SessionContext& context, const CircuitSetup& setup,
                   const HandshakeService::Acceptance& acceptance,
                   VerificationCallback verification_callback);

  // True if this node's own drops or queues explain the opener's timeouts. Every new route would
  // meet the same, and add its probes to them.
  bool IsIgnoringNewRoutes() const;
  // Creates the circuit that `header` sets up, if `body` is authentic for it and the session has
  // never had a circuit of that number. Returns null otherwise.
  Circuit* AcceptCircuit(NodeId previous_hop, const CircuitHeader& header,
                         const CircuitSetup& setup, ByteView body);
  bool HandlePacket(Circuit& circuit, const CircuitHeader& header, MutableByteView body,
                    const IncomingPayload& payload) override;

  // An opener has one session to each peer. So this one is closed if `other`, a verified session of
  // the same opener, was accepted later.
  void CloseIfReplaced(const ResponderSession& other);
  // Tells an opener without a link, which gets no StateNotice, that this process is about to exit.
  void AnnounceStop();

  // Identifies the session until its opener presents the token.
  const Sha256Digest& GetInitiationDigest() const { return initiation_digest_; }

 private:
  CircuitPlan GetPlan() const override { return {.version = plan_.version}; }
  void HandleFrames(Circuit& circuit, Priority priority, const PacketFrames& frames) override;
  std::vector<CircuitNumber> ListFailingCircuits(const Circuit& excluded) const override;
  void HandleHealthChange(Circuit& circuit) override;
  Instant ProcessTimeouts() override;
  void ApplyPlan();
  // Each returns when it is next due.
  Instant PingSilentOpener();
  bool IsIdleReportDue(Instant now) const;
  Instant ReportStall();
  Instant RepeatStopNotice();
  bool IsClosedByPlan(CircuitNumber number) const;
  void CheckOpenerIncarnation();

  Sha256Digest initiation_digest_;
  VerificationCallback verification_callback_;
  Instant accept_time_ = runtime_.GetNow();
  DhPublicKey opener_setup_key_;
  // Set once a record has shown `opener_setup_key_`.
  std::optional<uint64_t> opener_incarnation_;
  CircuitPlan plan_;
  // Circuit numbers at or above the plan's `next_number` that were used already.
  RangeSet used_numbers_;
  bool has_new_plan_ = false;
  int remaining_stop_notice_count_ = 0;
  Instant next_stall_report_time_ = kDistantPast;
  Instant next_idle_report_time_ = kDistantPast;
};

}  // namespace vantage
