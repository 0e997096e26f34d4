#include "transport/overload_detector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace vantage {
namespace {

constexpr uint64_t kReplySize = 10'000;
// A bottleneck of 10 Mbit/s, which carries 125 replies per second.
constexpr uint64_t kBytesPerMillisecond = 1250;

class OverloadDetectorTest : public ::testing::Test {
 protected:
  // Returns true if the stream was admitted.
  bool OfferStream() {
    const bool is_admitted =
        detector_.AdmitStream(now_, {load_, load_.backlog_bytes, network_delay_, /*rtt=*/40ms});
    if (is_admitted) {
      write_times_.push_back(now_ + service_time_);
    }
    return is_admitted;
  }

  // Offers a stream every `interval`, and returns the number of refusals.
  int CountRefusals(Duration duration, Duration interval) {
    int refusal_count = 0;
    max_backlog_bytes_ = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms, now_ += 1ms) {
      refusal_count += elapsed % interval == 0ms && !OfferStream() ? 1 : 0;
      for (; !write_times_.empty() && write_times_.front() <= now_; write_times_.pop_front()) {
        load_.backlog_bytes += kReplySize;
      }
      max_backlog_bytes_ = std::max(max_backlog_bytes_, load_.backlog_bytes);
      const uint64_t sent_bytes = std::min(load_.backlog_bytes, bytes_per_millisecond_);
      load_.backlog_bytes -= sent_bytes;
      load_.carried_bytes += sent_bytes;
    }
    return refusal_count;
  }

  Instant now_ = Instant() + 1h;
  uint64_t bytes_per_millisecond_ = kBytesPerMillisecond;
  Duration network_delay_{};
  // From a stream's admission to its reply.
  Duration service_time_{};
  std::deque<Instant> write_times_;
  InteractiveLoad load_;
  uint64_t max_backlog_bytes_ = 0;
  OverloadDetector detector_;
};

TEST_F(OverloadDetectorTest, OnlyExcessIsRefused) {
  ASSERT_GT(CountRefusals(500ms, 4ms), 0);
  EXPECT_NEAR(detector_.GetCapacity().ToMbps(), 10, 0.5);
  CountRefusals(2s, 4ms);
  EXPECT_NEAR(CountRefusals(4s, 4ms), 525, 25);
  EXPECT_LT(max_backlog_bytes_, 2 * kReplySize);
}

TEST_F(OverloadDetectorTest, BacklogStaysShortBehindSlowApplication) {
  service_time_ = 100ms;
  CountRefusals(4s, 2ms);
  CountRefusals(4s, 2ms);
  EXPECT_LT(max_backlog_bytes_, 6 * kReplySize);
}

TEST_F(OverloadDetectorTest, BurstIsAdmitted) {
  EXPECT_EQ(CountRefusals(2s, 20ms), 0);
  EXPECT_EQ(CountRefusals(90ms, 1ms), 0);
  EXPECT_EQ(CountRefusals(5s, 20ms), 0);
}

TEST_F(OverloadDetectorTest, BurstAfterChanceGrowthIsAdmitted) {
  for (const uint64_t backlog_bytes : {0, 2000, 4000, 6000, 800'000}) {
    load_.backlog_bytes = backlog_bytes;
    load_.carried_bytes += 50'000;
    now_ += 100ms;
    EXPECT_TRUE(OfferStream());
  }
}

TEST_F(OverloadDetectorTest, BurstWhoseQueueStaysLevelIsAdmitted) {
  for (const uint64_t backlog_bytes : {0, 360'000, 530'000, 535'000, 450'000}) {
    load_.backlog_bytes = backlog_bytes;
    load_.carried_bytes += 125'000;
    now_ += 100ms;
    EXPECT_TRUE(OfferStream());
  }
}

TEST_F(OverloadDetectorTest, BurstBehindLongNetworkQueueIsAdmitted) {
  network_delay_ = 200ms;
  EXPECT_EQ(CountRefusals(2s, 20ms), 0);
  EXPECT_EQ(CountRefusals(90ms, 1ms), 0);
  EXPECT_EQ(CountRefusals(5s, 20ms), 0);
}

TEST_F(OverloadDetectorTest, BurstOnIdleRouteIsAdmitted) {
  EXPECT_EQ(CountRefusals(99ms, 1ms), 0);
  EXPECT_EQ(CountRefusals(5s, 50ms), 0);
}

TEST_F(OverloadDetectorTest, SmallQueueRefusesOnlyOnceItHasWaitedForSeconds) {
  bytes_per_millisecond_ = 1;
  EXPECT_EQ(CountRefusals(3s, 500ms), 0);
  EXPECT_GT(CountRefusals(2s, 500ms), 0);
  bytes_per_millisecond_ = kBytesPerMillisecond;
  CountRefusals(500ms, 500ms);
  EXPECT_EQ(CountRefusals(5s, 20ms), 0);
}

TEST_F(OverloadDetectorTest, RepeatedBurstsQueueForBoundedTime) {
  for (int burst_index = 0; burst_index < 20; ++burst_index) {
    for (int stream_index = 0; stream_index < 100; ++stream_index) {
      OfferStream();
    }
    CountRefusals(400ms, 100ms);
    EXPECT_LT(max_backlog_bytes_, 5000 * kBytesPerMillisecond);
  }
}

TEST_F(OverloadDetectorTest, OverloadEndsWhenDelayHasAnotherCause) {
  ASSERT_GT(CountRefusals(2s, 4ms), 0);
  network_delay_ = 30ms;
  CountRefusals(3s, 4ms);
  CountRefusals(2s, 12ms);
  EXPECT_EQ(CountRefusals(10s, 12ms), 0);
}

TEST_F(OverloadDetectorTest, OverloadEndsWhenCapacityReturns) {
  bytes_per_millisecond_ = 60;
  ASSERT_GT(CountRefusals(2s, 12ms), 0);
  bytes_per_millisecond_ = kBytesPerMillisecond;
  CountRefusals(3s, 12ms);
  EXPECT_EQ(CountRefusals(10s, 12ms), 0);
}

TEST_F(OverloadDetectorTest, OpenerShouldSendNothingWhileBacklogDrainsAndThenAPart) {
  ASSERT_GT(CountRefusals(500ms, 2ms), 0);
  EXPECT_EQ(detector_.GetOpenFraction(now_, load_.backlog_bytes), 0);
  EXPECT_EQ(detector_.GetOpenFraction(now_, kReplySize), 1);
  EXPECT_EQ(detector_.GetOpenFraction(now_ + 10s, load_.backlog_bytes), 1);
  CountRefusals(4s, 2ms);
  EXPECT_NEAR(detector_.GetOpenFraction(now_, 0), 0.4, 0.1);
}

TEST_F(OverloadDetectorTest, FirstStreamAfterPauseIsAdmitted) {
  ASSERT_GT(CountRefusals(2s, 4ms), 0);
  CountRefusals(2s, 1h);
  EXPECT_FALSE(detector_.IsOverloaded(now_));
  EXPECT_TRUE(OfferStream());
}

}  // namespace
}  // namespace vantage
