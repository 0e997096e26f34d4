// A stopping opener reports its close before the accept and then forgets the stream, so the
// acceptor has the only copy of the message.

#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

constexpr size_t kMessageSize = 100;

class RetainedMessageTest : public testing::Test {
 protected:
  void SetUp() override {
    server_.SetClosedFailureObserver([this](const StreamInfo&, const Error&) { ++failure_count_; });
    server_.SetRequesterCheck([this](NodeId, const Certificate&) { return access_; });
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

TEST_F(RetainedMessageTest, RepeatedMessageIsDeliveredOnce) {
  ReceiveClosedMessage();
  ReceiveClosedMessage();
  EXPECT_TRUE(IsDelivered());
}

TEST_F(RetainedMessageTest, MessageOutlastsAnExpiredLease) {
  ExpireLease();
  ReceiveClosedMessage();
  pair_.RunFor(1min);
  EXPECT_FALSE(IsDelivered());
  access_ = {};
  EXPECT_TRUE(IsDelivered());
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(RetainedMessageTest, DenialDiscardsARetainedMessage) {
  ExpireLease();
  ReceiveClosedMessage();
  pair_.RunFor(5s);
  access_ = tl::unexpected(Error{ErrorCode::kDenied});
  EXPECT_FALSE(IsDelivered());
  EXPECT_EQ(server_.GetStatistics().stream_count, 0U);
}

TEST_F(RetainedMessageTest, OpenStreamWaitsOnlyBrieflyForTheLease) {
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

TEST_F(RetainedMessageTest, MessageWaitsForALateListener) {
  server_.SetListenerWaitCondition([](std::string_view) { return true; });
  ReceiveClosedMessage("late");
  pair_.RunFor(5s);
  ASSERT_TRUE(server_.Listen("late", pair_));
  EXPECT_TRUE(IsDelivered());
}

TEST_F(RetainedMessageTest, EndOfRetentionIsReported) {
  ExpireLease();
  ReceiveClosedMessage();
  pair_.RunFor(11min);
  EXPECT_EQ(failure_count_, 1);
  EXPECT_EQ(server_.GetStatistics().stream_count, 0U);
}

TEST_F(RetainedMessageTest, HeldMessageNeverReachesTheFormerServiceOfItsHost) {
  std::string_view service = "test";
  server_.SetServiceResolver([&](std::string_view) { return ServiceRequest{service, 80}; });
  server_.HoldIncomingStreams(true);
  ReceiveClosedMessage("@0123456789abcdef:80");
  pair_.RunFor(1s);
  service = "other";
  server_.HoldIncomingStreams(false);
  EXPECT_FALSE(IsDelivered());
}

TEST_F(RetainedMessageTest, StopReportsAHeldMessage) {
  server_.HoldIncomingStreams(true);
  ReceiveClosedMessage();
  pair_.RunFor(1s);
  server_.ResetClosedStreams("stopping");
  EXPECT_EQ(failure_count_, 1);
}

TEST_F(RetainedMessageTest, StopReportsAMessageInTheBacklog) {
  pair_.accepts_streams = false;
  ReceiveClosedMessage();
  pair_.RunFor(1s);
  server_.StopServing();
  server_.Refuse(pair_.GetAccepted().handle, {ErrorCode::kConnectionRefused});
  EXPECT_EQ(failure_count_, 1);
}

}  // namespace
}  // namespace vantage
