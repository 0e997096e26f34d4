#include <gtest/gtest.h>

#include <thread>

#include "fault_simulation/continuous_run.h"
#include "fault_simulation/lossy_uplink_run.h"
#include "fault_simulation/outage_run.h"
#include "fault_simulation/random_run.h"
#include "fault_simulation/run_timeout.h"

namespace vantage::testbed {
namespace {

constexpr uint64_t kSeedsPerBatch = 10;
constexpr uint64_t kBatchCount = 20;

void ExpectSeedPasses(uint64_t seed) {
  const RandomRunResult result = RunRandomFaults(seed);
  for (const checker::Violation& violation : result.verdict.violations) {
    ADD_FAILURE() << "vantage-fault-sim --seed " << seed << ": " << violation.ToString();
  }
  EXPECT_GT(result.verdict.completed_count, 0) << "seed=" << seed;
}

class RandomFaultsTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaultsTest, KeepsEveryPromise) {
  for (uint64_t index = 1; index <= kSeedsPerBatch; ++index) {
    ExpectSeedPasses((GetParam() * kSeedsPerBatch) + index);
  }
}

INSTANTIATE_TEST_SUITE_P(Batches, RandomFaultsTest, testing::Range(uint64_t{0}, kBatchCount));

class RegressionSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RegressionSeedTest, KeepsEveryPromise) { ExpectSeedPasses(GetParam()); }

// The seeds beyond the batches that have exposed a bug. journal/fault_testing.md has the causes.
INSTANTIATE_TEST_SUITE_P(Seeds, RegressionSeedTest,
                         testing::Values(202, 289, 304, 373, 420, 469, 652, 712, 727, 906, 916, 963,
                                         1000, 1004, 1298, 1445, 1451, 1523, 1922, 1929, 1968, 1993,
                                         2420, 2476, 2636, 4880, 4992, 5300, 5653, 6123, 6391, 7276,
                                         8296, 8792, 9412, 10076, 10926, 11955, 12132, 12145, 12473,
                                         13089, 14572, 16132, 16357, 18708, 30197, 701102, 701509,
                                         703014, 810736, 812789, 813605, 815018, 931151),
                         testing::PrintToStringParamName());

// The seeds from 100 have exposed a bug. journal/late_peer_failover.md and journal/promise_check.md
// have the causes.
TEST(WideFaultsTest, KeepsEveryPromise) {
  for (const uint64_t seed :
       {1, 2, 3, 4, 5, 6, 7, 8, 100, 103, 282, 286, 1497, 1948, 1996, 3062, 7510, 7132639}) {
    for (const checker::Violation& violation : RunWideRegression(seed).verdict.violations) {
      ADD_FAILURE() << "vantage-fault-sim --wide-regression --seed " << seed << ": "
                    << violation.ToString();
    }
  }
}

// In these seeds a bulk stream has waited for over 2 s behind a starved hop.
TEST(ContinuousFaultsTest, KeepsEveryPromise) {
  for (const uint64_t seed : {230, 375, 429, 7150695, 7151132}) {
    const checker::Verdict verdict = RunContinuousFaults(seed).verdict;
    EXPECT_TRUE(verdict.violations.empty()) << "seed=" << seed;
    EXPECT_LT(verdict.longest_stall, 2500ms) << "seed=" << seed;
  }
}

// In these seeds a stream's route and standby fail before its first acknowledgment arrives, and an
// endpoint's outage begins just after a third route has connected.
TEST(FailoverBeforeOutageTest, UnansweredStreamDoesNotFailAsUnreachable) {
  EXPECT_TRUE(RunWideFaults(7131131).verdict.violations.empty());
  EXPECT_TRUE(RunContinuousFaults(7150922).verdict.violations.empty());
}

