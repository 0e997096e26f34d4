// A service's stall timeout replaces that of both nodes.

#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

using enum checker::EventType;
using enum checker::Side;

FaultHarness::Options MakeServiceOptions(Duration stall_timeout) {
  return {.configure = [=](NodeIndex node, NodeConfig& config) {
    if (node == kServer) {
      config.service_stall_timeouts[std::string(ScriptedApplication::kService)] = stall_timeout;
    }
  }};
}

// Opens a pull, cuts the client off at 2 s, and returns the pull's ID.
uint64_t InterruptPull(FaultHarness& harness, Duration outage) {
  const uint64_t stream = harness.OpenStream(kClient, kServer, kPull);
  harness.GetSimulator().RunFor(2s);
  harness.InjectFault(kClient, Fault::kCut, outage);
  return stream;
}

// The longer outages outlast idle relay circuits, links and sessions.
TEST(StallTimeoutTest, StreamResumesAfterAnOutageBelowItsServicesTimeout) {
  for (const Duration outage : {30s, 70s, 100s, 150s, 280s}) {
    SCOPED_TRACE(ToSeconds(outage));
    FaultHarness harness(MakeRelayedScenario(/*loss_percent=*/1), MakeServiceOptions(300s));
    const uint64_t stream = InterruptPull(harness, outage);
    harness.GetSimulator().RunFor(outage - 5s);
    const uint64_t new_stream = harness.OpenStream(kClient, kServer, kLookup);
    EXPECT_EQ(ExpectNoViolation(harness, {.stall_timeout = 300s}).completed_count, 1);
    EXPECT_FALSE(FindEvent(harness, stream, kOpener, kError));
    EXPECT_EQ(FindEvent(harness, new_stream, kOpener, kError).value().error, "unreachable");
  }
}

TEST(StallTimeoutTest, BothEndsFailAtTheServicesTimeout) {
  for (const Duration timeout : {4s, 40s}) {
    FaultHarness harness(MakeRelayedScenario(), MakeServiceOptions(timeout));
    const uint64_t stream = InterruptPull(harness, 100s);
    ExpectNoViolation(harness, {.stall_timeout = timeout});
    for (const checker::Side side : {kOpener, kAcceptor}) {
      const checker::Event error = FindEvent(harness, stream, side, kError).value();
      EXPECT_EQ(error.error, "timeout");
      EXPECT_GT(error.time - 2s, timeout - 500ms);
      EXPECT_LT(error.time - 2s, timeout + 2s);
    }
  }
}

TEST(StallTimeoutTest, PeerWithAShorterTimeoutIsNotReportedAsRestarted) {
  FaultHarness harness(MakeRelayedScenario(), {.configure = [](NodeIndex node, NodeConfig& config) {
                         config.stall_timeout = node == kClient ? 300s : 10s;
                       }});
  const uint64_t stream = InterruptPull(harness, 30s);
  harness.GetSimulator().RunFor(29500ms);
  harness.OpenStream(kClient, kServer, kLookup);
  EXPECT_EQ(ExpectNoViolation(harness, {.checks_liveness = false}).completed_count, 1);
  EXPECT_EQ(FindEvent(harness, stream, kOpener, kError).value().error, "timeout");
}

}  // namespace
}  // namespace vantage::testbed
