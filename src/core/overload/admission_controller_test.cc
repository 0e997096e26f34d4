#include "overload/admission_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace vantage {
namespace {

constexpr double kReplySize = 10'000;
// A bottleneck of 10 Mbit/s, which carries 125 replies per second.
constexpr double kBytesPerMillisecond = 1250;

class AdmissionControllerTest : public ::testing::Test {
 protected:
  // Returns true if the stream was admitted.
  bool OfferStream() {
    AdmissionController::Sample sample{
        .totals = {admitted_count_, carried_bytes_ + backlog_bytes_, carried_bytes_},
        .queued_bytes = is_queue_hidden_ ? 0 : backlog_bytes_,
        .is_queue_hidden = is_queue_hidden_,
        .delay = network_delay_,
        .rtt = 40ms};
    if (backlog_bytes_ > 0) {
      sample.service_rate = Bandwidth::FromBytes(bytes_per_millisecond_, 1ms);
    }
    controller_.AddArrival(now_, {.follows_stall = follows_stall_}, sample);
    const bool is_admitted = controller_.TryAdmit(now_, sample);
    if (is_admitted) {
      ++admitted_count_;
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
        backlog_bytes_ += kReplySize;
      }
      if (now_.time_since_epoch() % 103ms == 0ms && backlog_bytes_ < 256'000) {
        backlog_bytes_ += frame_bytes_;
      }
      max_backlog_bytes_ = std::max(max_backlog_bytes_, backlog_bytes_);
      const double sent_bytes = std::min(backlog_bytes_, bytes_per_millisecond_);
      backlog_bytes_ -= sent_bytes;
      carried_bytes_ += sent_bytes;
    }
    return refusal_count;
  }

  Instant now_ = Instant() + 1h;
  double bytes_per_millisecond_ = kBytesPerMillisecond;
  Duration network_delay_{};
  // From a stream's admission to its reply.
  Duration service_time_{};
  std::deque<Instant> write_times_;
  // An open stream sends this much about ten times a second, unless its queue is full.
  double frame_bytes_ = 0;
  bool is_queue_hidden_ = false;
  bool follows_stall_ = false;
  double admitted_count_ = 0;
  double backlog_bytes_ = 0;
  double carried_bytes_ = 0;
  double max_backlog_bytes_ = 0;
  AdmissionController controller_{Bottleneck::kRoute};
};

TEST_F(AdmissionControllerTest, OnlyExcessIsRefused) {
  ASSERT_GT(CountRefusals(500ms, 4ms), 0);
  EXPECT_NEAR(controller_.GetOpenLimit(now_).capacity.ToMbps(), 10, 0.5);
  CountRefusals(2s, 4ms);
  EXPECT_NEAR(CountRefusals(4s, 4ms), 525, 25);
  EXPECT_LT(max_backlog_bytes_, 2 * kReplySize);
}

TEST_F(AdmissionControllerTest, BacklogAfterAStallIsRefusedOnlyBeyondTwoSeconds) {
  follows_stall_ = true;
  EXPECT_EQ(CountRefusals(1900ms, 4ms), 0);
  EXPECT_GT(CountRefusals(300ms, 4ms), 0);
}

TEST_F(AdmissionControllerTest, BacklogStaysShortBehindSlowApplication) {
  service_time_ = 100ms;
  CountRefusals(4s, 2ms);
  CountRefusals(4s, 2ms);
  EXPECT_LT(max_backlog_bytes_, 6 * kReplySize);
}

TEST_F(AdmissionControllerTest, RefusalsBesideADisplayEndAfterADip) {
  frame_bytes_ = 110'000;
  for (Duration dip_duration = 3s; dip_duration < 5s; dip_duration += 250ms) {
    bytes_per_millisecond_ = 1.4 * kBytesPerMillisecond;
    CountRefusals(3s, 70ms);
    EXPECT_EQ(CountRefusals(20s, 70ms), 0) << "dip_ms=" << ToMilliseconds(dip_duration);
    bytes_per_millisecond_ = 0.4 * kBytesPerMillisecond;
    ASSERT_GT(CountRefusals(dip_duration, 70ms), 0);
  }
}

