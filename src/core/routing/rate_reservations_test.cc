#include "routing/rate_reservations.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

TEST(RateReservationsTest, EachReservationHasItsOwnExpiry) {
  constexpr Instant kStart(1h);
  RateReservations reservations;
  reservations.AddRate(kStart, Bandwidth::FromMbps(1));
  reservations.AddRate(kStart + 2900ms, Bandwidth::FromMbps(2));

  EXPECT_EQ(reservations.GetTotalRate(kStart + 2900ms), Bandwidth::FromMbps(3));
  EXPECT_EQ(reservations.GetTotalRate(kStart + 5800ms), Bandwidth::FromMbps(2));
  EXPECT_EQ(reservations.GetTotalRate(kStart + 5900ms), Bandwidth());
}

}  // namespace
}  // namespace vantage
