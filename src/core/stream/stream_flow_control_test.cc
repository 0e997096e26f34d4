// Windows, memory and limits.

#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

constexpr uint64_t kEndless = uint64_t{1} << 40;
constexpr size_t kMegabyte = size_t{1} << 20;

void ServePulls(TestStreamPair& pair) {
  pair.server.records_packets = false;
  pair.after_incoming = [](TestApplication& server) { server.Send(kEndless); };
}

// Returns the fraction of the channel's rate that the server sends during `duration`.
double MeasureUtilization(TestStreamPair& pair, Duration duration) {
  const uint64_t& sent_bytes = pair.server.sent_bytes[GetIndex(Priority::kBulk)];
  const uint64_t old_bytes = sent_bytes;
  pair.RunFor(duration);
  return static_cast<double>(sent_bytes - old_bytes) / pair.options.rate.GetBytesIn(duration);
}

TEST(StreamFlowControlTest, FiveHundredFirstFlightsNeedNoCredit) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(100'000)});
  pair.after_incoming = [](TestApplication& server) { server.Send(32'768, /*shuts_down=*/true); };
  for (int index = 0; index < 500; ++index) {
    pair.Open().Send(32'768);
  }
  pair.RunFor(105ms);
  for (size_t index = 0; index < 500; ++index) {
    ASSERT_EQ(pair.GetAccepted(index).read, 32'768U);
    ASSERT_TRUE(pair.client.applications[index]->has_read_end);
  }
  for (const TestEndpoint* endpoint : {&pair.client, &pair.server}) {
    EXPECT_EQ(endpoint->sent_bytes[GetIndex(Priority::kUrgent)], 0U);
    EXPECT_EQ(endpoint->sent_bytes[GetIndex(Priority::kBulk)], 0U);
  }
}

TEST(StreamFlowControlTest, OnePullFillsALongLossyPathWithinFiveRoundTrips) {
  TestStreamPair pair({.rtt = 250ms, .loss = 0.03});
  ServePulls(pair);
  TestApplication& client = pair.Open();
  pair.RunFor(5 * 250ms);
  EXPECT_GT(MeasureUtilization(pair, 15s), 0.995);
  EXPECT_GT(client.read, 340'000'000U);
  EXPECT_LT(pair.server.host.GetStatistics().buffer_bytes, 48 * kMegabyte);
}

TEST(StreamFlowControlTest, SlowPullsBufferLittle) {
  TestStreamPair pair({.loss = 0.01});
  ServePulls(pair);
  for (int index = 0; index < 1000; ++index) {
    pair.Open();
  }
  pair.RunFor(4s);
  EXPECT_GT(MeasureUtilization(pair, 1s), 0.995);
  // Eight pulls still hold their read-ahead.
  EXPECT_LT(pair.server.host.GetStatistics().buffer_bytes, 40'000'000 + (8 * kMaxLargeMessageSize));
}

TEST(StreamFlowControlTest, WindowFollowsASlowReader) {
  TestStreamPair pair;
  ServePulls(pair);
  TestApplication& client = pair.Open();
  client.read_limit = 0;
  pair.RunFor(1s);
  for (int step = 0; step < 1000; ++step) {
    client.read_limit = client.read + 10'000;
    client.ReadData();
    pair.RunFor(10ms);
    ASSERT_LT(pair.client.host.GetStatistics().buffer_bytes, kMegabyte);
  }
  EXPECT_GT(client.read, 9'700'000U) << "the window starved the reader";
}

TEST(StreamFlowControlTest, StalledReadersStayWithinTheBudgetAndSlowNoOtherStream) {
  const StreamLimits node_limited{.max_buffer_bytes = 32 * kMegabyte,
                                  .interactive_reserve_bytes = 4 * kMegabyte};
  const StreamLimits peer_limited{.max_peer_buffer_bytes = 26 * kMegabyte};
  for (const StreamLimits& limits : {node_limited, peer_limited}) {
    TestStreamPair pair({.rtt = 20ms, .client_limits = limits});
    ServePulls(pair);
    TestApplication& active = pair.Open();
    for (int index = 0; index < 300; ++index) {
      pair.Open().read_limit = 100'000;
      pair.RunFor(30ms);
      ASSERT_LE(pair.client.host.GetStatistics().buffer_bytes, 32 * kMegabyte);
    }
    pair.RunFor(3s);
    const uint64_t old_read = active.read;
    pair.RunFor(1s);
    EXPECT_GT(active.read - old_read, 24'000'000U);
    EXPECT_GT(pair.client.host.GetStatistics().evicted_count, 0U);

    for (const auto& client : pair.client.applications) {
      EXPECT_TRUE(!client->error ||
                  client->error->message.find("buffer_bytes=") != std::string::npos);
      pair.client.host.Reset(client->handle);
    }
    pair.RunFor(1s);
    EXPECT_EQ(pair.client.host.GetStatistics().buffer_bytes, 0U);
    EXPECT_EQ(pair.server.host.GetStatistics().buffer_bytes, 0U);
  }
}

TEST(StreamFlowControlTest, UnreadFirstFlightsCannotExceedTheBudget) {
  TestStreamPair pair({.server_limits = {.max_buffer_bytes = 4 * kMegabyte}});
  pair.after_incoming = [](TestApplication& server) { server.read_limit = 0; };
  for (int index = 0; index < 200; ++index) {
    pair.Open();
  }
  pair.RunFor(1s);
  for (const auto& client : pair.client.applications) {
    client->Send(kEndless);
  }
  EXPECT_FALSE(pair.RunUntil(
      [&] { return pair.server.host.GetStatistics().buffer_bytes > 4 * kMegabyte; }, 1s));

  TestApplication& refused = pair.Open();
  pair.RunFor(101ms);
  ASSERT_TRUE(refused.error);
  EXPECT_EQ(refused.error->code, ErrorCode::kOverloaded);
  EXPECT_TRUE(refused.error->message.ends_with("max_buffer_bytes=4194304"));
}

TEST(StreamFlowControlTest, WritersWaitForMemoryAndNoneIsReset) {
  TestStreamPair pair({.client_limits = {.max_buffer_bytes = 2 * kMegabyte}});
  for (int index = 0; index < 300; ++index) {
    pair.Open();
  }
  for (const auto& client : pair.client.applications) {
    client->Send(100'000, /*shuts_down=*/true);
  }
  EXPECT_LE(pair.client.host.GetStatistics().buffer_bytes, 2 * kMegabyte);
  pair.RunFor(20s);
  for (size_t index = 0; index < 300; ++index) {
    ASSERT_TRUE(pair.GetAccepted(index).has_read_end);
  }
}

TEST(StreamFlowControlTest, StreamLimitRefusesApplicationsButNotInternalServices) {
  TestStreamPair pair({.client_limits = {.max_streams = 2}, .server_limits = {.max_streams = 1}});
  ASSERT_TRUE(pair.server.host.Listen("_internal", pair));
  TestApplication& admitted = pair.Open();
  TestApplication& refused = pair.Open();
  EXPECT_EQ(pair.client.host.Open(NodeId{1}, "test", {}).error().ToString(),
            "overloaded: stream refused: stream_count=2, max_streams=2");
  TestApplication& internal = pair.Open("_internal");
  pair.RunFor(101ms);
  EXPECT_TRUE(admitted.is_accepted && internal.is_accepted);
  EXPECT_EQ(refused.error.value().ToString(),
            "overloaded: stream refused: stream_count=1, max_streams=1");
}

TEST(StreamFlowControlTest, SessionRefusalAppliesToLocalAndIncomingOpens) {
  TestStreamPair pair;
  const Error refusal{ErrorCode::kOverloaded, "interactive capacity"};
  pair.server.admission = tl::unexpected(refusal);
  TestApplication& refused = pair.Open();
  pair.client.admission = tl::unexpected(refusal);
  EXPECT_EQ(pair.client.host.Open(NodeId{1}, "test", {}).error().message, refusal.message);
  pair.RunFor(101ms);
  EXPECT_EQ(refused.error.value().message, refusal.message);
}

TEST(StreamFlowControlTest, IdleStreamsOwnNoBufferAndNoTimer) {
  TestStreamPair pair;
  pair.after_incoming = [](TestApplication& server) { server.Send(100); };
  for (int index = 0; index < 75'000; ++index) {
    pair.Open().Send(100);
  }
  pair.RunFor(2s);
  EXPECT_EQ(pair.client.applications.back()->read, 100U);
  EXPECT_EQ(pair.server.host.GetStatistics().stream_count, 75'000U);
  EXPECT_EQ(pair.server.host.GetStatistics().buffer_bytes, 0U);
  EXPECT_EQ(pair.client.host.GetStatistics().buffer_bytes, 0U);
  EXPECT_EQ(pair.runtime.GetNextDeadline(), kDistantFuture);
  EXPECT_LT(sizeof(Stream), 416U);
}

}  // namespace
}  // namespace vantage
