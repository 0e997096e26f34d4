#include "io/datagram_sender.h"

#include <gtest/gtest.h>

#include <future>
#include <list>

#include "io/mesh_socket.h"
#include "io/native_address.h"
#include "io/socket_address.h"
#include "io/test_loop.h"

namespace vantage {
namespace {

constexpr size_t kDatagramSize = 1000;

// Each datagram repeats the low byte of its number, which leaves the first byte zero.
void WriteDatagram(uint64_t number, MutableByteView output) {
  std::ranges::fill(output, static_cast<uint8_t>(number));
  output[0] = 0;
}

class NumberedRun final : public PacketRun {
 public:
  NumberedRun(uint64_t first_number, size_t packet_count)
      : PacketRun(packet_count, kDatagramSize), first_number_(first_number) {}

  void WritePacket(size_t index, MutableByteView output) const override {
    WriteDatagram(first_number_ + index, output);
  }

 private:
  uint64_t first_number_;
};

struct Peer {
  explicit Peer(EventLoop& loop)
      : socket(loop, MeshSocket::Bind(SocketAddress::FromIpv4(INADDR_LOOPBACK, 0)).value(),
               [this](Instant, const AddressPair&, ByteView datagram) {
                 Bytes expected(kDatagramSize);
                 WriteDatagram(received_count++, expected);
                 wrong_count += std::ranges::equal(datagram, expected) ? 0 : 1;
               }) {}

  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  uint64_t wrong_count = 0;
  MeshSocket socket;
};

void SendTurn(DatagramSender& sender, Peer& peer, size_t run_length) {
  const AddressPair address{.remote = peer.socket.GetAddress()};
  WriteDatagram(peer.sent_count++, sender.GetBuffer().first(kDatagramSize));
  sender.SendDatagram(address, kDatagramSize);
  sender.SendRun(address, std::make_shared<NumberedRun>(peer.sent_count, run_length));
  peer.sent_count += run_length;
  sender.Flush();
}

// The parameter is the number of threads.
class DatagramSenderTest : public testing::TestWithParam<size_t> {};

// A short batch is ready long before the long one ahead of it. Each round fits the smallest
// receive buffer.
TEST_P(DatagramSenderTest, WritesEveryPacketAndKeepsTheOrderOfEachPeer) {
  EventLoop loop(/*min_busy_load=*/0, /*max_thread_count=*/GetParam());
  const Descriptor socket = MeshSocket::Bind(SocketAddress::FromIpv4(INADDR_LOOPBACK, 0)).value();
  DatagramSender sender(loop, socket.Get(), AF_INET);
  std::list<Peer> peers;
  for (int index = 0; index < 3; ++index) {
    peers.emplace_back(loop);
  }
  for (int round = 0; round < 100; ++round) {
    for (Peer& peer : peers) {
      for (const size_t run_length : {70, 1, 9, 1}) {
        SendTurn(sender, peer, run_length);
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

INSTANTIATE_TEST_SUITE_P(ThreadCounts, DatagramSenderTest, testing::Values(0, 1, 4));

// Stalls the thread that writes it.
struct StallingRun final : PacketRun {
  StallingRun() : PacketRun(/*packet_count=*/1, kDatagramSize) {}

  void WritePacket(size_t /*index*/, MutableByteView output) const override {
    stall_start.set_value();
    stall_end.get_future().wait();
    WriteDatagram(kOvertakingCount, output);
  }

  // More batches than the sender queues.
  static constexpr uint64_t kOvertakingCount = 40;
  mutable std::promise<void> stall_start;
  mutable std::promise<void> stall_end;
};

TEST(StalledDatagramSenderTest, BatchingLoopOvertakesTheBatchOfAStalledThread) {
  EventLoop loop(/*min_busy_load=*/0, /*max_thread_count=*/1);
  const Descriptor socket = MeshSocket::Bind(SocketAddress::FromIpv4(INADDR_LOOPBACK, 0)).value();
  DatagramSender sender(loop, socket.Get(), AF_INET);
  Peer peer(loop);
  const auto run = std::make_shared<StallingRun>();
  sender.SendRun({.remote = peer.socket.GetAddress()}, run);
  sender.Flush();
  run->stall_start.get_future().wait();

  loop.SetBatchInterval(1ms, kDistantFuture);
  while (peer.sent_count < StallingRun::kOvertakingCount) {
    SendTurn(sender, peer, /*run_length=*/1);
    SendTurn(sender, peer, /*run_length=*/0);
    SendTurn(sender, peer, /*run_length=*/0);
  }
  EXPECT_TRUE(RunLoopUntil(loop, [&] {
    sender.Flush();
    return peer.received_count == peer.sent_count;
  }));
  run->stall_end.set_value();
  EXPECT_TRUE(RunLoopUntil(loop, [&] { return peer.received_count > peer.sent_count; }));
  EXPECT_EQ(peer.wrong_count, 0);
}

}  // namespace
}  // namespace vantage
