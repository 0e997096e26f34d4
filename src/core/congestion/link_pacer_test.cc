#include "congestion/link_pacer.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

// Returns the full packets that a link of 1 Mbit/s sends at once after waiting 200 ms for its turn.
int CountPacketsOfTurn(bool is_uplink_shared, const PathProperties& path,
                       bool has_many_peers = false) {
  SeededRandom random(1);
  Instant now(1h);
  Runtime runtime(random, now, {});
  LinkPacer pacer(runtime);
  pacer.GetController().SetPath(path);
  pacer.GetController().SetReceiverLimit(now, Bandwidth::FromMbps(1));
  pacer.SetUplinkShared(is_uplink_shared);
  pacer.SetManyPeers(has_many_peers);
  pacer.GetReleaseTime(now, Priority::kBulk);

  now += 200ms;
  int packet_count = 0;
  for (; pacer.GetReleaseTime(now, Priority::kBulk) <= now; ++packet_count) {
    pacer.HandlePacketSent(now, Priority::kBulk, static_cast<size_t>(kFullPacketSize));
  }
  return packet_count;
}

TEST(LinkPacerTest, SecondCopiesLeaveTheBudgetForEveryFirstCopy) {
  SeededRandom random(1);
  Instant now(1h);
  Runtime runtime(random, now, {});
  LinkPacer pacer(runtime);
  pacer.GetController().SetReceiverLimit(now, Bandwidth::FromMbps(1));
  EXPECT_EQ(pacer.ChargeCopies(now, 2, 400), 2);
  // One copy of each packet takes 0.32 Mbit/s of the budget's 0.5.
  for (int index = 0; index < 1000; ++index) {
    now += 10ms;
    ASSERT_GE(pacer.ChargeCopies(now, 2, 400), 1) << index;
  }
}

TEST(LinkPacerTest, CreditLostInAStallIsNotUnusedRate) {
  SeededRandom random(1);
  Instant now(1h);
  Runtime runtime(random, now, {});
  LinkPacer pacer(runtime);
  pacer.GetController().SetReceiverLimit(now, Bandwidth::FromMbps(1));
  for (int index = 0; index < 50; ++index) {
    now += 40ms;
    while (pacer.GetReleaseTime(now, Priority::kBulk) <= now) {
      pacer.HandlePacketSent(now, Priority::kBulk, static_cast<size_t>(kFullPacketSize));
    }
  }
  EXPECT_TRUE(pacer.IsRateLimited(now));
}

TEST(LinkPacerTest, SlowLinkOnASharedUplinkKeepsTheCreditThatItsPathAbsorbs) {
  const PathProperties fast_path{.base_rtt = 100ms,
                                 .bandwidth = {.mean = Bandwidth::FromMbps(100)}};
  const PathProperties slow_path{.base_rtt = 100ms, .bandwidth = {.mean = Bandwidth::FromMbps(10)}};
  PathProperties shallow_path = fast_path;
  shallow_path.buffer_depth = 1ms;

  EXPECT_EQ(CountPacketsOfTurn(true, fast_path), 6);
  EXPECT_EQ(CountPacketsOfTurn(true, slow_path), 2);
  EXPECT_EQ(CountPacketsOfTurn(true, shallow_path), 1);
  EXPECT_EQ(CountPacketsOfTurn(true, slow_path, /*has_many_peers=*/true), 5);
  EXPECT_EQ(CountPacketsOfTurn(true, shallow_path, /*has_many_peers=*/true), 1);
  EXPECT_EQ(CountPacketsOfTurn(false, fast_path), 1);
}

TEST(LinkPacerTest, BusyReceiverGetsLongerTurnsThatTheNarrowestHopStillBounds) {
  const auto count_packets = [](bool is_receiver_busy, double bottleneck_mbit) {
    SeededRandom random(1);
    Instant now(1h);
    Runtime runtime(random, now, {});
    LinkPacer pacer(runtime);
    pacer.GetController().SetPath({.bandwidth = {.mean = Bandwidth::FromMbps(bottleneck_mbit)}});
    pacer.GetController().SetReceiverBusy(is_receiver_busy);
    pacer.GetController().SetReceiverLimit(now, Bandwidth::FromMbps(1));
    pacer.SetTurnLength(88);
    pacer.GetReleaseTime(now, Priority::kBulk);
    now += 200ms;
    int packet_count = 0;
    for (; pacer.GetReleaseTime(now, Priority::kBulk) <= now; ++packet_count) {
      pacer.HandlePacketSent(now, Priority::kBulk, static_cast<size_t>(kFullPacketSize));
    }
    return packet_count;
  };
  EXPECT_EQ(count_packets(false, 10'000), 3);
  EXPECT_EQ(count_packets(true, 10'000), 11);
  EXPECT_EQ(count_packets(true, 50), 5);
}

}  // namespace
}  // namespace vantage
