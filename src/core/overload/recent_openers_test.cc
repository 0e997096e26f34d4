#include "overload/recent_openers.h"

#include <gtest/gtest.h>

#include <vector>

namespace vantage {
namespace {

class RecentOpenersTest : public ::testing::Test {
 protected:
  void AddOpeners(size_t count) {
    openers_.resize(count);
    for (RecentOpeners::Opener& opener : openers_) {
      opener.send_limit = [this, &opener] {
        opener.RecordLimit(now_, limit_);
        ++frame_count_;
      };
      recent_openers_.AddStream(now_, opener);
    }
  }

  int CountFramesAfter(Duration delay) {
    now_ += delay;
    frame_count_ = 0;
    recent_openers_.RenewLimits(now_, limit_);
    return frame_count_;
  }

  Instant now_ = Instant() + 1h;
  OpenLimitFrame limit_{.pause = 300ms};
  int frame_count_ = 0;
  RecentOpeners recent_openers_;
  std::vector<RecentOpeners::Opener> openers_;
};

TEST_F(RecentOpenersTest, PauseIsRenewedShortlyBeforeItEnds) {
  AddOpeners(3);
  EXPECT_EQ(CountFramesAfter(0ms), 3);
  EXPECT_EQ(CountFramesAfter(150ms), 0);
  EXPECT_EQ(CountFramesAfter(75ms), 3);
}

TEST_F(RecentOpenersTest, OnlyABoundedNumberOfRecentSessionsIsSentFrames) {
  AddOpeners(1000);
  EXPECT_EQ(CountFramesAfter(0ms), 256);
  openers_.resize(10);
  EXPECT_EQ(CountFramesAfter(1s), 10);
  EXPECT_EQ(CountFramesAfter(10s), 0);
}

}  // namespace
}  // namespace vantage
