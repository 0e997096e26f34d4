// The parts of a Link that concern TCP. See journal/tcp_links.md.

#include <memory>

#include "link/link.h"
#include "link/tcp_fallback.h"

namespace vantage {
namespace {

// Linux's lowest retransmission timeout, which a lost segment without successors waits for.
constexpr Duration kMinTcpTimeout = 200ms;

}  // namespace

bool Link::CanDialTcp() const {
  return context_.tcp != nullptr && context_.tcp->IsDialling() &&
         peer_certificate_->role == Role::kOffice;
}

Duration Link::GetRetransmissionDelay() const {
  return tunnel_ != 0 ? kMinTcpTimeout + path_.GetRtt().GetSmoothed() : Duration();
}

// TCP delivers late what UDP would lose, so a circuit's samples include each outage of its route.
// The first timeout only starts probes.
std::optional<Duration> Link::GetMaxTimeoutExcess(bool is_repeated) const {
  if (tunnel_ == 0 && !has_lost_tunnel_) {
    return std::nullopt;
  }
  return kMinTcpTimeout +
         (is_repeated && tunnel_ != 0 ? path_.GetRtt().GetUpperBound() : Duration());
}

// The link's own samples include each backlog of a lane, and would postpone its first probe by
// seconds.
bool Link::IsTunnelReportOverdue() const {
  return (tunnel_ != 0 || has_lost_tunnel_) && unanswered_since_ != kDistantFuture &&
         context_.runtime.GetNow() - std::max(unanswered_since_, last_receive_time_) >
             (2 * path_.GetBaseRtt()) + kMinTcpTimeout + GetLimits().liveness_margin;
}

void Link::UpdateTransport() {
  const TunnelId tunnel = context_.tcp != nullptr ? context_.tcp->FindTunnel(address_) : 0;
  if ((std::exchange(tunnel_, tunnel) != 0) != (tunnel != 0)) {
    const uint64_t sequence = path_.GetNextSequence();
    std::destroy_at(&path_);
    std::construct_at(&path_, context_, id_, sequence, /*is_tcp=*/tunnel != 0);
    jitter_probe_count_ = 0;
    has_lost_tunnel_ = tunnel == 0;
  }
}

// TCP's own congestion control sets the rate. Data that a lane cannot send soon stays in its
// session, where a failover can move it without a duplicate. Behind a silent peer, requests must
// leave and time out, so that their circuits fail over.
Instant Link::GetTunnelReleaseTime(Priority priority) {
  const std::optional<Instant> retry_time = context_.tcp->GetTunnels().GetBlockedUntil(
      tunnel_, IsPaced(priority) ? Lane::kBulk : Lane::kInteractive);
  if (!retry_time || (!IsPaced(priority) && IsPeerSilent())) {
    return context_.runtime.GetNow();
  }
  path_.HandleFullTunnel();
  return *retry_time;
}

// Such a request would arrive long after its retransmission, and ahead of current packets.
bool Link::IsDroppedAtTunnel(Priority priority) const {
  return tunnel_ != 0 && !IsPaced(priority) &&
         context_.tcp->GetTunnels().GetBlockedUntil(tunnel_, Lane::kInteractive).has_value();
}

// What a home has measured of its uplink may be a policer's limit on UDP alone.
size_t Link::TransmitPacket(Priority priority, PayloadKind kind, size_t size) {
  if (tunnel_ == 0) {
    return context_.SendDatagram(address_, GetAccountingPriority(priority), size);
  }
  const bool is_bulk = IsPaced(priority) || kind == PayloadKind::kCircuitBulk;
  context_.tcp->SendOnLane(address_, size, is_bulk ? Lane::kBulk : Lane::kInteractive);
  return context_.CountDatagram(address_, GetAccountingPriority(priority), size,
                                /*is_shaped=*/!context_.tcp->IsDialling());
}

void Link::ReportUdpLosses() {
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    if (const size_t count = path_.TakeUnqueuedLossCount(direction); count > 0 && CanDialTcp()) {
      context_.tcp->HandleUdpLosses(address_.remote, count,
                                    path_.GetBottleneckBandwidth(direction));
    }
  }
}

}  // namespace vantage