TEST_F(AdmissionControllerTest, BurstIsAdmitted) {
  EXPECT_EQ(CountRefusals(2s, 20ms), 0);
  EXPECT_EQ(CountRefusals(90ms, 1ms), 0);
  EXPECT_EQ(CountRefusals(5s, 20ms), 0);
}

TEST_F(AdmissionControllerTest, BurstAfterChanceGrowthIsAdmitted) {
  for (const double backlog_bytes : {0, 2000, 4000, 6000, 800'000}) {
    backlog_bytes_ = backlog_bytes;
    carried_bytes_ += 50'000;
    now_ += 100ms;
    EXPECT_TRUE(OfferStream());
  }
}

TEST_F(AdmissionControllerTest, BurstWhoseQueueStaysLevelIsAdmitted) {
  for (const double backlog_bytes : {0, 360'000, 530'000, 535'000, 450'000}) {
    backlog_bytes_ = backlog_bytes;
    carried_bytes_ += 125'000;
    now_ += 100ms;
    EXPECT_TRUE(OfferStream());
  }
}

TEST_F(AdmissionControllerTest, BurstBehindLongNetworkQueueIsAdmitted) {
  network_delay_ = 200ms;
  EXPECT_EQ(CountRefusals(2s, 20ms), 0);
  EXPECT_EQ(CountRefusals(90ms, 1ms), 0);
  EXPECT_EQ(CountRefusals(5s, 20ms), 0);
}

TEST_F(AdmissionControllerTest, BurstOnIdleRouteIsAdmitted) {
  EXPECT_EQ(CountRefusals(99ms, 1ms), 0);
  EXPECT_EQ(CountRefusals(5s, 50ms), 0);
}

TEST_F(AdmissionControllerTest, SmallQueueRefusesOnlyOnceItHasWaitedForSeconds) {
  bytes_per_millisecond_ = 1;
  EXPECT_EQ(CountRefusals(3s, 500ms), 0);
  EXPECT_GT(CountRefusals(2s, 500ms), 0);
  bytes_per_millisecond_ = kBytesPerMillisecond;
  CountRefusals(500ms, 500ms);
  EXPECT_EQ(CountRefusals(5s, 20ms), 0);
}

TEST_F(AdmissionControllerTest, RepeatedBurstsQueueForBoundedTime) {
  for (int burst_index = 0; burst_index < 20; ++burst_index) {
    for (int stream_index = 0; stream_index < 100; ++stream_index) {
      OfferStream();
    }
    CountRefusals(400ms, 100ms);
    EXPECT_LT(max_backlog_bytes_, 5000 * kBytesPerMillisecond);
  }
}

TEST_F(AdmissionControllerTest, OverloadEndsWhenDelayHasAnotherCause) {
  ASSERT_GT(CountRefusals(2s, 4ms), 0);
  network_delay_ = 30ms;
  CountRefusals(3s, 4ms);
  CountRefusals(2s, 12ms);
  EXPECT_EQ(CountRefusals(10s, 12ms), 0);
}

TEST_F(AdmissionControllerTest, OverloadEndsWhenCapacityReturns) {
  bytes_per_millisecond_ = 60;
  ASSERT_GT(CountRefusals(2s, 12ms), 0);
  bytes_per_millisecond_ = kBytesPerMillisecond;
  CountRefusals(3s, 12ms);
  EXPECT_EQ(CountRefusals(10s, 12ms), 0);
}

TEST_F(AdmissionControllerTest, OpenerShouldSendNothingWhileBacklogDrainsAndThenAPart) {
  ASSERT_GT(CountRefusals(500ms, 2ms), 0);
  EXPECT_NEAR(ToMilliseconds(controller_.GetOpenLimit(now_).pause),
              backlog_bytes_ / kBytesPerMillisecond, 10);
  EXPECT_FALSE(controller_.GetOpenLimit(now_ + 3s).IsLimiting());
  CountRefusals(4s, 2ms);
  EXPECT_EQ(controller_.GetOpenLimit(now_).pause, 0s);
  EXPECT_NEAR(controller_.GetOpenLimit(now_).open_fraction, 0.4, 0.1);
}

TEST_F(AdmissionControllerTest, TenfoldOverloadQueuesForLessThanTwoSeconds) {
  CountRefusals(2s, 20ms);
  bytes_per_millisecond_ = kReplySize / 10;
  ASSERT_GT(CountRefusals(1s, 1ms), 0);
  EXPECT_LT(max_backlog_bytes_, 2000 * bytes_per_millisecond_);
}

TEST_F(AdmissionControllerTest, HiddenQueueIsComputedFromArrivals) {
  is_queue_hidden_ = true;
  EXPECT_EQ(CountRefusals(90ms, 1ms), 0);
  EXPECT_EQ(CountRefusals(3s, 12ms), 0);
  EXPECT_GT(CountRefusals(400ms, 4ms), 0);
}

TEST_F(AdmissionControllerTest, LowFirstServiceRateDoesNotLowerTheLimit) {
  const auto get_stream_interval = [&](double first_mbps) {
    AdmissionController controller(Bottleneck::kRoute);
    for (const double mbps : {first_mbps, 10.0}) {
      controller.AddArrival(now_, {.is_sustained = true},
                            {.totals = {1, kReplySize, 0},
                             .service_rate = Bandwidth::FromMbps(mbps),
                             .queued_bytes = 500'000,
                             .rtt = 40ms,
                             .has_random_arrivals = true});
    }
    return controller.GetStreamInterval();
  };
  EXPECT_LT(get_stream_interval(1), Scale(get_stream_interval(10), 1.01));
}

TEST_F(AdmissionControllerTest, UnusedLimitDoesNotEndTheOverload) {
  ASSERT_GT(CountRefusals(2s, 4ms), 0);
  // Openers send a third of the capacity, and report that they refuse five times as much.
  for (int index = 0; index < 400; ++index) {
    now_ += 25ms;
    carried_bytes_ += kReplySize;
    controller_.AddArrival(
        now_, {.refused_count = 5},
        {.totals = {++admitted_count_, carried_bytes_, carried_bytes_}, .rtt = 40ms});
  }
  EXPECT_TRUE(controller_.IsOverloaded(now_));
  EXPECT_NEAR(controller_.GetOpenLimit(now_).capacity.ToMbps(), 10, 1);
}

TEST_F(AdmissionControllerTest, NewQueueOfADownlinkDoesNotIncludeEarlierArrivals) {
  AdmissionController controller(Bottleneck::kDownlink);
  AdmissionController::Sample sample{.is_queue_hidden = true, .rtt = 40ms};
  for (int index = 0; index < 400; ++index, now_ += 5ms) {
    sample.totals = {1.0 * index, index * kReplySize, index * kReplySize};
    controller.AddArrival(now_, {}, sample);
  }
  sample.service_rate = Bandwidth::FromMbps(10);
  controller.AddArrival(now_, {}, sample);
  EXPECT_FALSE(controller.IsOverloaded(now_));
}

TEST_F(AdmissionControllerTest, OverloadOfADownlinkLastsUntilOpenersCanReportTheirDemand) {
  AdmissionController controller(Bottleneck::kDownlink);
  controller.AddArrival(now_, {.is_sustained = true},
                        {.totals = {1, kReplySize, 0},
                         .service_rate = Bandwidth::FromMbps(10),
                         .queued_bytes = 500'000,
                         .is_queue_hidden = true});
  now_ += controller.GetOpenLimit(now_).pause;
  EXPECT_TRUE(controller.IsOverloaded(now_ + 500ms));
  EXPECT_FALSE(controller.IsOverloaded(now_ + 1s));
}

TEST_F(AdmissionControllerTest, RefusalsEndAfterOpenStreamsHaveFilledTheLink) {
  int refusal_count = 0;
  for (int index = 0; index < 200; ++index) {
    backlog_bytes_ = 500'000;
    refusal_count += CountRefusals(200ms, 200ms);
  }
  ASSERT_GT(refusal_count, 0);
  CountRefusals(2s, 200ms);

  EXPECT_EQ(CountRefusals(10s, 200ms), 0);
}

TEST_F(AdmissionControllerTest, FirstStreamAfterPauseIsAdmitted) {
  ASSERT_GT(CountRefusals(2s, 4ms), 0);
  CountRefusals(2s, 1h);
  EXPECT_FALSE(controller_.IsOverloaded(now_));
  EXPECT_TRUE(OfferStream());
}

}  // namespace
}  // namespace vantage
