#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>

#include "link/link_table.h"
#include "transport/ack_scheduler.h"
#include "transport/circuit_pacer.h"
#include "transport/circuit_protection.h"
#include "transport/circuit_redundancy.h"
#include "transport/large_message_window.h"
#include "transport/loss_recovery.h"
#include "transport/repetition_queue.h"
#include "transport/route_policy.h"
#include "transport/route_telemetry.h"
#include "transport/session_keys.h"
#include "wire/log_scale.h"

namespace vantage {

class Circuit;

// The session, as its circuits see it. No method may destroy a circuit.
class CircuitOwner {
 public:
  virtual ~CircuitOwner() = default;

  virtual StreamMultiplexer& GetStreams() = 0;
  // True if `circuit` is the one to carry the session's waiting data of `priority`.
  virtual bool HasStreamData(const Circuit& circuit, Priority priority) = 0;
  // As StreamMultiplexer::WriteFrames(), using at most `max_size` bytes.
  virtual bool WriteStreamFrames(Priority priority, size_t max_size, ByteWriter& writer,
                                 SentFrames& record) = 0;
  // As StreamMultiplexer::TakeBulkRun().
  virtual BulkRun TakeBulkRun(size_t frame_size, size_t max_frame_count) = 0;
  virtual double GetBulkWeight(const Circuit& circuit) const = 0;
  // The lowest round trip of the other circuits that carry `priority`, or an hour if there is none.
  virtual Duration GetAlternativeRtt(const Circuit& circuit, Priority priority) const = 0;
  virtual CircuitPlan GetPlan() const = 0;
  // See ProbeFrame.
  virtual std::vector<CircuitNumber> ListFailingCircuits(const Circuit& /*excluded*/) const {
    return {};
  }
  virtual SessionLimits GetLimits() const = 0;
  // True if failing circuits need no probes, because no stream waits for their recovery.
  virtual bool IsDormant() const = 0;
  // Of the other end of the session.
  virtual PeerLoad& GetPeerLoad() const = 0;
  // Interactive demand fills a queue, so redundancy would cause more loss than it repairs.
  virtual bool AllowsRedundancy(const LossStatistics& loss) const = 0;
  // How long interactive data waits to be sent, or would if no stream were refused.
  virtual Duration GetInteractiveWait() const = 0;
  // During an overload, adds a frame of a few bytes to the acknowledgments.
  virtual void WriteAdmissionFrame(ByteWriter& writer) = 0;

  // Called for every authentic packet, before its stream frames count as received.
  virtual void HandleFrames(Circuit& circuit, Priority priority, const PacketFrames& frames) = 0;
  // GetState(), IsAlive() or IsSuspected() changed.
  virtual void HandleHealthChange(Circuit& circuit) = 0;
  // Bulk packets timed out with no later one acknowledged.
  virtual void HandleBulkTimeout(const Circuit& circuit) = 0;
  virtual void HandleProtocolViolation(std::string_view reason) = 0;
};

// A session's use of one route, in both directions: packet protection, acknowledgments, loss
// recovery and the end-to-end window. circuit.cc receives and circuit_sender.cc sends.
class Circuit {
 public:
  // `keys` must outlive the circuit.
  Circuit(LinkContext& context, CircuitOwner& owner, const SessionKeys& keys, bool is_opener,
          CircuitIdentity identity, std::shared_ptr<Neighbor> next_hop);
  Circuit(const Circuit&) = delete;
  Circuit& operator=(const Circuit&) = delete;
  ~Circuit() = default;

  const CircuitIdentity& GetIdentity() const { return identity_; }
  CircuitNumber GetNumber() const { return identity_.number; }
  Neighbor& GetNextHop() const { return *next_hop_; }

  // Prefetches what most packets need, here and in the session's multiplexer.
  void PrefetchState() const;
  // Returns false if the packet is not authentic. `body` follows `header` in `payload`.
  bool HandlePacket(const CircuitHeader& header, MutableByteView body,
                    const IncomingPayload& payload);
  // The responder has reported this circuit as failing, at about `report_time`, on another circuit.
  void HandleFailureReport(Instant report_time);
  // The next timeout waits neither for the peer's lateness nor for the retry budget.
  void IgnoreLatenessOnce();
  void HandleNotice(CircuitNotice::Reason reason);
  // Returns true if `body` decrypts under `protector`. Changes nothing.
  static bool IsAuthentic(PacketProtector protector, const CircuitHeader& header, ByteView body);

