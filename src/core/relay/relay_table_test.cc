#include "relay/relay_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <new>
#include <optional>
#include <vector>

#include "base/memory_state_store.h"
#include "link/test_network.h"
#include "relay/relay_quota.h"
#include "wire/log_scale.h"

namespace {

size_t allocation_count = 0;

}  // namespace

void* operator new(size_t size) {
  ++allocation_count;
  return std::malloc(size);
}
void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return operator new(size);
}
void operator delete(void* pointer) noexcept { std::free(pointer); }
void operator delete(void* pointer, size_t /*size*/) noexcept { std::free(pointer); }

namespace vantage {
namespace {

using Reason = CircuitNotice::Reason;
using Notices = std::vector<Reason>;

class RelayTableTest : public testing::Test, public TestNetwork {
 protected:
  explicit RelayTableTest(Role relay_role = Role::kOffice) : role(relay_role) {
    table.Reconfigure({});
    relay.circuit_callback = [this](Neighbor& from, const IncomingPayload& payload) {
      ByteReader reader(payload.bytes);
      const CircuitHeader header = ReadCircuitHeader(reader);
      return table.ForwardPacket(from, payload, header, reader.ReadRemaining());
    };
    for (TestNode* endpoint : {&opener, &responder}) {
      endpoint->circuit_callback = [this](Neighbor& /*from*/, const IncomingPayload& payload) {
        ByteReader reader(payload.bytes);
        last_header = ReadCircuitHeader(reader);
        ++delivered_counts[last_header.circuit_id];
        return true;
      };
      endpoint->links.Connect(relay.id, std::nullopt);
    }
    RunFor(1s);
  }

  void SendPacket(TestNode& from, const CircuitHeader& header, size_t body_size = 960) {
    Bytes packet;
    ByteWriter writer(packet);
    WriteCircuitHeader(header, writer);
    writer.Reserve(body_size);
    from.links.AcquireNeighbor(relay.id)->SendPayload(PayloadKind::kCircuit, packet);
  }

  CircuitHeader MakeSetup(CircuitId id) const {
    return {.circuit_id = id, .setup = CircuitSetup{opener.id, {relay.id}, responder.id}};
  }

  void OpenCircuit(CircuitId id) {
    SendPacket(opener, MakeSetup(id));
    RunFor(300ms);
  }

  // For `duration`, offers 1,000 bytes per millisecond on each of `headers`.
  void OfferLoad(Duration duration, const std::vector<CircuitHeader>& headers,
                 size_t body_size = 960) {
    for (Duration time{}; time < duration; time += 1ms) {
      for (const CircuitHeader& header : headers) {
        for (size_t size = 0; size < 1000; size += body_size) {
          SendPacket(opener, header, body_size);
        }
      }
      RunFor(1ms);
    }
  }

