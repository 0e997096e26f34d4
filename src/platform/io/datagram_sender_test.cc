#include "io/datagram_sender.h"

#include <gtest/gtest.h>

#include <list>

#include "io/mesh_socket.h"
#include "io/socket_address.h"
#include "io/test_loop.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr Secret kSecret = {7};
constexpr size_t kPlaintextSize = 1000;
constexpr size_t kDatagramSize = kPlaintextSize + kPacketTagSize + kLinkTagSize;

// Expects datagrams that are numbered from zero. Each plaintext repeats the number's low byte.
struct Peer {
  explicit Peer(EventLoop& loop)
      : socket(loop, MeshSocket::Bind(SocketAddress::FromIpv4(INADDR_LOOPBACK, 0)).value(),
               [this](Instant, const AddressPair&, MutableByteView datagram) {
                 VerifyDatagram(datagram);
               }) {}

  void VerifyDatagram(MutableByteView datagram) {
    const uint64_t number = received_count++;
    const MutableByteView packet = datagram.first(datagram.size() - kLinkTagSize);
    const bool has_tag = std::ranges::equal(datagram.last(kLinkTagSize),
                                            LinkMac(kSecret).ComputeTag(number, packet));
    const auto plaintext = protector.Open(Priority::kBulk, number, {}, packet);
    if (!has_tag || !plaintext ||
        !std::ranges::equal(*plaintext, Bytes(kPlaintextSize, static_cast<uint8_t>(number)))) {
      ++wrong_count;
    }
  }

  PacketProtector protector{kSecret};
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  uint64_t wrong_count = 0;
  MeshSocket socket;
};

bool SendUnsealed(DatagramSender& sender, Peer& peer) {
  const uint64_t number = peer.sent_count++;
  const MutableByteView datagram = sender.GetBuffer().first(kDatagramSize);
  const MutableByteView packet = datagram.first(kDatagramSize - kLinkTagSize);
  std::ranges::fill(packet, static_cast<uint8_t>(number));
  const auto [cipher, nonce] = peer.protector.PrepareSeal(Priority::kBulk, number);
  UnsealedDatagram unsealed{.seal = {.cipher = cipher, .nonce = nonce, .body_size = packet.size()},
                            .circuit_packet = packet,
                            .mac = LinkMac(kSecret),
                            .sequence_number = number,
                            .first_covered = packet,
                            .tag = datagram.last(kLinkTagSize)};
  return sender.TryDeferSeal({.remote = peer.socket.GetAddress()}, kDatagramSize, unsealed);
}

// A short batch is ready long before the long one ahead of it. Each round fits the smallest
// receive buffer.
TEST(DatagramSenderTest, ThreadsSealEveryDatagramAndKeepTheOrderOfEachPeer) {
  EventLoop loop(/*min_busy_load=*/0);
  const Descriptor socket = MeshSocket::Bind(SocketAddress::FromIpv4(INADDR_LOOPBACK, 0)).value();
  DatagramSender sender(loop, socket.Get(), AF_INET, /*max_thread_count=*/4);
  std::list<Peer> peers;
  for (int index = 0; index < 3; ++index) {
    peers.emplace_back(loop);
  }
  // Ciphertext steers some datagrams to the bulk socket. Timestamps, which the kernel enables
  // asynchronously, restore their order.
  std::this_thread::sleep_for(500ms);
  for (int round = 0; round < 100; ++round) {
    for (Peer& peer : peers) {
      for (const int batch_length : {60, 1, 9, 1}) {
        for (int index = 0; index < batch_length; ++index) {
          ASSERT_TRUE(SendUnsealed(sender, peer));
        }
        sender.Flush();
      }
    }
    ASSERT_TRUE(RunLoopUntil(loop, [&] {
      return std::ranges::all_of(
          peers, [](const Peer& peer) { return peer.received_count == peer.sent_count; });
    }));
  }
  for (const Peer& peer : peers) {
    EXPECT_EQ(peer.wrong_count, 0);
  }
}

TEST(DatagramSenderTest, LeavesTheSealToTheCallerOnASingleCore) {
  EventLoop loop(/*min_busy_load=*/0);
  DatagramSender sender(loop, /*socket=*/-1, AF_INET, /*max_thread_count=*/0);
  Peer peer(loop);
  EXPECT_FALSE(SendUnsealed(sender, peer));
}

}  // namespace
}  // namespace vantage
