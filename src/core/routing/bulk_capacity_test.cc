#include "routing/bulk_capacity.h"

#include <gtest/gtest.h>

#include "routing/link_map.h"

namespace vantage {
namespace {

AccessLoad MakeLoad(double capacity_mbit, double mbit, double fair_mbit = 0) {
  return {Bandwidth::FromMbps(capacity_mbit), Bandwidth::FromMbps(mbit),
          Bandwidth::FromMbps(fair_mbit)};
}

BulkDemand MakeDemand(double mbit, double stream_count = 1) {
  return {Bandwidth::FromMbps(mbit), stream_count};
}

TEST(AccessStateTest, FullLinkHasRoomForASessionBelowItsShare) {
  const AccessLoad load = MakeLoad(200, 196, 5);
  EXPECT_EQ(ClassifyAccessLink(load, MakeDemand(4.5)), AccessState::kFull);
  EXPECT_EQ(ClassifyAccessLink(load, MakeDemand(2)), AccessState::kHasRoom);
  EXPECT_EQ(ClassifyAccessLink(load, MakeDemand(4.5, 4)), AccessState::kHasRoom);
}

TEST(AccessStateTest, ShareIsAtMostTheRateOfTheLink) {
  EXPECT_EQ(ClassifyAccessLink(MakeLoad(30, 29, 60), MakeDemand(27)), AccessState::kFull);
}

TEST(AccessStateTest, UnmeasuredLinkIsSuspectedOnlyNearItsBottleneckBandwidth) {
  EXPECT_EQ(ClassifyAccessLink(MakeLoad(100, 20), MakeDemand(19)), AccessState::kHasRoom);
  EXPECT_EQ(ClassifyAccessLink(MakeLoad(20, 19), MakeDemand(18)),
            AccessState::kAtBottleneckBandwidth);
  EXPECT_EQ(ClassifyAccessLink(MakeLoad(20, 40), MakeDemand(37)), AccessState::kHasRoom);
}

TEST(AccessStateTest, SessionRateCountsBeforeTheLinkAverageHasRisen) {
  EXPECT_EQ(ClassifyAccessLink(MakeLoad(20, 5), MakeDemand(18)),
            AccessState::kAtBottleneckBandwidth);
}

TEST(RelayOfferTest, HomeOffersNothingWhileItsOwnerUsesTheLink) {
  const RelayOffer relaying =
      ComputeRelayOffer({MakeLoad(20, 5), MakeLoad(100, 5.2)}, false, MakeDemand(1));
  const RelayOffer pulling =
      ComputeRelayOffer({MakeLoad(20, 0.1), MakeLoad(100, 5)}, false, MakeDemand(1));
  EXPECT_NEAR(relaying.spare_rate.ToMbps(), 15, 0.01);
  EXPECT_EQ(pulling.spare_rate, Bandwidth());
}

TEST(RelayOfferTest, OnlyAFullOfficeOffersAFairRate) {
  const NodeLoad load{MakeLoad(100, 98, 10), MakeLoad(100, 98)};
  const RelayOffer office = ComputeRelayOffer(load, true, MakeDemand(1, 2));
  EXPECT_EQ(office.spare_rate, Bandwidth());
  EXPECT_NEAR(office.fair_rate.ToMbps(), 14, 0.01);
  EXPECT_EQ(ComputeRelayOffer(load, false, MakeDemand(1, 2)).fair_rate, Bandwidth());
}

TEST(RelayOfferTest, UnmeasuredRelayOffersTheAssumedCapacity) {
  EXPECT_EQ(ComputeRelayOffer({}, false, MakeDemand(1)).spare_rate, kAssumedHomeCapacity);
}

TEST(BulkCapacityTest, OfficeKeepsItsUplinkForItsOwnClients) {
  const auto make_load = [](double sent_mbit, double received_mbit, double fair_mbit) {
    const Bandwidth capacity = Bandwidth::FromMbps(100);
    return NodeLoad{{capacity, Bandwidth::FromMbps(sent_mbit), Bandwidth::FromMbps(fair_mbit)},
                    {capacity, Bandwidth::FromMbps(received_mbit), {}}};
  };
  const BulkDemand demand{.rate = Bandwidth::FromMbps(3)};
  EXPECT_NEAR(ComputeRelayOffer(make_load(40, 40, 0), true, demand).spare_rate.ToMbps(), 60, 1e-6);
  EXPECT_NEAR(ComputeRelayOffer(make_load(40, 0, 0), true, demand).spare_rate.ToMbps(), 20, 1e-6);

  EXPECT_TRUE(ShouldLeaveOffice(make_load(100, 10, 10), demand));
  EXPECT_FALSE(ShouldLeaveOffice(make_load(100, 10, 20), demand));
  EXPECT_FALSE(ShouldLeaveOffice(make_load(100, 90, 10), demand));
}

}  // namespace
}  // namespace vantage
