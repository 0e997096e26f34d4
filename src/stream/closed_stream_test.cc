// Streams that their opener writes and closes before the peer's application has accepted them.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

constexpr uint64_t kMessageSize = 1000;

void SendClosedMessage(TestStreamPair& pair) {
  TestApplication& client = pair.Open();
  client.Send(kMessageSize);
  pair.client.host.Close(client.handle);
}

void AcceptBacklog(TestStreamPair& pair) {
  for (const auto& server : pair.server.applications) {
    pair.server.host.Accept(server->handle, {server.get()});
  }
  pair.RunFor(10s);
}

TEST(ClosedStreamTest, OpenerKeepsTheStreamUntilItIsAccepted) {
  TestStreamPair pair({.jitter = 50ms, .loss = 0.3});
  pair.accepts_streams = false;
  for (int index = 0; index < 20; ++index) {
    SendClosedMessage(pair);
  }
  pair.RunFor(10s);
  EXPECT_EQ(pair.client.host.GetStatistics().stream_count, 20U);

  AcceptBacklog(pair);
  EXPECT_EQ(pair.client.host.GetStatistics().stream_count, 0U);
  for (const auto& server : pair.server.applications) {
    EXPECT_EQ(server->read, kMessageSize);
    EXPECT_TRUE(server->has_read_end && server->peer_commit.is_final);
    pair.server.host.Close(server->handle);
  }
  EXPECT_TRUE(pair.IsDrained());
}

TEST(ClosedStreamTest, MessageOutlivesItsSessionAndIsNotReportedAsRefused) {
  std::vector<Error> failures;
  TestStreamPair pair;
  pair.accepts_streams = false;
  pair.client.host.SetClosedFailureObserver(
      [&](const StreamInfo&, const Error& error) { failures.push_back(error); });
  SendClosedMessage(pair);
  pair.RunFor(1s);
  pair.server.multiplexer->FailAll({ErrorCode::kTimeout, "no route"});
  AcceptBacklog(pair);

  EXPECT_EQ(pair.GetAccepted().read, kMessageSize);
  EXPECT_TRUE(pair.GetAccepted().has_read_end && !pair.GetAccepted().error);
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_TRUE(failures.front().peer_may_have_data);
}

// An expected failure. Release 0.2.0 keeps a message beyond its session only if it knows of the
// close.
TEST(ClosedStreamTest, CloseReachesAnOlderAcceptorBeforeItsAccept) {
  TestStreamPair pair;
  pair.accepts_streams = false;
  SendClosedMessage(pair);
  pair.RunFor(5s);
  // A complete stream leaves its session once the close is known.
  const bool is_close_known = pair.server.multiplexer->GetStreamCount() == 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_close_known), "is_close_known");
}

TEST(ClosedStreamTest, FullBacklogRefusesNewStreamsAndLosesNoMessage) {
  constexpr size_t kCapacity = 100;
  TestStreamPair pair({.server_limits = {.max_peer_buffer_bytes = kCapacity * kChunkSize}});
  pair.accepts_streams = false;
  for (size_t index = 0; index < kCapacity; ++index) {
    SendClosedMessage(pair);
    pair.RunFor(200ms);
  }
  TestApplication& refused = pair.Open();
  pair.RunFor(101ms);
  AcceptBacklog(pair);

  EXPECT_EQ(std::ranges::count(pair.server.applications, kMessageSize, &TestApplication::read),
            kCapacity);
  ASSERT_TRUE(refused.error);
  EXPECT_EQ(refused.error->code, ErrorCode::kOverloaded);
}

}  // namespace
}  // namespace vantage
