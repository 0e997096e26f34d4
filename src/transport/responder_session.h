#pragma once

#include "transport/session.h"

namespace vantage {

// The end of a session that accepts its streams. It follows the opener's circuits and roles.
class ResponderSession final : public Session {
 public:
  // `acceptance` has the reply to the handshake of `setup`.
  ResponderSession(SessionContext& context, const CircuitSetup& setup,
                   const HandshakeService::Acceptance& acceptance);

  // Creates the circuit that `header` sets up, if `body` is authentic for it and the session has
  // never had a circuit of that number. Returns null otherwise.
  Circuit* AcceptCircuit(NodeId previous_hop, const CircuitHeader& header,
                         const CircuitSetup& setup, ByteView body);
  bool HandlePacket(Circuit& circuit, const CircuitHeader& header, MutableByteView body,
                    const IncomingPayload& payload) override;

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
  Instant ReportStall();
  bool IsClosedByPlan(CircuitNumber number) const;

  Sha256Digest initiation_digest_;
  CircuitPlan plan_;
  // Circuit numbers at or above the plan's `next_number` that were used already.
  RangeSet used_numbers_;
  bool has_new_plan_ = false;
  Instant next_stall_report_time_ = kDistantPast;
};

}  // namespace vantage
