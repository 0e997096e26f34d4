#include "link/link_table.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"

namespace vantage {
namespace {

constexpr size_t kMaxLinkCount = 200'000;
constexpr Duration kExpiryInterval = 10s;
// Visiting a link takes about 0.15 us, so the search for the bottleneck bandwidths uses 0.03% of a
// core.
constexpr Duration kBottleneckBandwidthLifetimePerLink = 500us;
constexpr Bandwidth kMaxReplyRate = Bandwidth::FromMbps(16);
constexpr double kMaxReplyBurst = 256 * 1024;
// A reply to an unauthenticated datagram is at most this many times its size (RFC 9000, 8.1).
constexpr size_t kMaxAmplification = 3;
constexpr size_t kRecordQuerySize = kMaxRecordSize / kMaxAmplification;
// Set in an "unknown link" reply for this long after a hello was dropped for lack of budget.
constexpr uint8_t kDroppingHellosFlag = 1;
constexpr Duration kHelloDropMemory = 1s;
// The packets of a first flight arrive within this time of their hello.
constexpr Duration kMaxFlightDuration = 20ms;

Bytes BuildPrologue(LinkId id) {
  Bytes prologue;
  ByteWriter writer(prologue);
  writer.WriteText("vantage link");
  writer.WriteU8(kProtocolVersion);
  writer.WriteU32(id);
  return prologue;
}

}  // namespace

void SendCircuitNotice(Neighbor& neighbor, const CircuitNotice& notice) {
  std::array<uint8_t, CircuitNotice::kSize> payload{};
  ByteWriter writer(payload);
  WriteCircuitNotice(notice, writer);
  neighbor.SendPayload(PayloadKind::kCircuitNotice, payload);
}

LinkTable::LinkTable(LinkContext& context, EgressScheduler& scheduler, HandshakeService& handshakes,
                     MemberStore& members)
    : context_(context),
      scheduler_(scheduler),
      handshakes_(handshakes),
      members_(members),
      own_id_(handshakes.GetSetupKeys().GetIdentity().certificate.GetId()),
      mesh_cipher_(members.GetCaKey()),
      expiry_timer_(context.runtime, [this] { RemoveExpiredLinks(); }) {
  if (context.tuning.large_mesh) {
    context.load.ForceShared();
  }
  expiry_timer_.ArmAfter(kExpiryInterval);
  members_.AddRevocationCallback(
      [this](const Revocation&) { expiry_timer_.ArmAt(context_.runtime.GetNow()); });
  members_.AddRecordCallback([this](const MemberRecordPtr& previous,
                                    const MemberRecordPtr& current) {
    if (previous && current && current->IsOffice() && previous->addresses != current->addresses) {
      if (const auto neighbor = neighbors_.find(current->GetId()); neighbor != neighbors_.end()) {
        neighbor->second->FollowAddressChange(*previous, *current);
      }
    }
  });
}

void LinkTable::SetHandlers(NeighborObserver& observer, CircuitHandler& circuit_handler) {
  observer_ = &observer;
  circuit_handler_ = &circuit_handler;
}

void LinkTable::HandleDatagram(Instant receive_time, const AddressPair& address,
                               MutableByteView datagram) {
  ++context_.counters.datagrams_received;
  context_.load.AddDatagram(context_.runtime.GetNow(), receive_time,
                            IsBulkPacket(datagram) ? datagram.size() : 0);
  context_.counters.bytes_received += GetIpSize(address.remote, datagram.size());
  if (!IsBulkPacket(datagram)) {
    context_.shedder.MeasureWait(context_.runtime.GetNow(), receive_time);
  }
  if (!context_.shedder.AdmitDatagram(context_.runtime.GetNow(), receive_time)) {
    ++context_.counters.stale_datagrams;
    return;
  }
  const bool is_valid = datagram.size() <= kMaxDatagramSize &&
                        (IsLinkPacket(datagram) ? HandleLinkPacket(receive_time, address, datagram)
                                                : HandleSetupDatagram(address, datagram));
  context_.counters.invalid_datagrams += is_valid ? 0 : 1;
}

bool LinkTable::HandleLinkPacket(Instant receive_time, const AddressPair& address,
                                 MutableByteView datagram) {
  ByteReader reader(datagram);
  const LinkHeader header = ReadLinkHeader(reader);
  if (!reader.IsValid()) {
    return false;
  }
  if (header.IsCompact()) {
    return HandleCompactPacket(receive_time, address, header, datagram);
  }
  const auto entry = links_.find(header.link_id);
  if (entry == links_.end() && handshakes_.IsPending(header.link_id)) {
    handshakes_.DeferPacket(header.link_id, [=, this, copy = CopyBytes(datagram)]() mutable {
      context_.counters.invalid_datagrams += HandleLinkPacket(receive_time, address, copy) ? 0 : 1;
    });
    return true;
  }
  if (entry == links_.end()) {
    AnswerUnknownLink(address, header, reader.PeekRemaining());
    return false;
  }
  const auto [neighbor, link] = entry->second;
  // The copies of a request and the packets of a flight arrive together.
  if (context_.load.HasManyLinks() &&
      std::exchange(prefetched_link_id_, header.link_id) != header.link_id) {
    PrefetchObject(*link);
    PrefetchObject(*neighbor);
    if (header.payload_kind == PayloadKind::kCircuit) {
      circuit_handler_->PrefetchCircuit(reader.ReadU32());
    }
    link->GetPath().PrefetchState();
  }
  const auto payload = link->HandleDatagram(receive_time, address, header, datagram);
  return payload && HandleAuthenticPacket({neighbor, link}, header, datagram.size(), *payload);
}

// The tag tells apart the links that share a short ID. If none fits, the sender's next probe has
// the full ID, and is answered as an unknown link.
bool LinkTable::HandleCompactPacket(Instant receive_time, const AddressPair& address,
                                    const LinkHeader& header, MutableByteView datagram) {
  const auto candidates = links_by_short_id_.find(static_cast<ShortLinkId>(header.link_id));
  if (candidates == links_by_short_id_.end()) {
    return false;
  }
  for (const LinkEntry entry : candidates->second) {
    if (const auto payload = entry.link->HandleDatagram(receive_time, address, header, datagram)) {
      return HandleAuthenticPacket(entry, header, datagram.size(), *payload);
    }
  }
  return false;
}

bool LinkTable::HandleAuthenticPacket(LinkEntry entry, const LinkHeader& header,
                                      size_t datagram_size, const IncomingPayload& payload) {
  if (header.is_batched) {
    context_.load.GetBulkThrottle().HandleBatchReceived(context_.runtime.GetNow(), datagram_size);
  }
  entry.neighbor->HandlePacketReceived(*entry.link, header.load);
  if (header.is_large_message) {
    preemption_.HandleLargeMessage(*entry.neighbor);
  }
  if (payload.kind == PayloadKind::kMessage) {
    SendHeldRecordToClone(*entry.neighbor, *entry.link);
  }
  return HandlePayload(*entry.neighbor, payload);
}

void LinkTable::IndexLink(Neighbor& neighbor, Link& link) {
  links_.emplace(link.GetId(), LinkEntry{&neighbor, &link});
  links_by_short_id_[static_cast<ShortLinkId>(link.GetId())].push_back({&neighbor, &link});
  context_.load.SetLinkCount(links_.size());
}

void LinkTable::UnindexLink(const Link& link) {
  links_.erase(link.GetId());
  const auto found = links_by_short_id_.find(static_cast<ShortLinkId>(link.GetId()));
  auto& entries = found->second;
  entries.erase(std::ranges::find(entries, &link, &LinkEntry::link));
  if (entries.empty()) {
    links_by_short_id_.erase(found);
  }
  context_.load.SetLinkCount(links_.size());
}

void LinkTable::AnswerUnknownLink(const AddressPair& address, const LinkHeader& header,
                                  ByteView body) {
  if (header.urgency < ReportUrgency::kPrompt) {
    return;
  }
  Bytes reply;
  ByteWriter writer(reply);
  writer.WriteU32(header.link_id);
  if (header.payload_kind == PayloadKind::kCircuit &&
      context_.runtime.GetNow() < hello_refusal_time_ + kMaxFlightDuration) {
    ByteReader reader(body);
    const CircuitHeader circuit = ReadCircuitHeader(reader);
    if (reader.IsValid() && circuit.setup && circuit.setup->IsEarly()) {
      if (const std::optional<Bytes> refusal =
              circuit_handler_->RefuseSession(circuit, address.remote)) {
        writer.WriteBytes(*refusal);
        SendSetupReply(address, SetupType::kSessionRefusal, reply);
      }
      return;
    }
  }
  writer.WriteU8(
      context_.runtime.GetNow() < hello_drop_time_ + kHelloDropMemory ? kDroppingHellosFlag : 0);
  SendSetupReply(address, SetupType::kUnknownLink, reply);
}

bool LinkTable::HandlePayload(Neighbor& neighbor, IncomingPayload payload) {
  if (payload.kind == PayloadKind::kExtended) {
    const std::optional<ExtendedPayload> extended = ParseExtendedPayload(payload.bytes);
    if (!extended) {
      return false;
    }
    payload.kind = extended->kind;
    payload.bytes = payload.bytes.last(extended->payload.size());
  }
  switch (payload.kind) {
    case PayloadKind::kAddressChange:
      AnnounceAddress(neighbor.GetId());
      return true;
    case PayloadKind::kReservation: {
      const std::optional<Reservation> reservation = ParseReservation(payload.bytes);
      if (reservation) {
        neighbor.HandleReservation(*reservation);
      }
      return reservation.has_value();
    }
    case PayloadKind::kSenderList: {
      const std::optional<SenderList> senders = ParseSenderList(payload.bytes);
      if (senders) {
        neighbor.GetPacer().GetLargeMessagePacer().SetOtherSenders(payload.receive_time, *senders);
      }
      return senders.has_value();
    }
    case PayloadKind::kPreemption:
      return preemption_.HandlePreemption(neighbor, payload.bytes);
    case PayloadKind::kMessage:
      observer_->HandleMessage(neighbor.GetId(), payload.bytes);
      return true;
    case PayloadKind::kCircuitNotice: {
      const std::optional<CircuitNotice> notice = ParseCircuitNotice(payload.bytes);
      if (notice) {
        circuit_handler_->HandleCircuitNotice(neighbor, *notice);
      }
      return notice.has_value();
    }
    case PayloadKind::kCircuit:
    case PayloadKind::kCircuitBulk:
      // Without a payload it is a probe of the jitter.
      return payload.bytes.empty() || circuit_handler_->HandleCircuitPacket(neighbor, payload);
    default:  // No payload, padding, or a kind of a later release.
      return true;
  }
}

// The other peers cannot reach this node until they have had a packet from its new address.
void LinkTable::AnnounceAddress(NodeId reporter) {
  if (announcement_budget_.TryConsume(context_.runtime.GetNow())) {
    for (const auto& [id, neighbor] : neighbors_) {
      neighbor->SendProbe();
    }
    observer_->HandleLinkUp(reporter);
  }
}

bool LinkTable::HandleSetupDatagram(const AddressPair& address, ByteView datagram) {
  const std::optional<SetupDatagram> setup = ParseSetupDatagram(datagram);
  if (!setup) {
    return false;
  }
  if (setup->version != kProtocolVersion) {
    ++context_.counters.incompatible_datagrams;
    if (setup->type != SetupType::kVersionMismatch) {
      SendSetupReply(address, SetupType::kVersionMismatch, {});
    }
    observer_->HandleInvalidRecord(
        address.remote,
        fmt::format("the peer speaks protocol version {} and this node version {}", setup->version,
                    kProtocolVersion),
        /*is_revoked=*/false);
    return true;
  }
  switch (setup->type) {
    case SetupType::kHello:
      return HandleHello(address, setup->body);
    case SetupType::kRecordQuery:
      return HandleRecordQuery(address, setup->body);
    case SetupType::kRecordReply:
      return HandleRecordReply(address.remote, setup->body);
    case SetupType::kRevocationReply:
      return HandleRevocationReply(setup->body);
    case SetupType::kHeldRecord:
      return HandleHeldRecord(setup->body);
    case SetupType::kUnknownLink:
      return HandleUnknownLink(address.remote, setup->body);
    case SetupType::kSessionRefusal:
      return HandleSessionRefusal(address.remote, setup->body);
    case SetupType::kEchoRequest:
      SendSetupReply(address, SetupType::kEchoReply,
                     ByteReader(setup->body).ReadBytes(sizeof(uint64_t)));
      return true;
    case SetupType::kEchoReply:
    case SetupType::kVersionMismatch:
    case SetupType::kJoinRequest:
    case SetupType::kRenewalRequest:
    case SetupType::kCertificateReply:
      break;
  }
  return false;
}

bool LinkTable::HandleHello(const AddressPair& address, ByteView body) {
  const std::optional<Hello> hello = ParseHello(body);
  if (!hello || hello->link_id == 0) {
    return false;
  }
  if (links_.contains(hello->link_id) || handshakes_.IsPending(hello->link_id)) {
    return true;  // A repeat.
  }
  if (links_.size() >= kMaxLinkCount) {
    ++context_.counters.handshakes_refused;
    return true;
  }
  if (!handshakes_.AdmitHandshake(address.remote)) {
    hello_drop_time_ = hello_refusal_time_ = context_.runtime.GetNow();
    return true;
  }
  handshakes_.Accept(
      {.id = hello->link_id,
       .hint = SetupKeyHint{hello->key_hint},
       .prologue = BuildPrologue(hello->link_id),
       .message = CopyBytes(hello->noise_message)},
      [this, address, id = hello->link_id, size = body.size()](const auto& acceptance) {
        context_.counters.invalid_datagrams += AcceptLink(address, id, size, acceptance) ? 0 : 1;
      });
  return true;
}

bool LinkTable::AcceptLink(const AddressPair& address, LinkId id, size_t hello_size,
                           const Result<HandshakeService::Acceptance>& acceptance) {
  if (!acceptance) {
    const ErrorCode code = acceptance.error().code;
    if (code == ErrorCode::kTimeout) {
      hello_drop_time_ = hello_refusal_time_ = context_.runtime.GetNow();
      return true;
    }
    hello_drop_time_ =
        code == ErrorCode::kOverloaded ? context_.runtime.GetNow() : hello_drop_time_;
    if (code == ErrorCode::kPeerRestarted &&
        GetIpSize(address.remote,
                  kSetupHeaderSize + MeshCipher::kOverhead + observer_->GetOwnRecord().size()) <=
            kMaxAmplification * GetIpSize(address.remote, kSetupHeaderSize + hello_size)) {
      SendSealedReply(address, SetupType::kRecordReply, observer_->GetOwnRecord());
    }
    return code == ErrorCode::kPeerRestarted || code == ErrorCode::kOverloaded;
  }
  const NodeId peer = acceptance->certificate->GetId();
  if (peer == own_id_ || used_hellos_.ContainsHello(id, acceptance->noise.GetInitiatorKey())) {
    return false;
  }
  AcquireNeighbor(peer)->AddLink({.id = id,
                                  .address = address,
                                  .secret = acceptance->noise.GetEarlySecret(),
                                  .peer_certificate = acceptance->certificate,
                                  .peer_setup_key = acceptance->noise.GetInitiatorKey()});
  return true;
}

// The query holds its sender's certificate, so that a revoked member can be told why it is refused.
bool LinkTable::HandleRecordQuery(const AddressPair& address, ByteView body) {
  if (body.size() < kRecordQuerySize + MeshCipher::kOverhead) {
    return false;
  }
  const std::optional<Bytes> query = mesh_cipher_.Open(SetupType::kRecordQuery, body);
  if (!query) {
    SendSetupReply(address, SetupType::kRecordReply, {});
    return false;
  }
  ByteReader reader(*query);
  const Certificate certificate = Certificate::Read(reader);
  if (certificate.GetId() == own_id_) {
    observer_->HandleOwnRecordQuery(address.remote);
  }
  if (const Revocation* revocation = members_.GetRevocations().FindRevocation(certificate)) {
    SendSealedReply(address, SetupType::kRevocationReply, revocation->Encode());
  } else {
    SendSealedReply(address, SetupType::kRecordReply, observer_->GetOwnRecord());
  }
  return true;
}

bool LinkTable::HandleRevocationReply(ByteView body) {
  const std::optional<Bytes> revocation = mesh_cipher_.Open(SetupType::kRevocationReply, body);
  return revocation && (!handshakes_.TryConsumeBudget() || members_.AddRevocation(*revocation));
}

// Replies go to the active link only, so a second process would never see the other's record.
void LinkTable::SendHeldRecordToClone(const Neighbor& neighbor, const Link& link) {
  if (link.IsUp() && link.GetPeerSetupKey() != neighbor.GetActiveLink()->GetPeerSetupKey()) {
    if (const MemberRecordPtr record = members_.FindRecord(neighbor.GetId())) {
      SendSealedReply(link.GetAddress(), SetupType::kHeldRecord, record->GetEncoded());
    }
  }
}

bool LinkTable::HandleHeldRecord(ByteView body) {
  const std::optional<Bytes> record = mesh_cipher_.Open(SetupType::kHeldRecord, body);
  return record && (!handshakes_.TryConsumeBudget() ||
                    members_.AddRecord(*record, context_.runtime.GetWallTime()));
}

bool LinkTable::HandleRecordReply(const SocketAddress& address, ByteView body) {
  const std::optional<Bytes> encoded = mesh_cipher_.Open(SetupType::kRecordReply, body);
  if (!encoded) {
    observer_->HandleInvalidRecord(address, "the peer belongs to the mesh of another CA",
                                   /*is_revoked=*/false);
    return false;
  }
  if (!handshakes_.TryConsumeBudget()) {
    return true;
  }
  const Result<MemberRecordPtr> record =
      members_.VerifyRecord(*encoded, context_.runtime.GetWallTime());
  if (!record) {
    const Result<MemberRecordPtr> authentic =
        MemberRecord::Verify(*encoded, members_.GetCaKey(), members_.GetCache());
    observer_->HandleInvalidRecord(
        address, record.error().message,
        authentic && members_.GetRevocations().IsRevoked((*authentic)->GetCertificate()));
    return false;
  }
  const NodeId peer = (*record)->GetId();
  if (peer == own_id_) {
    observer_->HandleOwnRecordReply(address, *record);
  } else if (!members_.InsertRecord(*record)) {
    return false;
  }
  // The reply's key is used even if the store has a higher version, as it does when the peer
  // restarted from an old disk.
  if (const auto neighbor = neighbors_.find(peer); neighbor != neighbors_.end()) {
    neighbor->second->HandleRecordReply(address, **record);
  }
  observer_->HandleRecordReply(address, peer);
  return true;
}

// Anyone who has seen the link's ID can forge this, but it only costs a new handshake.
bool LinkTable::HandleUnknownLink(const SocketAddress& address, ByteView body) {
  ByteReader reader(body);
  const LinkEntry* entry = FindLink(reader.ReadU32(), address);
  const bool is_dropping_hellos = (reader.ReadU8() & kDroppingHellosFlag) != 0;
  if (!reader.IsValid() || entry == nullptr) {
    return false;
  }
  entry->neighbor->HandleUnknownAtPeer(*entry->link, is_dropping_hellos);
  return true;
}

// The link does not authenticate this packet, so only a rejection passes, which has a signature.
bool LinkTable::HandleSessionRefusal(const SocketAddress& address, ByteView body) {
  ByteReader reader(body);
  const LinkEntry* entry = FindLink(reader.ReadU32(), address);
  Bytes packet = CopyBytes(reader.PeekRemaining());
  if (entry == nullptr || !ReadCircuitHeader(reader).is_rejection) {
    return false;
  }
  entry->neighbor->GetPeerLoad().AssumeLate();
  return circuit_handler_->HandleCircuitPacket(
      *entry->neighbor,
      {.kind = PayloadKind::kCircuit, .bytes = packet, .receive_time = context_.runtime.GetNow()});
}

const LinkTable::LinkEntry* LinkTable::FindLink(LinkId id, const SocketAddress& address) const {
  const auto entry = links_.find(id);
  return entry != links_.end() && entry->second.link->GetAddress().remote == address
             ? &entry->second
             : nullptr;
}

void LinkTable::SendSetupReply(const AddressPair& address, SetupType type, ByteView body) {
  reply_budget_.Refill(context_.runtime.GetNow(), kMaxReplyRate, kMaxReplyBurst);
  if (reply_budget_.GetTokens() < 0) {
    return;
  }
  ByteWriter writer(context_.sink.GetBuffer());
  WriteSetupHeader(type, writer);
  writer.WriteBytes(body);
  reply_budget_.Consume(
      static_cast<double>(context_.SendDatagram(address, Priority::kUrgent, writer.GetSize())));
}

void LinkTable::SendSealedReply(const AddressPair& address, SetupType type, ByteView plaintext) {
  SendSetupReply(address, type, mesh_cipher_.Seal(type, plaintext));
}

std::optional<Link::Parameters> LinkTable::InitiateLink(const SocketAddress& address,
                                                        const DhPublicKey& setup_key) {
  LinkId id = 0;
  while (id == 0 || links_.contains(id) || handshakes_.IsPending(id)) {
    id = static_cast<LinkId>(context_.runtime.GetRandom()());
  }
  const Result<NoiseInitiator> noise = handshakes_.Initiate(setup_key, BuildPrologue(id));
  if (!noise) {
    return std::nullopt;
  }
  Link::Parameters parameters{.id = id,
                              .address = {address},
                              .secret = noise->GetEarlySecret(),
                              .peer_setup_key = setup_key};
  ByteWriter writer(parameters.hello);
  WriteHello({id, static_cast<uint64_t>(GetSetupKeyHint(setup_key)), noise->GetMessage1()}, writer);
  return parameters;
}

void LinkTable::AbandonHandshakes() {
  for (const auto& [id, neighbor] : neighbors_) {
    neighbor->AbandonHandshakes();
  }
}

void LinkTable::RemoveExpiredLinks() {
  boost::unordered::erase_if(neighbors_, [](const auto& entry) {
    return entry.second->RemoveExpiredLinks() && entry.second.use_count() == 1;
  });
  expiry_timer_.ArmAfter(context_.runtime.GetRandom().DrawInterval(kExpiryInterval));
}

std::shared_ptr<Neighbor> LinkTable::AcquireNeighbor(NodeId peer) {
  std::shared_ptr<Neighbor>& neighbor = neighbors_[peer];
  if (!neighbor) {
    neighbor = std::make_shared<Neighbor>(*this, peer);
  }
  return neighbor;
}

Neighbor* LinkTable::FindNeighbor(NodeId peer) const {
  const auto found = neighbors_.find(peer);
  return found == neighbors_.end() ? nullptr : found->second.get();
}

Neighbor* LinkTable::FindLinkOwner(LinkId link) const {
  const auto found = links_.find(link);
  return found == links_.end() ? nullptr : found->second.neighbor;
}

bool LinkTable::IsKnown(NodeId peer) const {
  return members_.FindRecord(peer) != nullptr || GetLinkMetrics(peer).has_value();
}

void LinkTable::QueryRecord(const SocketAddress& address) {
  Bytes query = handshakes_.GetSetupKeys().GetIdentity().certificate.Encode();
  query.resize(std::max(query.size(), kRecordQuerySize));
  ByteWriter writer(context_.sink.GetBuffer());
  WriteSetupHeader(SetupType::kRecordQuery, writer);
  writer.WriteBytes(mesh_cipher_.Seal(SetupType::kRecordQuery, query));
  context_.SendDatagram({address}, Priority::kUrgent, writer.GetSize());
}

void LinkTable::Connect(NodeId peer, std::optional<SocketAddress> address) {
  if (peer != own_id_) {
    AcquireNeighbor(peer)->Connect(address);
  }
}

void LinkTable::SetKeepalive(NodeId peer, std::optional<Duration> interval) {
  if (peer != own_id_) {
    AcquireNeighbor(peer)->SetKeepalive(interval);
  }
}

void LinkTable::SendMessage(NodeId peer, ByteView message) {
  if (peer != own_id_ && !message.empty()) {
    AcquireNeighbor(peer)->SendPayload(PayloadKind::kMessage, message);
  }
}

std::optional<LinkMetrics> LinkTable::GetLinkMetrics(NodeId peer) const {
  const auto neighbor = neighbors_.find(peer);
  if (neighbor == neighbors_.end() || neighbor->second->GetActiveLink() == nullptr) {
    return std::nullopt;
  }
  const Link& link = *neighbor->second->GetActiveLink();
  LinkMetrics metrics = link.GetPath().GetMetrics(neighbor->second->GetBulkWeight());
  metrics.peer = peer;
  metrics.address = link.GetAddress();
  metrics.is_up = link.IsUp();
  metrics.is_peer_silent = link.IsPeerSilent();
  metrics.last_receive_time = link.GetLastReceiveTime();
  return metrics;
}

std::optional<LinkSummary> LinkTable::FindLinkSummary(NodeId peer) const {
  const auto neighbor = neighbors_.find(peer);
  if (neighbor == neighbors_.end() || !neighbor->second->IsUp()) {
    return std::nullopt;
  }
  return neighbor->second->GetActiveLink()->GetPath().GetSummary();
}

std::vector<NodeId> LinkTable::ListNeighbors() const {
  std::vector<NodeId> peers;
  for (const auto& [peer, neighbor] : neighbors_) {
    if (neighbor->IsUp()) {
      peers.push_back(peer);
    }
  }
  return peers;
}

const LinkTable::BottleneckBandwidths& LinkTable::GetBottleneckBandwidths() const {
  const Instant now = context_.runtime.GetNow();
  if (now >= bandwidths_.expiry) {
    bandwidths_ = {.expiry = now + (kBottleneckBandwidthLifetimePerLink * std::ssize(links_))};
    for (const auto& [id, entry] : links_) {
      const LinkPath& path = entry.link->GetPath();
      bandwidths_.outbound =
          std::max(bandwidths_.outbound, path.GetBottleneckBandwidth(Direction::kOutbound));
      bandwidths_.inbound =
          std::max(bandwidths_.inbound, path.GetBottleneckBandwidth(Direction::kInbound));
    }
  }
  return bandwidths_;
}

bool LinkTable::TryChargeBackgroundWork(NodeId peer) {
  const auto neighbor = neighbors_.find(peer);
  return neighbor != neighbors_.end() ? neighbor->second->GetPeerLoad().TryChargeBackgroundWork()
                                      : !context_.load.IsCpuLimited(context_.runtime.GetNow());
}

Duration LinkTable::GetPeerLateness(NodeId peer) const {
  const auto neighbor = neighbors_.find(peer);
  return neighbor != neighbors_.end() ? neighbor->second->GetPeerLoad().GetLateness() : Duration();
}

bool LinkTable::IsPeerLate(NodeId peer) const { return PeerLoad::IsLate(GetPeerLateness(peer)); }

std::optional<Instant> LinkTable::GetSessionRetryTime(NodeId peer) const {
  Neighbor* neighbor = FindNeighbor(peer);
  return neighbor != nullptr ? neighbor->GetPeerLoad().GetSessionRetryTime() : std::nullopt;
}

bool LinkTable::HasPeerAnnouncedOverload(NodeId peer) const {
  const auto neighbor = neighbors_.find(peer);
  return neighbor != neighbors_.end() &&
         PeerLoad::IsLate(neighbor->second->GetPeerLoad().GetAnnouncedLateness());
}

bool LinkTable::IsPeerTimingOutAllRoutes(NodeId peer) const {
  const auto neighbor = neighbors_.find(peer);
  return neighbor != neighbors_.end() && neighbor->second->GetPeerLoad().IsTimingOutAllRoutes();
}

bool LinkTable::IsSharedOffice(NodeId peer) const {
  const auto neighbor = neighbors_.find(peer);
  const bool fallback = context_.KnowsSharedOffice();
  return (neighbor != neighbors_.end() ? neighbor->second->GetPeerLoad().IsShared(fallback)
                                       : fallback) &&
         members_.IsOffice(peer);
}

bool LinkTable::TryChargeRetry(NodeId peer) {
  return AcquireNeighbor(peer)->GetPeerLoad().TryChargeRetry();
}

void LinkTable::ReserveDownlink(const Neighbor& last_hop, double size, Duration delay) {
  const Link* reply_link = last_hop.GetActiveLink();
  for (const auto& [link_id, reservation] : context_.downlink.ReserveReply(
           context_.runtime.GetNow(), reply_link != nullptr ? reply_link->GetId() : 0, size,
           delay)) {
    if (const auto found = links_.find(link_id); found != links_.end()) {
      found->second.neighbor->SendReservation(reservation);
    }
  }
}

void LinkTable::HandlePathFault() {
  context_.uplink.DiscardDrop(context_.runtime.GetNow());
  context_.downlink.DiscardDrop(context_.runtime.GetNow());
}

AccessMetrics LinkTable::GetAccessMetrics() const {
  const Instant now = context_.runtime.GetNow();
  AccessMetrics metrics{.uplink_capacity = context_.uplink.GetEstimator().GetCapacity(),
                        .downlink_capacity = context_.downlink.GetEstimator().GetCapacity(),
                        .send_rate = context_.uplink.GetSendRate(now),
                        .receive_rate = context_.downlink.GetReceiveRate(now),
                        .uplink_fair_rate = context_.uplink.GetFairRate(now),
                        .downlink_fair_rate = context_.downlink.GetFairRate(),
                        .is_uplink_saturated = context_.uplink.IsLimiting(now),
                        .is_downlink_saturated = context_.downlink.GetEstimator().IsSaturated(),
                        .cpu = context_.load.GetBulkThrottle().GetMetrics()};
  const BottleneckBandwidths& bottleneck_bandwidths = GetBottleneckBandwidths();
  metrics.preempting_neighbor = preemption_.FindDelayedSender();
  metrics.uplink_bottleneck_bandwidth = bottleneck_bandwidths.outbound;
  metrics.downlink_bottleneck_bandwidth = bottleneck_bandwidths.inbound;
  return metrics;
}

}  // namespace vantage
