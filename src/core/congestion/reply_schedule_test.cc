#include "congestion/reply_schedule.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

class ReplyScheduleTest : public testing::Test {
 protected:
  // Adds a reply of 10 ms that starts after `delay`, on a link with a round trip of 20 ms.
  std::vector<Reservation> AddReply(LinkId link, Duration delay) {
    return schedule.AddReply(
        now, {.link = link, .link_rtt = 20ms, .start_time = now + delay, .duration = 10ms});
  }

  Instant now;
  ReplySchedule schedule;
};

TEST_F(ReplyScheduleTest, LaterRequestsLinkPausesDuringAnOverlappingSlot) {
  EXPECT_TRUE(AddReply(1, 50ms).empty());
  const std::vector<Reservation> pauses = AddReply(2, 46ms);
  ASSERT_EQ(pauses.size(), 1);
  EXPECT_EQ(pauses[0].delay, 29ms);
  EXPECT_EQ(pauses[0].pause_duration, 11ms);
  EXPECT_EQ(pauses[0].byte_count, 0);
  // The remaining 6 ms of the second reply follow the first.
  EXPECT_EQ(AddReply(3, 65ms).size(), 1);
}

TEST_F(ReplyScheduleTest, SameLinkAndDisjointRepliesNeedNoPause) {
  AddReply(1, 50ms);
  EXPECT_TRUE(AddReply(1, 52ms).empty());
  EXPECT_TRUE(AddReply(2, 40ms).empty());
  EXPECT_TRUE(AddReply(2, 70ms).empty());
}

TEST_F(ReplyScheduleTest, OverloadIsNotScheduled) {
  for (LinkId link = 1; link <= 6; ++link) {
    EXPECT_EQ(AddReply(link, 50ms).size(), link - 1);
  }
  EXPECT_TRUE(AddReply(7, 50ms).empty());
}

}  // namespace
}  // namespace vantage
