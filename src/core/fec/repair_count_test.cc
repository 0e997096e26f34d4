#include "fec/repair_count.h"

#include <gtest/gtest.h>

#include <bit>

#include "base/random.h"
#include "fec/erasure_code.h"

namespace vantage {
namespace {

// Sums the probabilities of all loss patterns that exceed `repair_count`.
double EnumerateFailureProbability(size_t source_count, size_t repair_count, double loss_rate,
                                   double continuation) {
  const size_t packet_count = source_count + repair_count;
  double total = 0;
  for (unsigned pattern = 0; pattern < (1U << packet_count); ++pattern) {
    double probability = 1;
    double next_loss = loss_rate;
    for (size_t index = 0; index < packet_count; ++index) {
      const bool is_lost = ((pattern >> index) & 1) != 0;
      probability *= is_lost ? next_loss : 1 - next_loss;
      next_loss = is_lost ? continuation : loss_rate * (1 - continuation) / (1 - loss_rate);
    }
    total += static_cast<size_t>(std::popcount(pattern)) > repair_count ? probability : 0;
  }
  return total;
}

TEST(RepairCountTest, MatchesExhaustiveEnumeration) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SeededRandom random(seed);
    const size_t source_count = 1 + (random() % 8);
    const size_t repair_count = random() % 6;
    const double loss_rate = 0.005 + (0.1 * random.DrawFraction());
    const double continuation = loss_rate + (0.6 * random.DrawFraction());
    const double failure =
        EnumerateFailureProbability(source_count, repair_count, loss_rate, continuation);
    EXPECT_EQ(GetRepairCount(source_count, loss_rate, continuation, failure * 1.001), repair_count)
        << "seed=" << seed;
    EXPECT_EQ(GetRepairCount(source_count, loss_rate, continuation, failure * 0.999),
              repair_count + 1)
        << "seed=" << seed;
  }
}

TEST(RepairCountTest, SinglePacketGetsACopyCount) {
  EXPECT_EQ(GetRepairCount(1, 0.03, 0, 1e-3), 1);
  EXPECT_EQ(GetRepairCount(1, 0.03, 0, 1e-4), 2);
  EXPECT_EQ(GetRepairCount(1, 0.03, 0.5, 1e-3), 5);
}

TEST(RepairCountTest, HandlesExtremeArguments) {
  EXPECT_EQ(GetRepairCount(0, 0.5, 0, 1e-3), 0);
  EXPECT_EQ(GetRepairCount(10, 0, 0.9, 1e-3), 0);
  EXPECT_EQ(GetRepairCount(10, 1, 0, 1e-3), kMaxRepairCount);
  EXPECT_EQ(GetRepairCount(10, 0.1, 1, 1e-3), kMaxRepairCount);
  EXPECT_EQ(GetRepairCount(1000, 0.02, 0, 1e-3), GetRepairCount(kMaxSourceCount, 0.02, 0, 1e-3));
}

}  // namespace
}  // namespace vantage
