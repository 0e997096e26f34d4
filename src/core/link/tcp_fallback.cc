#include "link/tcp_fallback.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "link/port_fallback.h"
#include "wire/link_packet.h"

namespace vantage {
namespace {

constexpr uint16_t kHttpsPort = 443;
constexpr size_t kMaxPeerCount = 4096;
// Longer than an idle link lives.
constexpr Duration kPeerIdleTimeout = 90s;
// A setup request that is repeated after this long without any answer starts a dial.
constexpr Duration kRequestTimeout = 400ms;
constexpr Duration kMinDialBackoff = 500ms;
constexpr Duration kMaxDialBackoff = 8s;
// An office that takes TCP is dialled again after this part of its silence, within those limits.
constexpr int kSilencePerDialBackoff = 16;
// A hello, and the packets of a small request.
constexpr size_t kMaxRecentCount = 8;
// Of a link that carries a route or a standby.
constexpr Duration kActiveTime = 8s;
// From the first unanswered probe. One retransmission timeout takes less.
constexpr Duration kMaxTunnelSilence = 700ms;
constexpr Duration kLingerDuration = 2s;
constexpr Duration kEchoInterval = 1s;
constexpr int kReturnEchoCount = 3;
// A firewall may pass echoes and nothing else.
constexpr int kMaxEchoOnlyCount = 2;
// If UDP fails again this soon after a return, the next return waits twice as long.
constexpr Duration kRelapseTime = 30s;
constexpr Duration kMinReturnDelay = 4s;
constexpr Duration kMaxReturnDelay = 5min;

bool IsSetupRequest(ByteView datagram) {
  const std::optional<SetupDatagram> setup = ParseSetupDatagram(datagram);
  return setup &&
         (setup->type == SetupType::kHello || setup->type == SetupType::kRecordQuery ||
          setup->type == SetupType::kJoinRequest || setup->type == SetupType::kRenewalRequest);
}

bool IsEchoReply(ByteView datagram, uint64_t nonce) {
  const std::optional<SetupDatagram> setup = ParseSetupDatagram(datagram);
  return setup && setup->type == SetupType::kEchoReply &&
         ByteReader(setup->body).ReadU64() == nonce;
}

}  // namespace

std::vector<uint16_t> GuessTcpPorts(const SocketAddress& seed, std::set<uint16_t> known_ports) {
  known_ports.insert({seed.port, kHttpsPort});
  known_ports.erase(0);
  return {known_ports.begin(), known_ports.end()};
}

TcpFallback::TcpFallback(Runtime& runtime, DatagramSink& udp, TunnelSockets& tunnels,
                         PortLookup list_ports)
    : runtime_(runtime), udp_(udp), tunnels_(tunnels), list_ports_(std::move(list_ports)) {}

TcpFallback::Peer* TcpFallback::AcquirePeer(const SocketAddress& remote) {
  if (const auto entry = peers_.find(remote); entry != peers_.end()) {
    return &entry->second;
  }
  if (!IsDialling() || peers_.size() == kMaxPeerCount) {
    return nullptr;
  }
  const Instant now = runtime_.GetNow();
  cleanup_timer_.ArmNoLaterThan(now + kPeerIdleTimeout);
  return &peers_.emplace(remote, Peer{runtime_.GetRandom()(), now}).first->second;
}

TunnelId TcpFallback::FindTunnel(const AddressPair& address) const {
  if (!IsDialling()) {
    return address.tunnel;
  }
  const auto entry = owners_.empty() ? peers_.end() : peers_.find(address.remote);
  return entry != peers_.end() ? entry->second.tunnel : 0;
}

void TcpFallback::SendOnLane(const AddressPair& address, size_t size, Lane lane) {
  const ByteView datagram = GetBuffer().first(size);
  const bool is_request = IsDialling() && !IsLinkPacket(datagram) && IsSetupRequest(datagram);
  if (is_request) {
    AcquirePeer(address.remote);
  }
  const auto entry = peers_.find(address.remote);
  if (entry != peers_.end() && (is_request || !entry->second.candidates.empty()) &&
      lane == Lane::kInteractive) {
    std::deque<Bytes>& recent = entry->second.recent_datagrams;
    recent.push_back(CopyBytes(datagram));
    if (recent.size() > kMaxRecentCount) {
      recent.pop_front();
    }
  }
  const TunnelId tunnel = FindTunnel(address);
  if (tunnel != 0) {
    tunnels_.SendDatagram(tunnel, lane, datagram);
  } else {
    udp_.SendDatagram(address, size);
  }
  CountDatagram(datagram, /*is_outbound=*/true, tunnel != 0);
  if (entry != peers_.end()) {
    FollowUpSend(address.remote, entry->second);
  }
  if (is_request) {
    HandleSetupRequest(address.remote);
  }
}

// Outside a trial, a tunnel belongs to an office whose UDP was blocked, and says nothing.
void TcpFallback::CountDatagram(ByteView datagram, bool is_outbound, bool is_tcp) {
  if (IsDialling() && (!is_tcp || throttle_.PrefersTcp())) {
    throttle_.AddDatagram(runtime_.GetNow(), datagram, is_outbound, is_tcp);
  }
}

// Only the node's own datagrams cause tests, so an idle peer has few.
void TcpFallback::FollowUpSend(const SocketAddress& remote, Peer& peer) {
  const Instant now = runtime_.GetNow();
  peer.last_send_time = now;
  if (peer.previous_tunnel != 0 && now >= peer.previous_tunnel_expiry) {
    CloseTunnel(std::exchange(peer.previous_tunnel, 0));
  }
  // Over UDP, each datagram would reach a peer that has recovered.
  if (peer.accepts_tcp && peer.silence_time != kDistantFuture && now >= peer.next_dial_time) {
    TestTransports(remote, peer);
  }
  if (peer.tunnel == 0) {
    if (throttle_.PrefersTcp()) {
      DialTunnels(remote, peer);
    }
  } else if (!peer.is_blocked) {
    // UDP may have been blocked since it was throttled, so the return waits for echoes too.
    peer.is_blocked = !throttle_.PrefersTcp();
    peer.next_echo_time = now;
  } else if (now >= peer.next_echo_time) {
    peer.next_echo_time = now + kEchoInterval;
    peer.echo_count = 0;
    SendEchoRequest(remote, peer);
  }
}

void TcpFallback::HandleSetupRequest(const SocketAddress& remote) {
  Peer* peer = AcquirePeer(remote);
  if (peer == nullptr) {
    return;
  }
  const Instant now = runtime_.GetNow();
  const bool is_first = peer->request_time == kDistantFuture;
  peer->request_time = std::min(peer->request_time, now);
  // UDP that is blocked to one office is probably blocked to all.
  const auto is_blocked = [&](const SocketAddress& owner) {
    return peers_.at(owner).tunnel != 0 && peers_.at(owner).is_blocked;
  };
  if (now >= peer->request_time + kRequestTimeout ||
      (is_first && peer->tunnel == 0 &&
       std::ranges::any_of(owners_ | std::views::values, is_blocked))) {
    HandleSilence(remote);
  }
}

void TcpFallback::HandleSilence(const SocketAddress& remote) {
  if (Peer* peer = AcquirePeer(remote)) {
    peer->silence_time = std::min(peer->silence_time, runtime_.GetNow());
    TestTransports(remote, *peer);
  }
}

// TCP is used only if it is ready before UDP answers, and before a tunnel in use does.
void TcpFallback::TestTransports(const SocketAddress& remote, Peer& peer) {
  const bool was_dialling = !peer.candidates.empty();
  DialTunnels(remote, peer);
  if (!peer.candidates.empty() && peer.tunnel == 0) {
    peer.is_blocked = true;
    for (int count = was_dialling ? 1 : 2; count > 0; --count) {
      SendEchoRequest(remote, peer);
    }
  }
}

void TcpFallback::HandleUdpLosses(const SocketAddress& remote, size_t count, Bandwidth bandwidth) {
  AcquirePeer(remote);
  throttle_.AddLosses(count, bandwidth);
}

bool TcpFallback::HandleDatagram(AddressPair& address, ByteView datagram) {
  if (const auto owner = owners_.find(address.tunnel); owner != owners_.end()) {
    address.remote = owner->second;
  }
  CountDatagram(datagram, /*is_outbound=*/false, address.tunnel != 0);
  const auto entry = peers_.find(address.remote);
  if (entry == peers_.end()) {
    return false;
  }
  Peer& peer = entry->second;
  peer.request_time = kDistantFuture;
  if (address.tunnel != 0) {
    // A working bulk lane does not show that the other one works.
    if (address.tunnel == peer.tunnel && !IsBulkPacket(datagram)) {
      HandleTunnelAnswer(peer);
    }
  } else if (!IsLinkPacket(datagram) && IsEchoReply(datagram, peer.nonce)) {
    HandleEchoReply(address.remote, peer);
    return true;
  } else {
    peer.echo_only_count = 0;
    peer.udp_receive_time = runtime_.GetNow();
    peer.silence_time = peer.tunnel == 0 ? kDistantFuture : peer.silence_time;
    if (peer.candidates.empty()) {
      peer.recent_datagrams.clear();
    }
  }
  return false;
}

// After a long silence the kernel resends the tunnel's old data first, from a window of one
// segment. A new tunnel is faster, so its dial goes on.
void TcpFallback::HandleTunnelAnswer(Peer& peer) {
  if (peer.silence_time < runtime_.GetNow() - kMaxTunnelSilence) {
    peer.is_tunnel_stale = true;
    peer.silence_time = kDistantFuture;
  }
  if (!peer.is_tunnel_stale || peer.candidates.empty()) {
    CancelDialling(peer);
  }
}

void TcpFallback::HandleEchoReply(const SocketAddress& remote, Peer& peer) {
  const Instant now = runtime_.GetNow();
  if (!peer.is_blocked || (peer.tunnel == 0 && peer.echo_only_count == kMaxEchoOnlyCount)) {
    return;
  }
  if (peer.tunnel == 0) {
    ++peer.echo_only_count;
    peer.is_blocked = false;
    if (!throttle_.PrefersTcp()) {
      CancelDialling(peer);
    }
  } else if (++peer.echo_count < kReturnEchoCount) {
    peer.next_echo_time = now + kEchoInterval;
    SendEchoRequest(remote, peer);
  } else if (throttle_.PrefersTcp()) {
    peer.is_blocked = false;
  } else {
    peer.return_time = now;
    ReturnToUdp(peer);
  }
}

void TcpFallback::DialTunnels(const SocketAddress& remote, Peer& peer) {
  const Instant now = runtime_.GetNow();
  if (now < peer.next_dial_time) {
    return;
  }
  // A new attempt sends its SYN sooner than the kernel would repeat one. The last attempt stays,
  // because it may be about to succeed.
  const auto [ports, is_announced] = list_ports_(remote);
  peer.accepts_tcp = peer.accepts_tcp || is_announced;
  while (peer.candidates.size() > ports.size()) {
    CloseTunnel(peer.candidates.front());
    peer.candidates.erase(peer.candidates.begin());
  }
  for (const uint16_t port : ports) {
    if (const TunnelId tunnel = tunnels_.OpenTunnel({remote.ip, port})) {
      peer.candidates.push_back(tunnel);
      owners_.emplace(tunnel, remote);
    }
  }
  peer.dial_backoff = std::clamp(peer.accepts_tcp && peer.silence_time <= now
                                     ? (now - peer.silence_time) / kSilencePerDialBackoff
                                     : 2 * peer.dial_backoff,
                                 kMinDialBackoff, kMaxDialBackoff);
  peer.next_dial_time = now + runtime_.GetRandom().DrawInterval(peer.dial_backoff, 0.2);
}

void TcpFallback::HandleTunnelReady(TunnelId tunnel) {
  Peer& peer = peers_.at(owners_.at(tunnel));
  const Instant now = runtime_.GetNow();
  if (peer.is_tunnel_stale) {
    RetireTunnel(peer);
  } else if (peer.tunnel != 0) {
    CloseTunnel(peer.tunnel);
  } else if (peer.is_blocked) {
    if (peer.silence_time != kDistantFuture) {
      TestOtherPeers(peer);
    }
    peer.return_delay = now < peer.return_time + kRelapseTime
                            ? std::clamp(2 * peer.return_delay, kMinReturnDelay, kMaxReturnDelay)
                            : Duration();
    peer.next_echo_time = now + peer.return_delay;
    peer.echo_count = 0;
  }
  peer.tunnel = tunnel;
  peer.accepts_tcp = true;
  peer.request_time = kDistantFuture;
  std::erase(peer.candidates, tunnel);
  for (const Bytes& datagram : peer.recent_datagrams) {
    tunnels_.SendDatagram(tunnel, Lane::kInteractive, datagram);
  }
  CancelDialling(peer);
}

// UDP that is blocked to one office is probably blocked to all that have been silent for as long. A
// failover needs the others at once.
void TcpFallback::TestOtherPeers(const Peer& blocked) {
  for (auto& [remote, peer] : peers_) {
    if (&peer != &blocked && peer.tunnel == 0 && peer.udp_receive_time < blocked.silence_time &&
        runtime_.GetNow() < peer.last_send_time + kActiveTime) {
      TestTransports(remote, peer);
    }
  }
}

void TcpFallback::HandleTunnelClosed(TunnelId tunnel) {
  Peer& peer = peers_.at(owners_.extract(tunnel).mapped());
  std::erase(peer.candidates, tunnel);
  if (peer.tunnel == tunnel) {
    peer.tunnel = 0;
    peer.silence_time = std::min(peer.silence_time, runtime_.GetNow());
  }
  peer.is_blocked = peer.is_blocked && (peer.tunnel != 0 || !peer.candidates.empty());
}

void TcpFallback::CancelDialling(Peer& peer) {
  for (const TunnelId tunnel : std::exchange(peer.candidates, {})) {
    CloseTunnel(tunnel);
  }
  peer.recent_datagrams.clear();
  peer.dial_backoff = {};
  peer.is_tunnel_stale = false;
  peer.silence_time = kDistantFuture;
}

void TcpFallback::ReturnToUdp(Peer& peer) {
  CancelDialling(peer);
  RetireTunnel(peer);
  peer.is_blocked = false;
}

void TcpFallback::RetireTunnel(Peer& peer) {
  CloseTunnel(std::exchange(peer.previous_tunnel, std::exchange(peer.tunnel, 0)));
  peer.previous_tunnel_expiry = runtime_.GetNow() + kLingerDuration;
}

void TcpFallback::CloseTunnel(TunnelId tunnel) {
  tunnels_.CloseTunnel(tunnel);
  owners_.erase(tunnel);
}

void TcpFallback::SendEchoRequest(const SocketAddress& remote, const Peer& peer) {
  vantage::SendEchoRequest(udp_, remote, peer.nonce);
}

void TcpFallback::Flush() {
  udp_.Flush();
  tunnels_.Flush();
}

void TcpFallback::RemoveIdlePeers() {
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    if (runtime_.GetNow() - entry->second.last_send_time >= kPeerIdleTimeout) {
      CancelDialling(entry->second);
      CloseTunnel(entry->second.tunnel);
      CloseTunnel(entry->second.previous_tunnel);
      entry = peers_.erase(entry);
    } else {
      ++entry;
    }
  }
  cleanup_timer_.ArmAt(peers_.empty() ? kDistantFuture : runtime_.GetNow() + kPeerIdleTimeout);
}

}  // namespace vantage