  Role role;
  TestNode& opener = StartNode(authority.CreateIdentity("opener"), 1);
  TestNode& relay = StartNode(authority.CreateIdentity("relay", role), 2);
  TestNode& responder = StartNode(authority.CreateIdentity("responder"), 3);
  MemoryStateStore store;
  int willingness_change_count = 0;
  RelayTable table{relay.context, relay.links, store, relay.record->GetCertificate(),
                   [this] { ++willingness_change_count; }};
  CircuitHeader last_header;
  std::map<CircuitId, int> delivered_counts;
};

TEST_F(RelayTableTest, ForwardsBothWaysAppendsItsHopAndForgetsAnIdleCircuit) {
  OpenCircuit(1);
  SendPacket(responder, {.circuit_id = 1, .hops = RouteMetrics(1)});
  RunFor(2 * kDelay);
  EXPECT_EQ(delivered_counts[1], 2);
  ASSERT_EQ(last_header.hops.value().size(), 2);
  EXPECT_NEAR(ToMilliseconds(last_header.hops->back().base_rtt), ToMilliseconds(2 * kDelay), 0.2);

  RunFor(70s);
  EXPECT_EQ(table.GetCircuitCount(), 0);
}

TEST_F(RelayTableTest, RefusesRoutesThatDoNotPassFromTheSenderToAKnownNode) {
  const std::vector<CircuitSetup> setups = {{responder.id, {relay.id}, opener.id},
                                            {opener.id, {}, responder.id},
                                            {opener.id, {relay.id}, opener.id},
                                            {opener.id, {relay.id, relay.id}, responder.id},
                                            {opener.id, {relay.id}, NodeId{7}}};
  for (const CircuitSetup& setup : setups) {
    SendPacket(opener, {.circuit_id = 1, .setup = setup}, /*body_size=*/900);
  }
  RunFor(1s);

  EXPECT_EQ(opener.notices, Notices(setups.size(), Reason::kRefused));
  EXPECT_EQ(table.GetCircuitCount(), 0);
  EXPECT_TRUE(delivered_counts.empty());
}

TEST_F(RelayTableTest, CircuitsBeyondTheLimitPerNeighborAreRefusedUntilOthersExpire) {
  constexpr CircuitId kLimit = 10'000;
  for (CircuitId id = 1; id <= kLimit; ++id) {
    SendPacket(opener, MakeSetup(id), 20);
    RunFor(1ms);
  }
  OpenCircuit(kLimit + 1);
  EXPECT_EQ(table.GetCircuitCount(), kLimit);
  EXPECT_EQ(opener.notices, Notices{Reason::kRefused});

  RunFor(70s);
  OpenCircuit(kLimit + 1);
  EXPECT_EQ(delivered_counts[kLimit + 1], 1);
}

class HomeRelayTest : public RelayTableTest {
 protected:
  HomeRelayTest() : RelayTableTest(Role::kHome) {}
};

TEST_F(HomeRelayTest, CircuitsBeyondTheLimitAreRefusedAndTheOthersStillWork) {
  constexpr CircuitId kLimit = 2000;
  for (CircuitId id = 1; id <= kLimit + 1; ++id) {
    SendPacket(opener, MakeSetup(id), 20);
    RunFor(1ms);
  }
  OpenCircuit(1);
  EXPECT_EQ(table.GetCircuitCount(), kLimit);
  EXPECT_EQ(opener.notices, Notices{Reason::kRefused});
  EXPECT_FALSE(delivered_counts.contains(kLimit + 1));
  EXPECT_EQ(delivered_counts[1], 2);
}

TEST_F(RelayTableTest, ForwardingAllocatesOnlyWhileTheQueueFirstGrows) {
  constexpr int kBurstSize = 2000;
  // Longer than a packet stays queued, and shorter than any interval between trims of the pool.
  constexpr Duration kBurstInterval = 1200ms;
  OpenCircuit(1);
  const CircuitHeader header{.circuit_id = 1, .priority = Priority::kBulk};
  Bytes packet;
  ByteWriter writer(packet);
  WriteCircuitHeader(header, writer);
  const size_t header_size = writer.GetSize();
  writer.Reserve(1000);
  const std::shared_ptr<Neighbor> from = relay.links.AcquireNeighbor(opener.id);
  const auto count_burst_allocations = [&] {
    const size_t initial_count = allocation_count;
    for (int index = 0; index < kBurstSize; ++index) {
      table.ForwardPacket(*from, {.kind = PayloadKind::kCircuitBulk, .bytes = packet}, header,
                          ByteView(packet).subspan(header_size));
    }
    return allocation_count - initial_count;
  };
  // The test network allocates once for each datagram, and when its lists grow.
  const auto count_send_allocations = [&] {
    relay.outbox.reserve(kBurstSize);
    const size_t initial_count = allocation_count;
    relay.scheduler.SendPackets();
    EXPECT_GT(relay.outbox.size(), 0);
    return allocation_count - initial_count - relay.outbox.size();
  };

  EXPECT_GE(count_burst_allocations(), kBurstSize - 1);
  RunFor(kBurstInterval);
  int allocating_round_count = 0;
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(count_burst_allocations(), 0);
    allocating_round_count += count_send_allocations() > 0 ? 1 : 0;
    RunFor(kBurstInterval);
  }
  // A round may include the uplink shaper's periodic evaluation, which allocates.
  EXPECT_LE(allocating_round_count, 1);
}

TEST(PacketPoolTest, BuffersAreFreedOnceTheyStayUnused) {
  PacketPool pool;
  std::vector<RelayedPacket*> packets(100);
  std::ranges::generate(packets, [&] { return pool.AcquirePacket(Priority::kBulk); });
  for (RelayedPacket* packet : packets) {
    pool.ReleasePacket(*packet);
  }
  pool.Trim();
  EXPECT_EQ(pool.GetAllocatedCount(), 100);
  for (int round = 0; round < 7; ++round) {
    pool.Trim();
  }
  EXPECT_EQ(pool.GetAllocatedCount(), 0);
}

TEST_F(RelayTableTest, ThirdNodeCannotSendOnACircuit) {
  OpenCircuit(1);
  TestNode& third = StartNode(authority.CreateIdentity("third"), 4);
  SendPacket(third, {.circuit_id = 1});
  SendPacket(third, {.circuit_id = 1, .setup = CircuitSetup{third.id, {relay.id}, responder.id}});
  RunFor(1s);

  EXPECT_EQ(delivered_counts[1], 1);
  EXPECT_EQ(third.notices, Notices{Reason::kRefused});
}

TEST_F(RelayTableTest, DisablingRefusesOldAndNewCircuits) {
  OpenCircuit(1);
  table.Reconfigure({.enabled = false});
  OpenCircuit(1);
  OpenCircuit(2);

  EXPECT_EQ(opener.notices, Notices(2, Reason::kRefused));
  EXPECT_EQ(delivered_counts, (std::map<CircuitId, int>{{1, 1}}));
  EXPECT_EQ(willingness_change_count, 1);
}

TEST_F(RelayTableTest, DrainForwardsOldCircuitsUntilTheyAreSilent) {
  OpenCircuit(1);
  table.StartDrain();
  OpenCircuit(2);
  OpenCircuit(1);
  EXPECT_EQ(opener.notices, Notices({Reason::kDraining, Reason::kRefused, Reason::kDraining}));
  EXPECT_EQ(delivered_counts, (std::map<CircuitId, int>{{1, 2}}));
  EXPECT_FALSE(table.IsDrained());

  RunFor(1s);
  EXPECT_TRUE(table.IsDrained());
}

TEST_F(RelayTableTest, QuotaStopsQueuedPacketsToo) {
  constexpr uint64_t kQuota = 100'000;
  table.Reconfigure({.max_rate = Bandwidth::FromMbps(2), .monthly_quota = kQuota});
  OpenCircuit(1);
  OfferLoad(1s, {{.circuit_id = 1, .priority = Priority::kInteractive}});
  RunFor(5s);

  EXPECT_NEAR(table.GetMonthlyBytes(), kQuota, kMaxDatagramSize);
  EXPECT_FALSE(table.IsWilling());
  EXPECT_EQ(opener.notices.at(0), Reason::kRefused);
}

// The parameter is the priority and the body size of a circuit that always has packets waiting.
class GreedyCircuitTest : public RelayTableTest,
                          public testing::WithParamInterface<std::pair<Priority, size_t>> {};

TEST_P(GreedyCircuitTest, GetsNoMoreThanABulkStreamAndKeepsToTheRateCap) {
  constexpr Bandwidth kCap = Bandwidth::FromMbps(4);
  constexpr size_t kPacketOverhead = 58;
  const auto [priority, body_size] = GetParam();
  const std::vector<CircuitHeader> headers = {
      {.circuit_id = 1, .priority = priority, .weight = EncodeWeight(1)},
      {.circuit_id = 2, .priority = Priority::kBulk, .weight = EncodeWeight(1)}};
  table.Reconfigure({.max_rate = kCap});
  OpenCircuit(1);
  OpenCircuit(2);
  OfferLoad(2s, headers, body_size);
  delivered_counts.clear();
  OfferLoad(3s, headers, body_size);

  const int total_count = delivered_counts[1] + delivered_counts[2];
  EXPECT_NEAR(total_count * (body_size + kPacketOverhead) / kCap.GetBytesIn(3s), 1, 0.05);
  EXPECT_LT(delivered_counts[1], 0.55 * total_count);
  EXPECT_GT(delivered_counts[1], 0.4 * total_count);
}

INSTANTIATE_TEST_SUITE_P(Marking, GreedyCircuitTest,
                         testing::Values(std::pair(Priority::kBulk, 1000),
                                         std::pair(Priority::kInteractive, 1000),
                                         std::pair(Priority::kUrgent, 1000),
                                         std::pair(Priority::kUrgent, 250)));

TEST_F(RelayTableTest, BulkThatStartsBehindAFullRateCapIsNotStarved) {
  const CircuitHeader greedy{.circuit_id = 1, .priority = Priority::kInteractive};
  table.Reconfigure({.max_rate = Bandwidth::FromMbps(4)});
  OpenCircuit(1);
  OpenCircuit(2);
  OfferLoad(1s, {greedy});
  OfferLoad(2s, {greedy, {.circuit_id = 2, .priority = Priority::kBulk}});

  EXPECT_GT(delivered_counts[2], 40);
}

TEST_F(RelayTableTest, LightInteractiveTrafficPassesBackloggedBulk) {
  const CircuitHeader bulk{
      .circuit_id = 2, .priority = Priority::kBulk, .weight = EncodeWeight(100)};
  table.Reconfigure({.max_rate = Bandwidth::FromMbps(4)});
  OpenCircuit(1);
  OpenCircuit(2);
  for (int count = 1; count < 20; ++count) {
    OfferLoad(100ms, {bulk});
    SendPacket(opener, {.circuit_id = 1, .priority = Priority::kInteractive});
    RunFor((2 * kDelay) + 5ms);
    EXPECT_EQ(delivered_counts[1], count + 1);
  }
}

class RelayResendTest : public RelayTableTest {
 protected:
  static constexpr size_t kBodySize = 960;

