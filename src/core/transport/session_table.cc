#include "transport/session_table.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"

namespace vantage {
namespace {

constexpr size_t kMaxSessionCount = 65'536;
// One is normal; more remain for a while after the peer restarts.
constexpr size_t kMaxSessionCountPerPeer = 64;
constexpr size_t kMaxClosedSessionCount = 16'384;
constexpr size_t kMaxRejectionMessageSize = 200;
// The copies of a setup in one flight share a rejection, which costs a signature. A retransmission
// comes later than this, and shows that the rejection may be lost.
constexpr Duration kRejectionInterval = 100ms;
// The unusable duration of a setup that was never accepted. No unanswered stream is older.
constexpr Duration kNeverAcceptedDuration = 24h;
// The wall clock may step.
constexpr std::chrono::seconds kMaxExpiryCheckInterval = 1min;

}  // namespace

// A copy of a packet with an early setup, which waits for its handshake.
struct SessionTable::HeldPacket {
  HeldPacket(NodeId neighbor, const IncomingPayload& original)
      : from(neighbor), bytes(CopyBytes(original.bytes)), payload(original) {
    payload.bytes = bytes;
    ByteReader reader(bytes);
    header = ReadCircuitHeader(reader);
    body = payload.bytes.last(reader.PeekRemaining().size());
  }

