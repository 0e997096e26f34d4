#include "transport/stream_admission.h"

#include <gtest/gtest.h>

#include <deque>
#include <tuple>

#include "link/test_network.h"

namespace vantage {
namespace {

constexpr SessionAdmission::RouteState kRoute{.base_rtt = 40ms};

// Returns the admission frame of `sender`, beside an acknowledgment.
PacketFrames BuildFrames(SessionAdmission& sender) {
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
  NodeAdmission node_admission{node.context};
  SessionAdmission session{node_admission, /*is_opener=*/false};
};

// The office's CPU serves one stream per millisecond, and `opener` is the other end of `session`.
class CpuAdmissionTest : public StreamAdmissionTest {
 protected:
  struct Outcomes {
    int admitted_count = 0;
    int local_refusal_count = 0;
    int remote_refusal_count = 0;
  };

  Outcomes OfferStreams(Duration duration, Duration interval) {
    Outcomes outcomes;
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      RunFor(interval);
      if (const Result<> result = opener.AdmitStream({}, kRoute)) {
        arrival_times.push_back(runtime.GetNow());
      } else {
        ++outcomes.local_refusal_count;
        local_error = result.error();
      }
      while (!arrival_times.empty() && idle_time <= runtime.GetNow()) {
        ++(HandleRequest() ? outcomes.admitted_count : outcomes.remote_refusal_count);
      }
    }
    return outcomes;
  }

  bool HandleRequest() {
    node.context.load.AddEvent(runtime.GetNow(), arrival_times.front() - foreign_delay);
    session.HandleFrames(BuildFrames(opener));
    const bool is_admitted = session.AdmitStream({++open_count}, kRoute).has_value();
    idle_time = std::max(idle_time, arrival_times.front()) + (is_admitted ? 1ms : 0ms);
    arrival_times.pop_front();
    opener.HandleFrames(BuildFrames(session));
    return is_admitted;
  }

  TestNode& home = StartNode(authority.CreateIdentity("home", Role::kHome), 2);
  NodeAdmission home_admission{home.context};
  SessionAdmission opener{home_admission, /*is_opener=*/true};
  std::deque<Instant> arrival_times;
  Instant idle_time;
  // The wait behind other processes.
  Duration foreign_delay{};
  uint64_t open_count = 0;
  Error local_error;
};

TEST_F(CpuAdmissionTest, OpenerMakesMostRefusalsAndBulkYieldsMeanwhile) {
  OfferStreams(3s, 400us);
  const Outcomes outcomes = OfferStreams(4s, 400us);
  EXPECT_GT(outcomes.admitted_count, 3200);
  EXPECT_GT(outcomes.local_refusal_count, 5 * outcomes.remote_refusal_count);
  EXPECT_TRUE(local_error.ToString().starts_with(
      "overloaded: stream refused: the CPU is overloaded: max_streams_per_s="));
  EXPECT_FALSE(local_error.peer_may_have_data);
  EXPECT_TRUE(node.context.load.GetBulkThrottle().GetMetrics().bulk_limit);

  OfferStreams(3s, 2ms);
  EXPECT_EQ(OfferStreams(1s, 2ms).admitted_count, 500);
}

TEST_F(CpuAdmissionTest, DelayThatFewStreamsCannotHaveCausedRefusesNothing) {
  foreign_delay = 200ms;
  EXPECT_EQ(OfferStreams(10s, 50ms).admitted_count, 200);
}

TEST_F(StreamAdmissionTest, OpenerIsToldToRefuseWhileItsRouteDrains) {
  for (uint64_t index = 1; index <= 50; ++index) {
    RunFor(10ms);
    session.AddSentBytes(10'000);
    session.SetBacklog(index * 10'000);
    EXPECT_TRUE(session.AdmitStream({index}, kRoute)) << "its refusal would wait in the queue";
    EXPECT_TRUE(index >= 25 || !BuildFrames(session).open_limit);
  }
  EXPECT_NEAR(ToMilliseconds(BuildFrames(session).open_limit.value().pause), 500, 30);
  RunFor(2s);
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

TEST_F(StreamAdmissionTest, RouteWithNothingInFlightHasNoDelay) {
  SessionAdmission opener(node_admission, /*is_opener=*/true);
  for (uint64_t index = 1; index <= 50; ++index) {
    RunFor(10ms);
    opener.AddSentBytes(10'000);
    opener.SetBacklog(index * 30'000);
    std::ignore = opener.AdmitStream({}, kRoute);
  }
  opener.SetBacklog(0);
  // The last packet has waited for its own message.
  constexpr SessionAdmission::RouteState kIdleRoute{.queue_delay = 20ms, .base_rtt = 1ms};
  double sent_bytes = 0;
  for (int index = 0; index < 1000; ++index) {
    RunFor(10ms);
    if (opener.AdmitStream({}, kIdleRoute)) {
      opener.AddSentBytes(40'000);
      sent_bytes += 40'000;
    }
  }
  EXPECT_GT(sent_bytes, 6'000'000);
}

TEST_F(StreamAdmissionTest, BacklogOfOneRouteRefusesOnlyItsOwnSession) {
  SessionAdmission other_session(node_admission, /*is_opener=*/false);
  Result<> result;
  for (uint64_t index = 1; index <= 100; ++index) {
    RunFor(10ms);
    session.AddSentBytes(10'000);
    session.SetBacklog(index * 10'000);
    result = session.AdmitStream({index}, kRoute);
    EXPECT_TRUE(other_session.AdmitStream({index}, kRoute));
  }
  EXPECT_EQ(result.error().message, "stream refused: interactive demand exceeds route_mbit=8.0");
}

}  // namespace
}  // namespace vantage