  RelayResendTest() { OpenCircuit(1); }

  // Sends two requests, of which the hop behind the relay loses the first.
  void SendRequestsWithLoss() {
    filter = [this](const TestDatagram& datagram) {
      if (datagram.source != relay.address || datagram.bytes.size() < kBodySize) {
        return true;
      }
      sent_bytes += GetIpSize(datagram.destination, datagram.bytes.size());
      return ++sent_count != 1;
    };
    for (int count = 0; count < 2; ++count) {
      SendPacket(opener, {.circuit_id = 1, .priority = Priority::kInteractive}, kBodySize);
    }
    RunFor(500ms);
  }

  int sent_count = 0;
  size_t sent_bytes = 0;
};

TEST_F(RelayResendTest, ResentPacketCountsAsRelayed) {
  const uint64_t previous_bytes = table.GetMonthlyBytes();
  SendRequestsWithLoss();

  EXPECT_EQ(sent_count, 3);
  // A datagram can also carry the link's own report.
  EXPECT_NEAR(table.GetMonthlyBytes() - previous_bytes, sent_bytes, 50);
}

TEST_F(RelayResendTest, ExhaustedQuotaForbidsAResend) {
  table.Reconfigure({.monthly_quota = table.GetMonthlyBytes() + (2 * kBodySize)});
  SendRequestsWithLoss();

  EXPECT_EQ(sent_count, 2);
}

TEST_F(RelayResendTest, OverdrawnRateCapForbidsAResend) {
  table.Reconfigure({.max_rate = Bandwidth::FromMbps(0.05)});
  SendRequestsWithLoss();

  EXPECT_EQ(sent_count, 2);
}

class RelayQuotaTest : public testing::Test {
 protected:
  static constexpr uint64_t kLimit = 1000;

