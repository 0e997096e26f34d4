#include "link/tcp_fallback.h"

#include <gtest/gtest.h>

#include <array>
#include <utility>

#include "wire/link_packet.h"

namespace vantage {
namespace {

const SocketAddress kOffice = SocketAddress::FromIpv4(0x0a'00'00'01, 7400);

// A home whose link sends a packet in each round trip of 100 ms, and reports a lack of answers.
class TcpFallbackTest : public testing::Test, public DatagramSink, public TunnelSockets {
 protected:
  MutableByteView GetBuffer() override { return buffer; }
  void SendDatagram(const AddressPair& /*address*/, size_t size) override {
    const ByteView datagram = GetBuffer().first(size);
    if (passes_echo && !IsLinkPacket(datagram)) {
      Bytes& reply = echo_replies.emplace_back(CopyBytes(datagram));
      reply[0] = static_cast<uint8_t>(SetupType::kEchoReply);
    }
    is_answered = is_answered || (passes_packets && IsLinkPacket(datagram));
  }

  TunnelId OpenTunnel(const SocketAddress& address) override {
    tunnels[++dial_count] = {address.port, 0};
    return dial_count;
  }
  void CloseTunnel(TunnelId tunnel) override { tunnels.erase(tunnel); }
  void ConfirmMember(TunnelId /*tunnel*/) override {}
  std::optional<Instant> GetBlockedUntil(TunnelId /*tunnel*/, Lane /*lane*/) const override {
    return std::nullopt;
  }
  void SendDatagram(TunnelId tunnel, Lane /*lane*/, ByteView /*datagram*/) override {
    is_answered = is_answered || tunnel > last_broken_tunnel;
  }
  void Flush() override {}

  // Returns the time without answers.
  Duration RunFor(Duration duration) {
    Duration silence{};
    for (Duration time{}; time < duration; time += 100ms) {
      runtime.SetTime(runtime.GetNow() + 100ms, {});
      runtime.RunExpiredTimers();
      AddressPair address{kOffice};
      for (const Bytes& reply : std::exchange(echo_replies, {})) {
        EXPECT_TRUE(fallback.HandleDatagram(address, reply));
      }
      for (const auto& [id, tunnel] : std::map(tunnels)) {
        if (tunnels.contains(id) && ++tunnels[id].age == 2 && tunnel.port == tcp_port) {
          fallback.HandleTunnelReady(id);
        }
      }
      is_answered = false;
      fallback.SendCopy(address, Bytes(100, 0x80));
      if (!is_answered) {
        silence += 100ms;
        fallback.HandleSilence(kOffice);
      }
    }
    return silence;
  }

  // True if the latest dial has yet to become ready.
  bool HasNewCandidate() const { return tunnels.rbegin()->second.age < 2; }
  bool UsesTcp() const { return fallback.FindTunnel({kOffice}) != 0; }

  struct Tunnel {
    uint16_t port = 0;
    int age = 0;
  };

  SeededRandom random{1};
  Runtime runtime{random, Instant(), WallTime()};
  Bytes buffer = Bytes(kMaxDatagramSize);
  TcpFallback fallback{runtime, *this, *this, [this](const SocketAddress& remote) {
                         return TcpPorts{GuessTcpPorts(remote, {}), is_port_announced};
                       }};
  std::map<TunnelId, Tunnel> tunnels;
  std::vector<Bytes> echo_replies;
  TunnelId dial_count = 0;
  TunnelId last_broken_tunnel = 0;
  uint16_t tcp_port = 443;
  bool is_port_announced = false;
  bool passes_echo = false;
  bool passes_packets = false;
  bool is_answered = false;
};

TEST_F(TcpFallbackTest, MovesToTheOpenPortAndReturnsWithUdp) {
  EXPECT_LE(RunFor(10s), 300ms);
  EXPECT_TRUE(UsesTcp());
  EXPECT_EQ(tunnels.size(), 1);

  passes_echo = passes_packets = true;
  EXPECT_EQ(RunFor(1500ms), 0s);
  EXPECT_FALSE(UsesTcp());
  RunFor(3s);
  EXPECT_TRUE(tunnels.empty());
}

TEST_F(TcpFallbackTest, StaysOnUdpAfterChanceLosses) {
  passes_echo = passes_packets = true;
  fallback.HandleSilence(kOffice);
  RunFor(300ms);
  EXPECT_FALSE(UsesTcp());
  EXPECT_TRUE(tunnels.empty());
}

TEST_F(TcpFallbackTest, ReplacesASilentTunnel) {
  RunFor(10s);
  last_broken_tunnel = dial_count;
  EXPECT_LE(RunFor(10s), 300ms);
  EXPECT_EQ(tunnels.size(), 1);
}

TEST_F(TcpFallbackTest, ReplacesATunnelThatAnswersAfterALongSilence) {
  RunFor(10s);
  const uint16_t port = tcp_port;
  for (const Duration silence : {300ms, 2000ms}) {
    AddressPair address{.remote = kOffice, .tunnel = fallback.FindTunnel({kOffice})};
    tcp_port = 0;
    fallback.HandleSilence(kOffice);
    RunFor(silence);
    tcp_port = port;
    while (!HasNewCandidate()) {
      RunFor(100ms);
    }
    fallback.HandleDatagram(address, Bytes(100, 0x80));
    RunFor(5s);
    EXPECT_EQ(fallback.FindTunnel({kOffice}) == address.tunnel, silence < 1s);
    EXPECT_EQ(tunnels.size(), 1);
  }
}

TEST_F(TcpFallbackTest, MovesAllOfficesIfTheirSumIsPoliced) {
  passes_echo = passes_packets = true;
  std::array<AddressPair, 2> offices = {
      {{kOffice}, {SocketAddress::FromIpv4(0x0a'00'00'02, 7400)}}};
  // The traffic changes its route too often for a steady rate at either office.
  for (int step = 0; step < 20; ++step) {
    AddressPair& office = offices[(step / 4) % 2];
    for (int index = 0; index < 20; ++index) {
      fallback.HandleDatagram(office, Bytes(1250, kBulkFlags));
    }
    fallback.HandleUdpLosses(office.remote, 10, Bandwidth::FromMbps(50));
    fallback.SendCopy(office, Bytes(100, 0x80));
    RunFor(100ms);
  }
  for (const AddressPair& office : offices) {
    EXPECT_NE(fallback.FindTunnel(office), 0);
  }
}

TEST_F(TcpFallbackTest, StaysOnTcpIfPolicedUdpHasBeenBlockedSince) {
  passes_echo = passes_packets = true;
  for (int step = 0; step < 20; ++step) {
    AddressPair office{kOffice};
    for (int index = 0; index < 20; ++index) {
      fallback.HandleDatagram(office, Bytes(1250, kBulkFlags));
    }
    fallback.HandleUdpLosses(kOffice, 10, Bandwidth::FromMbps(50));
    RunFor(100ms);
  }
  ASSERT_TRUE(UsesTcp());
  passes_echo = passes_packets = false;
  EXPECT_EQ(RunFor(20s), 0s);
  passes_echo = passes_packets = true;
  RunFor(2s);
  EXPECT_FALSE(UsesTcp());
}

TEST_F(TcpFallbackTest, ReachesAnOfficeWithinASecondOfItsRecovery) {
  RunFor(10s);
  for (Duration outage = 1s; outage < 12s; outage += 1s) {
    last_broken_tunnel = dial_count;
    const uint16_t port = std::exchange(tcp_port, 0);
    RunFor(outage);
    tcp_port = port;
    EXPECT_LE(RunFor(10s), 1s) << outage / 1s;
  }
}

TEST_F(TcpFallbackTest, MakesItsFirstTunnelWithinASecondOfAnOutage) {
  is_port_announced = true;
  const uint16_t port = std::exchange(tcp_port, 0);
  RunFor(5s);
  tcp_port = port;
  EXPECT_LE(RunFor(10s), 1s);
}

TEST_F(TcpFallbackTest, BacksOffInALongOutage) {
  RunFor(10s);
  last_broken_tunnel = dial_count;
  tcp_port = 0;
  RunFor(10min);
  EXPECT_LT(dial_count, 2 * 140);
}

TEST_F(TcpFallbackTest, NextDatagramReplacesAClosedTunnel) {
  RunFor(10s);
  fallback.HandleTunnelClosed(tunnels.extract(tunnels.begin()).key());
  fallback.SendCopy({kOffice}, Bytes(100, 0x80));
  EXPECT_FALSE(tunnels.empty());
}

TEST_F(TcpFallbackTest, TestsTheOtherOfficesOnceOneIsBlocked) {
  const SocketAddress other = SocketAddress::FromIpv4(0x0a'00'00'02, 7400);
  fallback.HandleUdpLosses(other, 0, Bandwidth());
  fallback.SendCopy({other}, Bytes(100, 0x80));
  RunFor(600ms);
  EXPECT_NE(fallback.FindTunnel({other}), 0);
}

// The first office has kept its tunnel since UDP was last blocked.
TEST_F(TcpFallbackTest, TestsOnlyTheSilentOfficesBesideAnOlderTunnel) {
  const SocketAddress blocked = SocketAddress::FromIpv4(0x0a'00'00'02, 7400);
  const SocketAddress silent = SocketAddress::FromIpv4(0x0a'00'00'03, 7400);
  AddressPair answering{SocketAddress::FromIpv4(0x0a'00'00'04, 7400)};
  RunFor(10s);
  for (const SocketAddress& office : {silent, answering.remote}) {
    fallback.HandleUdpLosses(office, 0, Bandwidth());
  }
  fallback.HandleSilence(blocked);
  fallback.HandleDatagram(answering, Bytes(100, 0x80));
  RunFor(600ms);
  EXPECT_NE(fallback.FindTunnel({silent}), 0);
  EXPECT_EQ(fallback.FindTunnel(answering), 0);
}

TEST_F(TcpFallbackTest, BacksOffAtAnOfficeWithoutTcp) {
  tcp_port = 0;
  RunFor(10min);
  EXPECT_LT(dial_count, 2 * 90);
  EXPECT_LE(tunnels.size(), 4);
}

TEST_F(TcpFallbackTest, UsesTcpWhereOnlyEchoesPass) {
  passes_echo = true;
  EXPECT_LE(RunFor(3s), 2s);
  EXPECT_LE(RunFor(10min), 15s);
}

}  // namespace
}  // namespace vantage
