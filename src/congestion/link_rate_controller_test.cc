#include "congestion/link_rate_controller.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

// The headroom under this hop's capacity is below the minimum rate, which must prevail.
TEST(LinkRateControllerTest, RateStaysAtItsMinimumOnASlowerHop) {
  constexpr Bandwidth kHopRate = Bandwidth::FromMbps(0.06);
  constexpr size_t kPacketSize = 200;
  // Above the target, and too short to count as competition.
  constexpr Duration kQueueDelay = 12ms;
  SeededRandom random(1);
  LinkRateController controller(random);
  controller.SetPath({.base_rtt = 50ms, .mean_peak_rate = kHopRate, .max_peak_rate = kHopRate});

  Instant now(100s);
  for (uint64_t sent_bytes = 0; sent_bytes < 2000 * kPacketSize; sent_bytes += kPacketSize) {
    controller.HandleFeedback(now + 50ms, {.sample = {now, kQueueDelay, kPacketSize},
                                           .queue_delay = kQueueDelay,
                                           .preceding_bytes = sent_bytes});
    ASSERT_GE(controller.GetRate().ToMbps(), 0.064) << "sent_bytes=" << sent_bytes;
    now += kHopRate.GetTransferTime(kPacketSize);
  }
}

}  // namespace
}  // namespace vantage
