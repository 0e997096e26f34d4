#include "transport/session.h"

#include <algorithm>
#include <utility>

#include "wire/log_scale.h"

namespace vantage {
namespace {

constexpr Duration kStalledThreshold = 3s;
// One request or reply of 20 KB with its repair packets.
constexpr uint64_t kMaxFlightSize = 28'000;
// At a lower loss rate, under 1% of 10 KB requests lose a packet.
constexpr double kMinRepairedOverloadLoss = 0.001;
constexpr Duration kFirstMaintenanceDelay = 250ms;
// With the largest header of an established session, this fits kBaseDatagramSize.
constexpr size_t kRecoveryFramesSize = kBaseDatagramSize - 120;

void ActivatePacedPriority(Circuit& circuit, Priority priority) {
  circuit.Activate(priority);
  // While the link holds the priority back, nothing else would be sent that could time out.
  if (circuit.GetNextHop().IsHoldingBulk() && !circuit.IsAwaitingAck() && !circuit.IsSuspected()) {
    circuit.SendPing();
  }
}

}  // namespace

Error CreateLostSessionError(ErrorCode code) {
  if (code == ErrorCode::kTimeout) {
    return {code, "the session timed out at the peer, which has its own stall_timeout_s"};
  }
  return {code, code == ErrorCode::kPeerRestarted ? "the peer has restarted"
                                                  : "the peer no longer has the session"};
}

Session::Session(SessionContext& context, bool is_opener, SessionKeys keys,
                 std::shared_ptr<const Certificate> peer_certificate)
    : context_(context),
      runtime_(context.link_context.runtime),
      keys_(std::move(keys)),
      peer_certificate_(std::move(peer_certificate)),
      last_receive_time_(runtime_.GetNow()),
      last_activity_time_(runtime_.GetNow()),
      is_opener_(is_opener),
      maintenance_timer_(runtime_, [this] { HandleMaintenanceTimer(); }) {
  streams_ = CreateMultiplexer();
  ScheduleMaintenance(runtime_.GetNow() + kFirstMaintenanceDelay);
}

Session::~Session() {
  is_closed_ = true;
  streams_.reset();
  for (const auto& circuit : circuits_) {
    context_.circuits.erase(circuit->GetIdentity().id);
  }
}

std::unique_ptr<StreamMultiplexer> Session::CreateMultiplexer() {
  StreamMultiplexer::Delegate& delegate = *this;
  auto multiplexer = std::make_unique<StreamMultiplexer>(
      context_.streams, delegate,
      is_opener_ ? StreamMultiplexer::Role::kOpener : StreamMultiplexer::Role::kAcceptor,
      GetPeerId(), peer_certificate_);
  if (const Tuning& tuning = context_.link_context.tuning;
      !tuning.large_message_priority || !tuning.link_control) {
    multiplexer->DisableLargeMessagePriority();
  }
  return multiplexer;
}

SessionLimits Session::GetLimits() const {
  const Certificate* responder =
      is_opener_ ? peer_certificate_.get()
                 : &context_.handshakes.GetSetupKeys().GetIdentity().certificate;
  const bool is_office = responder != nullptr && responder->role == Role::kOffice;
  const LinkContext& node = context_.link_context;
  const bool is_shared = is_opener_ ? GetPeerLoad().IsShared(node.KnowsSharedOffice())
                                    : node.load.GetLoad(runtime_.GetNow()).is_shared;
  // A relay with a queue still sends packets. The last delay of a silent one must not postpone the
  // failover.
  if (interactive_ != nullptr && !interactive_->GetIdentity().route.empty() &&
      interactive_->GetNextHop().IsPeerSilent()) {
    return GetPeerLoad().GetSessionLimits(is_office && is_shared, /*route_delay=*/{});
  }
  // Behind a queue that this session's own requests fill, retransmissions would only lengthen it.
  const bool fills_queue =
      interactive_ != nullptr &&
      interactive_->GetBytesInFlight(Priority::kInteractive) > kMaxFlightSize &&
      interactive_->GetQueueDelay() > AdmissionController::kLongQueueWait;
  return GetPeerLoad().GetSessionLimits(
      is_office && is_shared, std::max(admission_.GetUploadWait(),
                                       fills_queue ? interactive_->GetQueueDelay() : Duration()));
}

void Session::Close(const Error& error) {
  if (!std::exchange(is_closed_, true)) {
    close_reason_ = error;
    streams_->FailAll(error);
    maintenance_timer_.Cancel();
    context_.retire_session(*this);
  }
}

void Session::CheckAuthorization() {
  if (const Result<> valid = context_.handshakes.CheckOwnCertificate(); !valid) {
    Close(valid.error());
  } else if (peer_certificate_ && !context_.handshakes.IsStillAuthorized(*peer_certificate_)) {
    Close({ErrorCode::kDenied, fmt::format("the certificate of {} has been revoked or has expired",
                                           peer_certificate_->name)});
  }
}

void Session::HandleProtocolViolation(std::string_view reason) {
  Close({ErrorCode::kReset, fmt::format("the peer violated the protocol: {}", reason)});
}

void Session::HandlePriorityReady(Priority priority) {
  // Unacknowledged resets alone must not keep reconnecting the link to a peer that is suspended.
  if (is_closed_ || (is_dormant_ && interactive_ != nullptr && !CanCarryAborts(*interactive_))) {
    return;
  }
  if (priority == Priority::kBulk) {
    for (Circuit* circuit : bulk_.GetCircuits()) {
      ActivatePacedPriority(*circuit, priority);
    }
  } else if (priority == Priority::kLargeMessage) {
    if (interactive_ != nullptr) {
      ActivatePacedPriority(*interactive_, priority);
    }
  } else if (interactive_ != nullptr) {
    interactive_->Activate(priority);
    if (IsOverflowing()) {
      standby_->Activate(priority);
    }
    UpdateBacklog();
  }
}

void Session::HandleIdleEnd() {
  if (std::exchange(is_dormant_, false)) {
    std::ranges::for_each(circuits_, &Circuit::SendProbe);
    ScheduleMaintenance(runtime_.GetNow());
  }
}

bool Session::HasWaitingData() const {
  return !is_dormant_ && std::ranges::any_of(kPriorities, [this](Priority priority) {
    return streams_->HasData(priority);
  });
}

// Retransmissions would fill the links of a peer that cannot answer, and add to an overload. While
// no circuit works, an opener sends only the first flight of a session ahead of its circuit's
// probe.
bool Session::CarriesOnlyProbes(const Circuit& circuit) const {
  return circuit.IsFailingOutbound() || holds_early_data_ ||
         (IsStalled() && keys_.final_secret && !circuit.IsConfirmed() &&
          (is_opener_ || circuit.NeedsLargeAck()));
}

// If only large packets are lost, the other end of a stream that has timed out may be idle.
bool Session::CanCarryAborts(const Circuit& circuit) const {
  const Instant now = runtime_.GetNow();
  return streams_->GetAbortCount() > 0 && circuit.NeedsLargeProbe() &&
         stall_.GetStartTime() < now - kStalledThreshold &&
         circuit.GetLastReceiveTime() > now - (2 * GetLimits().max_keepalive_interval);
}

bool Session::HasStreamData(const Circuit& circuit, Priority priority) {
  if (is_closed_ || !streams_->HasData(priority) ||
      (CarriesOnlyProbes(circuit) && !(priority == Priority::kUrgent && CanCarryAborts(circuit)))) {
    return false;
  }
  if (priority == Priority::kLargeMessage) {
    // The choice changes with the backlog, so a circuit that loses it hands over.
    Circuit* selected = SelectLargeMessageCircuit();
    if (selected != &circuit && selected != nullptr) {
      ActivatePacedPriority(*selected, priority);
    }
    return selected == &circuit;
  }
  if (priority != Priority::kBulk) {
    return &circuit == interactive_ ||
           (&circuit == standby_ && priority == Priority::kInteractive && IsOverflowing());
  }
  return bulk_.CanSend(runtime_.GetNow(), circuit);
}

void Session::HandleBulkTimeout(const Circuit& circuit) {
  bulk_.StartRecovery(runtime_.GetNow(), circuit);
  ScheduleMaintenance(runtime_.GetNow());
}

bool Session::IsCongested() const {
  if (interactive_ == nullptr) {
    return admission_.IsCongested({});
  }
  const Neighbor& next_hop = interactive_->GetNextHop();
  return next_hop.HasFullBuffer() || admission_.IsCongested(next_hop.GetPeerIncastDelay());
}

// In an overloaded downlink, a repair packet takes the place of an eighth of a request.
bool Session::AllowsRedundancy(const LossStatistics& loss) const {
  return admission_.IsGapped() ? loss.rate - loss.prior_rate > kMinRepairedOverloadLoss
                               : !IsCongested();
}

void Session::FollowPeerTo(const Circuit& circuit) {
  peer_alternative_ = circuit.GetNumber();
  peer_alternative_until_ = runtime_.GetNow() + circuit.GetRtt();
}

Circuit* Session::GetCopyTarget() const {
  if (IsCongested() || admission_.IsOverloaded() || IsOverflowing()) {
    return nullptr;
  }
  if (runtime_.GetNow() < peer_alternative_until_) {
    if (Circuit* circuit = FindCircuit(peer_alternative_); circuit != interactive_) {
      return circuit;
    }
  }
  const bool needs_copy = interactive_->NeedsCopies() || context_.link_context.tuning.standby_copy;
  if (needs_copy && standby_ != nullptr && standby_->IsAlive() && GetPeerLoad().TryChargeCopy()) {
    return standby_;
  }
  Circuit* mirror = roles_.mirror ? FindCircuit(*roles_.mirror) : nullptr;
  return mirror != nullptr && mirror != interactive_ && mirror->IsAlive() ? mirror : nullptr;
}

Bandwidth Session::GetFairRate() const {
  return interactive_ != nullptr ? interactive_->GetFairRate() : Bandwidth::Unlimited();
}

MessageAdmission::Path Session::GetMessagePath() const {
  if (interactive_ == nullptr) {
    return {};
  }
  const Link* link = interactive_->GetNextHop().GetActiveLink();
  // Over TCP, delay shows lost segments.
  return {interactive_->GetMinRtt(),
          link != nullptr && !link->IsOverTcp()
              ? link->GetPath().GetPacer().GetController().GetQueueDelay()
              : Duration(),
          context_.link_context.uplink.GetEstimator().GetConfirmedCapacity(runtime_.GetNow())};
}

void Session::HandleReplyPrediction(const ReplyPredictor::Prediction& prediction) {
  if (interactive_ != nullptr && context_.link_context.tuning.reply_reservation) {
    context_.links.ReserveDownlink(interactive_->GetNextHop(), prediction.size, prediction.delay);
  }
}

bool Session::WriteStreamFrames(Priority priority, size_t max_size, ByteWriter& writer,
                                SentFrames& record) {
  const Instant now = runtime_.GetNow();
  last_activity_time_ = now;
  Circuit* copy_target = !IsPaced(priority) ? GetCopyTarget() : nullptr;
  if (copy_target != nullptr) {
    max_size = std::min(max_size, copy_target->GetMaxStreamFramesSize(priority));
  }
  if (now < failover_end_ || (IsPaced(priority) && now < bulk_.GetRecoveryEnd())) {
    max_size = std::min(max_size, kRecoveryFramesSize);
  }
  ByteWriter frames(writer.GetUnwritten().first(max_size));
  const bool ends_message = streams_->WriteFrames(priority, frames, record);
  writer.Reserve(frames.GetSize());
  if (copy_target != nullptr && frames.GetSize() > 0) {
    copy_target->SendCopy(priority, frames.GetWritten());
  }
  // This packet may fill the window.
  if (priority == Priority::kInteractive && (can_overflow_ || IsSharingBacklog())) {
    standby_->Activate(priority);
  }
  if (!IsPaced(priority)) {
    admission_.AddSentBytes(frames.GetSize());
    UpdateBacklog();
  } else {
    last_bulk_send_time_ = now;
    bulk_.UpdateShares(now);
  }
  return ends_message;
}

BulkRun Session::TakeBulkRun(size_t frame_size, size_t max_frame_count) {
  const bool is_recovering = runtime_.GetNow() < std::max(failover_end_, bulk_.GetRecoveryEnd());
  return is_recovering ? BulkRun() : streams_->TakeBulkRun(frame_size, max_frame_count);
}

double Session::GetBulkWeight(const Circuit& circuit) const {
  const auto stream_count = std::max<size_t>(1, streams_->GetBackloggedBulkStreamCount());
  return static_cast<double>(stream_count) * bulk_.GetShare(circuit);
}

Duration Session::GetAlternativeRtt(const Circuit& circuit, Priority priority) const {
  if (priority == Priority::kBulk) {
    return bulk_.GetAlternativeRtt(circuit);
  }
  return interactive_ != nullptr && interactive_ != &circuit ? interactive_->GetRtt() : 1h;
}

void Session::HandleFrames(Circuit& circuit, Priority priority, const PacketFrames& frames) {
  const Instant now = runtime_.GetNow();
  last_receive_time_ = now;
  if (std::exchange(holds_early_data_, false)) {
    ActivatePriorities();
  }
  // If only small packets pass, the circuits fail one after another, and each answers until then.
  if (!IsStalled() &&
      (circuit.GetLargeReceiveTime() == now || (now >= failover_end_ && !circuit.IsSuspected()))) {
    stall_.HandleProgress(now);
  }
  GetPeerLoad().HandleSessionPacket();
  if (is_closed_) {
    return;
  }
  if (frames.has_close) {
    Close({ErrorCode::kReset, "the peer closed the session"});
    return;
  }
  if (interactive_ != nullptr && (!frames.acks.empty() || frames.probe)) {
    // A gap in a stream lasts as long as the slowest of its circuits takes to fill it.
    Duration rtt = interactive_->GetRtt();
    for (const auto& other : circuits_) {
      if (roles_.HasBulkRole(other->GetNumber()) && other->IsUsable()) {
        rtt = std::max(rtt, other->GetRtt());
      }
    }
    streams_->SetRtt(rtt);
  }
  // A queue keeps the order. A packet that was overtaken has long been sent again.
  const auto is_data_ack = [](const AckFrame& ack) { return ack.priority != Priority::kUrgent; };
  if (IsStallUnanswered() && !frames.probe && !circuit.WasLastPacketOvertaken() &&
      (priority != Priority::kUrgent || std::ranges::any_of(frames.acks, is_data_ack))) {
    stall_.HandleQueuedData(now);
  }
  if ((frames.probe && IsStalled()) ||
      (interactive_ != nullptr && !frames.acks.empty() && IsOvertaken(*interactive_))) {
    SelectCircuits();
  }
  if (&circuit == interactive_ && !frames.acks.empty()) {
    peer_alternative_until_ = kDistantPast;
  } else if (interactive_ != nullptr && interactive_->IsSuspected() && !frames.acks.empty() &&
             !circuit.IsAwaitingAck()) {
    // The peer answers on another circuit, so its lateness does not explain the timeout.
    interactive_->IgnoreLatenessOnce();
  }
  admission_.HandleFrames(frames);
  if (const auto ack = std::ranges::find(frames.acks, Priority::kInteractive, &AckFrame::priority);
      &circuit == interactive_ && ack != frames.acks.end()) {
    admission_.HandleAck({circuit.GetNumber(), circuit.GetDeliveredBytes(Priority::kInteractive),
                          circuit.GetInteractiveDataDelay()});
  }
  if (frames.open_limit) {
    GetPeerLoad().SetLateness(frames.open_limit->lateness);
  }
  if (frames.stream_frames.empty()) {
    return;
  }
  last_activity_time_ = last_data_receive_time_ = now;
  last_bulk_receive_time_ = IsPaced(priority) ? now : last_bulk_receive_time_;
  // Only the responder follows, or each side's copies would keep the other's going. A packet
  // that the interactive circuit delivered while the copy was under way has ended the doubt.
  if (!is_opener_ && !IsPaced(priority) && &circuit != interactive_ && interactive_ != nullptr &&
      now - interactive_->GetLastReceiveTime() >
          std::max(interactive_->GetRtt(), circuit.GetRtt()) / 2) {
    FollowPeerTo(circuit);
  }
  if (const Result<> result = streams_->HandleFrames(frames.stream_frames); !result) {
    HandleProtocolViolation(result.error().message);
  }
  if (const StreamGrowth growth = streams_->TakeGrowth(); !IsPaced(priority)) {
    admission_.AddReceivedData(growth);
  }
}

void Session::UpdateBacklog() {
  const bool is_relayed = interactive_ != nullptr && !interactive_->GetIdentity().route.empty();
  admission_.SetRelay(is_relayed ? std::optional(interactive_->GetNextHop().GetId())
                                 : std::nullopt);
  admission_.AddRequeuedBytes(streams_->TakeRequeuedBytes());
  uint64_t backlog_bytes = IsStalled() ? 0 : streams_->GetInteractiveBacklogBytes();
  if (interactive_ != nullptr && interactive_->GetNextHop().IsOverTcp()) {
    if (!interactive_->IsAnswering()) {
      tcp_backlog_.Reset();
    }
    backlog_bytes = tcp_backlog_.FilterBacklog(runtime_.GetNow(), backlog_bytes);
  }
  admission_.SetBacklog(backlog_bytes);
}

void Session::SendAdmissionFrame() {
  if (interactive_ != nullptr && !is_closed_) {
    interactive_->SendAdmissionFrame();
  }
}

Result<> Session::CheckServing() const {
  if (context_.is_draining) {
    // kPeerRestarted makes the opener keep the stream for this node's next process.
    return MakeError(is_opener_ ? ErrorCode::kOverloaded : ErrorCode::kPeerRestarted, "{}",
                     kDrainRefusalMessage);
  }
  return {};
}

Result<> Session::AdmitStream() {
  UpdateBacklog();
  SessionAdmission::RouteState route;
  if (interactive_ != nullptr) {
    // If the first hop's reports are overdue, the last round trip is stale and shows no queue.
    const Duration relay_wait =
        interactive_->GetNextHop().IsHoldingBulk() ? Duration() : interactive_->GetRelayWait();
    const Link* link = interactive_->GetNextHop().GetActiveLink();
    const bool is_relayed = !interactive_->GetIdentity().route.empty();
    // There, delay shows lost segments, and only the backlog shows an overload.
    const bool is_over_tcp = link != nullptr && link->IsOverTcp();
    route = {
        is_over_tcp ? Duration() : interactive_->GetQueueDelay(),
        interactive_->GetMinRtt(),
        interactive_->GetBytesInFlight(Priority::kInteractive),
        std::max(relay_wait, peer_->GetPeerIncastDelay()),
        interactive_->GetInteractiveDeliveryRate(),
        streams_->GetInteractiveBacklogBytes(),
        is_relayed && interactive_->GetNextHop().IsHoldingBulk(),
        {interactive_->GetNextHop().HasSources(Priority::kInteractive),
         link != nullptr ? link->GetPath().GetSentBytes() : 0,
         link != nullptr ? link->GetPath().GetPacer().GetController().GetQueueDelay() : Duration()},
        interactive_->GetUnansweredSince(),
        is_relayed ? interactive_->GetNextHop().GetPeerIncastDelay() : Duration(),
        link != nullptr && link->GetPath().IsBufferOverflowing(),
        circuits_.size() > 1};
  }
  return admission_.AdmitStream(streams_->GetOpenCounts(), route);
}

Instant Session::EnforceTimeouts() {
  if (!IsStalled() && streams_->GetStreamCount() == 0) {
    return kDistantFuture;
  }
  const auto make_error = [this](StreamWait wait, Duration timeout) {
    if (wait == StreamWait::kRoute || !keys_.final_secret) {
      return Error{ErrorCode::kUnreachable,
                   fmt::format("no working route to {}{}",
                               peer_certificate_ ? peer_certificate_->name : "the peer",
                               DescribeMtuFailure())};
    }
    const std::string limit =
        wait == StreamWait::kNone && timeout == StreamTimeouts().idle
            ? fmt::format("{:g} s, the timeout of an idle stream", ToSeconds(timeout))
            : fmt::format("stall_timeout_s={:g}", ToSeconds(timeout));
    return Error{
        ErrorCode::kTimeout,
        fmt::format("{} for {}{}", IsStalled() ? "no working route" : "no packet from the peer",
                    limit, DescribeMtuFailure())};
  };
  // A session with streams exchanges keepalives, so silence shows that no route works, whatever
  // the circuits report.
  const Instant start_time =
      std::min(stall_.GetStartTime(), last_receive_time_ + GetLimits().max_keepalive_interval);
  StreamTimeouts timeouts = context_.timeouts;
  timeouts.open = UpdateNewStreams();
  const StreamMultiplexer::Expiry expiry =
      streams_->FailExpiredStreams({stall_.GetWorkingTime(), start_time}, timeouts, make_error);
  const Instant now = runtime_.GetNow();
  if (now < start_time + timeouts.stall) {
    return std::min(expiry.next_time, start_time + timeouts.stall);
  }
  // An idle stream at the responder, which has timeouts of its own, would otherwise outlast its end
  // here by minutes.
  const bool owes_abort = is_opener_ && keys_.final_secret && streams_->GetAbortCount() > 0 &&
                          now < start_time + std::max(timeouts.idle, StreamTimeouts().idle);
  if (streams_->GetStreamCount() == 0 && !owes_abort) {
    Close(make_error(StreamWait::kData, timeouts.stall));
  }
  is_dormant_ = IsStalled() && expiry.are_all_idle;
  // An idle stream may begin to wait at any time.
  return std::min(expiry.next_time, now + timeouts.stall);
}

void Session::HandleMaintenanceTimer() {
  const Instant now = runtime_.GetNow();
  const Instant stall_deadline = EnforceTimeouts();
  if (is_closed_) {
    return;
  }
  UpdateBacklog();
  ActivatePriorities();
  const Instant next_time = std::min(
      ProcessTimeouts(), now < bulk_.GetRecoveryEnd() ? bulk_.GetRecoveryEnd() : kDistantFuture);
  if (!is_closed_) {
    ScheduleMaintenance(std::max(now + 1ms, std::min(next_time, stall_deadline)));
  }
}

SessionMetrics Session::GetSessionMetrics() const {
  const Instant now = runtime_.GetNow();
  // Longer keepalive intervals make a longer silence normal.
  const Instant silent_since = last_receive_time_ + GetLimits().max_keepalive_interval -
                               SessionLimits().max_keepalive_interval;
  SessionMetrics metrics{
      .peer = GetPeerId(),
      .is_opener = is_opener_,
      .is_established = keys_.final_secret.has_value(),
      .is_stalled = streams_->GetStreamCount() > 0 &&
                    now - std::min(stall_.GetStartTime(), silent_since) >= kStalledThreshold,
      .is_endpoint_overloaded = admission_.IsEndpointOverloaded(),
      .stream_count = streams_->GetStreamCount(),
      .last_activity_time = HasWaitingData() ? now : last_activity_time_,
      .roles = roles_};
  for (const auto& circuit : circuits_) {
    metrics.circuits.push_back(circuit->GetMetrics());
  }
  return metrics;
}

}  // namespace vantage
