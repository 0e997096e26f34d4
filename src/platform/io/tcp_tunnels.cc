#include "io/tcp_tunnels.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/socket.h"
#include "io/socket_address.h"
#include "io/tcp_control.h"

namespace vantage {
namespace {

// For the greeting, then for a member's proof, and then between two proofs.
constexpr Duration kGreetingTimeout = 4s;
constexpr Duration kProofTimeout = 20s;
constexpr Duration kMemberTimeout = 3min;
// The link's probes take the other lane, so they do not show that a firewall has dropped this one.
constexpr Duration kBulkStallTimeout = 3s;
constexpr Duration kExpiryInterval = 1s;
// About 0.1 ms of work for each connection and turn.
constexpr size_t kReadSize = 64 << 10;
// Data waits in the scheduler while a lane is full, so this is for a link's own packets.
constexpr size_t kMaxBacklog = 64 << 10;
constexpr size_t kMaxUnconfirmedBacklog = 32 << 10;
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 50ms;

constexpr size_t GetIndex(Lane lane) { return static_cast<size_t>(lane); }

}  // namespace

TcpTunnels::TcpTunnels(EventLoop& loop, MeshSocket::Receiver receiver)
    : loop_(loop), receiver_(std::move(receiver)) {}

Result<> TcpTunnels::Listen(const SocketAddress& address, size_t max_tunnel_count) {
  max_tunnel_count_ = max_tunnel_count;
  return ListenWideAreaTcp(address).map([this](Descriptor socket) {
    // The segment size is announced before a connection is accepted.
    SetTunnelOptions(socket.Get());
    acceptor_.emplace(loop_, std::move(socket),
                      [this](Descriptor connection) { AcceptConnection(std::move(connection)); });
  });
}

TunnelId TcpTunnels::AddTunnel(Tunnel tunnel) {
  const Instant now = loop_.GetRuntime().GetNow();
  tunnel.expiry = now + kGreetingTimeout;
  expiry_timer_.ArmNoLaterThan(now + kExpiryInterval);
  do {
    ++last_id_;
  } while (last_id_ == 0 || tunnels_.contains(last_id_));
  tunnels_.emplace(last_id_, std::move(tunnel));
  return last_id_;
}

TcpTunnels::Connection& TcpTunnels::AddConnection(TunnelId id, Lane lane, Descriptor socket) {
  if (!SetTunnelOptions(socket.Get()) && !std::exchange(has_warned_, true)) {
    spdlog::warn("net.ipv4.tcp_allowed_congestion_control lacks bbr, so loss slows links over TCP");
  }
  auto& connection = tunnels_.at(id).connections[GetIndex(lane)];
  connection = std::make_unique<Connection>(id, lane);
  connection->socket.emplace(loop_, std::move(socket),
                             [this, pointer = connection.get()] { ReadFrames(*pointer); });
  return *connection;
}

TcpTunnels::Connection* TcpTunnels::FindConnection(TunnelId id, Lane lane) const {
  const auto entry = tunnels_.find(id);
  return entry != tunnels_.end() ? entry->second.connections[GetIndex(lane)].get() : nullptr;
}

TunnelId TcpTunnels::OpenTunnel(const SocketAddress& address) {
  TunnelKey key{};
  loop_.GetRuntime().GetRandom().Fill(key);
  const TunnelId id = AddTunnel({.remote = address, .is_dialled = true, .key = key});
  for (const Lane lane : {Lane::kInteractive, Lane::kBulk}) {
    Result<Descriptor> socket = ConnectWideAreaTcp(address);
    if (!socket) {
      CloseTunnel(id);
      return 0;
    }
    Connection& connection = AddConnection(id, lane, std::move(*socket));
    connection.socket->SetLane(lane);
    SendFrame(connection, EncodeTunnelGreeting({.lane = lane, .key = key}));
  }
  return id;
}

void TcpTunnels::AcceptConnection(Descriptor socket) {
  if (!unconfirmed_.empty() &&
      (unconfirmed_.size() >= kMaxUnconfirmedCount || tunnels_.size() >= max_tunnel_count_)) {
    CloseTunnel(*unconfirmed_.begin());
  }
  const std::optional<SocketAddress> remote = GetPeerAddress(socket.Get());
  if (remote && tunnels_.size() < max_tunnel_count_) {
    const TunnelId id = AddTunnel({.remote = *remote});
    unconfirmed_.insert(id);
    AddConnection(id, Lane::kInteractive, std::move(socket));
  }
}

void TcpTunnels::ReadFrames(Connection& connection) {
  input_buffer_.resize(kReadSize);
  std::optional<MutableByteView> input = connection.socket->ReadInput(input_buffer_);
  while (input) {
    const Result<MutableByteView> payload = TakeTunnelFrame(*input);
    if (payload && payload->empty()) {
      connection.socket->KeepInput(*input);
      return;
    }
    const bool is_greeting = !connection.has_greeted;
    if (!payload || (is_greeting && !HandleGreeting(connection, *payload))) {
      break;
    }
    const TunnelId id = connection.tunnel;
    Tunnel& tunnel = tunnels_.at(id);
    tunnel.input_size += payload->size();
    if (tunnel.input_size > kMaxUnconfirmedInputSize && unconfirmed_.contains(id)) {
      break;
    }
    if (!is_greeting) {
      receiver_(loop_.GetRuntime().GetNow(), {.remote = tunnel.remote, .tunnel = id}, *payload);
    } else if (tunnel.is_dialled && connection.lane == Lane::kInteractive) {
      handler_->HandleTunnelReady(id);
    }
    if (!tunnels_.contains(id)) {
      return;
    }
  }
  FailTunnel(connection.tunnel);
}

bool TcpTunnels::HandleGreeting(Connection& connection, ByteView payload) {
  const std::optional<TunnelGreeting> greeting = ParseTunnelGreeting(payload);
  const TunnelId arrival_id = connection.tunnel;
  Tunnel& arrival = tunnels_.at(arrival_id);
  if (!greeting || greeting->is_reply != arrival.is_dialled) {
    return false;
  }
  connection.has_greeted = true;
  if (arrival.is_dialled) {
    arrival.expiry = connection.lane == Lane::kInteractive ? kDistantFuture : arrival.expiry;
    return greeting->key == arrival.key && greeting->lane == connection.lane;
  }
  // The connection has arrived as a tunnel of its own, and may now join that of its other lane.
  const TunnelId id = keys_.try_emplace(greeting->key, arrival_id).first->second;
  if (id != arrival_id && FindConnection(id, greeting->lane) != nullptr) {
    return false;
  }
  Tunnel& tunnel = tunnels_.at(id);
  tunnel.connections[GetIndex(greeting->lane)] = std::exchange(arrival.connections[0], nullptr);
  connection.tunnel = id;
  connection.lane = greeting->lane;
  connection.socket->SetLane(greeting->lane);
  if (id == arrival_id) {
    tunnel.key = greeting->key;
    tunnel.expiry = loop_.GetRuntime().GetNow() + kProofTimeout;
  } else {
    CloseTunnel(arrival_id);
  }
  SendFrame(connection,
            EncodeTunnelGreeting({.is_reply = true, .lane = greeting->lane, .key = greeting->key}));
  return true;
}

void TcpTunnels::ConfirmMember(TunnelId id) {
  if (const auto entry = tunnels_.find(id); entry != tunnels_.end() && !entry->second.is_dialled) {
    entry->second.expiry = loop_.GetRuntime().GetNow() + kMemberTimeout;
    unconfirmed_.erase(id);
  }
}

// Asking again costs no system call, and is rarer the slower the lane is.
std::optional<Instant> TcpTunnels::GetBlockedUntil(TunnelId id, Lane lane) const {
  const Instant now = loop_.GetRuntime().GetNow();
  const Connection* connection = FindConnection(id, lane);
  if (connection == nullptr) {
    return lane == Lane::kBulk ? std::optional(now + kMaxPollInterval) : std::nullopt;
  }
  const std::optional<Instant> block_time = connection->socket->GetBlockTime();
  if (!block_time) {
    return std::nullopt;
  }
  return now + std::clamp((now - *block_time) / (lane == Lane::kBulk ? 2 : 16), kMinPollInterval,
                          kMaxPollInterval);
}

void TcpTunnels::SendDatagram(TunnelId id, Lane lane, ByteView datagram) {
  if (Connection* connection = FindConnection(id, lane)) {
    SendFrame(*connection, datagram);
  }
}

void TcpTunnels::SendFrame(Connection& connection, ByteView payload) {
  if (connection.socket->SendFrame(payload, unconfirmed_.contains(connection.tunnel)
                                                ? kMaxUnconfirmedBacklog
                                                : kMaxBacklog)) {
    unflushed_.emplace_back(connection.tunnel, connection.lane);
  }
}

void TcpTunnels::Flush() {
  for (const auto& [id, lane] : unflushed_) {
    if (Connection* connection = FindConnection(id, lane)) {
      connection->socket->Flush();
    }
  }
  unflushed_.clear();
}

void TcpTunnels::CloseTunnel(TunnelId id) {
  if (const auto entry = tunnels_.extract(id); entry && entry.mapped().key) {
    keys_.erase(*entry.mapped().key);
  }
  unconfirmed_.erase(id);
}

void TcpTunnels::FailTunnel(TunnelId id) {
  const bool is_dialled = tunnels_.at(id).is_dialled;
  CloseTunnel(id);
  if (is_dialled) {
    handler_->HandleTunnelClosed(id);
  }
}

void TcpTunnels::RemoveExpiredTunnels() {
  const Instant now = loop_.GetRuntime().GetNow();
  std::vector<TunnelId> expired;
  for (const auto& [id, tunnel] : tunnels_) {
    const Connection* bulk = tunnel.connections[GetIndex(Lane::kBulk)].get();
    const std::optional<Instant> block_time =
        bulk != nullptr ? bulk->socket->GetBlockTime() : std::nullopt;
    if (now >= tunnel.expiry || (block_time && now >= *block_time + kBulkStallTimeout)) {
      expired.push_back(id);
    }
  }
  std::ranges::for_each(expired, [this](TunnelId id) { FailTunnel(id); });
  if (!tunnels_.empty()) {
    expiry_timer_.ArmAfter(kExpiryInterval);
  }
}

}  // namespace vantage
