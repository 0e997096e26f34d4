// Streams that their opener writes and closes before the peer's application has accepted them.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

constexpr uint64_t kMessageSize = 1000;

void SendClosedMessage(TestStreamPair& pair, uint64_t size = kMessageSize,
                       std::string_view service = "test") {
  TestApplication& client = pair.Open(service);
  client.Send(size);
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

TEST(ClosedStreamTest, OnlyADenialDiscardsAMessageThatWasAdmitted) {
  for (const ErrorCode code : {ErrorCode::kUnreachable, ErrorCode::kDenied}) {
    TestStreamPair pair;
    pair.accepts_streams = false;
    SendClosedMessage(pair);
    pair.RunFor(1s);
    pair.Open().Send(kMessageSize);
    pair.RunFor(1s);
    pair.server.host.SetRequesterCheck(
        [code](NodeId, const Certificate&) -> Result<> { return tl::unexpected(Error{code}); });
    AcceptBacklog(pair);

    EXPECT_EQ(pair.GetAccepted(0).read, code == ErrorCode::kDenied ? 0 : kMessageSize);
    EXPECT_EQ(pair.GetAccepted(1).read, 0U);
  }
}

TEST(ClosedStreamTest, StoppingOpenerLeavesItsMessagesInTheBacklog) {
  TestStreamPair pair;
  pair.accepts_streams = false;
  SendClosedMessage(pair);
  TestApplication& open = pair.Open();
  pair.RunFor(1s);
  pair.client.multiplexer->ReportEarlyCloses();
  pair.RunFor(1s);
  EXPECT_EQ(pair.client.host.GetStatistics().stream_count, 1U);

  AcceptBacklog(pair);
  EXPECT_FALSE(open.error);
  EXPECT_EQ(std::ranges::count(pair.server.applications, kMessageSize, &TestApplication::read), 1);
}

TEST(ClosedStreamTest, UnacceptedStreamHasTheStallTimeoutOfItsService) {
  TestStreamPair pair({.loss = 0.3, .server_limits = {.service_stall_timeouts = {{"test", 300s}}}});
  pair.accepts_streams = false;
  TestApplication& client = pair.Open();
  client.Send(kMessageSize);
  pair.RunFor(5s);
  ASSERT_FALSE(pair.client.host.GetInfo(client.handle)->is_accepted);

  const Instant stall_start = pair.GetNow();
  pair.RunFor(11s);
  const auto make_error = [](StreamWait, Duration) { return Error{ErrorCode::kTimeout, ""}; };
  StreamMultiplexer& multiplexer = *pair.client.multiplexer;
  multiplexer.RecordValidRoute(stall_start);
  EXPECT_EQ(multiplexer.FailExpiredStreams({stall_start, stall_start}, {}, make_error).next_time,
            stall_start + 300s);
  AcceptBacklog(pair);
  EXPECT_FALSE(client.error);
  EXPECT_EQ(pair.GetAccepted().read, kMessageSize);
}

TEST(ClosedStreamTest, FullBacklogRefusesNewStreamsAndLosesNoMessage) {
  constexpr size_t kCapacity = 100;
  TestStreamPair pair({.server_limits = {.max_peer_buffer_bytes = 2 * kCapacity * kMessageSize}});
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

constexpr size_t kMemoryLimit = size_t{8} << 20;
constexpr uint64_t kLargeMessageSize = 60'000;
constexpr size_t kExcessMessageCount = 2 * kMemoryLimit / kLargeMessageSize;

// The first parameter is true for the limit of the node, and false for that of a peer. The second
// is the number of paused services.
class PausedListenerTest : public testing::TestWithParam<std::tuple<bool, size_t>> {
 protected:
  void SetUp() override {
    StreamLimits limits{.interactive_reserve_bytes = kMemoryLimit / 8};
    const auto [is_node_limit, service_count] = GetParam();
    (is_node_limit ? limits.max_buffer_bytes : limits.max_peer_buffer_bytes) = kMemoryLimit;
    pair_.server.host.SetLimits(limits);
    for (size_t index = 1; index < service_count; ++index) {
      ASSERT_TRUE(pair_.server.host.Listen(SelectService(index), pair_));
    }
    pair_.Open("test", StreamClass::kBulk);
    pair_.RunFor(1s);
    pair_.accepts_streams = false;
  }

  static std::string SelectService(size_t message_index) {
    const size_t index = message_index % std::get<1>(GetParam());
    return index == 0 ? "test" : fmt::format("test-{}", index);
  }

  void ExpectOtherStreamsToWork() {
    pair_.client.applications.front()->Send(1'000'000);
    pair_.GetAccepted(0).Send(1'000'000);
    pair_.RunFor(10s);
    EXPECT_EQ(pair_.GetAccepted(0).read, 1'000'000U);
    EXPECT_EQ(pair_.client.applications.front()->read, 1'000'000U);

    ASSERT_TRUE(pair_.server.host.Listen("other", pair_));
    const TestApplication& other = pair_.Open("other");
    pair_.RunFor(1s);
    EXPECT_FALSE(other.error);

    int failure_count = 0;
    pair_.client.host.SetClosedFailureObserver([&](const StreamInfo& stream, const Error&) {
      failure_count += stream.service == "other" ? 1 : 0;
    });
    for (int index = 0; index < 6; ++index) {
      SendClosedMessage(pair_, kLargeMessageSize, "other");
      pair_.RunFor(500ms);
    }
    pair_.client.host.SetClosedFailureObserver({});
    EXPECT_EQ(failure_count, 0);
  }

  TestStreamPair pair_;
};

TEST_P(PausedListenerTest, BacklogRefusesOnlyItsOwnService) {
  for (size_t index = 0; index < kExcessMessageCount; ++index) {
    SendClosedMessage(pair_, kLargeMessageSize, SelectService(index));
    pair_.RunFor(200ms);
  }
  ExpectOtherStreamsToWork();
  EXPECT_EQ(pair_.client.host.GetStatistics().evicted_count, 0U);
  EXPECT_EQ(pair_.server.host.GetStatistics().evicted_count, 0U);

  AcceptBacklog(pair_);
  const TestApplication& later = pair_.Open();
  pair_.RunFor(1s);
  EXPECT_FALSE(later.error);
}

TEST_P(PausedListenerTest, StreamsThatWereAdmittedEmptyDoNotExhaustMemory) {
  for (size_t index = 0; index < kExcessMessageCount; ++index) {
    pair_.Open(SelectService(index));
  }
  for (size_t index = 1; index <= kExcessMessageCount; ++index) {
    pair_.RunFor(200ms);
    pair_.client.applications[index]->Send(kLargeMessageSize);
    pair_.client.host.Close(pair_.client.applications[index]->handle);
  }
  ExpectOtherStreamsToWork();
}

INSTANTIATE_TEST_SUITE_P(Limits, PausedListenerTest,
                         testing::Combine(testing::Bool(), testing::Values<size_t>(1, 9)));

}  // namespace
}  // namespace vantage
