#include "relay/relay_quota.h"

#include <gtest/gtest.h>

#include "base/memory_state_store.h"

namespace vantage {
namespace {

// Runs a process on `day` after 10 January 2030, and returns the count with which it starts.
uint64_t RunProcess(StateStore& store, int day, uint64_t relayed_bytes) {
  SeededRandom random(1);
  Runtime runtime(random, {},
                  std::chrono::sys_days(std::chrono::year(2030) / 1 / 10) + std::chrono::days(day));
  NodeCounters counters;
  RelayQuota quota(runtime, store, counters);
  const uint64_t initial_bytes = quota.GetUsedBytes();
  counters.relayed_bytes = relayed_bytes;
  quota.Save();
  return initial_bytes;
}

TEST(RelayQuotaClockTest, CountReturnsWithTheClock) {
  MemoryStateStore store;
  RunProcess(store, 0, 1000);
  RunProcess(store, 40, 1);
  EXPECT_EQ(RunProcess(store, 0, 0), 1001);
}

TEST(RelayQuotaClockTest, SavedFutureMonthDoesNotStopTheReset) {
  MemoryStateStore store;
  RunProcess(store, 200, 1);
  RunProcess(store, 0, 1000);
  EXPECT_EQ(RunProcess(store, 31, 0), 0);
}

}  // namespace
}  // namespace vantage
