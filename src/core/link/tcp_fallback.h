#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "base/address_hash.h"
#include "base/datagram_sink.h"
#include "base/timer.h"
#include "base/tunnel_sockets.h"
#include "link/throttle_detector.h"

namespace vantage {

struct TcpPorts {
  std::vector<uint16_t> ports;
  // The office's record names one of `ports`. Otherwise they are guesses.
  bool is_announced = false;
};

// Returns the ports to try at a seed: those of `known_ports` that are not 0, its UDP port, and 443.
std::vector<uint16_t> GuessTcpPorts(const SocketAddress& seed, std::set<uint16_t> known_ports);

// Sends a home's datagrams to an office through a TCP tunnel while UDP is blocked or throttled.
//
// The home goes on using the office's UDP address, and the office sees the link move to the
// tunnel's. So handshakes, enrolment, encryption and routing are the same on both transports.
// See journal/tcp_links.md.
class TcpFallback final : public DatagramSink, public TunnelHandler {
 public:
  // Returns the TCP ports to try for the office that has the UDP address `remote`.
  using PortLookup = std::function<TcpPorts(const SocketAddress& remote)>;

  // An office passes no `list_ports`. It only answers on the tunnels that it has accepted.
  TcpFallback(Runtime& runtime, DatagramSink& udp, TunnelSockets& tunnels, PortLookup list_ports);

  // Call for each datagram of both transports. Gives one from a dialled tunnel the office's UDP
  // address. Returns true if the datagram is for this object only.
  bool HandleDatagram(AddressPair& address, ByteView datagram);
  void HandleTunnelReady(TunnelId tunnel) override;
  void HandleTunnelClosed(TunnelId tunnel) override;

  MutableByteView GetBuffer() override { return udp_.GetBuffer(); }
  void SendDatagram(const AddressPair& address, size_t size) override {
    SendOnLane(address, size, Lane::kInteractive);
  }
  // A node that dials inspects its datagrams.
  void SendRun(const AddressPair& address, const std::shared_ptr<const PacketRun>& run) override {
    if (IsDialling() || address.tunnel != 0) {
      DatagramSink::SendRun(address, run);
    } else {
      udp_.SendRun(address, run);
    }
  }
  void EndGsoBatch() override { udp_.EndGsoBatch(); }
  void FinishBurst() override { udp_.FinishBurst(); }
  void Flush() override;
  Duration GetSendDelay(Instant send_time) const override { return udp_.GetSendDelay(send_time); }
  TcpFallback* GetTcpFallback() override { return this; }

  // The rest is for links.
  bool IsDialling() const { return list_ports_ != nullptr; }
  // Returns the tunnel that datagrams to `address` take, or 0.
  TunnelId FindTunnel(const AddressPair& address) const;
  TunnelSockets& GetTunnels() { return tunnels_; }
  void SendOnLane(const AddressPair& address, size_t size, Lane lane);
  // Probes to the office at `remote` are unanswered.
  void HandleSilence(const SocketAddress& remote);
  // See ThrottleDetector.
  void HandleUdpLosses(const SocketAddress& remote, size_t count, Bandwidth bandwidth);

 private:
  struct Peer {
    // Random, so that only a host on the path can answer an echo request.
    uint64_t nonce = 0;
    Instant last_send_time;
    Instant udp_receive_time = kDistantPast;
    TunnelId tunnel = 0;
    // Otherwise a `tunnel` is in use because of `throttle_`.
    bool is_blocked = false;
    // `tunnel` has answered after a long silence, and serves until a candidate is ready.
    bool is_tunnel_stale = false;
    // After a move to UDP or to another tunnel, it delivers what was on its way.
    TunnelId previous_tunnel = 0;
    Instant previous_tunnel_expiry;
    // Of the first setup request since a datagram arrived.
    Instant request_time = kDistantFuture;

    // Tunnels that are being dialled. The first to be ready is used.
    std::vector<TunnelId> candidates;
    // The latest datagrams since dialling began, which are repeated on the new tunnel.
    std::deque<Bytes> recent_datagrams;
    Instant next_dial_time = kDistantPast;
    Duration dial_backoff{};
    // The office has announced a port, or a tunnel has been ready.
    bool accepts_tcp = false;
    // Since when the peer is known not to answer.
    Instant silence_time = kDistantFuture;
    // Dials that an echo reply has ended since any other datagram arrived by UDP.
    int echo_only_count = 0;

    // While `is_blocked`: the test of UDP, and the round trips that it has passed.
    Instant next_echo_time = kDistantPast;
    int echo_count = 0;
    Instant return_time = kDistantPast;
    Duration return_delay{};
  };

  // Returns null if the table is full.
  Peer* AcquirePeer(const SocketAddress& remote);
  void HandleSetupRequest(const SocketAddress& remote);
  void CountDatagram(ByteView datagram, bool is_outbound, bool is_tcp);
  void HandleTunnelAnswer(Peer& peer);
  void HandleEchoReply(const SocketAddress& remote, Peer& peer);
  void FollowUpSend(const SocketAddress& remote, Peer& peer);
  void TestTransports(const SocketAddress& remote, Peer& peer);
  void TestOtherPeers(const Peer& blocked);
  void DialTunnels(const SocketAddress& remote, Peer& peer);
  void CancelDialling(Peer& peer);
  void ReturnToUdp(Peer& peer);
  void RetireTunnel(Peer& peer);
  void CloseTunnel(TunnelId tunnel);
  void SendEchoRequest(const SocketAddress& remote, const Peer& peer);
  void RemoveIdlePeers();

  Runtime& runtime_;
  DatagramSink& udp_;
  TunnelSockets& tunnels_;
  PortLookup list_ports_;
  // A policer limits the sum of the home's traffic, which failovers move between peers.
  ThrottleDetector throttle_{runtime_.GetNow()};
  std::unordered_map<SocketAddress, Peer, AddressHash> peers_;
  // The peer of each dialled tunnel.
  std::map<TunnelId, SocketAddress> owners_;
  Timer cleanup_timer_{runtime_, [this] { RemoveIdlePeers(); }};
};

}  // namespace vantage
