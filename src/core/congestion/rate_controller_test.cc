#include "congestion/rate_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

namespace vantage {
namespace {

// Backlogged senders at one FIFO, as a fluid.
class RateControllerTest : public testing::Test {
 protected:
  static constexpr Duration kStep = 5ms;

  struct Feedback {
    Instant time;
    PathSample sample;
  };
  struct Sender {
    Duration loop_delay{};
    double weight = 1;
    RateController controller;
    std::deque<Feedback> feedback;
    // In the last RunFor().
    Bandwidth mean_rate;
  };
  struct Measurement {
    double utilization = 0;
    Duration max_queue_delay{};
  };

  void AddSender(Duration loop_delay, double initial_mbit = 2, double weight = 1) {
    RateController& controller = senders.emplace_back(Sender{loop_delay, weight}).controller;
    controller.Restart(now, Bandwidth::FromMbps(initial_mbit));
  }

  Measurement RunFor(Duration duration) {
    Measurement measurement;
    const double fraction = ToSeconds(kStep) / ToSeconds(duration);
    for (Sender& sender : senders) {
      sender.mean_rate = {};
    }
    for (const Instant end = now + duration; now < end; now += kStep) {
      Bandwidth total_rate;
      for (const Sender& sender : senders) {
        total_rate += sender.controller.GetRate();
      }
      const Duration previous_delay = GetQueueDelay();
      backlog = std::max(-bucket_depth, backlog + (total_rate - capacity).GetBytesIn(kStep));
      for (Sender& sender : senders) {
        sender.mean_rate += sender.controller.GetRate() * fraction;
        QueueFeedback(sender, std::max<Duration>(1us, kStep + GetQueueDelay() - previous_delay));
        DeliverFeedback(sender);
      }
      measurement.utilization += total_rate / capacity * fraction;
      measurement.max_queue_delay = std::max(measurement.max_queue_delay, GetQueueDelay());
    }
    return measurement;
  }

  Duration GetQueueDelay() const {
    return capacity.GetTransferTime(std::max(backlog, 0.0)) + foreign_queue_delay;
  }

  void QueueFeedback(Sender& sender, Duration arrival_interval) const {
    const Bandwidth rate = sender.controller.GetRate();
    const double byte_count = rate.GetBytesIn(kStep);
    sender.feedback.push_back(
        {now + sender.loop_delay + GetQueueDelay(),
         {.byte_count = byte_count,
          .interval = kStep,
          .arrival_interval = arrival_interval,
          .queue_delay = GetQueueDelay(),
          .standing_delay = GetQueueDelay(),
          .send_rate = rate,
          .arrival_rate = Bandwidth::FromBytes(byte_count, arrival_interval)}});
  }

  // Without bandwidth probes, so that only the steady-state law acts.
  void DeliverFeedback(Sender& sender) {
    for (; sender.feedback.front().time <= now; sender.feedback.pop_front()) {
      const PathSample& sample = sender.feedback.front().sample;
      const bool has_tokens = bucket_depth > 0 && sample.queue_delay == Duration::zero();
      sender.controller.HandleSample(
          now, sample,
          {.loop_delay = sender.loop_delay,
           .headroom = 0.02,
           .weight = sender.weight,
           .bandwidth = {.mean = capacity * (has_tokens ? 20 : train_error), .queued = capacity},
           .is_aggregate = has_many_links,
           .has_many_links = has_many_links});
      if (sender.controller.GetState() == RateController::State::kStartup) {
        ++startup_count;
        sender.controller.FinishStartup(now);
      }
    }
  }

  int64_t CountCompetingSenders() const {
    return std::ranges::count_if(senders, [](const Sender& sender) {
      return sender.controller.GetState() == RateController::State::kCompete;
    });
  }

