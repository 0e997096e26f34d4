#include "overload/load_monitor.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

class LoadMonitorTest : public ::testing::Test {
 protected:
  // Handles an event every millisecond, and sends bulk at up to `max_rate_`. Returns its mean rate.
  template <typename GetDelay>
  Bandwidth RunLoop(Duration duration, GetDelay get_delay) {
    BulkThrottle& throttle = monitor_.GetBulkThrottle();
    const double turn_bytes = max_rate_.GetBytesIn(1ms);
    double sent_bytes = 0;
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      const bool is_sending = throttle.GetReleaseTime(now_) <= now_;
      if (is_sending) {
        throttle.HandleBulkSent(now_, static_cast<size_t>(turn_bytes));
        sent_bytes += turn_bytes;
      }
      monitor_.AddEvent(now_, now_ - get_delay(is_sending));
    }
    return Bandwidth::FromBytes(sent_bytes, duration);
  }

  Bandwidth RunWithDelay(Duration duration, Duration delay) {
    return RunLoop(duration, [delay](bool /*is_sending*/) { return delay; });
  }

  Instant now_ = Instant() + 1h;
  Bandwidth max_rate_ = Bandwidth::FromMbps(400);
  LoadMonitor monitor_;
};

TEST_F(LoadMonitorTest, StandingQueueIsAnnouncedUntilSoonAfterItsEnd) {
  RunWithDelay(200ms, 50ms);
  EXPECT_EQ(monitor_.GetLoad(now_).lateness, 50ms);
  RunWithDelay(100ms, 0ms);
  EXPECT_TRUE(monitor_.IsLate(now_));
  RunWithDelay(1s, 0ms);
  EXPECT_FALSE(monitor_.IsLate(now_));
  EXPECT_TRUE(monitor_.GetLoad(now_).is_shared);
  EXPECT_FALSE(monitor_.GetLoad(now_ + 62s).is_shared);
}

TEST_F(LoadMonitorTest, BacklogOfAPauseIsNoOverload) {
  RunWithDelay(1s, 0ms);
  now_ += 5s;
  RunWithDelay(200ms, 4s);
  RunWithDelay(100ms, 0ms);
  EXPECT_FALSE(monitor_.IsCpuLimited(now_));
  EXPECT_FALSE(monitor_.GetLoad(now_).is_shared);
}

TEST_F(LoadMonitorTest, OccasionalStallsCostBulkNothing) {
  for (int index = 0; index < 40; ++index) {
    RunWithDelay(20ms, 20ms);
    EXPECT_TRUE(RunWithDelay(480ms, 200us).IsNear(max_rate_, 0.001));
  }
}

TEST_F(LoadMonitorTest, FrequentStallsOfTheHostSetNoLimit) {
  monitor_.SetLinkCount(1000);
  for (int index = 0; index < 200; ++index) {
    // One turn handles the events of a stall of 20 ms.
    now_ += 20ms;
    for (Duration delay = 20ms; delay > 0ms; delay -= 1ms) {
      monitor_.AddEvent(now_, now_ - delay);
    }
    RunWithDelay(30ms, 500us);
    ASSERT_FALSE(monitor_.IsCpuLimited(now_)) << index;
  }
}

TEST_F(LoadMonitorTest, BulkSettlesBelowTheRateOfTheCpuAndReturnsAfterwards) {
  Duration backlog{};
  Duration max_backlog{};
  // The CPU takes 2 ms for a millisecond of bulk.
  const auto get_delay = [&](bool is_sending) {
    backlog = std::max<Duration>(backlog + (is_sending ? 1ms : -1ms), 0ms);
    max_backlog = std::max(max_backlog, backlog);
    return backlog;
  };
  RunLoop(10s, get_delay);
  max_backlog = {};
  EXPECT_NEAR(RunLoop(10s, get_delay) / max_rate_, 0.47, 0.03);
  EXPECT_LT(max_backlog, LoadMonitor::kMinLateness);

  RunWithDelay(7s, 0ms);
  EXPECT_FALSE(monitor_.IsCpuLimited(now_));
}

TEST_F(LoadMonitorTest, BatchesThatShortenTheDelayPreventALimit) {
  const BulkThrottle& throttle = monitor_.GetBulkThrottle();
  const Bandwidth rate =
      RunLoop(20s, [&](bool /*is_sending*/) { return throttle.IsBatching() ? 2ms : 8ms; });
  EXPECT_TRUE(rate.IsNear(max_rate_, 0.001));
  EXPECT_TRUE(throttle.IsBatching());
  EXPECT_FALSE(monitor_.IsCpuLimited(now_));
}

