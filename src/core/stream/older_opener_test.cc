// An opener of release 0.2.0 reports its close with its data, and forgets the stream once that is
// acknowledged.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

constexpr size_t kMessageSize = 100;

class OlderOpenerTest : public testing::Test {
 protected:
  void SetUp() override {
    pair_.server.peer_keeps_complete_streams = false;
    server_.SetClosedFailureObserver([this](const StreamInfo&, const Error&) { ++failure_count_; });
    server_.SetRequesterCheck([this](const Certificate&) { return access_; });
    server_.SetDeferralCondition([this](NodeId) { return !access_; });
  }

  // Passes the only frame of the first stream to the server.
  void ReceiveClosedMessage(std::string_view service = "test") {
    pair_.client.multiplexer.reset();
    Bytes frames;
    ByteWriter writer(frames);
    const StreamDataFrame frame{.header = {.stream_id = 1, .service = service},
                                .end = StreamEnd::kCleanAndClosed};
    std::ranges::copy(GetTestData(0, kMessageSize),
                      WriteFrame(frame, kMessageSize, writer).begin());
    ASSERT_TRUE(pair_.server.multiplexer->HandleFrames(frames));
  }

  bool IsDelivered() {
    pair_.RunFor(1s);
    return pair_.server.applications.size() == 1 && pair_.GetAccepted().read == kMessageSize &&
           pair_.GetAccepted().has_read_end;
  }

  void ExpireLease() { access_ = tl::unexpected(Error{ErrorCode::kUnreachable}); }

  int failure_count_ = 0;
  Result<> access_;
  TestStreamPair pair_;
  StreamHost& server_ = pair_.server.host;
};

TEST_F(OlderOpenerTest, RefusedMessageAndItsRetransmissionAreNotAcknowledged) {
  pair_.server.admission = tl::unexpected(Error{ErrorCode::kPeerRestarted});
  for (int index = 0; index < 2; ++index) {
    ReceiveClosedMessage();
    EXPECT_TRUE(pair_.server.multiplexer->TakeAckSuppression());
  }
  EXPECT_FALSE(pair_.server.multiplexer->TakeAckSuppression());
}

TEST_F(OlderOpenerTest, AdmittedMessageIsAcknowledged) {
  ReceiveClosedMessage();
  ReceiveClosedMessage();
  EXPECT_FALSE(pair_.server.multiplexer->TakeAckSuppression());
  EXPECT_TRUE(IsDelivered());
}

TEST_F(OlderOpenerTest, MessageOutlastsAnExpiredLease) {
  ExpireLease();
  ReceiveClosedMessage();
  pair_.RunFor(1min);
  EXPECT_FALSE(IsDelivered());
  access_ = {};
  EXPECT_TRUE(IsDelivered());
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(OlderOpenerTest, DenialDiscardsARetainedMessage) {
  ExpireLease();
  ReceiveClosedMessage();
  pair_.RunFor(5s);
  access_ = tl::unexpected(Error{ErrorCode::kDenied});
  EXPECT_FALSE(IsDelivered());
  EXPECT_EQ(server_.GetStatistics().stream_count, 0U);
}

TEST_F(OlderOpenerTest, OpenStreamWaitsOnlyBrieflyForTheLease) {
  ExpireLease();
  const TestApplication& refused = pair_.Open();
  pair_.RunFor(1s);
  const TestApplication& accepted = pair_.Open();
  pair_.RunFor(2s);
  EXPECT_EQ(refused.error.value().code, ErrorCode::kUnreachable);
  access_ = {};
  pair_.RunFor(100ms);
  EXPECT_TRUE(accepted.is_accepted);
}

TEST_F(OlderOpenerTest, MessageWaitsForALateListener) {
  server_.SetListenerWaitCondition([](NodeId, std::string_view) { return true; });
  ReceiveClosedMessage("late");
  pair_.RunFor(5s);
  ASSERT_TRUE(server_.Listen("late", pair_));
  EXPECT_TRUE(IsDelivered());
}

TEST_F(OlderOpenerTest, EndOfRetentionIsReported) {
  ExpireLease();
  ReceiveClosedMessage();
  pair_.RunFor(11min);
  EXPECT_EQ(failure_count_, 1);
  EXPECT_EQ(server_.GetStatistics().stream_count, 0U);
}

TEST_F(OlderOpenerTest, StopReportsAHeldMessage) {
  server_.HoldIncomingStreams(true);
  ReceiveClosedMessage();
  pair_.RunFor(1s);
  server_.ResetClosedStreams("stopping");
  EXPECT_EQ(failure_count_, 1);
}

// An expected failure: the message is acknowledged, so only the server's log shows its loss.
TEST_F(OlderOpenerTest, BacklogOfAStoppingServerReturnsToItsOpener) {
  pair_.accepts_streams = false;
  ReceiveClosedMessage();
  pair_.RunFor(1s);
  server_.StopServing();
  server_.Refuse(pair_.GetAccepted().handle, {ErrorCode::kConnectionRefused});
  EXPECT_EQ(failure_count_, 1);
  const bool is_returned = pair_.server.multiplexer->GetAbortCount() == 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_returned), "is_returned");
}

// An expected failure. A crash before the read loses the message, and leaves no log at either end.
TEST_F(OlderOpenerTest, MessageInFlightAtACrashIsDeliveredOrReported) {
  pair_.accepts_streams = false;
  ReceiveClosedMessage();
  // The server crashes after its acknowledgment, while the listener's accept is on its way.
  pair_.RunFor(30ms);
  ASSERT_EQ(server_.GetStatistics().stream_count, 1U);
  const bool is_lost_silently = !pair_.server.multiplexer->TakeAckSuppression() &&
                                pair_.GetAccepted().read == 0 && failure_count_ == 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_lost_silently), "is_lost_silently");
}

}  // namespace
}  // namespace vantage