  // Returns about how long a large message of `size` bytes takes to arrive, or std::nullopt if the
  // relays have not reported their rates.
  std::optional<Duration> EstimateMessageTime(uint64_t size) const;
  // See StreamMultiplexer::Delegate.
  Bandwidth GetFairRate() const;
  // Call when the owner may have data of `priority` for this circuit.
  void Activate(Priority priority) { sources_[GetIndex(priority)].Activate(); }
  // Sends stream frames that another circuit has sent too. They are not retransmitted.
  void SendCopy(Priority priority, ByteView stream_frames);
  // A probe measures the route and recreates the relays' state; a ping is only acknowledged.
  void SendProbe();
  void SendPing();
  // Sends what CircuitOwner::WriteAdmissionFrame() writes, once and unacknowledged.
  void SendAdmissionFrame();
  // Pads the ping to at least `size` bytes, but not beyond a padded probe.
  void SendLargePing(size_t size);
  // Tells the opener in one small, unreliable packet that this direction is failing.
  void SendFailureReport();
  // Both send one unreliable packet that outlives this object.
  void SendUnreliably(const std::function<void(ByteWriter&)>& write_frames);
  void SendClose();
  // Hands every unacknowledged frame back to the streams.
  void DeclareAllLost();

  CircuitState GetState() const;
  bool IsUsable() const { return GetState() < CircuitState::kFailing; }
  bool IsSuspected() const { return recovery_.GetHealth().IsSuspected(); }
  bool IsAwaitingAck() const { return recovery_.GetHealth().IsAwaitingAck(); }
  Instant GetUnansweredSince() const { return recovery_.GetHealth().GetUnansweredSince(); }
  bool IsConfirmed() const { return recovery_.GetHealth().IsConfirmed(); }
  bool IsAnswering() const { return IsConfirmed() && !IsSuspected(); }
  // See CircuitHealth.
  void RequireLargeAck() { recovery_.GetHealth().RequireLargeAck(runtime_.GetNow()); }
  bool NeedsLargeAck() const { return recovery_.GetHealth().NeedsLargeAck(); }
  bool NeedsLargeProbe() const { return recovery_.GetHealth().NeedsLargeProbe(); }
  // The circuit may not be delivering, so interactive packets should take another one too.
  bool NeedsCopies() const {
    return IsSuspected() || (is_opener_ && !IsConfirmed()) || runtime_.GetNow() < copy_until_ ||
           next_hop_->IsPeerSilent();
  }
  bool IsInteractiveWindowFull() const;
  // Packets get through, even if a relay is draining.
  bool IsAlive() const { return !recovery_.GetHealth().IsFailing() && !is_failing_at_peer_; }
  bool IsFailingOutbound() const { return recovery_.GetHealth().IsFailing(); }
  bool IsFailingAtPeer() const { return is_failing_at_peer_; }
  Duration GetRtt() const { return recovery_.GetRtt().GetInteractive().GetSmoothed(); }
  Duration GetBulkRtt() const { return recovery_.GetRtt().GetBulk().GetSmoothed(); }
  // The round trip of the route without queues.
  Duration GetMinRtt() const;
  // How far the latest interactive round trip exceeded GetMinRtt().
  Duration GetQueueDelay() const {
    return recovery_.GetRtt().GetInteractive().GetLatest() - GetMinRtt();
  }
  // The same without the samples of urgent packets, which pass the relays' queues, and with those
  // that GetQueueDelay() drops as outliers.
  Duration GetInteractiveDataDelay() const {
    return std::max(Duration(),
                    recovery_.GetSent(Priority::kInteractive).GetLatestRtt() - GetMinRtt());
  }
  // The delay of interactive packets in the relays' own queues.
  Duration GetRelayWait() const;
  Bandwidth GetInteractiveDeliveryRate() const {
    return interactive_delivery_rate_.GetRate(runtime_.GetNow());
  }
  Instant GetLastReceiveTime() const { return last_receive_time_; }
  bool WasLastPacketOvertaken() const { return was_last_packet_overtaken_; }
  Instant GetLargeReceiveTime() const { return large_receive_time_; }
  Instant GetLastProbeReplyTime() const { return last_probe_reply_time_; }
  // False for the circuits that carry the handshake.
  bool IsAwaitingFirstProbeReply() const {
    return is_added_after_handshake_ && last_probe_reply_time_ == kDistantPast;
  }
  // The send time of the newest large packet that has been acknowledged.
  Instant GetLargeDeliveryTime() const { return recovery_.GetLargeDeliveryTime(); }
  // The same for packets of any size.
  Instant GetDeliveryTime() const { return delivery_time_; }
  Instant GetLastProbeTime() const { return last_probe_time_; }
  uint64_t GetBytesInFlight(Priority priority) const {
    return recovery_.GetSent(priority).GetBytesInFlight();
  }
  Instant GetOldestSendTime(Priority priority) const {
    return recovery_.GetSent(priority).GetOldestSendTime();
  }
  // The session prefers other circuits until `time`, because this one has delayed its data.
  void SetAvoidedUntil(Instant time) { avoided_until_ = time; }
  bool IsAvoided() const { return runtime_.GetNow() < avoided_until_; }
  uint64_t GetDeliveredBytes(Priority priority) const {
    return recovery_.GetSent(priority).GetDeliveredBytes();
  }
  // The most stream frames that a packet of `priority` holds.
  size_t GetMaxStreamFramesSize(Priority priority) const;
  CircuitSetup GetSetup() const;
  CircuitMetrics GetMetrics() const;

