#include "routing/bulk_trial.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

using Kind = BulkTrial::Kind;
using Outcome = BulkTrial::Outcome;

// The rate was 10 Mbit/s before the trial, which lasts 4 s.
Outcome EvaluateTrial(Kind kind, Duration elapsed, double mbit) {
  BulkTrial trial(kind, {}, Bandwidth::FromMbps(10));
  trial.RestartMeasurement(Instant(), 200ms);
  return trial.Evaluate(Instant(elapsed), Bandwidth::FromMbps(mbit));
}

TEST(BulkTrialTest, AdditionMustRaiseTheRate) {
  EXPECT_EQ(EvaluateTrial(Kind::kAddition, 3900ms, 12), Outcome::kPending);
  EXPECT_EQ(EvaluateTrial(Kind::kAddition, 4s, 12), Outcome::kSuccess);
  EXPECT_EQ(EvaluateTrial(Kind::kAddition, 4s, 10.2), Outcome::kFailure);
}

TEST(BulkTrialTest, RemovalMustKeepTheRate) {
  EXPECT_EQ(EvaluateTrial(Kind::kRemoval, 3900ms, 9), Outcome::kPending);
  EXPECT_EQ(EvaluateTrial(Kind::kRemoval, 4s, 9.8), Outcome::kSuccess);
  EXPECT_EQ(EvaluateTrial(Kind::kRemoval, 4s, 9), Outcome::kFailure);
}

TEST(BulkTrialTest, EvidentOutcomeEndsTheTrialEarly) {
  EXPECT_EQ(EvaluateTrial(Kind::kAddition, 1s, 20), Outcome::kSuccess);
  EXPECT_EQ(EvaluateTrial(Kind::kRemoval, 1s, 5), Outcome::kFailure);
}

TEST(BulkTrialTest, FallOfTheRateVoidsAnAddition) {
  EXPECT_EQ(EvaluateTrial(Kind::kAddition, 4s, 5), Outcome::kVoid);
}

}  // namespace
}  // namespace vantage