TEST_F(LoadMonitorTest, DelayOfAnotherCauseCostsLittleBulk) {
  EXPECT_GT(RunWithDelay(120s, 6ms) / max_rate_, 0.75);
}

TEST_F(LoadMonitorTest, SmallReductionRaisesTheTargetOnlyAfterALongTrial) {
  monitor_.GetBulkThrottle().SetRequestRtt(96ms);
  max_rate_ = Bandwidth::FromMbps(30);
  RunWithDelay(2s, 3500us);
  EXPECT_LT(RunWithDelay(10s, 3500us) / max_rate_, 0.7);
  RunWithDelay(8s, 3500us);
  EXPECT_GT(RunWithDelay(5s, 3500us) / max_rate_, 0.99);
}

TEST_F(LoadMonitorTest, TurnAfterAnUnusualWaitSendsLessInsteadOfCatchingUp) {
  RunWithDelay(1s, 4ms);
  BulkThrottle& throttle = monitor_.GetBulkThrottle();
  const auto run_turn = [&](Duration delay) {
    now_ += BatchGrid::kTick + delay;
    throttle.SetTurnDelay(delay);
    int packet_count = 0;
    for (; throttle.GetReleaseTime(now_) <= now_ && packet_count < 1000; ++packet_count) {
      throttle.HandleBulkSent(now_, 1500);
    }
    return packet_count;
  };
  run_turn(0ms);
  const int punctual_count = run_turn(0ms);
  EXPECT_GT(run_turn(4ms), punctual_count * 3 / 2);
  EXPECT_LT(run_turn(20ms), punctual_count / 2);
}

TEST_F(LoadMonitorTest, LatenessKeepsTheMinimumSendRate) {
  monitor_.GetBulkThrottle().SetMinSendRate(Bandwidth::FromMbps(20));
  RunWithDelay(3s, 16ms);
  EXPECT_NEAR(RunWithDelay(5s, 16ms).ToMbps(), 20, 1);
}

TEST_F(LoadMonitorTest, LatenessOfAnyCauseSlowsBulkInProportion) {
  RunWithDelay(3s, 16ms);
  EXPECT_NEAR(RunWithDelay(5s, 16ms).ToMbps(), 4, 0.5);
  EXPECT_NEAR(monitor_.GetBulkThrottle().GetReceiveLimit(now_, {}, 1).ToMbps(), 4, 0.05);
}

TEST_F(LoadMonitorTest, NodeUsesTheBatchGridWhileMuchOfItsBulkArrivesInBatches) {
  BulkThrottle& throttle = monitor_.GetBulkThrottle();
  for (const double fraction : {0.05, 0.9, 0.0}) {
    RunLoop(1s, [&](bool /*is_sending*/) {
      throttle.HandleBatchReceived(now_, static_cast<size_t>(max_rate_.GetBytesIn(1ms) * fraction));
      return 0ms;
    });
    EXPECT_EQ(throttle.NeedsBatchGrid(), fraction > 0.5) << fraction;
    EXPECT_FALSE(throttle.IsBatching());
  }
}

TEST_F(LoadMonitorTest, LinkCountMakesTheNodeSharedWithHysteresis) {
  for (const auto& [link_count, is_shared] :
       {std::pair(190, false), {200, true}, {130, true}, {120, false}}) {
    monitor_.SetLinkCount(link_count);
    EXPECT_EQ(monitor_.GetLoad(now_).is_shared, is_shared) << link_count;
  }
}

TEST_F(LoadMonitorTest, ConsecutiveLongIterationsAreAnOverload) {
  for (int index = 0; index < 3; ++index) {
    now_ += 600ms;
    RunWithDelay(100ms, 2s);
  }
  EXPECT_TRUE(monitor_.IsLate(now_));
}

TEST_F(LoadMonitorTest, ReceiveLimitsOfManySendersAddUpToAboutTheNodesLimit) {
  constexpr int kSenderCount = 200;
  BulkThrottle& throttle = monitor_.GetBulkThrottle();
  max_rate_ = {};
  for (const Bandwidth total_rate : {Bandwidth::FromMbps(400), Bandwidth::FromMbps(2)}) {
    RunLoop(8s, [&](bool /*is_sending*/) {
      throttle.HandleBulkReceived(now_, static_cast<size_t>(total_rate.GetBytesIn(1ms)));
      return 16ms;
    });
    const Bandwidth link_limit =
        throttle.GetReceiveLimit(now_, total_rate / kSenderCount, kSenderCount);
    EXPECT_NEAR(link_limit * kSenderCount / throttle.GetMetrics().bulk_limit.value(), 1, 0.1);
  }
}

}  // namespace
}  // namespace vantage
