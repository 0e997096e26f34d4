// A node's MTU is at or below the minimum of 1,100 bytes.

#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

// The parameters are the node, and whether the limits of a large mesh apply, whose links search for
// their MTU late.
class SmallMtuTest : public testing::TestWithParam<std::tuple<NodeIndex, bool>> {
 protected:
  void SetMtu(uint32_t mtu) {
    harness.GetSimulator().ApplyEvent(
        {.action = EventAction::kSetMtu, .nodes = {std::get<NodeIndex>(GetParam())}, .mtu = mtu});
  }

  FaultHarness harness{MakeRelayedScenario(/*loss_percent=*/0.5),
                       {.configure = [](NodeIndex, NodeConfig& config) {
                         config.tuning.large_mesh = std::get<bool>(GetParam());
                       }}};
};

TEST_P(SmallMtuTest, StreamsCompleteAtTheMinimum) {
  SetMtu(1100);
  harness.AddWorkload(kClient, {kServer}, {});
  harness.GetSimulator().RunFor(10s);
  EXPECT_GT(ExpectNoViolation(harness).completed_count, 30);
}

TEST_P(SmallMtuTest, SingleFullPacketCompletesAtTheMinimum) {
  SetMtu(1100);
  harness.OpenStream(kClient, kServer, {.request_size = 1100, .response_size = 1100});
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 1);
}

// Probes must not keep a session alive whose data cannot pass.
TEST_P(SmallMtuTest, StreamsDoNotHangBelowTheMinimum) {
  for (uint32_t mtu = 1099; mtu > 1060; mtu -= 7) {
    SetMtu(mtu);
    const uint64_t stream =
        harness.OpenStream(kClient, kServer, {.request_size = 200'000, .response_size = 200'000});
    harness.GetSimulator().RunFor(16s);
    EXPECT_TRUE(FindEvent(harness, stream, checker::Side::kOpener, checker::EventType::kClose) ||
                FindEvent(harness, stream, checker::Side::kOpener, checker::EventType::kError))
        << "mtu=" << mtu;
  }
}

TEST(RelayMtuTest, MediumSizedRequestsDoNotHideTheLossOfAnUpload) {
  FaultHarness harness(MakeRelayedScenario(/*loss_percent=*/0.5));
  harness.OpenStream(kClient, kServer, {.request_size = 6'000'000});
  harness.GetSimulator().RunFor(2s);
  harness.InjectFault(kRelays[0], Fault::kDropLargeInbound, 8s);
  for (int index = 0; index < 200; ++index) {
    harness.OpenStream(kClient, kServer, {.request_size = 500});
    harness.GetSimulator().RunFor(40ms);
  }
  EXPECT_LT(ExpectNoViolation(harness).longest_stall, 1s);
}

INSTANTIATE_TEST_SUITE_P(Endpoints, SmallMtuTest,
                         testing::Combine(testing::Values(kClient, kServer), testing::Bool()));

}  // namespace
}  // namespace vantage::testbed
