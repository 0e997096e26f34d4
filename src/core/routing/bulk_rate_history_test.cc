#include "routing/bulk_rate_history.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

TEST(BulkRateHistoryTest, SeparatesRecentFromEarlierRatesAtAnySamplingRate) {
  for (const Duration step : {1ms, 250ms}) {
    BulkRateHistory history;
    uint64_t received_bytes = 0;
    for (Duration time = step; time <= 10s; time += step) {
      received_bytes += static_cast<uint64_t>(step / 1ms) * (time > 9s ? 2500 : 1250);
      history.AddSample(Instant(time), received_bytes);
    }
    EXPECT_NEAR(history.GetRate(750ms).ToMbps(), 20, 0.1);
    EXPECT_NEAR(history.GetRate(2500ms, 1s).ToMbps(), 10, 0.1);
  }
}

TEST(BulkRateHistoryTest, OneSampleShowsNoRate) {
  BulkRateHistory history;
  history.AddSample(Instant(0s), 1'000'000);
  EXPECT_EQ(history.GetRate(1s), Bandwidth());
}

}  // namespace
}  // namespace vantage
