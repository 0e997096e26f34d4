// Classification and the order of streams within a priority.

#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

uint64_t GetPriorityBytes(const TestEndpoint& endpoint, Priority priority) {
  return endpoint.sent_bytes[GetIndex(priority)];
}

// Returns the stream ID of each recorded data packet, which must be below 128.
std::vector<int> ListStreamIds(const TestEndpoint& endpoint, Priority priority) {
  std::vector<int> stream_ids;
  for (const TestPacket& packet : endpoint.packets) {
    if (packet.priority == priority) {
      stream_ids.push_back(packet.frames[1]);
    }
  }
  return stream_ids;
}

TEST(StreamSchedulingTest, MessageIsSplitIntoEqualInteractivePackets) {
  TestStreamPair pair;
  pair.Open().Send(10'000);
  EXPECT_EQ(pair.client.multiplexer->GetInteractiveBacklogBytes(), 10'000U);
  pair.RunFor(10ms);
  const std::vector<TestPacket>& packets = pair.client.packets;
  ASSERT_EQ(packets.size(), 8U);
  for (const TestPacket& packet : packets) {
    EXPECT_EQ(packet.priority, Priority::kInteractive);
    EXPECT_NEAR(packet.frames.size(), 1259, 3);
    EXPECT_EQ(packet.ends_message, &packet == &packets.back());
  }
  EXPECT_EQ(pair.client.multiplexer->GetInteractiveBacklogBytes(), 0U);
}

TEST(StreamSchedulingTest, ShortMessagePassesAndEqualMessagesDoNotInterleave) {
  TestStreamPair pair;
  pair.Open().Send(5000);
  pair.Open().Send(5000);
  pair.RunFor(1us);
  pair.Open().Send(1000);
  pair.RunFor(10ms);
  EXPECT_EQ(ListStreamIds(pair.client, Priority::kInteractive),
            (std::vector{1, 2, 1, 1, 1, 3, 3, 3, 3}));
}

TEST(StreamSchedulingTest, DuplicateMakesTheSenderSkipWhatHasArrived) {
  TestStreamPair pair;
  TestApplication& upload = pair.Open("test", StreamClass::kBulk);
  pair.RunFor(1s);
  upload.Send(12'000);
  // The packets arrive, but their circuit fails before any acknowledgment does.
  std::vector<SentFrames> records;
  while (pair.client.multiplexer->HasData(Priority::kBulk)) {
    Bytes frames(1200);
    ByteWriter writer{MutableByteView(frames)};
    pair.client.multiplexer->WriteFrames(Priority::kBulk, writer, records.emplace_back());
    ASSERT_TRUE(pair.server.multiplexer->HandleFrames(writer.GetWritten()));
  }
  ASSERT_GE(records.size(), 10U);
  pair.options.rate = Bandwidth::FromMbps(0.1);
  pair.client.packets.clear();
  for (const SentFrames& record : records) {
    pair.client.multiplexer->HandleLost(record);
  }
  pair.RunFor(2s);
  EXPECT_LE(pair.client.packets.size(), 3U);
}

// Returns whether the server's end of stream is cleanup, if it follows the reply after `delay`.
bool IsServerEndCleanup(Duration delay) {
  TestStreamPair pair;
  pair.Open().Send(100, /*shuts_down=*/true);
  pair.RunFor(1s);
  pair.GetAccepted(0).Send(100);
  pair.RunFor(delay);
  pair.GetAccepted(0).Send(0, /*shuts_down=*/true);
  Bytes frames(1200);
  ByteWriter writer{MutableByteView(frames)};
  SentFrames record;
  pair.server.multiplexer->WriteFrames(Priority::kUrgent, writer, record);
  return record.at(0).has_fin && record.at(0).is_cleanup;
}

TEST(StreamSchedulingTest, EndOfStreamIsCleanupOnceTheReplyIsAcknowledged) {
  EXPECT_FALSE(IsServerEndCleanup(1ms));
  EXPECT_TRUE(IsServerEndCleanup(1s));
}

TEST(StreamSchedulingTest, LookupPassesABackloggedPinnedStream) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(20)});
  TestApplication& display = pair.Open("test", StreamClass::kInteractive);
  display.Send(100'000'000);
  pair.RunFor(300ms);
  pair.Open().Send(10'000, /*shuts_down=*/true);
  pair.RunFor(75ms);
  EXPECT_TRUE(pair.GetAccepted(1).has_read_end);
  EXPECT_EQ(GetPriorityBytes(pair.client, Priority::kBulk), 0U);
}

TEST(StreamSchedulingTest, PinnedStreamIsBulkWhileItSaturatesTheRoute) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(20)});
  TestApplication& display = pair.Open("test", StreamClass::kInteractive);
  display.Send(10'000'000);
  pair.RunFor(10s);
  const uint64_t bulk_bytes = GetPriorityBytes(pair.client, Priority::kBulk);
  EXPECT_GT(bulk_bytes, 8'000'000U);

  for (int frame = 0; frame < 100; ++frame) {
    display.Send(60'000);
    pair.RunFor(33ms);
  }
  EXPECT_EQ(GetPriorityBytes(pair.client, Priority::kBulk), bulk_bytes);
}

