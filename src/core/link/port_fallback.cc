#include "link/port_fallback.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "wire/link_packet.h"

namespace vantage {
namespace {

constexpr size_t kMaxPeerCount = 4096;
constexpr size_t kMaxSocketCount = 16;
// Longer than an idle link lives.
constexpr Duration kPeerIdleTimeout = 90s;
// Not every datagram asks for an answer, so a peer is silent only after this many.
constexpr int kMinUnansweredCount = 4;
// Also the age up to which a socket counts as new: one that sent during the outage is broken too.
constexpr Duration kTestInterval = 700ms;
// Each test takes a mapping of the NAT for minutes. So once the silence has outlasted a stream's
// default stall timeout, a test needs this many datagrams, which only waiting traffic sends soon.
constexpr Duration kBackoffDelay = 10s;
constexpr int kBackoffDatagramCount = 12;
// Round trips in which only the new port is answered, after the first.
constexpr int kConfirmationCount = 2;
// A socket that no peer uses stays open this long for the replies of its test.
constexpr Duration kTestTimeout = 2s;
// Linux forgets an unanswered UDP mapping after 30 s. Other NATs take minutes.
constexpr Duration kMinReturnInterval = 40s;
constexpr Duration kMaxReturnInterval = 10min;

}  // namespace

void SendEchoRequest(DatagramSink& sink, const SocketAddress& remote, uint64_t nonce) {
  ByteWriter writer(sink.GetBuffer());
  WriteSetupHeader(SetupType::kEchoRequest, writer);
  writer.WriteU64(nonce);
  sink.SendDatagram({remote}, writer.GetSize());
}

PortFallback::PortFallback(Runtime& runtime, DatagramSink& listen_socket, SocketFactory open_socket)
    : runtime_(runtime),
      listen_socket_(listen_socket),
      open_socket_(std::move(open_socket)),
      cleanup_timer_(runtime, [this] { RemoveUnused(); }) {}

PortFallback::Peer* PortFallback::AcquirePeer(const SocketAddress& remote) {
  auto entry = peers_.find(remote);
  if (entry == peers_.end()) {
    if (peers_.size() == kMaxPeerCount) {
      return nullptr;
    }
    entry = peers_.emplace(remote, Peer{.nonce = runtime_.GetRandom()()}).first;
    cleanup_timer_.ArmNoLaterThan(runtime_.GetNow() + kPeerIdleTimeout);
  }
  entry->second.last_use_time = runtime_.GetNow();
  return &entry->second;
}

// Only the node's own datagrams cause tests, so they back off as its retries do.
void PortFallback::SendDatagram(const AddressPair& address, size_t size) {
  Peer* peer = AcquirePeer(address.remote);
  if (peer == nullptr || peer->socket == kListenSocket) {
    listen_socket_.SendDatagram(address, size);
  } else {
    AcquireSink(peer->socket).SendCopy(address, GetBuffer().first(size));
  }
  if (peer == nullptr) {
    return;
  }
  const Instant now = runtime_.GetNow();
  if (peer->unanswered_count < kMinUnansweredCount) {
    ++peer->unanswered_count;
    peer->next_test_time = now + kTestInterval;
    peer->silence_time = now;
    peer->untested_count = kBackoffDatagramCount;
  } else {
    peer->untested_count = std::min(peer->untested_count + 1, kBackoffDatagramCount);
    if (now >= peer->next_test_time && (now < peer->silence_time + kBackoffDelay ||
                                        peer->untested_count == kBackoffDatagramCount)) {
      StartTest(address.remote, *peer);
    }
  }
  if (peer->socket != kListenSocket && now >= peer->return_test_time) {
    peer->return_interval = std::min(2 * peer->return_interval, kMaxReturnInterval);
    peer->return_test_time = now + peer->return_interval;
    SendEchoRequest(kListenSocket, address.remote, *peer);
  }
}

bool PortFallback::HandleDatagram(SocketId socket, const SocketAddress& remote, ByteView datagram) {
  const std::optional<SetupDatagram> setup = ParseSetupDatagram(datagram);
  const bool is_echo_reply = setup && setup->type == SetupType::kEchoReply;
  Peer* peer = socket != kListenSocket || peers_.contains(remote) ? AcquirePeer(remote) : nullptr;
  if (peer == nullptr || (is_echo_reply && ByteReader(setup->body).ReadU64() != peer->nonce)) {
    return is_echo_reply;
  }
  const Instant now = runtime_.GetNow();
  if (socket == kListenSocket) {
    peer->last_listen_receive_time = now;
    SelectSocket(socket, *peer);
  } else if (socket == peer->socket) {
    peer->unanswered_count = 0;
  } else if (is_echo_reply) {
    ContinueTest(socket, remote, *peer);
  } else if (now > peer->last_listen_receive_time + kTestTimeout) {
    // The peer has dialled this port, which the node's record lists as its observed address.
    SelectSocket(socket, *peer);
  }
  return is_echo_reply;
}

void PortFallback::StartTest(const SocketAddress& remote, Peer& peer) {
  const Instant now = runtime_.GetNow();
  peer.next_test_time = now + kTestInterval;
  peer.reply_count = 0;
  peer.untested_count = 0;
  if ((sockets_.empty() || now - sockets_.rbegin()->second.open_time >= kTestInterval) &&
      sockets_.size() < kMaxSocketCount) {
    const SocketId id = next_socket_id_++;
    if (std::unique_ptr<DatagramSink> sink = open_socket_(id)) {
      sockets_.emplace(id, Socket{std::move(sink), now});
      cleanup_timer_.ArmNoLaterThan(now + kTestTimeout);
    }
  }
  if (!sockets_.empty()) {
    SendEchoRequest(sockets_.rbegin()->first, remote, peer);
  }
}

void PortFallback::ContinueTest(SocketId socket, const SocketAddress& remote, Peer& peer) {
  if (peer.unanswered_count < kMinUnansweredCount) {
    return;
  }
  if (++peer.reply_count > kConfirmationCount) {
    SelectSocket(socket, peer);
    return;
  }
  peer.next_test_time = runtime_.GetNow() + kTestInterval;
  // Two copies make it unlikely that random loss moves the traffic.
  for (const SocketId tested : {peer.socket, peer.socket, socket}) {
    SendEchoRequest(tested, remote, peer);
  }
}

void PortFallback::SelectSocket(SocketId socket, Peer& peer) {
  peer.socket = socket;
  peer.unanswered_count = 0;
  peer.return_interval = kMinReturnInterval;
  peer.return_test_time = runtime_.GetNow() + kMinReturnInterval;
}

void PortFallback::SendEchoRequest(SocketId socket, const SocketAddress& remote, const Peer& peer) {
  vantage::SendEchoRequest(AcquireSink(socket), remote, peer.nonce);
}

DatagramSink& PortFallback::AcquireSink(SocketId socket) {
  if (socket == kListenSocket) {
    return listen_socket_;
  }
  has_unflushed_output_ = true;
  return *sockets_.at(socket).sink;
}

void PortFallback::CallEachSocket(void (DatagramSink::*method)()) {
  if (has_unflushed_output_) {
    for (const Socket& socket : sockets_ | std::views::values) {
      std::invoke(method, socket.sink);
    }
  }
  std::invoke(method, listen_socket_);
}

void PortFallback::FinishBurst() { CallEachSocket(&DatagramSink::FinishBurst); }
void PortFallback::EndGsoBatch() { CallEachSocket(&DatagramSink::EndGsoBatch); }

void PortFallback::Flush() {
  CallEachSocket(&DatagramSink::Flush);
  has_unflushed_output_ = false;
}

void PortFallback::RemoveUnused() {
  const Instant now = runtime_.GetNow();
  std::erase_if(peers_, [now](const auto& entry) {
    return now - entry.second.last_use_time >= kPeerIdleTimeout;
  });
  std::erase_if(sockets_, [&](const auto& entry) {
    return now - entry.second.open_time >= kTestTimeout &&
           std::ranges::count(peers_ | std::views::values, entry.first, &Peer::socket) == 0;
  });
  cleanup_timer_.ArmAfter(sockets_.empty() ? kPeerIdleTimeout : kTestTimeout);
}

}  // namespace vantage
