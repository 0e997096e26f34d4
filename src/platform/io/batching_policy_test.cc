#include "io/batching_policy.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

// Returns the interval after 200 ms in which `peer_count` peers send 20,000 datagrams a second.
Duration ReceiveDatagrams(BatchingPolicy& policy, Instant start_time, uint32_t peer_count) {
  Duration interval{};
  for (uint32_t index = 0; index < 4000; ++index) {
    policy.AddSource(SocketAddress::FromIpv4(index % peer_count, 7400));
    interval = policy.UpdateInterval(start_time + (index * 50us));
  }
  return interval;
}

TEST(BatchingPolicyTest, IntervalFollowsThePeerCountAndNotTheRate) {
  BatchingPolicy policy;
  EXPECT_EQ(ReceiveDatagrams(policy, Instant(1000ms), 60), 0ms);
  EXPECT_EQ(ReceiveDatagrams(policy, Instant(1200ms), 150), 500us);
  EXPECT_EQ(ReceiveDatagrams(policy, Instant(1400ms), 6000), 1ms);
  EXPECT_EQ(ReceiveDatagrams(policy, Instant(1600ms), 1), 0ms);
}

TEST(BatchingPolicyTest, FirstDatagramAfterAPauseIsNotBatched) {
  BatchingPolicy policy;
  ASSERT_EQ(ReceiveDatagrams(policy, Instant(1s), 6000), 1ms);
  EXPECT_EQ(policy.UpdateInterval(Instant(2s)), 0ms);
}

}  // namespace
}  // namespace vantage
