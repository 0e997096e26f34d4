#include "link/link_table.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "link/test_network.h"
#include "wire/control_message.h"

namespace vantage {
namespace {

using Messages = std::vector<std::string>;

class LinkTableTest : public testing::Test, public TestNetwork {
 protected:
  void Send(TestNode& from, const TestNode& to, std::string_view message, Duration run_time = 1s) {
    from.links.SendMessage(to.id, AsBytes(message));
    RunFor(run_time);
  }

  // Returns the datagrams with which the client sends `message`, and does not deliver them.
  std::vector<TestDatagram> Capture(std::string_view message) {
    client.links.SendMessage(server->id, AsBytes(message));
    client.scheduler.SendPackets();
    return std::exchange(client.outbox, {});
  }

  // Has the server try to send 200 KB to the client, and returns what goes to `address`.
  size_t CountBytesSentTo(SocketAddress address) {
    size_t byte_count = 0;
    filter = [&](const TestDatagram& datagram) {
      byte_count += datagram.destination == address ? datagram.bytes.size() : 0;
      return false;
    };
    for (int index = 0; index < 200; ++index) {
      server->links.SendMessage(client.id, Bytes(1000));
    }
    RunFor(10s);
    filter = nullptr;
    return byte_count;
  }

  const Identity server_identity = authority.CreateIdentity("server");
  const SocketAddress other_address = MakeAddress(99);
  TestNode& client = StartNode(authority.CreateIdentity("client"), 1);
  TestNode* server = &StartNode(server_identity, 2);
};

TEST_F(LinkTableTest, FirstMessageAndItsReplyTakeNoExtraRoundTrip) {
  Send(client, *server, "request", kDelay);
  EXPECT_EQ(server->messages, Messages{"request"});
  Send(*server, client, "reply", kDelay);
  EXPECT_EQ(client.messages, Messages{"reply"});

  RunFor(2s);
  const LinkMetrics metrics = client.links.GetLinkMetrics(server->id).value();
  EXPECT_TRUE(metrics.is_up && server->IsUp(client));
  EXPECT_NEAR(ToMilliseconds(metrics.outbound.base_rtt), ToMilliseconds(2 * kDelay), 0.1);
  EXPECT_EQ(metrics.outbound.max_datagram_size, kMaxDatagramSize);
  EXPECT_EQ(client.counters.invalid_datagrams + server->counters.invalid_datagrams, 0);
}

TEST_F(LinkTableTest, LastPacketOfTheFirstFlightNeedsOnlyItsOwnHello) {
  Capture("lost");
  for (const TestDatagram& datagram : Capture("delivered")) {
    Deliver(datagram);
  }
  EXPECT_EQ(server->messages, Messages{"delivered"});
}

TEST_F(LinkTableTest, OverloadedNodeLetsItsReportWaitForAPacketToRideOn) {
  Send(client, *server, "first", 5s);
  MakeLate(*server);
  int server_packet_count = 0;
  filter = [&](const TestDatagram& datagram) {
    server_packet_count += datagram.source == server->address ? 1 : 0;
    return true;
  };
  Send(client, *server, "request", 60ms);
  EXPECT_EQ(server_packet_count, 0);
  RunFor(100ms);
  EXPECT_GE(server_packet_count, 1);
  EXPECT_TRUE(client.IsUp(*server));
}

TEST_F(LinkTableTest, TagCoversAllButTheCiphertextOfAnInteractivePacket) {
  Send(client, *server, "first", 5s);
  size_t accepted_count = 0;
  server->circuit_callback = [&](Neighbor&, const IncomingPayload&) { return ++accepted_count; };
  // Sends one packet for each byte of the payload, with that byte changed.
  const auto count_accepted = [&](Priority priority) {
    accepted_count = 0;
    Bytes payload(100);
    ByteWriter writer{MutableByteView(payload)};
    WriteCircuitHeader({.priority = priority}, writer);
    for (size_t index = 0; index < payload.size(); ++index) {
      client.links.AcquireNeighbor(server->id)->SendPayload(PayloadKind::kCircuit, payload);
      client.scheduler.SendPackets();
      TestDatagram datagram = std::exchange(client.outbox, {}).at(0);
      datagram.bytes[LinkHeader::kSize + index] ^= 1;
      Deliver(datagram);
    }
    return accepted_count;
  };
  EXPECT_EQ(count_accepted(Priority::kUrgent), 0);
  EXPECT_EQ(count_accepted(Priority::kInteractive), 100 - 9 - 12);
}

TEST_F(LinkTableTest, SimultaneousOpenDeliversBothWays) {
  client.links.SendMessage(server->id, AsBytes("first"));
  Send(*server, client, "first");
  Send(client, *server, "second");
  Send(*server, client, "second");

  EXPECT_EQ(client.messages, Messages({"first", "second"}));
  EXPECT_EQ(server->messages, client.messages);
  EXPECT_EQ(client.link_down_count + server->link_down_count, 0);
}

TEST_F(LinkTableTest, LaterOfTwoProcessesWithOneIdentityGetsTheFirstAnswers) {
  Send(*server, client, "original");
  // Each start draws another link ID.
  for (int start_count = 0; start_count < 10; ++start_count) {
    TestNode& clone = StartNode(server_identity, 3);
    Send(clone, client, "request", 100ms);
    Send(*server, client, "original", 100ms);
    Send(client, clone, "reply", 5s);
    EXPECT_EQ(clone.messages, Messages{"reply"}) << start_count;
    Send(*server, client, "original");
  }
}

TEST_F(LinkTableTest, ReplayedConversationNeverBringsALinkUp) {
  std::vector<TestDatagram> recording;
  filter = [&](const TestDatagram& datagram) {
    if (datagram.source == client.address) {
      recording.push_back(datagram);
    }
    return true;
  };
  Send(client, *server, "request");
  filter = nullptr;
  RunFor(5min);
  ASSERT_FALSE(server->links.GetLinkMetrics(client.id));
  server->link_up_count = 0;

  for (TestDatagram datagram : recording) {
    datagram.source = other_address;
    Deliver(datagram);
    RunFor(kDelay);
  }

  EXPECT_FALSE(server->links.GetLinkMetrics(client.id));
  EXPECT_EQ(server->link_up_count, 0);
  Send(client, *server, "again");
  Send(*server, client, "reply");
  EXPECT_EQ(client.messages, Messages{"reply"});
}

TEST_F(LinkTableTest, AlteredTruncatedReflectedAndReplayedPacketsAreCountedAndDropped) {
  Send(client, *server, "first", 5s);
  const TestDatagram original = Capture("second").at(0);
  for (size_t bit = 0; bit < 8 * original.bytes.size(); ++bit) {
    TestDatagram altered = original;
    altered.bytes[bit / 8] ^= 1 << (bit % 8);
    Deliver(altered);
  }
  for (size_t size = 0; size < original.bytes.size(); ++size) {
    Deliver({other_address, server->address, CopyBytes(ByteView(original.bytes).first(size))});
  }
  Deliver({server->address, client.address, original.bytes});
  EXPECT_EQ(server->messages, Messages{"first"});
  EXPECT_EQ(client.counters.invalid_datagrams, 1);

  Deliver(original);
  Deliver({other_address, server->address, original.bytes});

  EXPECT_EQ(server->messages, Messages({"first", "second"}));
  EXPECT_EQ(server->counters.invalid_datagrams, (9 * original.bytes.size()) + 1);
  EXPECT_EQ(server->links.GetLinkMetrics(client.id)->address.remote, client.address);
}

TEST_F(LinkTableTest, PacketOfALaggingLanePassesOnceBeyondTheReplayWindow) {
  Send(client, *server, "first", 5s);
  const TestDatagram late = Capture("late").at(0);
  const auto deliver_by_tunnel = [&](Bytes bytes) {
    server->links.HandleDatagram(runtime.GetNow(), {.remote = client.address, .tunnel = 1}, bytes);
  };
  size_t bulk_count = 0;
  server->circuit_callback = [&](Neighbor&, const IncomingPayload&) { return ++bulk_count > 0; };
  for (int round = 0; round < 10'000 && bulk_count <= ReplayWindow::kSize; ++round) {
    client.links.FindNeighbor(server->id)->SendPayload(PayloadKind::kCircuitBulk, Bytes(40));
    client.scheduler.SendPackets();
    for (const TestDatagram& datagram : std::exchange(client.outbox, {})) {
      deliver_by_tunnel(datagram.bytes);
    }
  }
  ASSERT_GT(bulk_count, ReplayWindow::kSize);

  Deliver(late);
  EXPECT_EQ(server->messages, Messages{"first"});
  deliver_by_tunnel(late.bytes);
  deliver_by_tunnel(late.bytes);
  EXPECT_EQ(server->messages, Messages({"first", "late"}));
}

TEST_F(LinkTableTest, MemberOfAnotherMeshGetsNoLink) {
  TestNode& stranger = StartNode(TestAuthority(2).CreateIdentity("stranger"), 3);
  Send(stranger, *server, "request", 5s);

  EXPECT_TRUE(server->messages.empty());
  EXPECT_FALSE(server->links.GetLinkMetrics(stranger.id));
  EXPECT_GT(server->counters.handshakes_refused, 0);
}

TEST_F(LinkTableTest, RecordIsNeverSentInPlaintextOrToAnotherMesh) {
  TestNode& stranger = StartNode(TestAuthority(2).CreateIdentity("stranger"), 3);
  std::map<SocketAddress, size_t> reply_sizes;
  filter = [&](const TestDatagram& datagram) {
    EXPECT_EQ(AsText(datagram.bytes).find(server->record->GetName()), std::string_view::npos);
    EXPECT_EQ(AsText(datagram.bytes).find(client.record->GetName()), std::string_view::npos);
    reply_sizes[datagram.destination] = datagram.bytes.size();
    return true;
  };
  client.members.RemoveRecord(server->id);
  client.links.QueryRecord(server->address);
  stranger.links.QueryRecord(server->address);
  RunFor(1s);

  EXPECT_TRUE(client.members.FindRecord(server->id));
  EXPECT_EQ(reply_sizes[stranger.address], kSetupHeaderSize);
  EXPECT_EQ(stranger.invalid_record_reason, "the peer belongs to the mesh of another CA");
}

TEST_F(LinkTableTest, RecordQueryOfARevokedMemberIsAnsweredWithItsRevocation) {
  ASSERT_TRUE(server->members.AddRevocation(
      Revocation::Sign(authority.GetRoot(), client.record->GetName(), {}).value().Encode()));
  client.members.RemoveRecord(server->id);
  client.links.QueryRecord(server->address);
  RunFor(1s);

  EXPECT_FALSE(client.members.FindRecord(server->id));
  EXPECT_TRUE(client.members.GetRevocations().IsRevoked(client.record->GetCertificate()));
}

TEST_F(LinkTableTest, UnvalidatedAddressOfANewLinkGetsOneReplyAtMost) {
  for (TestDatagram datagram : Capture("request")) {
    datagram.source = other_address;
    Deliver(datagram);
  }
  const size_t byte_count = CountBytesSentTo(other_address);
  EXPECT_GT(byte_count, 20'000);
  EXPECT_LT(byte_count, 52'000);
}

TEST_F(LinkTableTest, UnvalidatedAddressOfAnOldLinkGetsOneReplyAtMost) {
  Send(client, *server, "first", 5s);
  Deliver({other_address, server->address, Capture("second").at(0).bytes});
  const size_t byte_count = CountBytesSentTo(other_address);
  EXPECT_GT(byte_count, 20'000);
  EXPECT_LT(byte_count, 52'000);
}

TEST_F(LinkTableTest, RepliesToUnauthenticatedDatagramsAreAtMostThreeTimesAsLarge) {
  size_t reply_count = 0;
  for (const Bytes& prefix :
       {Bytes{1, 'V', 'T', 'G', kProtocolVersion}, Bytes{2, 'V', 'T', 'G', kProtocolVersion},
        Bytes{1, 'V', 'T', 'G', kProtocolVersion + 1}, Bytes{9, 'V', 'T', 'G', kProtocolVersion},
        Bytes{0x98}}) {
    for (size_t size = prefix.size(); size < 500; ++size) {
      Bytes datagram = prefix;
      datagram.resize(size, 1);
      Deliver({other_address, server->address, datagram});
      for (const TestDatagram& reply : std::exchange(server->outbox, {})) {
        ++reply_count;
        EXPECT_LE(GetIpSize(other_address, reply.bytes.size()), 3 * GetIpSize(other_address, size));
      }
      RunFor(1ms);
    }
  }
  EXPECT_GT(reply_count, 1000);
}

TEST_F(LinkTableTest, OtherVersionIsReportedAndItsMismatchIsNotAnswered) {
  Deliver({other_address, server->address, {5, 'V', 'T', 'G', 9}});
  EXPECT_TRUE(server->outbox.empty());
  EXPECT_EQ(server->counters.incompatible_datagrams, 1);
  EXPECT_NE(server->invalid_record_reason.find("version 9"), std::string::npos);
}

TEST_F(LinkTableTest, LinkFollowsANewAddressAndIgnoresALatePacketFromTheOldOne) {
  Send(client, *server, "first", 5s);
  const TestDatagram late = Capture("late").at(0);
  client.address = other_address;
  Send(client, *server, "moved");
  Deliver(late);
  for (int index = 0; index < 100; ++index) {
    server->links.SendMessage(client.id, Bytes(1000));
  }
  RunFor(2s);

  EXPECT_EQ(server->messages, Messages({"first", "moved", "late"}));
  EXPECT_EQ(client.messages.size(), 100);
  EXPECT_EQ(server->link_up_count, 1);
}

TEST_F(LinkTableTest, LinkReturnsWithinThreeRoundTripsOfAPeersRestart) {
  Send(client, *server, "first", 5s);
  server = &StartNode(server_identity, 2);

  Send(client, *server, "lost", 6 * kDelay);
  EXPECT_TRUE(client.IsUp(*server));
  Send(client, *server, "second", kDelay);
  EXPECT_EQ(server->messages, Messages{"second"});
}

TEST_F(LinkTableTest, RestartedPeerCountsAsOverloadedUntilItAnswers) {
  Send(client, *server, "first", 5s);
  server = &StartNode(server_identity, 2);

  Send(client, *server, "lost", 5 * kDelay);
  EXPECT_TRUE(client.links.IsPeerLate(server->id));
  RunFor(2 * kDelay);
  EXPECT_FALSE(client.links.IsPeerLate(server->id));
}

TEST_F(LinkTableTest, KeepaliveReportsAnOutageAndItsEnd) {
  client.links.SetKeepalive(server->id, 1s);
  RunFor(3s);
  ASSERT_TRUE(client.IsUp(*server));

  filter = [](const TestDatagram& /*datagram*/) { return false; };
  RunFor(5s);
  EXPECT_FALSE(client.IsUp(*server));
  EXPECT_EQ(client.link_down_count, 1);

  filter = nullptr;
  RunFor(10s);
  EXPECT_TRUE(client.IsUp(*server));
  EXPECT_EQ(client.link_up_count, 2);
}

TEST_F(LinkTableTest, PacketThatArrivesLongAfterItsSuccessorIsDropped) {
  Send(client, *server, "first");
  const std::vector<TestDatagram> delayed = Capture("delayed");
  Send(client, *server, "last", 5s);
  for (const TestDatagram& datagram : delayed) {
    Deliver(datagram);
  }
  EXPECT_EQ(server->messages, (Messages{"first", "last"}));
}

TEST_F(LinkTableTest, FewCircuitsAreAdmittedTowardsAnOverloadedOrSilentPeer) {
  const auto count_admissions = [&] {
    int count = 0;
    while (count < 100 && client.links.AcquireNeighbor(server->id)->TryAdmitCircuit()) {
      ++count;
    }
    return count;
  };
  Send(client, *server, "request");
  EXPECT_EQ(count_admissions(), 100);

  MakeLate(*server);
  Send(*server, client, "reply");
  EXPECT_TRUE(client.links.IsPeerLate(server->id));
  EXPECT_EQ(count_admissions(), 10);

  RunFor(10s);
  EXPECT_EQ(count_admissions(), 100);
  filter = [](const TestDatagram& /*datagram*/) { return false; };
  client.links.SetKeepalive(server->id, 1s);
  RunFor(3s);
  EXPECT_EQ(count_admissions(), 10);
}

TEST_F(LinkTableTest, PeerThatDropsTheHelloForLackOfBudgetCountsAsOverloaded) {
  client.links.SendMessage(server->id, AsBytes("request"));
  RunFor(kDelay - 1us);
  int signature_count = 0;
  while (server->handshakes.TryConsumeBudget()) {
    ++signature_count;
  }
  EXPECT_NEAR(signature_count, 1500, 1);

  RunFor(kDelay + 1ms);
  EXPECT_TRUE(client.links.IsPeerLate(server->id));
  RunFor(2s);
  EXPECT_TRUE(client.IsUp(*server));
  EXPECT_FALSE(client.links.IsPeerLate(server->id));
}

TEST(NeighborsTest, LargestLinkReportFitsOneMessage) {
  const LinkReport report{.links = std::vector<ReportedLink>(kMaxReportedLinkCount)};
  EXPECT_LE(EncodeControlMessage(report).size(), Neighbors::kMaxMessageSize);
}

}  // namespace
}  // namespace vantage
