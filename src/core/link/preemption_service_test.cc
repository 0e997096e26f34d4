#include "link/preemption_service.h"

#include <gtest/gtest.h>

#include "link/test_network.h"

namespace vantage {
namespace {

class PreemptionServiceTest : public testing::Test, public TestNetwork {
 protected:
  PreemptionServiceTest() {
    target.links.SendMessage(receiver.id, AsBytes("hello"));
    requester.links.SendMessage(target.id, AsBytes("hello"));
    requester.links.SendMessage(receiver.id, AsBytes("hello"));
    RunFor(1s);
  }

  PreemptionToken GetToken() const {
    const Link* link = receiver.links.FindNeighbor(target.id)->GetActiveLink();
    return link->ComputePreemptionToken(Direction::kInbound);
  }

  // Returns whether the target has scheduled the slot.
  bool SendRequest(const TestNode& next_hop, PreemptionToken token) {
    requester.links.FindNeighbor(next_hop.id)
        ->SendPayload(
            PayloadKind::kExtended,
            EncodePreemption(
                {.receiver = receiver.id, .target = target.id, .token = token, .duration = 200ms}));
    RunFor(100ms);
    LinkPacer& pacer = target.links.FindNeighbor(receiver.id)->GetPacer();
    return pacer.GetLargeMessagePacer().ExpectsQueue(runtime.GetNow());
  }

  TestNode& receiver = StartNode(authority.CreateIdentity("receiver"), 1);
  TestNode& target = StartNode(authority.CreateIdentity("target"), 2);
  TestNode& requester = StartNode(authority.CreateIdentity("requester"), 3);
};

TEST_F(PreemptionServiceTest, TargetYieldsOnlyForTheTokenOfItsLink) {
  EXPECT_FALSE(SendRequest(target, GetToken() + 1));
  EXPECT_TRUE(SendRequest(target, GetToken()));
}

TEST_F(PreemptionServiceTest, ReceiverForwardsNothingForANeighborWithoutItsList) {
  EXPECT_FALSE(SendRequest(receiver, GetToken()));
}

}  // namespace
}  // namespace vantage