  NodeId from;
  Bytes bytes;
  // These refer to `bytes`.
  IncomingPayload payload;
  CircuitHeader header;
  MutableByteView body;
};

SessionTable::SessionTable(LinkContext& link_context, LinkTable& links,
                           HandshakeService& handshakes, MemberStore& members, StreamHost& streams,
                           StateStore& state_store)
    : context_{.link_context = link_context,
               .links = links,
               .handshakes = handshakes,
               .members = members,
               .streams = streams,
               .own_id = handshakes.GetSetupKeys().GetIdentity().certificate.GetId(),
               .retire_session = [this](Session& session) { RetireSession(session); },
               .schedule_expiry_check = std::bind_front(&SessionTable::ScheduleExpiryCheck, this)},
      runtime_(link_context.runtime),
      loopback_(runtime_, streams,
                std::make_shared<Certificate>(handshakes.GetSetupKeys().GetIdentity().certificate)),
      forgotten_session_{runtime_.GetNow(), ErrorCode::kPeerRestarted},
      setup_history_(state_store),
      retirement_timer_(runtime_,
                        [this] {
                          AnnounceClosedSessions();
                          retired_sessions_.clear();
                        }),
      authorization_timer_(runtime_, [this] { CheckAuthorizations(); }) {
  members.AddRevocationCallback(
      [this](const Revocation&) { authorization_timer_.ArmAt(runtime_.GetNow()); });
  ScheduleExpiryCheck(handshakes.GetSetupKeys().GetIdentity().certificate);
}

SessionTable::~SessionTable() = default;

void SessionTable::CheckAuthorizations() {
  if (context_.handshakes.CheckOwnCertificate()) {
    ScheduleExpiryCheck(context_.handshakes.GetSetupKeys().GetIdentity().certificate);
  }
  for (Session* session : ListOpenSessions()) {
    session->CheckAuthorization();
    if (!session->IsClosed() && session->GetPeerCertificate()) {
      ScheduleExpiryCheck(*session->GetPeerCertificate());
    }
  }
}

void SessionTable::ScheduleExpiryCheck(const Certificate& certificate) {
  if (!certificate.is_renewable) {
    authorization_timer_.ArmNoLaterThan(
        runtime_.GetNow() +
        std::min(certificate.expires_at - runtime_.GetWallTime(), kMaxExpiryCheckInterval));
  }
}

Result<StreamMultiplexer*> SessionTable::AcquireMultiplexer(NodeId destination) {
  if (destination == context_.own_id) {
    if (context_.is_draining) {
      return MakeError(ErrorCode::kOverloaded, "{}", kDrainRefusalMessage);
    }
    return &loopback_.GetOpener();
  }
  if (const auto entry = openers_.find(destination); entry != openers_.end()) {
    if (StreamMultiplexer* streams = entry->second->PrepareForNewStream()) {
      return streams;
    }
  }
  if (const Result<> valid = context_.handshakes.CheckOwnCertificate(); !valid) {
    return tl::unexpected(valid.error());
  }
  if (openers_.size() >= kMaxSessionCount) {
    return MakeError(ErrorCode::kOverloaded, "session refused: max_sessions={}", kMaxSessionCount);
  }
  if (context_.links.AcquireNeighbor(destination)->GetPeerLoad().IsRefusingSessions()) {
    return MakeError(ErrorCode::kOverloaded, "session refused: the peer has just refused one");
  }
  const auto [entry, is_new] = openers_.try_emplace(destination);
  if (is_new) {
    entry->second = std::make_unique<OpenerSession>(context_, destination);
  }
  OpenerSession& session = *entry->second;
  if (is_new) {
    context_.policy->HandleSessionOpened(session);
  }
  if (StreamMultiplexer* streams = session.PrepareForNewStream()) {
    return streams;
  }
  return tl::unexpected(session.GetCloseReason());
}

PeerAvailability SessionTable::GetPeerAvailability(NodeId peer) const {
  const auto entry = openers_.find(peer);
  return entry != openers_.end()
             ? entry->second->GetAvailability()
             : PeerAvailability{.lateness = context_.links.GetPeerLateness(peer)};
}

const SessionContext::CircuitEntry* SessionTable::FindCircuit(const Neighbor& from,
                                                              CircuitId id) const {
  const auto entry = context_.circuits.find(id);
  if (entry == context_.circuits.end()) {
    return nullptr;
  }
  const bool is_match =
      !entry->second.session->IsClosed() && &entry->second.circuit->GetNextHop() == &from;
  return is_match ? &entry->second : nullptr;
}

void SessionTable::PrefetchCircuit(CircuitId id) const {
  if (const auto entry = context_.circuits.find(id); entry != context_.circuits.end()) {
    PrefetchObject(*entry->second.session);
    entry->second.circuit->PrefetchState();
  }
}

bool SessionTable::HandlePacket(Neighbor& from, const IncomingPayload& payload,
                                const CircuitHeader& header, MutableByteView body) {
  const CircuitId id = header.circuit_id;
  if (const SessionContext::CircuitEntry* entry = FindCircuit(from, id)) {
    return entry->session->HandlePacket(*entry->circuit, header, body, payload);
  }
  if (!header.setup) {
    // Only the opener can act on this, and each of its flights has an urgent or a first packet.
    if (!header.is_rejection && (!IsPaced(header.priority) || header.packet_number % 16 == 0)) {
      SendCircuitNotice(from, {id, CircuitNotice::Reason::kUnknown});
    }
    return true;
  }
  const CircuitSetup& setup = *header.setup;
  if (from.GetId() != (setup.relays.empty() ? setup.opener : setup.relays.back()) ||
      context_.circuits.contains(id)) {
    return false;
  }
  ResponderSession* session =
      setup.IsEarly() ? FindEarlySession(from, payload, id, setup) : FindSession(from, id, setup);
  if (session == nullptr || (!setup.relays.empty() && session->IsIgnoringNewRoutes())) {
    return true;
  }
  Circuit* circuit = session->AcceptCircuit(from.GetId(), header, setup, body);
  return circuit != nullptr && session->HandlePacket(*circuit, header, body, payload);
}

void SessionTable::HandleNotice(const Neighbor& from, const CircuitNotice& notice) {
  if (const SessionContext::CircuitEntry* entry = FindCircuit(from, notice.circuit_id)) {
    entry->circuit->HandleNotice(notice.reason);
  }
}

void SessionTable::HandleHeldPacket(const HeldPacket& packet) {
  const bool is_valid = HandlePacket(*context_.links.AcquireNeighbor(packet.from), packet.payload,
                                     packet.header, packet.body);
  context_.link_context.counters.invalid_datagrams += is_valid ? 0 : 1;
}

ResponderSession* SessionTable::FindEarlySession(Neighbor& from, const IncomingPayload& payload,
                                                 CircuitId id, const CircuitSetup& setup) {
  // A repeat joins the live session, even if its setup key has been retired since.
  const Sha256Digest digest = ComputeSha256(setup.initiation);
  if (const auto entry = responders_by_initiation_.find(digest);
      entry != responders_by_initiation_.end()) {
    return entry->second;
  }
  const auto packet = std::make_shared<HeldPacket>(from.GetId(), payload);
  if (context_.handshakes.IsPending(digest)) {
    context_.handshakes.DeferPacket(digest, [this, packet] { HandleHeldPacket(*packet); });
    return nullptr;
  }
  if (context_.handshakes.GetSetupKeys().IsRefused(SetupKeyHint{setup.key_hint}, digest) ||
      !context_.handshakes.AdmitHandshake(setup.opener)) {
    if (const std::optional<Bytes> refusal = RefuseSession(id, setup, /*hello_source=*/{})) {
      from.SendPayload(PayloadKind::kCircuit, *refusal);
    }
    return nullptr;
  }
  context_.handshakes.Accept(
      {.id = digest,
       .hint = SetupKeyHint{setup.key_hint},
       .prologue = BuildSessionPrologue(setup.opener, setup.responder),
       .message = CopyBytes(setup.initiation),
       .needs_reply = true},
      [this, packet](const auto& acceptance) {
        if (AcceptSession(*context_.links.AcquireNeighbor(packet->from), packet->header.circuit_id,
                          packet->header.setup.value(), acceptance)) {
          HandleHeldPacket(*packet);
        }
      });
  return nullptr;
}

std::optional<Bytes> SessionTable::RefuseSession(CircuitId id, const CircuitSetup& setup,
                                                 const std::optional<SocketAddress>& hello_source) {
  const Sha256Digest digest = ComputeSha256(setup.initiation);
  if (setup.responder != context_.own_id || context_.handshakes.IsPending(digest)) {
    return std::nullopt;
  }
  const uint64_t copy_count =
      context_.handshakes.GetSetupKeys().RefuseSetup(SetupKeyHint{setup.key_hint}, digest);
  const Instant now = runtime_.GetNow();
  while (!rejection_expiries_.empty() && rejection_expiries_.front().first <= now) {
    rejected_setups_.erase(rejection_expiries_.front().second);
    rejection_expiries_.pop_front();
  }
  if (copy_count == 0 || rejected_setups_.contains(digest)) {
    return std::nullopt;
  }
  std::optional<Bytes> rejection = BuildRejection(
      id, setup, context_.handshakes.MakeBacklogError(), {},
      context_.handshakes.ScheduleRetry(setup.opener, hello_source, copy_count == 1));
  if (rejection) {
    rejected_setups_.insert(digest);
    rejection_expiries_.emplace_back(now + kRejectionInterval, digest);
  }
  return rejection;
}

ResponderSession* SessionTable::FindSession(Neighbor& from, CircuitId id,
                                            const CircuitSetup& setup) {
  if (const auto entry = responders_.find(setup.token); entry != responders_.end()) {
    return entry->second.get();
  }
  const auto entry = closed_sessions_.find(setup.token);
  const ClosedSession closed = entry != closed_sessions_.end() ? entry->second : forgotten_session_;
  SendRejection(from, id, setup, CreateLostSessionError(closed.code),
                runtime_.GetNow() - closed.time);
  return nullptr;
}

bool SessionTable::AcceptSession(Neighbor& from, CircuitId id, const CircuitSetup& setup,
                                 const Result<HandshakeService::Acceptance>& acceptance) {
  SetupKeyRing& setup_keys = context_.handshakes.GetSetupKeys();
  const SetupKeyHint hint{setup.key_hint};
  if (!acceptance && acceptance.error().code == ErrorCode::kTimeout) {
    if (const std::optional<Bytes> refusal = RefuseSession(id, setup, /*hello_source=*/{})) {
      from.SendPayload(PayloadKind::kCircuit, *refusal);
    }
    return false;
  }
  if (!acceptance) {
    // A spent handshake budget is not answered: a later copy of this setup may be accepted.
    if (const Error& error = acceptance.error();
        error.code == ErrorCode::kPeerRestarted || error.code == ErrorCode::kDenied) {
      const Instant now = runtime_.GetNow();
      const Duration unusable_duration =
          setup_history_.IsNeverAccepted(hint, ComputeSha256(setup.initiation))
              ? kNeverAcceptedDuration
              : std::min(setup_keys.GetUnusableDuration(hint, now), now - early_close_time_);
      SendRejection(from, id, setup, error, unusable_duration);
    }
    return false;
  }
  if (acceptance->certificate->GetId() != setup.opener) {
    return false;
  }
  const SetupAdmission admission = setup_keys.AdmitSetup(hint, ComputeSha256(setup.initiation));
  if (admission == SetupAdmission::kRefused) {
    SendRejection(from, id, setup, context_.handshakes.MakeBacklogError(), {});
    return false;
  }
  if (admission == SetupAdmission::kRepeated) {
    SendRejection(from, id, setup, CreateLostSessionError(ErrorCode::kReset), {});
    return false;
  }
  if (admission != SetupAdmission::kAccepted || responders_.size() >= kMaxSessionCount ||
      responders_by_peer_.count(setup.opener) >= kMaxSessionCountPerPeer) {
    SendRejection(from, id, setup,
                  {ErrorCode::kOverloaded,
                   fmt::format("session refused: max_sessions={}, max_sessions_per_peer={}",
                               kMaxSessionCount, kMaxSessionCountPerPeer)},
                  {});
    return false;
  }
  auto session = std::make_unique<ResponderSession>(
      context_, setup, *acceptance, std::bind_front(&SessionTable::CloseReplacedSessions, this));
  responders_by_peer_.emplace(setup.opener, session.get());
  ScheduleExpiryCheck(*acceptance->certificate);
  responders_by_initiation_[session->GetInitiationDigest()] = session.get();
  responders_[session->GetKeys().token] = std::move(session);
  return true;
}

void SessionTable::CloseReplacedSessions(const ResponderSession& session) {
  for (auto [entry, end] = responders_by_peer_.equal_range(session.GetPeerId()); entry != end;) {
    (entry++)->second->CloseIfReplaced(session);
  }
}

void SessionTable::StartDrain() {
  context_.is_draining = true;
  for (const auto& [token, session] : responders_) {
    session->AnnounceStop();
  }
  // A refused stream can no longer move.
  for (const auto& [peer, session] : openers_) {
    session->ReportEarlyCloses();
  }
}

void SessionTable::SendRejection(Neighbor& to, CircuitId id, const CircuitSetup& setup,
                                 const Error& error, Duration unusable_duration) {
  if (const std::optional<Bytes> packet = BuildRejection(id, setup, error, unusable_duration)) {
    to.SendPayload(PayloadKind::kCircuit, *packet);
  }
}

std::optional<Bytes> SessionTable::BuildRejection(CircuitId id, const CircuitSetup& setup,
                                                  const Error& error, Duration unusable_duration,
                                                  Duration retry_delay) {
  if (!context_.handshakes.TryConsumeBudget(HandshakeService::SignatureOperation::kSign)) {
    return std::nullopt;
  }
  const SetupKeyRing& setup_keys = context_.handshakes.GetSetupKeys();
  Bytes packet;
  ByteWriter writer(packet);
  WriteCircuitHeader({.circuit_id = id, .is_rejection = true}, writer);
  const size_t header_size = writer.GetSize();
  WriteSessionRejection(
      {error.code, unusable_duration, setup_keys.GetCurrentKey().GetPublicKey().bytes,
       std::string_view(error.message).substr(0, kMaxRejectionMessageSize), retry_delay},
      writer);
  writer.WriteBytes(setup_keys.GetIdentity().signing_key.SignMessage(
      kRejectionLabel, BuildRejectionTranscript(ByteView(packet).subspan(header_size), setup)));
  return packet;
}

void SessionTable::RetireSession(Session& session) {
  retirement_timer_.ArmAt(runtime_.GetNow());
  if (const auto opener = openers_.find(session.GetPeerId());
      opener != openers_.end() && opener->second.get() == &session) {
    unannounced_openers_.push_back(opener->second.get());
    retired_sessions_.push_back(std::move(openers_.extract(opener).mapped()));
    return;
  }
  auto responder = responders_.extract(session.GetKeys().token);
  if (!session.GetKeys().handshake_message.empty()) {
    early_close_time_ = runtime_.GetNow();
  }
  responders_by_initiation_.erase(responder.mapped()->GetInitiationDigest());
  responders_by_peer_.erase(
      std::find_if(responders_by_peer_.lower_bound(session.GetPeerId()), responders_by_peer_.end(),
                   [&](const auto& entry) { return entry.second == &session; }));
  RememberClosedSession(responder.key(), session.GetCloseReason().code);
  retired_sessions_.push_back(std::move(responder.mapped()));
}

void SessionTable::RememberClosedSession(const SessionToken& token, ErrorCode code) {
  closed_sessions_[token] = {runtime_.GetNow(),
                             code == ErrorCode::kTimeout ? code : ErrorCode::kReset};
  close_order_.push_back(token);
  if (close_order_.size() > kMaxClosedSessionCount) {
    forgotten_session_ = {closed_sessions_.extract(close_order_.front()).mapped().time,
                          ErrorCode::kReset};
    close_order_.pop_front();
  }
}

void SessionTable::AnnounceClosedSessions() {
  while (!unannounced_openers_.empty()) {
    OpenerSession* session = unannounced_openers_.back();
    unannounced_openers_.pop_back();
    context_.policy->HandleSessionClosed(*session);
  }
}

std::vector<Session*> SessionTable::ListOpenSessions() const {
  std::vector<Session*> sessions;
  sessions.reserve(openers_.size() + responders_.size());
  for (const auto& [peer, session] : openers_) {
    sessions.push_back(session.get());
  }
  for (const auto& [token, session] : responders_) {
    sessions.push_back(session.get());
  }
  return sessions;
}

size_t SessionTable::CountAborts() const {
  size_t count = 0;
  for (const Session* session : ListOpenSessions()) {
    count += session->GetAbortCount();
  }
  return count;
}

// A partition is the first byte of the key, which is a hash in both tables.
void SessionTable::ListSessions(uint8_t partition, std::vector<SessionMetrics>& sessions) const {
  constexpr int kPartitionShift = 56;
  for (auto entry = openers_.lower_bound(NodeId{uint64_t{partition} << kPartitionShift});
       entry != openers_.end() &&
       static_cast<uint64_t>(entry->first) >> kPartitionShift == partition;
       ++entry) {
    sessions.push_back(entry->second->GetSessionMetrics());
  }
  for (auto entry = responders_.lower_bound(SessionToken{partition});
       entry != responders_.end() && entry->first.front() == partition; ++entry) {
    sessions.push_back(entry->second->GetSessionMetrics());
  }
}

}  // namespace vantage