 private:
  class Source final : public PacketSource {
   public:
    Source(Circuit& circuit, Priority priority)
        : PacketSource(*circuit.next_hop_, priority), circuit_(circuit) {}
    bool HasPacket() override { return circuit_.HasPacket(GetPriority()); }
    void WritePacket(OutgoingPayload& payload) override {
      circuit_.WritePacket(GetPriority(), payload);
    }
    std::unique_ptr<PacketRun> TakeRun(size_t max_payload_size, size_t max_packet_count) override {
      return circuit_.TakeBulkRun(max_payload_size, max_packet_count);
    }
    void PrefetchState() const override {
      circuit_.PrefetchState();
      circuit_.owner_.GetStreams().PrefetchLatestStream();
    }
    double GetWeight() const override {
      return GetPriority() == Priority::kBulk ? circuit_.owner_.GetBulkWeight(circuit_) : 1;
    }
    double GetBacklogBytes() const override { return circuit_.GetLargeMessageBacklog(); }

   private:
    Circuit& circuit_;
  };

  // A packet under construction.
  struct PacketBuilder {
    Priority priority = Priority::kUrgent;
    // Has room for the plaintext only.
    ByteWriter frames;
    SentFrames record;
    bool is_tracked = false;
  };

  struct HealthSnapshot {
    CircuitState state = CircuitState::kConnecting;
    bool is_alive = true;
    bool is_suspected = false;

    bool operator==(const HealthSnapshot&) const = default;
  };

  // Receiving.
  // Returns false if the plaintext is malformed.
  bool HandlePlaintext(uint64_t number, ByteView plaintext, const CircuitHeader& header,
                       const IncomingPayload& payload);
  void HandleProbe(const ProbeFrame& probe, const CircuitHeader& header);
  void HandleAck(const AckFrame& ack, Instant receive_time);

  // Timeouts.
  LossRecovery::Margins GetMargins() const;
  // Only a first hop over TCP has such a limit.
  Duration GetMaxHealthTimeout(Duration health_margin) const;
  size_t DetectLosses(Priority priority);
  void DetectAllLosses();
  void ChargeRetry();
  void ArmRecoveryTimer();
  void HandleRecoveryTimer();
  void NotifyHealthChange();

