#include "congestion/send_history.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr Instant kStart(100s);
constexpr Bandwidth kCapacity = Bandwidth::FromBytesPerSecond(100'000);

TEST(SendHistoryTest, BurstDrainsAtTheCapacity) {
  SendHistory history;
  history.AddBytes(kStart, 50'000);
  EXPECT_NEAR(history.ComputeFifoBytes(kStart + 110ms, kCapacity), 39'000, 1);
  EXPECT_EQ(history.ComputeFifoBytes(kStart + 600ms, kCapacity), 0);
}

TEST(SendHistoryTest, IdleTimeGivesNoCreditForLaterBytes) {
  SendHistory history;
  history.AddBytes(kStart, 1000);
  history.AddBytes(kStart + 1s, 50'000);
  EXPECT_NEAR(history.ComputeFifoBytes(kStart + 1s, kCapacity), 50'000, 1);
}

TEST(SendHistoryTest, BytesOlderThanTheRingAreForgotten) {
  SendHistory history;
  history.AddBytes(kStart, 1'000'000);
  EXPECT_GT(history.ComputeFifoBytes(kStart + 1260ms, kCapacity), 0);
  EXPECT_EQ(history.ComputeFifoBytes(kStart + 1280ms, kCapacity), 0);
}

}  // namespace
}  // namespace vantage
