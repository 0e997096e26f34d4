#include "congestion/downlink_flood_monitor.h"

#include <gtest/gtest.h>

#include <vector>

namespace vantage {
namespace {

constexpr size_t kPacketSize = 1250;
constexpr Bandwidth kBottleneckBandwidth = Bandwidth::FromMbps(10);

class DownlinkFloodMonitorTest : public ::testing::Test {
 protected:
  // For 200 ms, `link_count` links deliver `load` times kBottleneckBandwidth together, behind
  // `queue_delay`.
  void Receive(size_t link_count, double load, Duration queue_delay) {
    const Duration gap = (kBottleneckBandwidth * load).GetTransferTime(kPacketSize);
    size_t packet_count = 0;
    for (int window_index = 0; window_index < 10; ++window_index) {
      for (const Instant end_time = now_ + 20ms; now_ < end_time; now_ += gap) {
        monitor_.AddPacket(senders_[packet_count++ % link_count], kPacketSize, queue_delay,
                           kBottleneckBandwidth);
      }
      monitor_.FinishWindow(now_, queue_delay);
    }
  }

  Instant now_ = Instant() + 1h;
  std::vector<DownlinkFloodMonitor::Sender> senders_{8};
  DownlinkFloodMonitor monitor_;
};

TEST_F(DownlinkFloodMonitorTest, LinksThatFillOneQueueTogetherAreAFlood) {
  Receive(8, 1, 80ms);
  EXPECT_EQ(monitor_.GetFloodDelay(now_), 80ms);
  EXPECT_NEAR(monitor_.GetFloodRate(now_).value().ToMbps(), 10, 0.1);
}

TEST_F(DownlinkFloodMonitorTest, FloodEndsWithItsQueueOrWithSilence) {
  Receive(8, 1, 80ms);
  EXPECT_EQ(monitor_.GetFloodDelay(now_ + 300ms), 0ms);
  EXPECT_FALSE(monitor_.GetFloodRate(now_ + 300ms));
  Receive(8, 1, 5ms);
  EXPECT_FALSE(monitor_.GetFloodRate(now_));
}

TEST_F(DownlinkFloodMonitorTest, QueueOfOtherProgramsIsNoFlood) {
  Receive(8, 0.5, 80ms);
  EXPECT_EQ(monitor_.GetFloodDelay(now_), 0ms);
}

TEST_F(DownlinkFloodMonitorTest, LinksThatEachFillTheirOwnHopAreNoFlood) {
  for (const size_t link_count : {1, 2, 4}) {
    Receive(link_count, static_cast<double>(link_count), 80ms);
    EXPECT_EQ(monitor_.GetFloodDelay(now_), 0ms) << "link_count=" << link_count;
    Receive(1, 0.1, 0ms);
  }
}

}  // namespace
}  // namespace vantage
