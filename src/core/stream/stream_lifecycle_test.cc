// Opening, ending, committing, refusing and failing streams.

#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

const Error kTimeoutError{ErrorCode::kTimeout, "no route"};

void ExpectError(const std::optional<Error>& error, ErrorCode code, bool peer_may_have_data) {
  ASSERT_TRUE(error);
  EXPECT_EQ(error->code, code) << error->ToString();
  EXPECT_EQ(error->peer_may_have_data, peer_may_have_data);
}

TEST(StreamLifecycleTest, RequestAndResponseTakeThreePackets) {
  TestStreamPair pair;
  pair.after_incoming = [](TestApplication& server) { server.Send(1000, /*shuts_down=*/true); };
  TestApplication& client = pair.Open("TEST");
  client.Send(200);
  ASSERT_TRUE(pair.RunUntil([&] { return client.has_read_end; }, 101ms));
  EXPECT_TRUE(client.is_accepted);
  pair.client.host.Close(client.handle);
  ASSERT_TRUE(pair.RunUntil([&] { return pair.GetAccepted().has_read_end; }));
  pair.server.host.Close(pair.GetAccepted().handle);
  pair.RunFor(1s);

  EXPECT_TRUE(pair.IsDrained());
  EXPECT_EQ(pair.client.packets.size(), 2U);
  EXPECT_EQ(pair.server.packets.size(), 1U);
}

TEST(StreamLifecycleTest, AcceptIsReportedWithoutAReply) {
  TestStreamPair pair;
  TestApplication& silent = pair.Open();
  EXPECT_TRUE(pair.RunUntil([&] { return silent.is_accepted; }, 101ms));
  TestApplication& requester = pair.Open();
  requester.Send(10);
  EXPECT_TRUE(pair.RunUntil([&] { return requester.is_accepted; }, 130ms));
  EXPECT_EQ(pair.runtime.GetNextDeadline(), kDistantFuture);
}

TEST(StreamLifecycleTest, RefusalIsFinalAndProvesThatNothingWasRead) {
  TestStreamPair pair;
  pair.accepts_streams = false;
  TestApplication& client = pair.Open();
  client.Send(100);
  pair.RunFor(1s);
  EXPECT_FALSE(pair.server.host.Peek(pair.GetAccepted().handle));
  pair.server.host.Refuse(pair.GetAccepted().handle, {ErrorCode::kDenied, "not\nallowed"});
  ASSERT_TRUE(pair.server.multiplexer->HandleFrames(pair.client.packets[0].frames));
  pair.RunFor(1s);

  ExpectError(client.error, ErrorCode::kDenied, /*peer_may_have_data=*/false);
  EXPECT_EQ(client.error->message, "not?allowed");
  EXPECT_EQ(pair.server.applications.size(), 1U);
}

TEST(StreamLifecycleTest, StreamThatFailsBeforeItsAcceptYieldsNoData) {
  TestStreamPair pair;
  pair.accepts_streams = false;
  TestApplication& client = pair.Open();
  client.Send(100, /*shuts_down=*/true);
  pair.RunFor(1s);
  pair.server.multiplexer->FailAll(kTimeoutError);
  TestApplication& server = pair.GetAccepted();
  pair.server.host.Accept(server.handle, {&server});
  pair.RunFor(1s);

  ExpectError(client.error, ErrorCode::kTimeout, /*peer_may_have_data=*/false);
  EXPECT_TRUE(server.error && server.read_error);
  EXPECT_EQ(server.read, 0U);
}

