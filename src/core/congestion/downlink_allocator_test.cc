#include "congestion/downlink_allocator.h"

#include <gtest/gtest.h>

#include <array>

namespace vantage {
namespace {

// A 24 Mbit/s downlink with two senders of bulk, which obey their rate limits at once.
class DownlinkAllocatorTest : public testing::Test {
 protected:
  static constexpr Bandwidth kCapacity = Bandwidth::FromMbps(24);
  static constexpr Duration kStep = 100us;
  static constexpr size_t kPacketSize = 1500;

  struct Link {
    DownlinkAllocator::Sender sender;
    double weight = 1;
    Bandwidth interactive_rate;
    double bulk_credit = 0;
    double interactive_credit = 0;
  };

  void RunFor(Duration duration) {
    for (const Instant end = now + duration; now < end; now += kStep) {
      for (uint32_t index = 0; index < links.size(); ++index) {
        Link& link = links[index];
        link.bulk_credit += GetBulkRate(index).GetBytesIn(kStep);
        link.interactive_credit += link.interactive_rate.GetBytesIn(kStep);
        SendPackets(index, link.bulk_credit, true);
        SendPackets(index, link.interactive_credit, false);
      }
    }
  }

  // Without a rate limit each link sends at 55% of the capacity.
  Bandwidth GetBulkRate(size_t index) const {
    const Bandwidth rate_limit = allocator.GetRateLimit(now, links[index].sender);
    const Bandwidth rate = rate_limit < Bandwidth::Unlimited() ? rate_limit : kCapacity * 0.55;
    return std::max(Bandwidth(), rate - links[index].interactive_rate);
  }

  void SendPackets(uint32_t index, double& credit, bool is_bulk) {
    while (credit >= kPacketSize) {
      credit -= kPacketSize;
      const Duration queue_delay = std::max(idle_time - now, Duration());
      idle_time = now + queue_delay + kCapacity.GetTransferTime(kPacketSize);
      allocator.HandlePacket(now, links[index].sender,
                             {.link = index + 1,
                              .arrival_time = idle_time,
                              .size = kPacketSize,
                              .queue_delay = queue_delay,
                              .base_rtt = 40ms,
                              .bandwidth = {.mean = kCapacity},
                              .demand_weight = links[index].weight,
                              .is_bulk = is_bulk});
    }
  }

  Instant now;
  Instant idle_time;
  DownlinkAllocator allocator{true};
  std::array<Link, 2> links;
};

TEST_F(DownlinkAllocatorTest, LearnsTheCapacityAndDividesItByWeight) {
  links[0].weight = 3;
  RunFor(6s);
  EXPECT_NEAR(allocator.GetEstimator().GetCapacity().value() / kCapacity, 1, 0.03);
  EXPECT_NEAR(GetBulkRate(0) / GetBulkRate(1), 3, 0.2);
  EXPECT_NEAR((GetBulkRate(0) + GetBulkRate(1)) / kCapacity, 0.98, 0.02);
  EXPECT_LT(idle_time - now, 2ms);
}

TEST_F(DownlinkAllocatorTest, RequestsOnALinkDoNotCountAgainstItsBulk) {
  links[0].weight = 7;
  links[1].interactive_rate = Bandwidth::FromMbps(5);
  RunFor(8s);
  EXPECT_NEAR(GetBulkRate(0) / GetBulkRate(1), 7, 1);
  // Only a probe exceeds the capacity, briefly and slightly. The samples span three of them.
  constexpr int kSampleCount = 240;
  int excess_count = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    const Bandwidth total_rate = GetBulkRate(0) + GetBulkRate(1) + links[1].interactive_rate;
    excess_count += total_rate >= kCapacity ? 1 : 0;
    EXPECT_LT(total_rate / kCapacity, 1.007) << "index=" << index;
    EXPECT_LT(idle_time - now, 2ms) << "index=" << index;
    RunFor(100ms);
  }
  EXPECT_LE(excess_count, kSampleCount / 20);
}

}  // namespace
}  // namespace vantage