  RelayQuotaTest() {
    SetDate(2030, 12, 31);
    Restart();
    counters.relayed_bytes = kLimit;
    quota->Update();
  }

  void SetDate(int year, int month, int day) {
    runtime.SetTime({}, std::chrono::sys_days(std::chrono::year(year) / month / day));
    if (quota) {
      quota->Update();
    }
  }

  void Restart() {
    counters = {};
    quota.emplace(runtime, store, counters).SetLimit(kLimit);
  }

  SeededRandom random{1};
  Runtime runtime{random, {}, {}};
  MemoryStateStore store;
  NodeCounters counters;
  std::optional<RelayQuota> quota;
};

TEST_F(RelayQuotaTest, CountSurvivesACrashButNotTheMonth) {
  Restart();
  EXPECT_TRUE(quota->IsExhausted());
  SetDate(2031, 1, 1);
  EXPECT_EQ(quota->GetUsedBytes(), 0);
  Restart();
  EXPECT_EQ(quota->GetUsedBytes(), 0);

  counters.relayed_bytes = 300;
  quota->Update();
  Restart();
  EXPECT_EQ(quota->GetUsedBytes(), 300);
}

TEST_F(RelayQuotaTest, CountSurvivesAStartWithAnUnsetClock) {
  SetDate(1970, 1, 1);
  Restart();
  SetDate(2030, 12, 31);
  EXPECT_TRUE(quota->IsExhausted());
}

TEST_F(RelayQuotaTest, ClockThatWasYearsAheadDelaysNoLaterMonth) {
  SetDate(2099, 1, 1);
  counters.relayed_bytes += kLimit;
  SetDate(2031, 1, 31);
  EXPECT_TRUE(quota->IsExhausted());
  SetDate(2031, 2, 1);
  EXPECT_FALSE(quota->IsExhausted());
}

TEST_F(RelayQuotaTest, UnreadableStateExhaustsTheQuotaAndIsKept) {
  store.GetDisk().at("relay_quota").pop_back();
  const DiskImage damaged_disk = store.GetDisk();
  Restart();
  counters.relayed_bytes = 1;
  quota->Save();
  EXPECT_TRUE(quota->IsExhausted());
  EXPECT_EQ(store.GetDisk(), damaged_disk);
}

TEST_F(RelayQuotaTest, ReadsTheStateOfTheFirstRelease) {
  // tests/fixtures/membership-0.1.0/london-state/relay_quota.state
  store.GetDisk().at("relay_quota") = {0x01, 0x84, 0xbe, 0x01, 0xb0, 0x38};
  SetDate(2027, 1, 31);
  Restart();
  EXPECT_EQ(quota->GetUsedBytes(), 7216);
}

}  // namespace
}  // namespace vantage