  // Sending.
  bool HasPacket(Priority priority);
  // The session's stream data or a copy waits, perhaps for a window.
  bool HasWaitingData(Priority priority);
  bool HasInteractiveData();
  // Another circuit has interactive data left to send.
  bool ExpectsCopies();
  // In bytes. Only relayed circuits have one.
  double GetInteractiveWindow() const;
  bool CanSendBulk();
  bool ShouldRepairBulk() const;
  bool CanSendLargeMessage();
  // In IP bytes.
  double GetLargeMessageBacklog() const;
  // Returns true if `release_time` has come. Otherwise activates the paced priorities then.
  bool CheckReleaseTime(Instant release_time);
  void WritePacket(Priority priority, OutgoingPayload& payload);
  void WriteUrgentPacket(OutgoingPayload& payload);
  void WriteLargePingPacket(OutgoingPayload& payload);
  void WriteProbePacket(OutgoingPayload& payload);
  void WriteLargeMessagePacket(OutgoingPayload& payload);
  // Writes a repair packet or else, if `has_data`, a source packet.
  void WriteCodedPacket(Priority priority, bool has_data, OutgoingPayload& payload);
  void WriteBulkPacket(OutgoingPayload& payload);
  std::unique_ptr<PacketRun> TakeBulkRun(size_t max_packet_size, size_t max_packet_count);
  // True if the loss of the next probe, or of its answer, can wait for a timeout.
  bool IsProbeRoutine() const;
  // Returns the urgency of the last packet.
  ReportUrgency RecordBulkSent(size_t size);
  void HandleTrackedPacketSent(size_t size, bool was_idle);
  void WriteAcks(ByteWriter& writer);
  // Writes waiting copies or else the session's data. Returns true if that ended a message.
  bool WriteStreamFrames(PacketBuilder& builder, size_t reserved_size);
  CircuitHeader BuildHeader(Priority priority) const;
  PacketBuilder StartPacket(const CircuitHeader& header, OutgoingPayload& payload);
  // Adds `padding_size` bytes, or as many as make the packet's size GetBasePacketSize().
  void PadPacket(size_t padding_size, PacketBuilder& builder, const OutgoingPayload& payload) const;
  void FinishPacket(PacketBuilder& builder, OutgoingPayload& payload);
  void ScheduleRepetition(const OutgoingPayload& payload);
  void HandleSendTimer();
  size_t GetMaxPacketSize(size_t link_overhead) const;
  // The size of a padded probe, which grows to kBaseDatagramSize as each relay adds its hop.
  size_t GetBasePacketSize() const;
  LossStatistics GetOutboundLoss() const;
  // See RepairEncoder::CloseBlock().
  double GetRepairBandwidthDelayProduct() const;

  LinkContext& context_;
  Runtime& runtime_;
  CircuitOwner& owner_;
  const SessionKeys& keys_;
  bool is_opener_;
  CircuitIdentity identity_;
  std::shared_ptr<Neighbor> next_hop_;
  CircuitProtection protection_{keys_, identity_, is_opener_};

  AckScheduler acks_;
  Instant last_receive_time_ = kDistantPast;
  Instant large_receive_time_ = kDistantPast;
  Instant delivery_time_ = kDistantPast;
  int64_t received_packet_count_ = 0;
  bool was_last_packet_overtaken_ = false;
  uint64_t bulk_bytes_received_ = 0;
  uint64_t interactive_bytes_received_ = 0;
  // Of urgent and interactive packets, if the circuit has a relay.
  RateMeter relayed_receive_rate_{1s};
  uint8_t received_weight_code_ = 0;

  LossRecovery recovery_{GetBasePacketSize()};
  CircuitRedundancy redundancy_;
  RepetitionQueue repetitions_;

  RateMeter interactive_delivery_rate_{300ms};
  bool is_admission_frame_due_ = false;
  LargeMessageWindow large_message_window_;
  CircuitPacer bulk_pacer_;
  Instant bulk_release_time_ = kDistantFuture;
  // A cache.
  mutable WeightEncoder weight_encoder_;

  // Until then a timeout waits for the retry budget.
  Instant retry_time_ = kDistantFuture;
  Instant copy_until_ = kDistantPast;
  Instant avoided_until_ = kDistantPast;
  bool is_added_after_handshake_ = keys_.final_secret.has_value();
  // Until the next acknowledgment or timeout.
  bool ignores_lateness_ = false;
  // Set while a relay refuses the circuit: the acknowledgment of a packet sent after this time ends
  // the refusal.
  std::optional<Instant> refusal_expiry_;
  bool is_failing_at_peer_ = false;
  // Every packet of the opener carries the route until one is acknowledged.
  bool needs_setup_;
  HealthSnapshot notified_health_;

  // A node on the route does not know the circuit. Only the opener can set it up again, and may
  // have dropped it, so the responder does not probe it.
  bool awaits_opener_ = false;
  bool is_probe_due_ = false;
  // The due probe only answers a routine one.
  bool is_routine_answer_ = false;
  bool is_ping_due_ = false;
  // Zero unless a large ping is due.
  uint16_t large_ping_size_ = 0;
  Instant last_probe_time_ = kDistantPast;
  Instant last_probe_reply_time_ = kDistantPast;
  RouteTelemetry telemetry_{identity_.route.size()};

  std::array<Source, kPriorityCount> sources_;
  Timer send_timer_;
  Timer recovery_timer_;
};

}  // namespace vantage
