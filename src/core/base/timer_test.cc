#include "base/timer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

namespace vantage {
namespace {

class TimerTest : public testing::Test {
 protected:
  void RunAt(Duration time) {
    runtime.SetTime(Instant(time), {});
    runtime.RunExpiredTimers();
  }

  SeededRandom random{1};
  Runtime runtime{random, Instant(), {}};
  std::string calls;
  Timer first{runtime, [this] { calls += '1'; }};
  Timer second{runtime, [this] { calls += '2'; }};
  Timer third{runtime, [this] { calls += '3'; }};
};

TEST_F(TimerTest, CoarseTimersShareFewDeadlinesNearTheirDelays) {
  std::set<Instant> deadlines;
  for (Duration delay = 300ms; delay < 1300ms; delay += 1ms) {
    first.ArmCoarselyAfter(delay);
    EXPECT_LE(std::chrono::abs(first.GetDeadline() - Instant(delay)), delay / 4);
    deadlines.insert(first.GetDeadline());
  }
  EXPECT_LE(deadlines.size(), 6);
}

TEST_F(TimerTest, ALazyTimerSharesAWakeupWithinTheSlackAndKeepsItsOrder) {
  runtime.SetTimerSlack(30ms);
  first.ArmLazilyAt(Instant(10ms));
  EXPECT_EQ(runtime.GetNextDeadline(), Instant(40ms));
  second.ArmAt(Instant(20ms));
  third.ArmLazilyAt(Instant(21ms));
  EXPECT_EQ(runtime.GetNextDeadline(), Instant(20ms));
  RunAt(20ms);
  EXPECT_EQ(calls, "12");
  EXPECT_EQ(runtime.GetNextDeadline(), Instant(51ms));
}

TEST_F(TimerTest, AnExactDeadlineWithinTheSlackEndsTheLaziness) {
  runtime.SetTimerSlack(30ms);
  first.ArmLazilyAt(Instant(10ms));
  first.ArmNoLaterThan(Instant(50ms));
  EXPECT_EQ(runtime.GetNextDeadline(), Instant(40ms));
  first.ArmNoLaterThan(Instant(20ms));
  EXPECT_EQ(runtime.GetNextDeadline(), Instant(10ms));
  first.ArmLazilyNoLaterThan(Instant(15ms));
  EXPECT_EQ(runtime.GetNextDeadline(), Instant(10ms));
}

TEST_F(TimerTest, RunsOnceInDeadlineOrderAndThenInArmingOrder) {
  first.ArmAfter(20ms);
  third.ArmAfter(10ms);
  second.ArmAfter(10ms);
  EXPECT_EQ(runtime.GetNextDeadline(), Instant(10ms));

  RunAt(10ms - 1ns);
  EXPECT_EQ(calls, "");
  RunAt(20ms);
  RunAt(1h);

  EXPECT_EQ(calls, "321");
  EXPECT_EQ(runtime.GetNextDeadline(), kDistantFuture);
}

TEST_F(TimerTest, ArmAtReplacesTheDeadlineAndArmNoLaterThanOnlyLowersIt) {
  first.ArmNoLaterThan(Instant(10ms));
  first.ArmNoLaterThan(Instant(20ms));
  EXPECT_EQ(first.GetDeadline(), Instant(10ms));
  first.ArmNoLaterThan(Instant(5ms));
  EXPECT_EQ(first.GetDeadline(), Instant(5ms));
  first.ArmAt(Instant(30ms));
  EXPECT_EQ(runtime.GetNextDeadline(), Instant(30ms));
}

TEST_F(TimerTest, CancellationDestructionAndDistantFutureDisarm) {
  first.ArmAfter(1ms);
  first.Cancel();
  second.ArmAfter(1ms);
  second.ArmAt(kDistantFuture);
  Timer(runtime, [this] { calls += 'x'; }).ArmAfter(1ms);

  EXPECT_FALSE(first.IsArmed() || second.IsArmed());
  RunAt(1s);
  EXPECT_EQ(calls, "");
}

TEST_F(TimerTest, CallbackMayChangeOtherTimersAndDestroyItsOwn) {
  std::unique_ptr<Timer> timer;
  timer = std::make_unique<Timer>(runtime, [&] {
    first.Cancel();
    second.ArmAfter(0ms);
    third.ArmAfter(1ns);
    timer.reset();
  });
  timer->ArmAfter(1ms);
  first.ArmAfter(2ms);

  RunAt(2ms);

  EXPECT_EQ(calls, "2");
  EXPECT_EQ(timer, nullptr);
  EXPECT_TRUE(third.IsArmed());
}

TEST_F(TimerTest, ManyTimersRunInDeadlineOrderAfterRandomChanges) {
  std::vector<size_t> run_order;
  std::deque<Timer> timers;
  for (size_t index = 0; index < 500; ++index) {
    timers.emplace_back(runtime, [&run_order, index] { run_order.push_back(index); });
  }
  std::vector<size_t> expected_order;
  for (int change = 0; change < 5000; ++change) {
    const size_t index = random() % timers.size();
    std::erase(expected_order, index);
    if (random() % 4 == 0) {
      timers[index].Cancel();
    } else {
      timers[index].ArmAfter(20ms * static_cast<int>(random() % 100));
      expected_order.push_back(index);
    }
  }
  std::ranges::stable_sort(expected_order, {},
                           [&](size_t index) { return timers[index].GetDeadline(); });

  RunAt(2s);

  EXPECT_EQ(run_order, expected_order);
}

TEST_F(TimerTest, MeanLatenessFollowsLateWakeupsButNotOneSuspend) {
  for (int index = 0; index < 2000; ++index) {
    first.ArmAfter(5ms);
    RunAt(first.GetDeadline().time_since_epoch() + 1ms);
  }
  EXPECT_NEAR(ToMilliseconds(runtime.GetMeanLateness()), 1, 0.05);

  first.ArmAfter(5ms);
  RunAt(1h);
  EXPECT_LT(runtime.GetMeanLateness(), 1500us);
}

}  // namespace
}  // namespace vantage
