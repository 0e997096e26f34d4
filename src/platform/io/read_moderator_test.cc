#include "io/read_moderator.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr size_t kPacketSize = 1400;

struct ReadStatistics {
  int read_count = 0;
  Duration max_wait{};
  size_t max_packet_count = 0;
};

// Feeds one second of evenly spaced packets to a moderated reader.
// The reader sends a packet for each `send_gap` meanwhile.
ReadStatistics ReadPackets(Duration gap, bool is_relaying = false, bool uses_grid = false,
                           Duration send_gap = 1h) {
  BatchGrid grid;
  grid.SetActive(uses_grid);
  ReadModerator moderator;
  ReadStatistics statistics;
  std::optional<Instant> read_time;
  for (Instant arrival_time(1s); arrival_time < Instant(2s);) {
    const Instant now = read_time.value_or(arrival_time);
    statistics.max_wait = std::max(statistics.max_wait, now - arrival_time);
    size_t packet_count = 0;
    for (; arrival_time <= now; arrival_time += gap) {
      ++packet_count;
    }
    if (is_relaying) {
      grid.HandleBulkRelayed(now);
    }
    moderator.HandleBulkSent(now, packet_count * kPacketSize * gap / send_gap);
    read_time = moderator.HandleRead(now, packet_count * kPacketSize, grid);
    ++statistics.read_count;
    statistics.max_packet_count = std::max(statistics.max_packet_count, packet_count);
  }
  return statistics;
}

TEST(ReadModeratorTest, BatchesDenseTraffic) {
  const ReadStatistics statistics = ReadPackets(250us);
  EXPECT_LE(statistics.read_count, 255);
  EXPECT_LE(statistics.max_wait, ReadModerator::kMaxInterval);
}

TEST(ReadModeratorTest, ReadsSparseTrafficAtOnceWithNoExtraRead) {
  const ReadStatistics statistics = ReadPackets(10ms);
  EXPECT_EQ(statistics.read_count, 100);
  EXPECT_EQ(statistics.max_wait, 0ms);
}

TEST(ReadModeratorTest, ReadsOnEveryTickWhileRelaying) {
  EXPECT_LE(ReadPackets(250us, /*is_relaying=*/true).max_wait, 1ms);
}

TEST(ReadModeratorTest, ASenderReadsOnEveryTickOnlyIfItIsFast) {
  for (const bool uses_grid : {false, true}) {
    const auto count_reads = [&](Duration send_gap) {
      return ReadPackets(1ms, /*is_relaying=*/false, uses_grid, send_gap).read_count;
    };
    EXPECT_EQ(count_reads(1ms), count_reads(1h));
    EXPECT_GE(count_reads(10us), 0.8 * (1s / (uses_grid ? BatchGrid::kTick : 1ms)));
  }
}

TEST(ReadModeratorTest, KeepsBatchesSmallAtHighRates) {
  for (const Duration gap : {2us, 10us, 50us}) {
    EXPECT_LE(ReadPackets(gap).max_packet_count, 48);
  }
}

TEST(ReadModeratorTest, StopsTheTimerWhenTrafficEnds) {
  ReadModerator moderator;
  std::optional<Instant> read_time;
  for (Instant now(1s); now < Instant(1005ms); now += 1ms) {
    read_time = moderator.HandleRead(now, kPacketSize);
  }
  ASSERT_TRUE(read_time);
  EXPECT_FALSE(moderator.HandleRead(read_time.value_or(Instant()), 0));
}

TEST(ReadModeratorTest, OnTheBatchGridAReceiverWakesOncePerReadPeriod) {
  for (const Duration gap : {1ms, 10ms}) {
    const ReadStatistics statistics = ReadPackets(gap, /*is_relaying=*/false, /*uses_grid=*/true);
    EXPECT_LE(statistics.read_count, 33);
    EXPECT_LE(statistics.max_wait, BatchGrid::kReadPeriod);
  }
  EXPECT_LE(ReadPackets(1ms, /*is_relaying=*/true, /*uses_grid=*/true).max_wait, BatchGrid::kTick);
}

TEST(ReadModeratorTest, OnTheBatchGridALargeMessageWaitsOneTickAndIdlenessStopsTheTimer) {
  BatchGrid grid;
  grid.SetActive(true);
  ReadModerator moderator;
  const Instant now(1s);
  EXPECT_EQ(moderator.HandleRead(now, 0, grid), std::nullopt);
  moderator.HandleLargeMessageRead(now);
  EXPECT_EQ(moderator.HandleRead(now, kPacketSize, grid), now + BatchGrid::kTick);
  EXPECT_EQ(moderator.HandleRead(now + 100ms, 0, grid), std::nullopt);
}

}  // namespace
}  // namespace vantage