// In these seeds a failover to a late peer meets a second fault.
TEST(WideFaultsTest, SecondFaultDuringAFailoverDoesNotStallForThreeSeconds) {
  for (const uint64_t seed : {343, 2590, 8830884, 11000547}) {
    EXPECT_TRUE(RunWideFaults(seed).verdict.violations.empty()) << "seed=" << seed;
  }
  EXPECT_TRUE(RunWideRegression(7132723).verdict.violations.empty());
}

// In this seed a new stream needs a third race that does not wait for the retry budget.
TEST(WideFaultsTest, LongOutageOfALatePeerDoesNotEndTheRaces) {
  EXPECT_TRUE(RunWideFaults(11000916).verdict.violations.empty());
}

// In this seed a session repeats its handshake while an endpoint drops all large packets.
TEST(WideFaultsTest, RepeatedHandshakeDoesNotDelayUnreachable) {
  EXPECT_TRUE(RunWideFaults(9100353).verdict.violations.empty());
}

// These seeds have kept a relay that still passed packets of 400 to 700 bytes.
TEST(LossyUplinkTest, UploadsLeaveARelayThatDropsLargeInboundPackets) {
  for (const uint64_t seed : {88, 1328, 1392, 1609, 1948, 1980}) {
    const checker::Verdict verdict = RunLossyUplinkFaults(seed).verdict;
    EXPECT_TRUE(verdict.violations.empty()) << "seed=" << seed;
    EXPECT_LT(verdict.longest_stall, 2s) << "seed=" << seed;
  }
}

// In these seeds an endpoint drops all large packets while the peer counts as late.
TEST(WideFaultsTest, NewStreamToALatePeerFailsOnTime) {
  for (const uint64_t seed :
       {1948, 7132723, 8830092, 8830093, 8830158, 8830341, 8830385, 8830659, 8830670}) {
    EXPECT_TRUE(RunWideFaults(seed).verdict.violations.empty()) << "seed=" << seed;
  }
}

TEST(OutageFaultsTest, KeepsEveryPromise) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    for (const checker::Violation& violation : RunOutageFaults(seed).verdict.violations) {
      ADD_FAILURE() << "vantage-fault-sim --outages --seed " << seed << ": "
                    << violation.ToString();
    }
  }
}

// In the first seed, races took the retry budget from the probes of the only usable route. In the
// others, a session discarded the circuit on which a draining relay was delivering a reply.
TEST(OutageFaultsTest, SessionKeepsUsingItsOnlyRoute) {
  for (const uint64_t seed : {47000068, 47000083, 48000233}) {
    EXPECT_TRUE(RunOutageFaults(seed).verdict.violations.empty()) << "seed=" << seed;
  }
}

// In these seeds one of two offices restarts while the other is down, and the homes' leases end.
TEST(OutageFaultsTest, RefusalsWithoutAReadyOfficeAreNoViolation) {
  for (const uint64_t seed : {16000021, 16000053, 16000258, 16000304, 16000306, 48000007}) {
    EXPECT_TRUE(RunOutageFaults(seed).verdict.violations.empty()) << "seed=" << seed;
  }
}

// In the first seed a false report made a refusal final. In the second, a home kept a silent link
// for 3.64 s.
TEST(AnycastRegressionSeedTest, KeepsEveryPromise) {
  for (const uint64_t seed : {13000469, 16000360, 8200148}) {
    EXPECT_TRUE(RunAnycastFaults(seed).verdict.violations.empty()) << "seed=" << seed;
  }
}

TEST(RandomRunDeathTest, RunThatDoesNotEndIsReported) {
  const auto sleep_forever = [] {
    std::this_thread::sleep_for(1h);
    return RandomRunResult();
  };
  EXPECT_EXIT(RunWithTimeout(7, 10ms, sleep_forever), testing::ExitedWithCode(1),
              "seed=7 termination");
}

TEST(RandomRunTest, DependsOnlyOnSeed) {
  EXPECT_TRUE(RunRandomFaults(3).history == RunRandomFaults(3).history);
}

}  // namespace
}  // namespace vantage::testbed
