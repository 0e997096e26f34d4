#pragma once

#include <memory>
#include <vector>

#include "transport/bulk_circuits.h"
#include "transport/circuit.h"
#include "transport/session_context.h"
#include "transport/stall_tracker.h"
#include "transport/tcp_backlog_filter.h"

namespace vantage {

// For a session that the peer no longer has. `code` is kTimeout, kPeerRestarted or kReset.
Error CreateLostSessionError(ErrorCode code);

// What both ends of a session do: own the streams and the circuits, decide which circuit carries
// which priority, fail over, and end the session when no circuit works. session_circuits.cc selects
// the circuits, and session.cc moves the data.
class Session : protected CircuitOwner, private StreamMultiplexer::Delegate {
 public:
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override;

  NodeId GetPeerId() const { return is_opener_ ? keys_.responder : keys_.opener; }
  const SessionKeys& GetKeys() const { return keys_; }
  bool IsClosed() const { return is_closed_; }
  // Meaningful if IsClosed().
  const Error& GetCloseReason() const { return close_reason_; }
  SessionMetrics GetSessionMetrics() const;
  // Zero while no route works, because no acknowledgment can be expected then.
  size_t GetAbortCount() const { return IsStalled() ? 0 : streams_->GetAbortCount(); }

  // Returns false if the packet is not authentic. `body` follows `header` in `payload`.
  virtual bool HandlePacket(Circuit& circuit, const CircuitHeader& header, MutableByteView body,
                            const IncomingPayload& payload) = 0;
  // Fails every stream with `error`. The session takes no more input and is destroyed soon.
  void Close(const Error& error);
  // Closes the session if either side's certificate has been revoked or has expired for good.
  void CheckAuthorization();
  // Null until the peer is known.
  const std::shared_ptr<const Certificate>& GetPeerCertificate() const { return peer_certificate_; }
  void ReportEarlyCloses() { streams_->ReportEarlyCloses(); }

 protected:
  // For one round trip, copies the interactive packets to `circuit`, which the peer has just used.
  void FollowPeerTo(const Circuit& circuit);

  // The responder forgets a session after this much silence, and the opener stops using it at half.
  static constexpr Duration kIdleTimeout = 240s;

  Session(SessionContext& context, bool is_opener, SessionKeys keys,
          std::shared_ptr<const Certificate> peer_certificate);

  StreamMultiplexer& GetStreams() override { return *streams_; }
  SessionLimits GetLimits() const override;
  PeerLoad& GetPeerLoad() const override { return peer_->GetPeerLoad(); }
  void HandleFrames(Circuit& circuit, Priority priority, const PacketFrames& frames) override;
  void HandleHealthChange(Circuit& circuit) override;
  void HandleIdleEnd() override;

  // Does the subclass's periodic work and returns when it is next due.
  virtual Instant ProcessTimeouts() = 0;
  // Tells the streams which of them are still new, and returns the timeout of those.
  virtual Duration UpdateNewStreams() { return StreamTimeouts::kOpenTimeout; }
  // The circuits in use may have changed.
  virtual void HandleSelectionChange() {}

  std::unique_ptr<StreamMultiplexer> CreateMultiplexer();
  Circuit& CreateCircuit(const CircuitIdentity& identity, NodeId next_hop);
  // Its unacknowledged frames are sent again. Call SelectCircuits() afterwards.
  void DestroyCircuit(const Circuit& circuit);
  void InheritLargePacketDoubt(Circuit& circuit) const;
  Circuit* FindCircuit(CircuitNumber number) const;
  // Applies `roles_` to the circuits that work.
  void SelectCircuits();
  // Returns those of `assigned` that work, and the interactive circuit in place of any others.
  std::vector<Circuit*> SelectBulkCircuits(const std::vector<CircuitNumber>& assigned) const;
  void ScheduleMaintenance(Instant time) {
    if (time > runtime_.GetNow() && !IsStalled()) {
      maintenance_timer_.ArmLazilyNoLaterThan(time);
    } else {
      maintenance_timer_.ArmNoLaterThan(time);
    }
  }
  SessionAdmission& GetAdmission() { return admission_; }
  const SessionAdmission& GetAdmission() const { return admission_; }
  bool HasWaitingData() const;
  // Returns a suffix for an error message if a hop's MTU is too small, or else an empty string.
  std::string DescribeMtuFailure() const;
  // Fails the streams whose timeouts have passed. Closes a session without streams once it has had
  // no route for the node's stall timeout. Returns the next deadline, except of new streams.
  Instant EnforceTimeouts();
  // True if the session has had no route for the node's stall timeout, and all its streams are
  // idle.
  bool IsDormant() const override { return is_dormant_; }
  bool IsStalled() const { return stall_.IsStalled(); }
  Instant GetStallStartTime() const { return stall_.GetStartTime(); }

  SessionContext& context_;
  Runtime& runtime_;
  SessionKeys keys_;
  std::shared_ptr<const Certificate> peer_certificate_;
  std::unique_ptr<StreamMultiplexer> streams_;
  std::vector<std::unique_ptr<Circuit>> circuits_;

