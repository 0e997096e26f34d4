// A buffer that overflows briefly must cause no refusal. See docs/internals/overload.md.

#include <gtest/gtest.h>

#include "fault_simulation/continuous_run.h"

namespace vantage::testbed {
namespace {

// In these seeds a stream was refused for its first hop, with under 25 KB outstanding.
TEST(FullBufferTest, BriefOverflowRefusesNoStream) {
  for (const uint64_t seed : {18000006, 18000020}) {
    EXPECT_TRUE(RunContinuousFaults(seed).verdict.violations.empty()) << "seed=" << seed;
  }
}

// In these seeds uploads waited for a fault that began within 2 s of an overflow.
TEST(FullBufferTest, FaultAfterAnOverflowRefusesNoStream) {
  for (const uint64_t seed : {19000025, 19000093, 19000118}) {
    EXPECT_TRUE(RunContinuousFaults(seed).verdict.violations.empty()) << "seed=" << seed;
  }
}

class FullBufferSweepTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FullBufferSweepTest, UploadsThatFitAreNotRefused) {
  const checker::Verdict verdict = RunContinuousFaults(GetParam()).verdict;
  for (const checker::Violation& violation : verdict.violations) {
    EXPECT_FALSE(violation.message.starts_with("opener got error=overloaded"))
        << violation.ToString();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullBufferSweepTest, testing::Range<uint64_t>(19000026, 19000076));

}  // namespace
}  // namespace vantage::testbed
