#include "link/port_fallback.h"

#include <gtest/gtest.h>

#include <set>

#include "wire/link_packet.h"

namespace vantage {
namespace {

using SocketId = PortFallback::SocketId;

// One peer that answers every datagram, behind a NAT that forgets a broken mapping after 60 s.
class PortFallbackTest : public testing::Test {
 protected:
  class Socket final : public DatagramSink {
   public:
    Socket(PortFallbackTest& test, SocketId id) : test_(test), id_(id) {
      test.open_sockets.insert(id);
    }
    ~Socket() override { test_.open_sockets.erase(id_); }
    MutableByteView GetBuffer() override { return buffer_; }
    void SendDatagram(const AddressPair& /*address*/, size_t size) override {
      test_.in_transit.emplace_back(id_, CopyBytes(ByteView(buffer_).first(size)));
    }

   private:
    PortFallbackTest& test_;
    SocketId id_;
    Bytes buffer_ = Bytes(kMaxDatagramSize);
  };

  enum class Outage : uint8_t { kNone, kLinkDown, kBreaksMappings };

  // Sends a datagram every 50 ms, and returns the sockets on which those were answered.
  std::set<SocketId> RunFor(Duration duration, Outage outage = Outage::kNone) {
    std::set<SocketId> answered;
    for (const Instant end = runtime.GetNow() + duration; runtime.GetNow() < end;) {
      fallback.SendCopy({remote}, AsBytes("data"));
      runtime.SetTime(runtime.GetNow() + 50ms, {});
      runtime.RunExpiredTimers();
      for (auto& [socket, datagram] : std::exchange(in_transit, {})) {
        if (outage == Outage::kBreaksMappings || runtime.GetNow() < broken_until[socket]) {
          broken_until[socket] = runtime.GetNow() + 60s;
        } else if (outage == Outage::kNone && open_sockets.contains(socket)) {
          datagram[0] = static_cast<uint8_t>(SetupType::kEchoReply);
          if (!fallback.HandleDatagram(socket, remote, datagram)) {
            answered.insert(socket);
          }
        }
      }
    }
    return answered;
  }

  const SocketAddress remote = SocketAddress::FromIpv4(0xc0000201, 7400);
  const std::set<SocketId> listen_only = {PortFallback::kListenSocket};
  SeededRandom random{1};
  Runtime runtime{random, Instant(1h), {}};
  std::set<SocketId> open_sockets;
  std::vector<std::pair<SocketId, Bytes>> in_transit;
  std::map<SocketId, Instant> broken_until;
  Socket listen_socket{*this, PortFallback::kListenSocket};
  PortFallback fallback{runtime, listen_socket,
                        [this](SocketId id) { return std::make_unique<Socket>(*this, id); }};
};

TEST_F(PortFallbackTest, OrdinaryOutageKeepsTheListeningPort) {
  RunFor(10s);
  EXPECT_EQ(open_sockets, listen_only);
  for (Duration outage = 1s; outage < 3s; outage += 50ms) {
    RunFor(outage, Outage::kLinkDown);
    EXPECT_EQ(RunFor(5s), listen_only);
    EXPECT_EQ(open_sockets, listen_only);
  }
}

TEST_F(PortFallbackTest, BrokenMappingIsAvoidedUntilItExpires) {
  RunFor(1s);
  RunFor(1min, Outage::kBreaksMappings);
  EXPECT_LE(open_sockets.size(), 8);

  const std::set<SocketId> replacement = RunFor(1s);
  ASSERT_EQ(replacement.size(), 1);
  EXPECT_NE(replacement, listen_only);
  EXPECT_EQ(RunFor(100s), replacement);

  RunFor(30s);
  EXPECT_EQ(RunFor(1s), listen_only);
  EXPECT_EQ(open_sockets, listen_only);
}

TEST_F(PortFallbackTest, RetriesToADeadPeerTakeFewMappings) {
  for (Duration elapsed = 0s; elapsed < 180s; elapsed += 2s) {
    RunFor(50ms, Outage::kBreaksMappings);
    runtime.SetTime(runtime.GetNow() + 1950ms, {});
  }
  EXPECT_LE(broken_until.size(), 13);
  // Traffic ends the backoff.
  EXPECT_EQ(RunFor(1s).size(), 1);
}

TEST_F(PortFallbackTest, EchoReplyWithAnotherNonceIsIgnored) {
  RunFor(2s, Outage::kLinkDown);
  Bytes reply;
  ByteWriter writer(reply);
  WriteSetupHeader(SetupType::kEchoReply, writer);
  writer.WriteU64(1);
  for (int index = 0; index < 10; ++index) {
    EXPECT_TRUE(fallback.HandleDatagram(*open_sockets.rbegin(), remote, reply));
  }
  EXPECT_TRUE(in_transit.empty());
  EXPECT_EQ(RunFor(1s), listen_only);
}

TEST_F(PortFallbackTest, PeerThatDialsAFallbackPortIsAnsweredFromIt) {
  RunFor(2s, Outage::kBreaksMappings);
  const SocketId replacement = *RunFor(2s).begin();
  const SocketAddress other_peer = SocketAddress::FromIpv4(0xc0000202, 7400);
  fallback.HandleDatagram(replacement, other_peer, AsBytes("hello"));
  fallback.SendCopy({other_peer}, AsBytes("reply"));
  EXPECT_EQ(in_transit.back().first, replacement);
}

}  // namespace
}  // namespace vantage
