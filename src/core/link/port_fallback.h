#pragma once

#include <functional>
#include <map>
#include <memory>
#include <unordered_map>

#include "base/address_hash.h"
#include "base/datagram_sink.h"
#include "base/timer.h"

namespace vantage {

void SendEchoRequest(DatagramSink& sink, const SocketAddress& remote, uint64_t nonce);

// Sends to a peer from another UDP port while only that port gets answers.
//
// A NAT can hold a broken mapping for one pair of ports, and every retry renews it. So while a peer
// is silent, echo requests go to it from a new port. Traffic moves there if those are answered and
// simultaneous ones from the current port are not. It returns once the listening port works again.
class PortFallback final : public DatagramSink {
 public:
  // Never reused.
  using SocketId = uint64_t;
  static constexpr SocketId kListenSocket = 0;
  // Opens a socket on an ephemeral port, or returns null.
  using SocketFactory = std::function<std::unique_ptr<DatagramSink>(SocketId id)>;

  PortFallback(Runtime& runtime, DatagramSink& listen_socket, SocketFactory open_socket);

  // Call for each datagram of each socket. Returns true if it was an echo reply.
  bool HandleDatagram(SocketId socket, const SocketAddress& remote, ByteView datagram);

  MutableByteView GetBuffer() override { return listen_socket_.GetBuffer(); }
  void SendDatagram(const AddressPair& address, size_t size) override;
  void FinishBurst() override;
  void EndGsoBatch() override;
  Duration GetSendDelay(Instant send_time) const override {
    return listen_socket_.GetSendDelay(send_time);
  }
  void Flush() override;

 private:
  struct Socket {
    std::unique_ptr<DatagramSink> sink;
    Instant open_time;
  };

  struct Peer {
    // Random, so that only a host on the path can answer an echo request.
    uint64_t nonce = 0;
    SocketId socket = kListenSocket;
    Instant last_use_time;
    Instant last_listen_receive_time = kDistantPast;
    // Datagrams sent since one arrived on `socket`.
    int unanswered_count = 0;
    Instant next_test_time;
    // When `unanswered_count` made the peer silent, and the datagrams sent since the latest test.
    Instant silence_time;
    int untested_count = 0;
    // Echo replies on another socket in the current test.
    int reply_count = 0;
    // While `socket` is not kListenSocket: when that is tested again, and the backoff.
    Instant return_test_time;
    Duration return_interval{};
  };

  // Returns null if the table is full.
  Peer* AcquirePeer(const SocketAddress& remote);
  void StartTest(const SocketAddress& remote, Peer& peer);
  void ContinueTest(SocketId socket, const SocketAddress& remote, Peer& peer);
  void SelectSocket(SocketId socket, Peer& peer);
  void SendEchoRequest(SocketId socket, const SocketAddress& remote, const Peer& peer);
  DatagramSink& AcquireSink(SocketId socket);
  void CallEachSocket(void (DatagramSink::*method)());
  void RemoveUnused();

  Runtime& runtime_;
  DatagramSink& listen_socket_;
  SocketFactory open_socket_;
  SocketId next_socket_id_ = kListenSocket + 1;
  std::map<SocketId, Socket> sockets_;
  // In one of `sockets_`.
  bool has_unflushed_output_ = false;
  std::unordered_map<SocketAddress, Peer, AddressHash> peers_;
  Timer cleanup_timer_;
};

}  // namespace vantage