TEST(StreamLifecycleTest, UnknownServiceIsRefused) {
  TestStreamPair pair;
  TestApplication& client = pair.Open("missing");
  client.Send(20'000);
  pair.RunFor(101ms);
  ExpectError(client.error, ErrorCode::kUnknownService, /*peer_may_have_data=*/false);
  EXPECT_FALSE(pair.client.host.Open(NodeId{1}, std::string(64, 'a'), {}));
  EXPECT_FALSE(pair.server.host.Listen("test", pair));
}

TEST(StreamLifecycleTest, ResetThatOvertakesItsOpenKeepsTheIdClosed) {
  TestStreamPair pair({.loss = 1});
  TestApplication& client = pair.Open();
  client.Send(100);
  pair.RunFor(1ms);
  pair.options.loss = 0;
  pair.client.host.Reset(client.handle);
  pair.RunFor(1s);
  ASSERT_TRUE(pair.server.multiplexer->HandleFrames(pair.client.packets[0].frames));
  pair.RunFor(1s);
  EXPECT_TRUE(pair.server.applications.empty());
  EXPECT_TRUE(pair.IsDrained());
}

TEST(StreamLifecycleTest, ReplyIsDeliveredWhenTheServerClosesWithTheUploadUnread) {
  for (const bool is_clean : {true, false}) {
    TestStreamPair pair({.loss = 0.1});
    pair.after_incoming = [&](TestApplication& server) {
      server.Send(40'000);
      is_clean ? server.host.Close(server.handle) : server.host.CloseWithReset(server.handle);
    };
    TestApplication& client = pair.Open();
    client.read_limit = 0;
    client.Send(10'000'000);
    pair.RunFor(10s);
    ExpectError(client.write_error, ErrorCode::kReset, /*peer_may_have_data=*/true);
    EXPECT_EQ(pair.server.host.GetStatistics().stream_count, 0U);

    client.read_limit = 50'000;
    client.ReadData();
    EXPECT_EQ(client.read, 40'000U);
    EXPECT_EQ(client.has_read_end, is_clean);
    EXPECT_EQ(client.read_error.has_value(), !is_clean);
  }
}

TEST(StreamLifecycleTest, CommitArrivesAfterBothDirectionsEnded) {
  TestStreamPair pair({.loss = 0.3});
  pair.after_incoming = [](TestApplication& server) { server.Send(0, /*shuts_down=*/true); };
  TestApplication& client = pair.Open();
  client.Send(5000, /*shuts_down=*/true);
  pair.RunFor(10s);
  TestApplication& server = pair.GetAccepted();
  ASSERT_TRUE(client.has_read_end && server.has_read_end);
  EXPECT_EQ(pair.client.host.GetPeerCommit(client.handle).offset, 0U);

  EXPECT_FALSE(pair.server.host.Commit(server.handle, 5001));
  ASSERT_TRUE(pair.server.host.Commit(server.handle, 4000));
  ASSERT_TRUE(pair.RunUntil([&] { return client.peer_commit.offset == 4000; }));
  EXPECT_FALSE(client.peer_commit.is_final);
  pair.server.host.Close(server.handle);
  ASSERT_TRUE(pair.RunUntil([&] { return client.peer_commit.is_final; }));
  EXPECT_EQ(client.peer_commit.offset, 4000U);
}

TEST(StreamLifecycleTest, CloseIsReportedWhenItsFinIsNeverSent) {
  TestStreamPair pair;
  TestApplication& client = pair.Open();
  client.read_limit = 0;
  client.Send(100, /*shuts_down=*/true);
  pair.RunFor(1s);
  TestApplication& server = pair.GetAccepted();
  server.Send(kInitialStreamWindow);
  pair.RunFor(1s);
  server.Send(1);
  pair.server.host.Close(server.handle);
  pair.client.host.StopReading(client.handle);
  EXPECT_TRUE(pair.RunUntil([&] { return client.peer_commit.is_final; }));
}

TEST(StreamLifecycleTest, OnlyCompleteDataOutlivesTheSession) {
  TestStreamPair pair;
  pair.after_incoming = [&](TestApplication& server) {
    server.Send(30'000, /*shuts_down=*/pair.server.applications.size() == 1);
  };
  TestApplication& complete = pair.Open();
  TestApplication& truncated = pair.Open();
  complete.read_limit = truncated.read_limit = 0;
  pair.RunFor(1s);
  pair.client.multiplexer.reset();
  complete.read_limit = truncated.read_limit = 30'000;
  pair.RunFor(1s);

  EXPECT_TRUE(complete.error && complete.has_read_end);
  EXPECT_EQ(complete.read, 30'000U);
  EXPECT_TRUE(truncated.read_error && !truncated.has_read_end);
  EXPECT_TRUE(truncated.peer_commit.is_final);
  EXPECT_EQ(pair.client.host.GetStatistics().buffer_bytes, 0U);
}

// Streams in each state that matters when a route or a session is lost.
struct StreamsBeforeFailure {
  explicit StreamsBeforeFailure(TestStreamPair& pair) : established(pair.Open()) {
    established.Send(100);
    pair.RunFor(1s);
    pair.options.loss = 1;
    sent_early = &pair.Open();
    sent_early->Send(100);
    pair.RunFor(10ms);
    late_time = pair.GetNow();
    sent_late = &pair.Open();
    sent_late->Send(100'000, /*shuts_down=*/true);
    pair.RunFor(10ms);
    unsent = &pair.Open();
    unsent->Send(100, /*shuts_down=*/true);
    pair.options.loss = 0;
  }

  TestApplication& established;
  TestApplication* sent_early = nullptr;
  TestApplication* sent_late = nullptr;
  TestApplication* unsent = nullptr;
  Instant late_time;
};

// Fails the new streams that opened at or before `time`.
void FailNewStreams(TestStreamPair& pair, Instant time) {
  pair.client.multiplexer->FailExpiredStreams({}, {.open = pair.GetNow() - time},
                                              [](StreamWait, Duration) { return kTimeoutError; });
}

TEST(StreamLifecycleTest, OpenTimeoutKeepsEstablishedStreams) {
  TestStreamPair pair;
  const StreamsBeforeFailure streams(pair);
  StreamMultiplexer& multiplexer = *pair.client.multiplexer;
  multiplexer.RecordValidRoute(streams.late_time - 1s);
  FailNewStreams(pair, streams.late_time - 1ns);
  EXPECT_EQ(multiplexer.GetOldestUnansweredOpenTime(), streams.late_time);
  FailNewStreams(pair, pair.GetNow());
  pair.RunFor(1s);

  EXPECT_FALSE(streams.established.error);
  ExpectError(streams.sent_early->error, ErrorCode::kTimeout, /*peer_may_have_data=*/true);
  ExpectError(streams.unsent->error, ErrorCode::kTimeout, /*peer_may_have_data=*/false);
  EXPECT_EQ(multiplexer.GetStreamCount(), 1U);
}

TEST(StreamLifecycleTest, OpenTimeoutKeepsStreamsOpenedBeforeARouteWorked) {
  TestStreamPair pair;
  const StreamsBeforeFailure streams(pair);
  StreamMultiplexer& multiplexer = *pair.client.multiplexer;
  multiplexer.RecordValidRoute(streams.late_time - 1ns);
  EXPECT_EQ(multiplexer.GetOldestNewOpenTime(), streams.late_time);
  FailNewStreams(pair, pair.GetNow());
  EXPECT_EQ(multiplexer.GetOldestNewOpenTime(), kDistantFuture);
  pair.RunFor(1s);

  EXPECT_FALSE(streams.sent_early->error);
  ExpectError(streams.sent_late->error, ErrorCode::kTimeout, /*peer_may_have_data=*/true);
  ExpectError(streams.unsent->error, ErrorCode::kTimeout, /*peer_may_have_data=*/false);
}

TEST(StreamLifecycleTest, BulkResumesAlthoughALossIsNeverDetected) {
  TestStreamPair pair;
  pair.Open("test", StreamClass::kBulk).Send(10'000, /*shuts_down=*/true);
  Bytes frames(800);
  ByteWriter writer{MutableByteView(frames)};
  SentFrames record;
  pair.client.multiplexer->WriteFrames(Priority::kBulk, writer, record);
  ASSERT_FALSE(record.empty());
  pair.RunFor(900ms);
  EXPECT_EQ(pair.GetAccepted().read, 0);
  pair.RunFor(600ms);
  EXPECT_TRUE(pair.GetAccepted().has_read_end);
}

TEST(StreamLifecycleTest, MoveStreamsRestartsOnlyStreamsThatThePeerCannotHaveSeen) {
  TestStreamPair pair;
  const StreamsBeforeFailure streams(pair);
  pair.server.multiplexer = pair.server.CreateMultiplexer(StreamMultiplexer::Role::kAcceptor);
  const auto target = pair.client.CreateMultiplexer(StreamMultiplexer::Role::kOpener);
  pair.client.multiplexer->MoveStreams(*target, streams.late_time,
                                       {ErrorCode::kOutcomeUnknown, "setup rejected"});
  pair.client.multiplexer = target;
  pair.RunFor(2s);

  ExpectError(streams.established.error, ErrorCode::kOutcomeUnknown, /*peer_may_have_data=*/true);
  ExpectError(streams.sent_early->error, ErrorCode::kOutcomeUnknown, /*peer_may_have_data=*/true);
  ASSERT_EQ(pair.server.applications.size(), 3U);
  EXPECT_EQ(pair.GetAccepted(1).read + pair.GetAccepted(2).read, 100'100U);
  EXPECT_TRUE(pair.GetAccepted(1).has_read_end && pair.GetAccepted(2).has_read_end);
}

TEST(StreamLifecycleTest, ProtocolViolationsAreErrors) {
  TestStreamPair pair;
  pair.Open().Send(10);
  pair.RunFor(1s);
  EXPECT_FALSE(pair.client.multiplexer->HandleFrames(Bytes{0x80, 2, 'x'})) << "unopened stream";
  EXPECT_FALSE(pair.server.multiplexer->HandleFrames(Bytes{0x80, 2, 'x'})) << "no service name";
  EXPECT_FALSE(pair.client.multiplexer->HandleFrames(Bytes{0x10, 1, 0, 11})) << "commit too high";
  EXPECT_FALSE(pair.server.multiplexer->HandleFrames(Bytes{0x3f})) << "unknown type";
}

TEST(StreamLifecycleTest, ReleasedHandleIsInert) {
  TestStreamPair pair;
  StreamHost& host = pair.client.host;
  const StreamHandle handle = pair.Open().handle;
  host.Close(handle);
  host.Reset(handle);
  EXPECT_EQ(host.Write(handle, AsBytes("x")).error().code, ErrorCode::kInvalidArgument);
  EXPECT_FALSE(host.GetInfo(handle));
  EXPECT_NE(pair.Open().handle, handle);
  pair.RunFor(1s);
  EXPECT_TRUE(pair.GetAccepted().has_read_end && !pair.GetAccepted().error);
}

}  // namespace
}  // namespace vantage
