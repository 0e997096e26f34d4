#include "link/report_builder.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/random.h"

namespace vantage {
namespace {

using Offsets = std::vector<uint16_t>;
constexpr Instant kStart(1h);
constexpr uint16_t kMissing = DelayReport::kMissing;
constexpr Duration kUnit = DelayReport::kOffsetUnit;

Offsets GetOffsets(const DelayReport& report) {
  return {report.offsets.begin(), report.offsets.end()};
}

TEST(ReportBuilderTest, OffsetsAreRelativeToTheLowestDelayEvenIfItIsNegative) {
  ReportBuilder builder;
  builder.AddPacket(kStart, 100, -5s + (3 * kUnit));
  builder.AddPacket(kStart, 103, 0s);
  builder.AddPacket(kStart, 102, -5s);
  const DelayReport report = builder.TakeReport(kStart);

  EXPECT_EQ(report.first_sequence, 100);
  EXPECT_EQ(ExpandTimestampDifference(report.base_delay_ticks, 0s), -5s);
  EXPECT_EQ(GetOffsets(report), Offsets({3, kMissing, 0, kMissing - 1}));
}

TEST(ReportBuilderTest, ConsecutiveReportsCoverEachPacketOnce) {
  ReportBuilder builder;
  builder.AddPacket(kStart, 0, 0s);
  builder.AddPacket(kStart, 2, 0s);
  builder.TakeReport(kStart);
  builder.AddPacket(kStart, 1, 0s);
  EXPECT_EQ(builder.GetPacketCount(), 0);

  builder.AddPacket(kStart, 4, 0s);
  const DelayReport report = builder.TakeReport(kStart);
  EXPECT_EQ(report.first_sequence, 3);
  EXPECT_EQ(GetOffsets(report), Offsets({kMissing, 0}));
}

TEST(ReportBuilderTest, LongGapKeepsTheNewestPackets) {
  for (const uint64_t sequence : {255, 256, 1'000'000}) {
    ReportBuilder builder;
    builder.AddPacket(kStart, 0, 0s);
    builder.AddPacket(kStart, sequence, 1s);
    if (builder.GetPacketCount() == 1) {
      EXPECT_EQ(builder.TakeReport(kStart).first_sequence, 0);
    }
    const DelayReport report = builder.TakeReport(kStart);

    EXPECT_EQ(report.first_sequence + report.offsets.size(), sequence + 1);
    EXPECT_EQ(report.offsets.front(), kMissing);
    EXPECT_EQ(report.offsets.back(), 0);
  }
}

TEST(ReportBuilderTest, GapIsLostOnlyAfterTheMeasuredReorderingWindow) {
  ReportBuilder builder;
  builder.AddPacket(kStart, 0, 0ms);
  EXPECT_TRUE(builder.AddPacket(kStart, 2, 0ms));
  builder.AddPacket(kStart + 4ms, 1, 4ms);
  EXPECT_FALSE(builder.AddPacket(kStart + 10ms, 4, 0ms));
  EXPECT_EQ(GetOffsets(builder.TakeReport(kStart + 14ms)), Offsets({0, 4ms / kUnit, 0}));
  EXPECT_EQ(builder.GetPacketCount(), 0);

  EXPECT_EQ(builder.GetLossDeadline(), kStart + 15ms);
  builder.DetectLosses(kStart + 15ms);
  EXPECT_EQ(GetOffsets(builder.TakeReport(kStart + 15ms)), Offsets({kMissing, 0}));
}

TEST(ReportBuilderTest, ReportsUnderJitterMatchTheTrueLosses) {
  constexpr int kPacketCount = 50'000;
  const auto is_lost = [](uint64_t sequence) { return sequence % 100 == 50; };
  SeededRandom random(1);
  std::multimap<Instant, std::pair<uint64_t, Duration>> arrivals;
  for (int sequence = 0; sequence < kPacketCount; ++sequence) {
    if (const Duration delay = Scale(10ms, random.DrawFraction()); !is_lost(sequence)) {
      arrivals.emplace(kStart + (sequence * 200us) + delay, std::pair(sequence, delay));
    }
  }
  ReportBuilder builder;
  int correct_count = 0;
  for (const auto& [time, packet] : arrivals) {
    builder.AddPacket(time, packet.first, packet.second);
    if (builder.GetPacketCount() >= 20) {
      const DelayReport report = builder.TakeReport(time);
      for (uint64_t sequence = report.first_sequence; const uint16_t offset : report.offsets) {
        correct_count += (offset == kMissing) == is_lost(sequence++) ? 1 : 0;
      }
    }
  }
  EXPECT_GT(correct_count, kPacketCount - 100);
}

}  // namespace
}  // namespace vantage
