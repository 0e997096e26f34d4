#include "congestion/incast_monitor.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"

namespace vantage {
namespace {

constexpr size_t kPacketSize = 1250;
constexpr Bandwidth kBottleneckBandwidth = Bandwidth::FromMbps(10);

class IncastMonitorTest : public ::testing::Test {
 protected:
  // For 200 ms, `link_count` links deliver `load` times kBottleneckBandwidth together, behind
  // `queue_delay`.
  void Receive(size_t link_count, double load, Duration queue_delay, bool is_own_queue = false) {
    const Duration gap = (kBottleneckBandwidth * load).GetTransferTime(kPacketSize);
    size_t packet_count = 0;
    for (int window_index = 0; window_index < 10; ++window_index) {
      for (const Instant end_time = now_ + 20ms; now_ < end_time; now_ += gap) {
        monitor_.AddPacket(now_, senders_[packet_count++ % link_count], kPacketSize, queue_delay,
                           kBottleneckBandwidth, random_.DrawFraction() < gap_rate_);
        monitor_.AddOpenStreamBytes(now_, has_open_streams_ ? kPacketSize : 0);
      }
      monitor_.FinishWindow(now_, queue_delay, is_own_queue);
    }
  }

  // For 200 ms, one relay fills the downlink with the packets of `peer_count` peers.
  void ReceiveRelayed(uint64_t peer_count, Duration relay_wait) {
    for (uint64_t index = 0; index < 200; ++index, now_ += 1ms) {
      monitor_.AddPacket(now_, senders_[0], kPacketSize, 0ms, kBottleneckBandwidth);
      monitor_.AddRelayedPacket(now_, NodeId{index % peer_count}, kPacketSize, relay_wait,
                                /*is_relay_full=*/false);
    }
  }

  Instant now_ = Instant() + 1h;
  std::vector<IncastMonitor::Sender> senders_{8};
  IncastMonitor monitor_;
  SeededRandom random_{1};
  // The fraction of packets that follow a lost one.
  double gap_rate_ = 0;
  bool has_open_streams_ = false;
};

TEST_F(IncastMonitorTest, LinksThatFillOneQueueTogetherAreAnIncast) {
  Receive(8, 1, 80ms);
  EXPECT_EQ(monitor_.GetIncastDelay(now_), 80ms);
  EXPECT_NEAR(monitor_.GetIncastRate(now_).value().ToMbps(), 10, 0.1);
}

TEST_F(IncastMonitorTest, IncastEndsWithItsQueueOrWithSilence) {
  Receive(8, 1, 80ms);
  EXPECT_EQ(monitor_.GetIncastDelay(now_ + 300ms), 0ms);
  EXPECT_FALSE(monitor_.GetIncastRate(now_ + 300ms));
  Receive(8, 1, 5ms);
  EXPECT_FALSE(monitor_.GetIncastRate(now_));
}

TEST_F(IncastMonitorTest, OverflowOfAShortBufferIsAnIncastButRandomLossIsNot) {
  gap_rate_ = 0.03;
  Receive(8, 1, 4ms);
  EXPECT_EQ(monitor_.GetIncastDelay(now_), 0ms);

  gap_rate_ = 0.4;
  Receive(8, 1, 4ms);
  EXPECT_GT(monitor_.GetIncastDelay(now_), 50ms);
}

TEST_F(IncastMonitorTest, OnlyALastingIncastOfOpenStreamsLimitsSenders) {
  monitor_.SetDownlinkLimit(kBottleneckBandwidth);
  for (int round = 0; round < 10; ++round) {
    Receive(8, 1, 80ms);
  }
  EXPECT_EQ(monitor_.GetSenderLimit(), Bandwidth::Unlimited());

  has_open_streams_ = true;
  Receive(8, 1, 80ms);
  EXPECT_NEAR(monitor_.GetSenderLimit() / kBottleneckBandwidth, 1.0 / 8, 0.01);

  for (int round = 0; round < 10; ++round) {
    Receive(8, 0.3, 0ms);
  }
  EXPECT_EQ(monitor_.GetSenderLimit(), Bandwidth::Unlimited());

  Receive(8, 1, 80ms);
  EXPECT_EQ(monitor_.GetSenderLimit(), Bandwidth::Unlimited());
}

TEST_F(IncastMonitorTest, QueueOfOtherProgramsIsNoIncast) {
  Receive(8, 0.5, 80ms);
  EXPECT_EQ(monitor_.GetIncastDelay(now_), 0ms);
}

TEST_F(IncastMonitorTest, QueueSharedWithOwnBulkIsAnIncastAtTheWholeRate) {
  Receive(8, 0.5, 80ms, /*is_own_queue=*/true);
  EXPECT_EQ(monitor_.GetIncastDelay(now_), 80ms);
  EXPECT_NEAR(monitor_.GetIncastRate(now_).value().ToMbps(), 10, 0.1);
}

TEST_F(IncastMonitorTest, LinksThatEachFillTheirOwnHopAreNoIncast) {
  for (const size_t link_count : {1, 2, 4}) {
    Receive(link_count, static_cast<double>(link_count), 80ms);
    EXPECT_EQ(monitor_.GetIncastDelay(now_), 0ms) << "link_count=" << link_count;
    Receive(1, 0.1, 0ms);
  }
}

TEST_F(IncastMonitorTest, WaitInARelayIsAnIncastOnlyOfSeveralPeers) {
  ReceiveRelayed(1, 80ms);
  EXPECT_EQ(monitor_.GetIncastDelay(now_), 0ms);
  ReceiveRelayed(4, 80ms);
  EXPECT_NEAR(ToMilliseconds(monitor_.GetIncastDelay(now_)), 80, 1);
  EXPECT_NEAR(monitor_.GetIncastRate(now_).value().ToMbps(), 10, 0.1);
}

TEST_F(IncastMonitorTest, WaitBeforeAnIdleLastHopIsAnIncastOnlyIfTheRelayHasOne) {
  const auto receive = [&](bool is_relay_full) {
    for (uint64_t index = 0; index < 200; ++index, now_ += 1ms) {
      monitor_.AddPacket(now_, senders_[0], kPacketSize, 0ms, kBottleneckBandwidth * 10);
      monitor_.AddRelayedPacket(now_, NodeId{index % 4}, kPacketSize, 80ms, is_relay_full);
    }
    return monitor_.GetIncastDelay(now_);
  };
  EXPECT_EQ(receive(/*is_relay_full=*/false), 0ms);
  EXPECT_NEAR(ToMilliseconds(receive(/*is_relay_full=*/true)), 80, 1);
}

TEST_F(IncastMonitorTest, MeanDelayEndsWithSilence) {
  Receive(8, 1, 80ms);
  EXPECT_GT(monitor_.GetMeanDelay(now_), 75ms);
  EXPECT_EQ(monitor_.GetMeanDelay(now_ + 100ms), 0ms);
}

}  // namespace
}  // namespace vantage
