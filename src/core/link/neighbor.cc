#include "link/neighbor.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/prefetch.h"
#include "link/link_table.h"

namespace vantage {
namespace {

constexpr size_t kMaxLinkCount = 8;
constexpr size_t kMaxQueuedPayloadCount = 256;
constexpr Duration kLinkIdleTimeout = 75s;
// A link that has been silent this long yields to one that the peer is using.
constexpr Duration kSilenceBeforeSwitch = 500ms;
// Covers the startup of a node.
constexpr Duration kNewProcessPriorityTime = 3s;
constexpr Duration kReconnectInterval = 700ms;
constexpr int kMaxBackoffExponent = 3;
constexpr Duration kAddressCheckInterval = 100ms;
// Between attempts to return to the preferred address.
constexpr Duration kAddressReturnInterval = 5s;

bool IsIpv4(const Link& link) { return link.GetAddress().remote.IsIpv4(); }
bool CarriesData(const Link& link) { return !link.GetPath().GetMtu().GetInsufficientSize(); }
// Zero until it is measured.
Duration GetBaseRtt(const Link& link) { return link.GetPath().GetBaseRtt(); }
// The margin exceeds the error of a new link's first samples.
bool IsMuchFaster(Duration rtt, Duration other_rtt) {
  return rtt > Duration::zero() && Scale(rtt, 1.1) + 5ms < other_rtt;
}

// False for two links of one path, whose round trips differ only by the queues that they have met.
bool HasFasterPath(const Link& link, const Link& other) {
  return (link.GetAddress().remote.ip != other.GetAddress().remote.ip ||
          link.GetAddress().local != other.GetAddress().local) &&
         IsMuchFaster(GetBaseRtt(link), GetBaseRtt(other));
}

}  // namespace

void Neighbor::PayloadQueue::Push(PayloadKind kind, ByteView payload) {
  if (payloads_.size() < kMaxQueuedPayloadCount) {
    PushGrowing(payloads_, {kind, CopyBytes(payload)});
    Activate();
  }
}

void Neighbor::PayloadQueue::WritePacket(OutgoingPayload& payload) {
  payload.kind = payloads_.front().first;
  // A first flight may exceed this link's MTU, and is then lost as it would be on the path.
  if (payloads_.front().second.size() <= payload.writer.GetRemainingSize()) {
    payload.writer.WriteBytes(payloads_.front().second);
  }
  // A circuit packet in this queue ends its session, so nothing depends on its report.
  payload.urgency = payload.kind == PayloadKind::kCircuit ? ReportUrgency::kNone : payload.urgency;
  payloads_.pop_front();
  ShrinkIfSparse(payloads_);
}

Neighbor::Neighbor(LinkTable& table, NodeId id)
    : EgressPort(table.scheduler_),
      table_(table),
      runtime_(table.context_.runtime),
      id_(id),
      peer_load_(runtime_, table.context_.load),
      keepalive_timer_(runtime_, [this] { HandleKeepaliveTimer(); }),
      notification_timer_(runtime_, [this] { NotifyObserver(); }) {}

Neighbor::~Neighbor() = default;

HopMetrics Neighbor::GetOutboundMetrics() const {
  if (active_link_ == nullptr) {
    return {.loss = GetOutboundLoss(), .max_datagram_size = kInitialDatagramSize};
  }
  return active_link_->GetPath().GetOutboundMetrics(GetBulkWeight());
}

LossStatistics Neighbor::GetOutboundLoss() const {
  return active_link_ == nullptr ? LossEstimator().GetStatistics()
                                 : active_link_->GetPath().GetOutboundLoss();
}

Bandwidth Neighbor::GetLargeMessageCapacity() const {
  return active_link_ == nullptr ? Bandwidth()
                                 : active_link_->GetPath().GetPacer().GetLargeMessageCapacity();
}

size_t Neighbor::GetMaxDatagramSize() const {
  return active_link_ == nullptr ? kInitialDatagramSize
                                 : active_link_->GetPath().GetMtu().GetMaxDatagramSize();
}

bool Neighbor::TryAdmitCircuit() {
  const Duration queue_delay = peer_load_.GetQueueDelay();
  const bool has_queue = queue_delay > Duration::zero();
  // The setup has crossed this node's downlink already, and would be repeated after a refusal.
  const bool is_queue_local =
      has_queue &&
      2 * table_.context_.downlink.GetIncastMonitor().GetIncastDelay(runtime_.GetNow()) >
          queue_delay;
  const bool is_impaired =
      IsPeerSilent() || (!is_queue_local && (has_queue || peer_load_.IsLate()));
  return !is_impaired || circuit_budget_.TryConsume(runtime_.GetNow());
}

void Neighbor::AddRelayedPacket(size_t size, Bandwidth circuit_rate) {
  if (active_link_ != nullptr) {
    active_link_->AddRelayedPacket(size, circuit_rate);
  }
}

void Neighbor::SetRateCapWait(Duration wait) {
  if (active_link_ != nullptr) {
    active_link_->SetRateCapWait(wait);
  }
}

void Neighbor::SendPayload(PayloadKind kind, ByteView payload) {
  CheckInvariant(payload.size() + Link::kOverhead <= kBaseDatagramSize, "payload fits any link");
  payload_queue_.Push(kind, payload);
}

void Neighbor::SendReservation(const Reservation& reservation) {
  Bytes payload;
  ByteWriter writer(payload);
  WriteReservation(reservation, writer);
  SendPayload(PayloadKind::kExtended, payload);
}

Instant Neighbor::GetReleaseTime(Priority priority) {
  if (active_link_ == nullptr || active_link_->IsDown()) {
    ReconnectIfDue();
  } else if (runtime_.GetNow() >= next_address_check_time_) {
    ProbeNewerLinks();
    CheckOtherAddresses();
  }
  if (priority == Priority::kLargeMessage && !IsHoldingBulk()) {
    GetPacer().SetLargeBacklog(GetLargeMessageBacklog());
    table_.preemption_.RequestSlot(*this);
  }
  if (active_link_ != nullptr) {
    return active_link_->GetReleaseTime(priority);
  }
  return IsPaced(priority) ? kDistantFuture : runtime_.GetNow();
}

void Neighbor::FinishBurst() { table_.context_.sink.FinishBurst(); }

void Neighbor::PrefetchTurn(const PacketSource& source) const {
  if (table_.context_.load.HasManyLinks() && active_link_ != nullptr) {
    PrefetchObject(*this);
    PrefetchObject(*active_link_);
    source.PrefetchState();
  }
}

size_t Neighbor::SendPacket(PacketSource& source) {
  if (active_link_ != nullptr) {
    return active_link_->SendPacket(source);
  }
  // With no address to send to, the packet is lost like any other and its sender times out.
  std::array<uint8_t, kInitialDatagramSize - Link::kOverhead> buffer{};
  OutgoingPayload payload{ByteWriter(buffer)};
  source.WritePacket(payload);
  return payload.writer.GetSize();
}

size_t Neighbor::SendRun(PacketSource& source, size_t max_packet_count) {
  return active_link_ != nullptr ? active_link_->SendRun(source, max_packet_count) : 0;
}

void Neighbor::ReconnectIfDue() {
  if (runtime_.GetNow() >= next_connect_time_ && peer_load_.TryChargeRetry()) {
    Connect(std::nullopt);
  }
}

void Neighbor::Connect(std::optional<SocketAddress> address) {
  const MemberRecordPtr record = table_.members_.FindRecord(id_);
  if (IsUp() || (!record && active_link_ == nullptr)) {
    return;
  }
  std::vector<SocketAddress> addresses;
  if (address) {
    addresses.push_back(*address);
  } else {
    const int exponent = std::min(failed_connect_count_++, kMaxBackoffExponent);
    // A server behind NAT is unreachable until it reconnects.
    const Duration interval = std::min(kReconnectInterval * (1 << exponent),
                                       keepalive_interval_.value_or(Duration::max()));
    next_connect_time_ = runtime_.GetNow() + runtime_.GetRandom().DrawInterval(interval);
    addresses = record ? record->addresses : addresses;
    if (active_link_ != nullptr &&
        std::ranges::find(addresses, active_link_->GetAddress().remote) == addresses.end()) {
      addresses.push_back(active_link_->GetAddress().remote);
    }
  }
  DialAddresses(addresses, record);
}

// Only a packet makes another link active, and an unused link gets none.
void Neighbor::ProbeNewerLinks() {
  for (const auto& link : links_) {
    if (active_link_->IsPeerSilent() && link->IsUp() && !link->IsPeerSilent() &&
        link->GetLastReceiveTime() > active_link_->GetLastReceiveTime()) {
      link->SendProbe();
    }
  }
}

// A link goes down only after five timeouts, and never while its small probes pass.
void Neighbor::CheckOtherAddresses() {
  const Instant now = runtime_.GetNow();
  next_address_check_time_ = now + kAddressCheckInterval;
  const SocketAddress active_address = active_link_->GetAddress().remote;
  const bool is_ipv4 = active_address.IsIpv4();
  const bool is_silent = active_link_->IsPeerSilent();
  const bool carries_data = CarriesData(*active_link_);
  const bool is_return_due =
      now >= next_address_return_time_ && (is_ipv4 != prefers_ipv4_.value_or(is_ipv4) ||
                                           IsMuchFaster(fastest_rtt_, GetBaseRtt(*active_link_)));
  const MemberRecordPtr record =
      is_silent || !carries_data || is_return_due ? table_.members_.FindRecord(id_) : nullptr;
  if (!record) {
    return;
  }
  std::vector<SocketAddress> addresses = record->addresses;
  // The record lacks the address of a port forward or of a symmetric NAT's mapping.
  for (const auto& link : links_) {
    if (link->IsUp() && std::ranges::count(addresses, link->GetAddress().remote) == 0) {
      addresses.push_back(link->GetAddress().remote);
    }
  }
  std::erase_if(addresses, [&](const SocketAddress& address) {
    return address.ip == active_address.ip ||
           !(!carries_data || (is_silent && address.IsIpv4() != is_ipv4) ||
             (is_return_due && IsPreferredAddress(address)));
  });
  if (!addresses.empty() && peer_load_.TryChargeRetry()) {
    next_address_check_time_ = now + kReconnectInterval;
    if (is_return_due) {
      next_address_return_time_ = now + kAddressReturnInterval;
    }
    DialAddresses(addresses, record);
  }
}

bool Neighbor::IsPreferredAddress(const SocketAddress& address) const {
  if (address.IsIpv4() != IsIpv4(*active_link_)) {
    return address.IsIpv4() == prefers_ipv4_;
  }
  return address == fastest_address_ && IsMuchFaster(fastest_rtt_, GetBaseRtt(*active_link_));
}

void Neighbor::RecordAddressRtt(const Link& link) {
  const SocketAddress& address = link.GetAddress().remote;
  if (address.IsIpv4() == prefers_ipv4_ &&
      (fastest_rtt_ == Duration::zero() || address.ip == fastest_address_.ip ||
       GetBaseRtt(link) < fastest_rtt_)) {
    fastest_address_ = address;
    fastest_rtt_ = GetBaseRtt(link);
  }
}

void Neighbor::DialAddresses(const std::vector<SocketAddress>& addresses,
                             const MemberRecordPtr& record) {
  const DhPublicKey setup_key = record ? record->setup_key : active_link_->GetPeerSetupKey();
  const std::shared_ptr<const Certificate> certificate =
      record ? std::shared_ptr<const Certificate>(record, &record->GetCertificate())
             : active_link_->GetPeerCertificate();
  for (const SocketAddress& candidate : addresses) {
    // A peer that has lost the link, or the key, answers the probe by saying so.
    const auto existing = std::ranges::find_if(links_, [&](const auto& link) {
      return link->GetAddress().remote == candidate && !link->IsUnknownAtPeer();
    });
    if (existing != links_.end()) {
      (*existing)->RetryMtu();
      (*existing)->SendProbe();
    } else {
      OpenLink(candidate, setup_key, certificate);
    }
  }
}

void Neighbor::OpenLink(const SocketAddress& address, const DhPublicKey& setup_key,
                        std::shared_ptr<const Certificate> certificate) {
  if (std::optional<Link::Parameters> parameters = table_.InitiateLink(address, setup_key)) {
    parameters->peer_certificate = std::move(certificate);
    // All neighbours of an office that has restarted reconnect at once.
    const bool has_restarted = active_link_ != nullptr && active_link_->IsUnknownAtPeer();
    Link& link = AddLink(std::move(*parameters));
    if (has_restarted) {
      peer_load_.AssumeLate();
    }
    link.SendProbe();
  }
}

Link& Neighbor::AddLink(Link::Parameters parameters) {
  if (links_.size() == kMaxLinkCount) {
    RemoveLink(**std::ranges::min_element(links_, {}, [&](const auto& link) {
      return std::tuple(link.get() == active_link_, link->IsUp(), link->GetLastReceiveTime());
    }));
  }
  if (parameters.peer_certificate->role == Role::kOffice && table_.context_.KnowsSharedOffice()) {
    peer_load_.AssumeShared();
  }
  Link::Owner& owner = *this;
  Link& link =
      *links_.emplace_back(std::make_unique<Link>(table_.context_, owner, std::move(parameters)));
  table_.IndexLink(*this, link);
  SelectActiveLink();
  return link;
}

void Neighbor::RemoveLink(const Link& link) {
  table_.UnindexLink(link);
  if (active_link_ == &link) {
    SetActiveLink(nullptr);
  }
  std::erase_if(links_, [&](const auto& candidate) { return candidate.get() == &link; });
  SelectActiveLink();
}

void Neighbor::SendProbe() {
  if (active_link_ != nullptr) {
    active_link_->SendProbe();
  }
}

void Neighbor::HandlePacketReceived(Link& link, const CpuLoad& load) {
  peer_load_.HandlePacket(load);
  Instant& expiry = table_.context_.shared_office_expiry;
  if (load.is_shared && link.GetPeerCertificate()->role == Role::kOffice) {
    expiry = std::max(expiry, runtime_.GetNow() + kLinkIdleTimeout);
  }
  if (&link == active_link_ || link.IsUnknownAtPeer()) {
    return;
  }
  // A link that is not up yet wins if it comes from a new process of the peer, whose first request
  // must not wait for a validation.
  const bool is_preferred =
      link.IsUp() ? IsBetterLink(link)
                  : !link.IsDown() && link.GetPeerSetupKey() != active_link_->GetPeerSetupKey();
  if (is_preferred || !active_link_->IsUp() ||
      runtime_.GetNow() - active_link_->GetLastReceiveTime() > kSilenceBeforeSwitch) {
    // If the new link's hello was only delayed, the answer makes the present link active again.
    // So it does if that is the faster one, and was only idle.
    if ((!link.IsUp() || HasFasterPath(*active_link_, link)) && active_link_->IsUp()) {
      active_link_->SendProbe();
    }
    SetActiveLink(&link);
  }
}

void Neighbor::HandleUnknownAtPeer(Link& link, bool is_dropping_hellos) {
  if (link.IsAwaitingPeer()) {
    // Otherwise the hello was lost or overtaken.
    if (is_dropping_hellos && table_.context_.tuning.defer_sessions) {
      peer_load_.HandleDroppedHello();
    } else if (is_dropping_hellos) {
      peer_load_.AssumeLate();
    }
    return;
  }
  if (link.IsUnknownAtPeer()) {
    return;
  }
  link.HandleUnknownAtPeer();
  SelectActiveLink();
  Connect(link.GetAddress().remote);
  table_.observer_->HandleUnknownLink(id_);
}

void Neighbor::HandleRecordReply(const SocketAddress& address, const MemberRecord& record) {
  const auto stale = std::ranges::find_if(links_, [&](const auto& link) {
    return link->IsAwaitingPeer() && link->GetAddress().remote == address &&
           link->GetPeerSetupKey() != record.setup_key;
  });
  if (stale != links_.end()) {
    RemoveLink(**stale);
    OpenLink(address, record.setup_key,
             std::make_shared<const Certificate>(record.GetCertificate()));
  } else if (IsPeerSilent() && active_link_->GetAddress().remote == address &&
             active_link_->GetPeerSetupKey() != record.setup_key) {
    HandleUnknownAtPeer(*active_link_, /*is_dropping_hellos=*/false);
  }
}

void Neighbor::FollowAddressChange(const MemberRecord& previous, const MemberRecord& current) {
  if (std::ranges::count(previous.addresses, fastest_address_) >
      std::ranges::count(current.addresses, fastest_address_)) {
    fastest_rtt_ = {};
  }
  if (active_link_ == nullptr ||
      std::ranges::count(current.addresses, active_link_->GetAddress().remote) > 0) {
    return;
  }
  for (const SocketAddress& address : current.addresses) {
    if (std::ranges::count(previous.addresses, address) == 0) {
      OpenLink(address, current.setup_key,
               std::make_shared<const Certificate>(current.GetCertificate()));
    }
  }
}

void Neighbor::HandleLinkStateChange(Link& link) {
  if (link.IsUp()) {
    prefers_ipv4_ = prefers_ipv4_.value_or(IsIpv4(link));
    RecordAddressRtt(link);
    table_.used_hellos_.AddHello(link.GetId(), link.GetPeerSetupKey());
    failed_connect_count_ = 0;
    next_connect_time_ = kDistantPast;
  }
  SelectActiveLink();
  notification_timer_.ArmAt(runtime_.GetNow());
}

void Neighbor::SelectActiveLink() {
  if (IsUp() || links_.empty()) {
    return;
  }
  const auto best = std::ranges::max_element(links_, {}, [&](const auto& link) {
    return std::tuple(link->IsUp(), !link->IsUnknownAtPeer(), !link->IsDown(),
                      !link->IsAwaitingPeer(), link.get() == active_link_);
  });
  SetActiveLink(best->get());
}

void Neighbor::SetActiveLink(Link* link) {
  if (link != active_link_) {
    if (link != nullptr && active_link_ != nullptr) {
      HandleLinkSwitch(*link);
    }
    active_link_ = link;
    notification_timer_.ArmAt(runtime_.GetNow());
    WakePriorities();
  }
}

// After a simultaneous open, both sides settle on the lower ID.
bool Neighbor::IsBetterLink(const Link& link) const {
  if (CarriesData(link) != CarriesData(*active_link_)) {
    return CarriesData(link);
  }
  // Of two processes with one identity, the later one needs the answers to become ready.
  if (link.GetPeerSetupKey() != active_link_->GetPeerSetupKey() &&
      link.GetAddress().remote != active_link_->GetAddress().remote &&
      runtime_.GetNow() < std::max(link.GetCreationTime(), active_link_->GetCreationTime()) +
                              kNewProcessPriorityTime) {
    return link.GetCreationTime() > active_link_->GetCreationTime();
  }
  if (IsIpv4(link) != IsIpv4(*active_link_)) {
    return CarriesData(link) && IsIpv4(link) == prefers_ipv4_;
  }
  return HasFasterPath(link, *active_link_) ||
         (!HasFasterPath(*active_link_, link) && link.GetId() < active_link_->GetId());
}

void Neighbor::HandleLinkSwitch(const Link& next) {
  if (next.GetAddress().remote != active_link_->GetAddress().remote && !next.IsAwaitingPeer()) {
    for (const Bytes& payload : active_link_->TakeFirstFlight()) {
      payload_queue_.Push(PayloadKind::kCircuit, payload);
    }
  }
}

void Neighbor::NotifyObserver() {
  if (IsUp() && announced_link_ != active_link_->GetId()) {
    announced_link_ = active_link_->GetId();
    table_.observer_->HandleLinkUp(id_);
  } else if (announced_link_ && std::ranges::none_of(links_, &Link::IsUp)) {
    announced_link_.reset();
    table_.observer_->HandleLinkDown(id_);
  }
}

void Neighbor::SetKeepalive(std::optional<Duration> interval) {
  keepalive_interval_ = interval;
  if (interval) {
    keepalive_timer_.ArmNoLaterThan(runtime_.GetNow() +
                                    runtime_.GetRandom().DrawInterval(*interval, 0.25));
  } else {
    keepalive_timer_.Cancel();
  }
}

void Neighbor::HandleKeepaliveTimer() {
  const Instant now = runtime_.GetNow();
  const Duration interval =
      runtime_.GetRandom().DrawInterval(keepalive_interval_.value_or(kLinkIdleTimeout), 0.25);
  if (!IsUp()) {
    ReconnectIfDue();
    keepalive_timer_.ArmAt(std::max(next_connect_time_, now + kReconnectInterval));
  } else if (const Instant due_time = active_link_->GetLastReceiveTime() + interval;
             due_time > now) {
    keepalive_timer_.ArmAt(due_time);
  } else {
    active_link_->SendProbe();
    keepalive_timer_.ArmCoarselyAfter(std::min<Duration>(interval, 3s));
  }
}

void Neighbor::AbandonHandshakes() {
  for (size_t index = links_.size(); index-- > 0;) {
    if (links_[index]->IsAwaitingPeer()) {
      RemoveLink(*links_[index]);
    }
  }
}

bool Neighbor::RemoveExpiredLinks() {
  for (size_t index = links_.size(); index-- > 0;) {
    const Link& link = *links_[index];
    if (runtime_.GetNow() - link.GetLastReceiveTime() > kLinkIdleTimeout ||
        !table_.handshakes_.IsStillAuthorized(*link.GetPeerCertificate())) {
      RemoveLink(link);
    }
  }
  return links_.empty() && !keepalive_interval_ && !announced_link_;
}

}  // namespace vantage
