#include "transport/stream_admission.h"

#include <gtest/gtest.h>

#include "link/test_network.h"

namespace vantage {
namespace {

class StreamAdmissionTest : public testing::Test, public TestNetwork {
 protected:
  TestNode& node = StartNode(authority.CreateIdentity("office", Role::kOffice), 1);
  NodeAdmission node_admission{node.context, node.scheduler};
  SessionAdmission session{node_admission};
};

TEST_F(StreamAdmissionTest, StandingSocketQueueRefusesUntilItIsShort) {
  for (int index = 0; index < 50; ++index) {
    RunFor(10ms);
    node.context.input_delay.AddDatagram(runtime.GetNow(), runtime.GetNow() - 50ms);
  }
  EXPECT_EQ(session.AdmitStream(0ms, 40ms).error().ToString(),
            "overloaded: stream refused: the CPU is overloaded: max_input_delay_ms=20");

  node.context.input_delay.AddDatagram(runtime.GetNow(), runtime.GetNow());
  EXPECT_TRUE(session.AdmitStream(0ms, 40ms));
}

TEST_F(StreamAdmissionTest, WaitIsReportedOnceBacklogHasLasted) {
  session.SetBacklog(200'000);
  for (int index = 0; index < 200; ++index) {
    EXPECT_EQ(session.GetWait() > 0s, index >= 100);
    RunFor(10ms);
    session.AddSentBytes(10'000);
  }
  EXPECT_NEAR(ToMilliseconds(session.GetWait()), 200, 10);
}

TEST_F(StreamAdmissionTest, BacklogOfOneRouteRefusesOnlyItsOwnSession) {
  SessionAdmission other_session(node_admission);
  Result<> result;
  for (uint64_t index = 1; index <= 100; ++index) {
    RunFor(10ms);
    session.AddSentBytes(10'000);
    session.SetBacklog(index * 10'000);
    result = session.AdmitStream(0ms, 40ms);
    EXPECT_TRUE(other_session.AdmitStream(0ms, 40ms));
  }
  EXPECT_EQ(result.error().message, "stream refused: interactive demand exceeds route_mbit=8.0");
}

}  // namespace
}  // namespace vantage
