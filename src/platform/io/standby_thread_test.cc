#include "io/standby_thread.h"

#include <gtest/gtest.h>

#include "io/system.h"

namespace vantage {
namespace {

class StandbyThreadTest : public testing::Test {
 protected:
  void SetUp() override {
    if (GetStageThreadCount() == 0) {
      GTEST_SKIP() << "a single core has no standby";
    }
  }

  // Oversleeps until the standby has started `count` more turns, or for `timeout`.
  void Stall(int count, Duration timeout) {
    const int expected_count = turn_count + count;
    const Instant start_time = ReadMonotonicClock();
    standby.RunSleep(start_time, [&] {
      while (turn_count < expected_count && ReadMonotonicClock() < start_time + timeout) {
        std::this_thread::sleep_for(100us);
      }
    });
  }

  std::atomic<int> turn_count = 0;
  std::atomic<bool> is_in_turn = false;
  StandbyThread standby{[this] {
    is_in_turn = true;
    ++turn_count;
    std::this_thread::sleep_for(5ms);
    is_in_turn = false;
    return kDistantPast;
  }};
};

TEST_F(StandbyThreadTest, CoversTheStallsAfterTheFirst) {
  Stall(1, 30ms);
  EXPECT_EQ(turn_count, 0);
  Stall(3, 30s);
  EXPECT_GE(turn_count, 3);
}

TEST_F(StandbyThreadTest, RunsNoTurnBesideTheLoop) {
  Stall(1, 10ms);
  for (int round = 0; round < 5; ++round) {
    Stall(1, 30s);
    const int old_count = turn_count;
    EXPECT_FALSE(is_in_turn);
    std::this_thread::sleep_for(10ms);
    EXPECT_EQ(turn_count, old_count);
  }
}

TEST_F(StandbyThreadTest, RunsNoTurnBeforeTheWakeupIsDue) {
  Stall(1, 10ms);
  standby.RunSleep(ReadMonotonicClock() + 1h, [] { std::this_thread::sleep_for(30ms); });
  EXPECT_EQ(turn_count, 0);
}

}  // namespace
}  // namespace vantage
