// A link whose lane is full, or delivers late.

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "link/tcp_fallback.h"
#include "link/test_network.h"

namespace vantage {
namespace {

using Messages = std::vector<std::string>;

// The office reaches the home through a tunnel, which delivers its backlog once it has room again.
class LinkTunnelTest : public testing::Test, public TestNetwork, public TunnelSockets {
 protected:
  LinkTunnelTest() {
    office.context.tcp = &fallback;
    filter = [this](const TestDatagram& datagram) {
      if (datagram.source != home.address) {
        return true;
      }
      if (!is_home_silent) {
        Bytes bytes = datagram.bytes;
        office.links.HandleDatagram(runtime.GetNow(), {.remote = home.address, .tunnel = 1}, bytes);
      }
      return false;
    };
    home.links.SendMessage(office.id, AsBytes("hello"));
    RunFor(5s);
  }

  TunnelId OpenTunnel(const SocketAddress& /*address*/) override { return 0; }
  void CloseTunnel(TunnelId /*tunnel*/) override {}
  void ConfirmMember(TunnelId /*tunnel*/) override {}
  std::optional<Instant> GetBlockedUntil(TunnelId /*tunnel*/, Lane /*lane*/) const override {
    return is_full ? std::optional(runtime.GetNow() + 1ms) : std::nullopt;
  }
  void SendDatagram(TunnelId /*tunnel*/, Lane /*lane*/, ByteView datagram) override {
    (is_full ? backlog : office.outbox)
        .push_back({office.address, home.address, CopyBytes(datagram)});
  }
  void Flush() override {}

  void DrainLane() {
    is_full = is_home_silent = false;
    office.outbox = std::exchange(backlog, {});
    RunFor(1s);
  }

  TestNode& home = StartNode(authority.CreateIdentity("home"), 1);
  TestNode& office = StartNode(authority.CreateIdentity("office"), 2);
  TcpFallback fallback{runtime, office, *this, nullptr};
  std::vector<TestDatagram> backlog;
  bool is_full = false;
  bool is_home_silent = false;
};

TEST_F(LinkTunnelTest, PacketWaitsInTheSchedulerWhileTheLaneIsFull) {
  ASSERT_TRUE(office.links.GetLinkMetrics(home.id)->is_tcp);
  is_full = true;
  office.links.SendMessage(home.id, AsBytes("waiting"));
  RunFor(100ms);
  EXPECT_TRUE(backlog.empty());
  DrainLane();
  EXPECT_EQ(home.messages, Messages{"waiting"});
}

TEST_F(LinkTunnelTest, FullLaneToASilentPeerLosesPacketsAndKeepsProbes) {
  is_full = is_home_silent = true;
  office.links.FindNeighbor(home.id)->SendProbe();
  office.links.SendMessage(home.id, AsBytes("stale"));
  RunFor(1s);
  EXPECT_FALSE(backlog.empty());
  DrainLane();
  office.links.SendMessage(home.id, AsBytes("current"));
  RunFor(1s);
  EXPECT_EQ(home.messages, Messages{"current"});
}

TEST_F(LinkTunnelTest, EarlierBacklogDoesNotPostponeTheSilence) {
  for (int round = 0; round < 30; ++round) {
    is_full = true;
    office.links.FindNeighbor(home.id)->SendProbe();
    RunFor(230ms);
    DrainLane();
  }
  ASSERT_GT(office.links.GetLinkMetrics(home.id)->smoothed_rtt, 200ms);
  ASSERT_FALSE(office.links.GetLinkMetrics(home.id)->is_peer_silent);
  is_home_silent = true;
  office.links.FindNeighbor(home.id)->SendProbe();
  RunFor(350ms);
  EXPECT_TRUE(office.links.GetLinkMetrics(home.id)->is_peer_silent);
}

}  // namespace
}  // namespace vantage
