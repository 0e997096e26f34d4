#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/tunnel_sockets.h"
#include "io/acceptor.h"
#include "io/mesh_socket.h"
#include "io/tunnel_connection.h"
#include "wire/tunnel_framing.h"

namespace vantage {

// The TCP connections of a node's tunnels, dialled or accepted.
//
// Anyone can connect, so a tunnel is *unconfirmed* until a member has proven itself on it. It then
// has little time and few bytes, and the oldest such tunnel yields to a new connection.
class TcpTunnels final : public TunnelSockets {
 public:
  static constexpr size_t kMaxUnconfirmedCount = 1024;
  static constexpr size_t kMaxUnconfirmedInputSize = 256 << 10;

  TcpTunnels(EventLoop& loop, MeshSocket::Receiver receiver);

  // Needed before OpenTunnel(). `handler` must outlive this object's last callback.
  void SetHandler(TunnelHandler& handler) { handler_ = &handler; }
  // Either unspecified address covers IPv4 and IPv6.
  Result<> Listen(const SocketAddress& address, size_t max_tunnel_count);

  TunnelId OpenTunnel(const SocketAddress& address) override;
  void CloseTunnel(TunnelId id) override;
  void ConfirmMember(TunnelId id) override;
  std::optional<Instant> GetBlockedUntil(TunnelId id, Lane lane) const override;
  void SendDatagram(TunnelId id, Lane lane, ByteView datagram) override;
  void Flush() override;

 private:
  struct Connection {
    // The tunnel and lane change when an accepted connection greets.
    TunnelId tunnel = 0;
    Lane lane = Lane::kInteractive;
    bool has_greeted = false;
    std::optional<TunnelConnection> socket;
  };

  struct Tunnel {
    SocketAddress remote;
    bool is_dialled = false;
    std::optional<TunnelKey> key;
    Instant expiry;
    size_t input_size = 0;
    // By lane.
    std::array<std::unique_ptr<Connection>, 2> connections;
  };

  TunnelId AddTunnel(Tunnel tunnel);
  Connection& AddConnection(TunnelId id, Lane lane, Descriptor socket);
  Connection* FindConnection(TunnelId id, Lane lane) const;
  void AcceptConnection(Descriptor socket);
  void ReadFrames(Connection& connection);
  // Returns false if the greeting is invalid.
  bool HandleGreeting(Connection& connection, ByteView payload);
  void SendFrame(Connection& connection, ByteView payload);
  void FailTunnel(TunnelId id);
  void RemoveExpiredTunnels();

  EventLoop& loop_;
  MeshSocket::Receiver receiver_;
  TunnelHandler* handler_ = nullptr;
  std::optional<Acceptor> acceptor_;
  size_t max_tunnel_count_ = 0;
  TunnelId last_id_ = 0;
  std::map<TunnelId, Tunnel> tunnels_;
  // These two have only accepted tunnels.
  std::map<TunnelKey, TunnelId> keys_;
  std::set<TunnelId> unconfirmed_;
  std::vector<std::pair<TunnelId, Lane>> unflushed_;
  Bytes input_buffer_;
  bool has_warned_ = false;
  Timer expiry_timer_{loop_.GetRuntime(), [this] { RemoveExpiredTunnels(); }};
};

}  // namespace vantage
