#include "link/hop_repair.h"

#include <gtest/gtest.h>

#include <string>
#include <string_view>

namespace vantage {
namespace {

class HopRepairTest : public testing::Test {
 protected:
  // Sends and reports a packet per character. 'x' is a lost interactive packet, 'b' a lost one that
  // is not kept, and '-' a delivered one. Returns the indices of those to resend.
  std::vector<uint8_t> ReportPackets(std::string_view pattern) {
    DelayReport report;
    for (uint8_t index = 0; const char outcome : pattern) {
      if (outcome != 'b') {
        repair_.AddPacket(next_sequence_, Bytes{index});
      }
      report.offsets.push_back(outcome == '-' ? 0 : DelayReport::kMissing);
      ++next_sequence_;
      ++index;
    }
    std::vector<uint8_t> indices;
    for (const Bytes& payload : repair_.TakeLostPayloads(report, next_sequence_ - 1)) {
      indices.push_back(payload.at(0));
    }
    return indices;
  }

  HopRepair repair_;
  uint64_t next_sequence_ = 100;
};

TEST_F(HopRepairTest, ReturnsEachLostPayloadOnce) {
  EXPECT_EQ(ReportPackets("-xbx-"), (std::vector<uint8_t>{1, 3}));
  EXPECT_TRUE(ReportPackets("b-").empty());
}

TEST_F(HopRepairTest, PacketOfALostReportIsNotResent) {
  repair_.AddPacket(next_sequence_++, Bytes{9});
  EXPECT_EQ(ReportPackets("x-"), std::vector<uint8_t>{0});
}

TEST_F(HopRepairTest, HeavyLossIsNotRepairedUntilItHasEnded) {
  for (int round = 0; round < 20; ++round) {
    ReportPackets("x---");
  }
  EXPECT_TRUE(ReportPackets("x---x---").empty());

  ReportPackets(std::string(250, '-'));
  EXPECT_EQ(ReportPackets("xxx-").size(), 3);
}

}  // namespace
}  // namespace vantage