  // As routing assigned them, and the circuits that they come down to while some do not work.
  CircuitRoles roles_;
  Circuit* interactive_ = nullptr;
  Circuit* standby_ = nullptr;
  BulkCircuits bulk_;

  Instant last_receive_time_;
  // When stream frames were last sent or received, and last received.
  Instant last_activity_time_;
  Instant last_data_receive_time_ = kDistantPast;
  Instant last_bulk_send_time_ = kDistantPast;
  Instant last_bulk_receive_time_ = kDistantPast;

 private:
  bool HasStreamData(const Circuit& circuit, Priority priority) override;
  bool WriteStreamFrames(Priority priority, size_t max_size, ByteWriter& writer,
                         SentFrames& record) override;
  BulkRun TakeBulkRun(size_t frame_size, size_t max_frame_count) override;
  double GetBulkWeight(const Circuit& circuit) const override;
  Duration GetAlternativeRtt(const Circuit& circuit, Priority priority) const override;
  bool AllowsRedundancy(const LossStatistics& loss) const override;
  Duration GetInteractiveWait() const override { return admission_.GetWait(); }
  void WriteAdmissionFrame(ByteWriter& writer) override {
    admission_.WriteFrame(streams_->GetOpenCounts(), writer);
  }
  void HandleBulkTimeout(const Circuit& circuit) override;
  void HandleProtocolViolation(std::string_view reason) override;
  void HandlePriorityReady(Priority priority) override;
  // Refuses new streams while the node drains.
  Result<> CheckServing() const override;
  // Refuses new streams while interactive demand exceeds a link.
  Result<> AdmitStream() override;
  Bandwidth GetFairRate() const override;
  void HoldEarlyData() override { holds_early_data_ = !keys_.final_secret; }
  MessageAdmission::Path GetMessagePath() const override;
  void HandleReplyPrediction(const ReplyPredictor::Prediction& prediction) override;

  // True for 3 s after a failover or a stall, whose streams have used up part of their time.
  bool IsRecovering() const;
  // Runs periodically at the opener meanwhile, and moves interactive data off the circuits that
  // delay it.
  void CheckRecovery();
  // Returns true if such data is overdue on `circuit`. Pings the others to find that out.
  bool CheckOverdueData(const Circuit& circuit);
  // True if `circuit` has had overdue data and another answers, or if during a recovery it has a
  // home as relay and a faster one without answers.
  bool ShouldAvoid(const Circuit& circuit) const;
  // True if `circuit` has long been in doubt while another answers.
  bool IsOvertaken(const Circuit& circuit) const;
  // Returns the best circuit but `excluded`: `preferred` if it works, else the fastest that does.
  Circuit* FindBestCircuit(std::optional<CircuitNumber> preferred, const Circuit* excluded) const;
  // Returns the interactive circuit, unless another would deliver the waiting large messages much
  // sooner.
  Circuit* SelectLargeMessageCircuit() const;
  bool HasHomeRelay(const Circuit& circuit) const;
  // True if the standby should carry interactive data too: what has to wait for a home relay, or
  // the backlog of an outage.
  bool IsOverflowing() const;
  bool IsSharingBacklog() const;
  bool CarriesOnlyProbes(const Circuit& circuit) const;
  // True if `circuit` should carry resets although it has failed.
  bool CanCarryAborts(const Circuit& circuit) const;
  // Returns the circuit that gets a copy of interactive packets now, or null.
  Circuit* GetCopyTarget() const;
  void ActivatePriorities();
  bool ProvesRoute(const Circuit& circuit) const;
  void ResendFromFormerCircuits(const Circuit* previous_interactive);
  void UpdateStall();
  // True if the session is stalled, and no packet sent since then has been acknowledged.
  bool IsStallUnanswered() const;
  void PingOtherCircuits();
  bool IsCongested() const;
  void UpdateBacklog();
  void SendAdmissionFrame();
  void HandleMaintenanceTimer();

  bool is_opener_;
  // Has no link unless a circuit takes the direct path.
  std::shared_ptr<Neighbor> peer_ = context_.links.AcquireNeighbor(GetPeerId());
  bool is_closed_ = false;
  bool is_dormant_ = false;
  // Until the responder's first packet.
  bool holds_early_data_ = false;
  // The interactive circuit has a home as relay, and the standby is usable.
  bool can_overflow_ = false;
  Error close_reason_;
  StallTracker stall_{runtime_.GetNow()};
  // Until then, after a failover, packets fit kBaseDatagramSize.
  Instant failover_end_ = kDistantPast;
  // The peer recently sent interactive data on this other circuit, so it doubts the usual one.
  CircuitNumber peer_alternative_ = 0;
  Instant peer_alternative_until_ = kDistantPast;

  TcpBacklogFilter tcp_backlog_;
  SessionAdmission admission_{context_.admission, is_opener_, [this] { SendAdmissionFrame(); }};
  Timer maintenance_timer_;
  Timer recovery_timer_{runtime_, [this] { CheckRecovery(); }};
};

}  // namespace vantage
