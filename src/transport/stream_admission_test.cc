#include "transport/stream_admission.h"

#include <gtest/gtest.h>

#include "link/test_network.h"

namespace vantage {
namespace {

// Returns the admission frame of `sender`, beside an acknowledgment.
PacketFrames BuildFrames(const SessionAdmission& sender) {
  Bytes plaintext;
  ByteWriter writer(plaintext);
  sender.WriteFrame({}, writer);
  PacketFrames frames{.acks = {AckFrame()}};
  EXPECT_TRUE(ParsePacketFrames(plaintext, 0, frames));
  return frames;
}

class StreamAdmissionTest : public testing::Test, public TestNetwork {
 protected:
  TestNode& node = StartNode(authority.CreateIdentity("office", Role::kOffice), 1);
  NodeAdmission node_admission{node.context, node.scheduler};
  SessionAdmission session{node_admission, /*is_opener=*/false};
};

// The office's CPU is overloaded throughout, and `opener` is the other end of `session`.
class OpenLimitTest : public StreamAdmissionTest {
 protected:
  struct Refusals {
    int local_count = 0;
    int remote_count = 0;
  };

  Refusals OfferStreamsForOneSecond(Duration interval) {
    Refusals refusals;
    for (Duration elapsed{}; elapsed < 1s; elapsed += interval) {
      RunFor(interval);
      node.context.load.AddEvent(runtime.GetNow(), runtime.GetNow() - 100ms);
      if (const Result<> result = opener.AdmitStream({}, 0ms, 40ms); !result) {
        ++refusals.local_count;
        local_error = result.error();
        continue;
      }
      session.HandleFrames(Lane::kUrgent, BuildFrames(opener));
      refusals.remote_count += session.AdmitStream({}, 0ms, 40ms) ? 0 : 1;
      opener.HandleFrames(Lane::kUrgent, BuildFrames(session));
    }
    return refusals;
  }

  TestNode& home = StartNode(authority.CreateIdentity("home", Role::kHome), 2);
  NodeAdmission home_admission{home.context, home.scheduler};
  SessionAdmission opener{home_admission, /*is_opener=*/true};
  Error local_error;
};

TEST_F(OpenLimitTest, OpenersMakeTheRefusalsBeyondOneThousandPerSecond) {
  OfferStreamsForOneSecond(200us);
  OfferStreamsForOneSecond(200us);
  const Refusals refusals = OfferStreamsForOneSecond(200us);
  EXPECT_NEAR(refusals.remote_count, 1000, 100);
  EXPECT_EQ(refusals.local_count + refusals.remote_count, 5000);
  EXPECT_EQ(local_error.ToString(),
            "overloaded: stream refused: the CPU is overloaded: max_input_delay_ms=80");
  EXPECT_FALSE(local_error.peer_may_have_data);
}

TEST_F(OpenLimitTest, FewerRefusalsAddNoneAtOpeners) {
  EXPECT_EQ(OfferStreamsForOneSecond(1100us).local_count, 0);
  const Refusals refusals = OfferStreamsForOneSecond(1100us);
  EXPECT_GT(refusals.remote_count, 900);
  EXPECT_EQ(refusals.local_count, 0);
}

TEST_F(StreamAdmissionTest, StandingSocketQueueRefusesUntilItIsShort) {
  for (int index = 0; index < 50; ++index) {
    RunFor(10ms);
    node.context.load.AddEvent(runtime.GetNow(), runtime.GetNow() - 100ms);
  }
  EXPECT_EQ(session.AdmitStream({}, 0ms, 40ms).error().ToString(),
            "overloaded: stream refused: the CPU is overloaded: max_input_delay_ms=80");

  for (int index = 0; index < 6; ++index) {
    RunFor(10ms);
    node.context.load.AddEvent(runtime.GetNow(), runtime.GetNow());
  }
  EXPECT_TRUE(session.AdmitStream({}, 0ms, 40ms));
}

TEST_F(StreamAdmissionTest, OpenerIsToldToRefuseWhileItsRouteDrains) {
  for (uint64_t index = 1; index <= 50; ++index) {
    RunFor(10ms);
    session.AddSentBytes(10'000);
    session.SetBacklog(index * 10'000);
    const bool is_admitted = session.AdmitStream({}, 0ms, 40ms).has_value();
    EXPECT_EQ(BuildFrames(session).open_limit.has_value(), !is_admitted);
  }
  EXPECT_EQ(BuildFrames(session).open_limit.value().open_fraction, 0);
  session.SetBacklog(10'000);
  EXPECT_FALSE(BuildFrames(session).open_limit);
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
  SessionAdmission other_session(node_admission, /*is_opener=*/false);
  Result<> result;
  for (uint64_t index = 1; index <= 100; ++index) {
    RunFor(10ms);
    session.AddSentBytes(10'000);
    session.SetBacklog(index * 10'000);
    result = session.AdmitStream({}, 0ms, 40ms);
    EXPECT_TRUE(other_session.AdmitStream({}, 0ms, 40ms));
  }
  EXPECT_EQ(result.error().message, "stream refused: interactive demand exceeds route_mbit=8.0");
}

}  // namespace
}  // namespace vantage
