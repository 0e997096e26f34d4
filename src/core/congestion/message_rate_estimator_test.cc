#include "congestion/message_rate_estimator.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace vantage {
namespace {

constexpr Duration kJitter = 5ms;

class MessageRateEstimatorTest : public testing::Test {
 protected:
  // Sends 1 MB every second at the estimated rate, through a FIFO and then reordering jitter.
  void SendMessages(int message_count, Bandwidth capacity) {
    for (int message = 0; message < message_count; ++message) {
      const Bandwidth rate = std::max(estimator.GetRate(), Bandwidth::FromMbps(10));
      Instant departure_time = now += 1s;
      for (int packet = 0; packet < 700; ++packet) {
        now += rate.GetTransferTime(kFullPacketSize);
        sent_bytes += static_cast<uint64_t>(kFullPacketSize);
        departure_time = std::max(now, departure_time + capacity.GetTransferTime(kFullPacketSize));
        const Duration delay = (departure_time - now) + random.DrawInterval(kJitter / 2, 1);
        estimator.AddFeedback({.sample = {now, delay, static_cast<size_t>(kFullPacketSize)},
                               .queue_delay = std::max(delay - kJitter, Duration()),
                               .preceding_bytes = sent_bytes},
                              kJitter, /*is_queue_expected=*/false);
      }
    }
  }

  MessageRateEstimator estimator;
  SeededRandom random{1};
  uint64_t sent_bytes = 0;
  Instant now = Instant(1h);
};

TEST_F(MessageRateEstimatorTest, FollowsTheCapacityUnderJitter) {
  SendMessages(5, Bandwidth::FromMbps(60));
  EXPECT_NEAR(estimator.GetRate().ToMbps(), 60, 8);
  SendMessages(2, Bandwidth::FromMbps(20));
  EXPECT_NEAR(estimator.GetRate().ToMbps(), 20, 3);
  SendMessages(15, Bandwidth::FromMbps(60));
  EXPECT_NEAR(estimator.GetRate().ToMbps(), 60, 8);
}

}  // namespace
}  // namespace vantage