  Instant now{1h};
  Bandwidth capacity = Bandwidth::FromMbps(100);
  double bucket_depth = 0;
  // Negative while the bucket has tokens.
  double backlog = 0;
  Duration foreign_queue_delay{};
  // The rate of trains, as a multiple of the capacity.
  double train_error = 1;
  bool has_many_links = false;
  int startup_count = 0;
  std::vector<Sender> senders;
};

TEST_F(RateControllerTest, LoneSenderFillsTheLinkWithAShortQueue) {
  AddSender(60ms);
  RunFor(30s);
  const Measurement measurement = RunFor(30s);
  EXPECT_GT(measurement.utilization, 0.97);
  EXPECT_LT(measurement.max_queue_delay, 5ms);
}

TEST_F(RateControllerTest, FastTrainsRestartManyLinksOnlyAfterAProbeHasPassedTheCapacity) {
  has_many_links = true;
  AddSender(200ms);
  RunFor(60s);
  startup_count = 0;
  for (int second = 0; second < 30; ++second) {
    train_error = 1.6;
    RunFor(100ms);
    train_error = 1;
    RunFor(900ms);
  }
  EXPECT_EQ(startup_count, 0);
  capacity *= 2;
  RunFor(12s);
  EXPECT_GT(startup_count, 0);
}

TEST_F(RateControllerTest, UnequalSendersConvergeToWeightedShares) {
  for (int index = 0; index < 20; ++index) {
    AddSender(40ms + (index * 10ms), index == 19 ? 80 : 0.5, index % 2 == 0 ? 2 : 1);
  }
  RunFor(60s);
  const Measurement measurement = RunFor(30s);
  EXPECT_GT(measurement.utilization, 0.95);
  EXPECT_LT(measurement.max_queue_delay, 10ms);
  for (const Sender& sender : senders) {
    EXPECT_GT(sender.mean_rate / (capacity * (sender.weight / 30)), 0.6);
  }
}

TEST_F(RateControllerTest, ManySendersFollowADropAndARiseOfTheCapacity) {
  for (int index = 0; index < 100; ++index) {
    AddSender(100ms + (index * 1ms), 1);
  }
  for (const double mbit : {100, 20, 200}) {
    capacity = Bandwidth::FromMbps(mbit);
    RunFor(10s);
    const Measurement measurement = RunFor(10s);
    EXPECT_GT(measurement.utilization, 0.93) << mbit;
    EXPECT_LT(measurement.max_queue_delay, 20ms) << mbit;
    EXPECT_EQ(CountCompetingSenders(), 0) << mbit;
  }
}

TEST_F(RateControllerTest, CompetingSendersCannotKeepAQueueByThemselves) {
  for (int index = 0; index < 20; ++index) {
    AddSender(100ms);
  }
  RunFor(20s);
  foreign_queue_delay = 15ms;
  RunFor(5s);
  const double utilization = RunFor(30s).utilization;
  EXPECT_GT(utilization, 0.5);
  EXPECT_LT(utilization, 0.8);
  EXPECT_EQ(CountCompetingSenders(), 20);

  foreign_queue_delay = {};
  RunFor(10s);
  EXPECT_EQ(CountCompetingSenders(), 0);
  EXPECT_GT(RunFor(10s).utilization, 0.95);
}

TEST_F(RateControllerTest, RefilledTokenBucketIsNotTakenForMoreCapacity) {
  capacity = Bandwidth::FromMbps(20);
  bucket_depth = 256'000;
  AddSender(55ms);
  RunFor(20s);
  const Measurement measurement = RunFor(120s);
  EXPECT_TRUE(senders[0].controller.HasTokenBucket());
  EXPECT_GT(measurement.utilization, 0.96);
  EXPECT_LT(measurement.max_queue_delay, 6ms);
}

TEST_F(RateControllerTest, RateReturnsToAKnownBucketAlthoughStartupEndsEarly) {
  bucket_depth = 32'000;
  AddSender(55ms, 90);
  RunFor(30s);
  senders[0].controller.Restart(now, capacity / 4);
  EXPECT_LT(RunFor(1s).max_queue_delay, 1ms);
  EXPECT_GT(RunFor(1s).utilization, 0.9);
}

TEST_F(RateControllerTest, RateStaysAtItsMinimumOnASlowerHop) {
  capacity = RateController::kMinRate * 0.99;
  AddSender(60ms, 0.07);
  RunFor(30s);
  EXPECT_GE(senders[0].mean_rate / RateController::kMinRate, 0.999);
}

}  // namespace
}  // namespace vantage