TEST(StreamSchedulingTest, LongTransfersAreBulkFromTheFirstByteAndShareEqually) {
  TestStreamPair pair;
  for (int index = 0; index < 3; ++index) {
    pair.Open().Send(2'000'000);
  }
  EXPECT_EQ(pair.client.multiplexer->GetBackloggedBulkStreamCount(), 3U);
  pair.RunUntil([&] { return pair.client.packets.size() == 6; });
  EXPECT_EQ(ListStreamIds(pair.client, Priority::kBulk), (std::vector{1, 2, 3, 1, 2, 3}));
  pair.RunFor(5s);
  EXPECT_EQ(GetPriorityBytes(pair.client, Priority::kInteractive), 0U);
  EXPECT_EQ(GetPriorityBytes(pair.client, Priority::kLargeMessage), 0U);
  EXPECT_EQ(pair.client.multiplexer->GetBackloggedBulkStreamCount(), 0U);
}

TEST(StreamSchedulingTest, ConnectionIsReclassifiedForEachExchange) {
  TestStreamPair pair({.rtt = 2ms});
  TestApplication& client = pair.Open();
  pair.RunFor(10ms);
  TestApplication& server = pair.GetAccepted();
  for (const uint64_t size : {32'000, 32'000, 32'000, 2'000'000, 32'000, 32'000, 500'000, 10'000}) {
    client.Send(100);
    ASSERT_TRUE(pair.RunUntil([&] { return server.read == client.written; }));
    const Priority unexpected_priority = size > 32'000 ? Priority::kInteractive : Priority::kBulk;
    const uint64_t old_bytes = GetPriorityBytes(pair.server, unexpected_priority);
    server.Send(size);
    ASSERT_TRUE(pair.RunUntil([&] { return client.read == server.send_target; }));
    EXPECT_EQ(GetPriorityBytes(pair.server, unexpected_priority), old_bytes) << "size=" << size;
  }
}

TEST(StreamSchedulingTest, SustainedStreamIsPacedUntilItPauses) {
  TestStreamPair pair;
  TestApplication& client = pair.Open();
  pair.RunFor(1s);
  for (int index = 0; index < 200; ++index) {
    client.Send(12'000);
    if (index > 10) {
      pair.GetAccepted().Send(10);
    }
    pair.RunFor(10ms);
  }
  EXPECT_LT(GetPriorityBytes(pair.client, Priority::kInteractive), 80'000U);
  EXPECT_EQ(GetPriorityBytes(pair.client, Priority::kBulk), 0U);

  pair.RunFor(300ms);
  const uint64_t bulk_bytes = GetPriorityBytes(pair.client, Priority::kBulk);
  for (int index = 0; index < 2000; ++index) {
    client.Send(100);
    pair.RunFor(4ms);
    ASSERT_EQ(pair.client.packets.back().priority, Priority::kUrgent);
  }
  EXPECT_EQ(GetPriorityBytes(pair.client, Priority::kBulk), bulk_bytes);
}

TEST(StreamSchedulingTest, ServicePinsBothDirections) {
  TestStreamPair pair;
  pair.service_class = StreamClass::kBulk;
  TestApplication& client = pair.Open("test", StreamClass::kInteractive);
  pair.RunFor(1s);
  client.Send(100);
  pair.GetAccepted().Send(100);
  pair.RunFor(1ms);
  EXPECT_EQ(pair.client.packets.back().priority, Priority::kBulk);
  EXPECT_EQ(pair.server.packets.back().priority, Priority::kBulk);
}

}  // namespace
}  // namespace vantage
