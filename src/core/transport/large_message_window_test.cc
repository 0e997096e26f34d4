#include "transport/large_message_window.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

const RouteMetrics kHops = {{.allowed_rate = Bandwidth::FromMbps(1)},
                            {.allowed_rate = Bandwidth::FromMbps(80)},
                            {.allowed_rate = Bandwidth::FromMbps(8)}};

TEST(LargeMessageWindowTest, PacesJustAboveTheSlowestRelayHop) {
  LargeMessageWindow window;
  Instant now;
  for (size_t sent_bytes = 0; sent_bytes < 1'000'000; sent_bytes += 1000) {
    now = std::max(now, window.GetReleaseTime(now, kHops, sent_bytes));
    window.HandlePacketSent(1000);
  }
  EXPECT_GT(now, Instant(800ms));
  EXPECT_LT(now, Instant(900ms));
}

TEST(LargeMessageWindowTest, ClosesWhileRelaysQueueAndOpensAfterwards) {
  LargeMessageWindow window;
  window.HandleAck(10'000, 200'000, 10ms);
  EXPECT_LE(window.GetReleaseTime(Instant(), kHops, 500'000), Instant());

  window.HandleAck(10'000, 200'000, 300ms);
  EXPECT_EQ(window.GetReleaseTime(Instant(), kHops, 209'000), kDistantFuture);

  window.HandleAck(10'000, 200'000, 10ms);
  EXPECT_LE(window.GetReleaseTime(Instant(), kHops, 209'000), Instant());
}

}  // namespace
}  // namespace vantage
