#include "link/report_builder.h"

#include <gtest/gtest.h>

#include <vector>

namespace vantage {
namespace {

using Offsets = std::vector<uint16_t>;
constexpr uint16_t kMissing = DelayReport::kMissing;
constexpr Duration kUnit = DelayReport::kOffsetUnit;

Offsets GetOffsets(const DelayReport& report) {
  return {report.offsets.begin(), report.offsets.end()};
}

TEST(ReportBuilderTest, OffsetsAreRelativeToTheLowestDelayEvenIfItIsNegative) {
  ReportBuilder builder;
  builder.AddPacket(100, -5s + (3 * kUnit));
  builder.AddPacket(103, 0s);
  builder.AddPacket(102, -5s);
  const DelayReport report = builder.TakeReport();

  EXPECT_EQ(report.first_sequence, 100);
  EXPECT_EQ(ExpandTimestampDifference(report.base_delay_ticks, 0s), -5s);
  EXPECT_EQ(GetOffsets(report), Offsets({3, kMissing, 0, kMissing - 1}));
}

TEST(ReportBuilderTest, ConsecutiveReportsCoverEachPacketOnce) {
  ReportBuilder builder;
  builder.AddPacket(0, 0s);
  builder.AddPacket(2, 0s);
  builder.TakeReport();
  builder.AddPacket(1, 0s);
  EXPECT_EQ(builder.GetPacketCount(), 0);

  builder.AddPacket(4, 0s);
  const DelayReport report = builder.TakeReport();
  EXPECT_EQ(report.first_sequence, 3);
  EXPECT_EQ(GetOffsets(report), Offsets({kMissing, 0}));
}

TEST(ReportBuilderTest, LongGapKeepsTheNewestPackets) {
  for (const uint64_t sequence : {255, 256, 1'000'000}) {
    ReportBuilder builder;
    builder.AddPacket(0, 0s);
    builder.AddPacket(sequence, 1s);
    const DelayReport report = builder.TakeReport();

    EXPECT_EQ(report.first_sequence + report.offsets.size(), sequence + 1);
    EXPECT_EQ(report.offsets.front(), kMissing);
    EXPECT_EQ(report.offsets.back(), 0);
  }
}

}  // namespace
}  // namespace vantage
