#include "congestion/bandwidth_forecaster.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace vantage {
namespace {

class BandwidthForecasterTest : public testing::Test {
 protected:
  void AddTrain(double mbit) {
    now += 10ms;
    forecaster.AddTrain(now, 1500, Bandwidth::FromMbps(mbit).GetTransferTime(1500));
  }

  // Takes 0.3 s.
  void AddRamp(double start_mbit, double end_mbit) {
    for (int step = 1; step <= 30; ++step) {
      AddTrain(start_mbit + ((end_mbit - start_mbit) * step / 30));
    }
  }

  // Returns 0 without a forecast.
  double GetForecastMbit() const {
    return forecaster.GetForecast(now).value_or(Bandwidth()).ToMbps();
  }

  Instant now{1h};
  BandwidthForecaster forecaster;
};

TEST_F(BandwidthForecasterTest, AnticipatesAFallButNotARiseAndEndsWithTheVariation) {
  for (int cycle = 0; cycle < 5; ++cycle) {
    AddRamp(30, 10);
    AddRamp(10, 30);
  }
  EXPECT_GT(GetForecastMbit(), 25);
  EXPECT_LT(GetForecastMbit(), 30);

  AddRamp(30, 15);
  EXPECT_GT(GetForecastMbit(), 10);
  EXPECT_LT(GetForecastMbit(), 13);

  for (int cycle = 0; cycle < 60; ++cycle) {
    AddRamp(15, 15);
  }
  EXPECT_EQ(GetForecastMbit(), 0);
}

TEST_F(BandwidthForecasterTest, NoiseGivesNoForecast) {
  SeededRandom random(1);
  for (int index = 0; index < 5000; ++index) {
    AddTrain(14 + (12 * random.DrawFraction()));
    ASSERT_EQ(GetForecastMbit(), 0) << index;
  }
}

}  // namespace
}  // namespace vantage
