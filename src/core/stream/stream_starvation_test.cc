// One kind of traffic must not take all of a session's or a node's resources.

#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

constexpr uint64_t kDownloadSize = uint64_t{1} << 40;

TEST(StreamStarvationTest, InteractiveWriterPassesBulkWritersThatWaitForMemory) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(20),
                       .client_limits = {.max_peer_buffer_bytes = size_t{2} << 20}});
  for (int index = 0; index < 500; ++index) {
    pair.Open("test", StreamClass::kBulk);
  }
  TestApplication& interactive = pair.Open();
  pair.RunFor(1s);
  for (size_t index = 0; index < 500; ++index) {
    pair.client.applications[index]->Send(kDownloadSize);
  }
  pair.RunFor(2s);
  for (uint64_t size = 1; size <= 10; ++size) {
    interactive.Send(1);
    ASSERT_TRUE(pair.RunUntil([&] { return pair.GetAccepted(500).read == size; }, 75ms));
  }
  EXPECT_TRUE(pair.RunUntil([&] { return pair.GetAccepted(499).read > 0; }, 30s));
}

TEST(StreamStarvationTest, ExpeditedBulkIsNoInteractiveDemand) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(5)});
  pair.Open("test", StreamClass::kBulk).Send(kDownloadSize);
  pair.RunFor(1s);
  pair.options.loss = 1;
  pair.RunFor(2s);

  const auto expedited_bytes =
      static_cast<double>(pair.client.sent_bytes[GetIndex(Priority::kInteractive)]);
  ASSERT_GT(expedited_bytes, 0);
  EXPECT_NEAR(static_cast<double>(pair.client.multiplexer->TakeRequeuedBytes()), expedited_bytes,
              expedited_bytes / 20);
}

// Returns how many of eight messages take over 1 s beside 2,500 datagrams a second, on 5 Mbit/s.
int CountLateMessages(size_t flow_count, size_t datagram_size) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(5)});
  TestApplication& dialogue = pair.Open();
  for (size_t index = 0; index < flow_count; ++index) {
    pair.Open();
  }
  pair.RunFor(1s);
  int late_count = 0;
  for (uint64_t second = 1; second <= 8; ++second) {
    dialogue.Send(2000);
    for (size_t index = 0; index < 2500; ++index) {
      const StreamHandle flow = pair.client.applications[1 + (index % flow_count)]->handle;
      EXPECT_TRUE(pair.client.host.SendDatagram(flow, Bytes(datagram_size)));
      pair.RunFor(400us);
    }
    late_count += pair.GetAccepted(0).read == 2000 * second ? 0 : 1;
  }
  return late_count;
}

TEST(StreamStarvationTest, DatagramsThatExceedTheLinkDelayAnOpenStreamByUnderASecond) {
  EXPECT_EQ(CountLateMessages(1, 350), 0);
  EXPECT_EQ(CountLateMessages(200, 450), 0);
}

TEST(StreamStarvationTest, SparseDatagramsPassBackloggedStreamsAndFlows) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(5)});
  const StreamHandle sparse_flow = pair.Open().handle;
  const std::array busy_flows = {pair.Open().handle, pair.Open().handle};
  pair.RunFor(1s);
  for (int index = 0; index < 200; ++index) {
    pair.Open().Send(20'000);
  }
  for (int count = 0; count < 300; ++count) {
    ASSERT_TRUE(pair.client.host.SendDatagram(sparse_flow, Bytes(100)));
    for (const StreamHandle flow : busy_flows) {
      ASSERT_TRUE(pair.client.host.SendDatagram(flow, Bytes(5000)));
    }
    pair.RunFor(10ms);
  }
  pair.RunFor(50ms);

  EXPECT_EQ(pair.GetAccepted(0).datagrams.size(), 300);
}

TEST(StreamStarvationTest, LaterMessagesAndDatagramsPassABurstOfRequests) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(5)});
  TestApplication& dialogue = pair.Open();
  const StreamHandle flow = pair.Open().handle;
  pair.RunFor(1s);
  for (int index = 0; index < 500; ++index) {
    pair.Open().Send(20'000);
  }
  for (uint64_t count = 1; count <= 50; ++count) {
    dialogue.Send(1000);
    ASSERT_TRUE(pair.client.host.SendDatagram(flow, Bytes(1000)));
    pair.RunFor(200ms);
    ASSERT_EQ(pair.GetAccepted(0).read, 1000 * count);
    ASSERT_EQ(pair.GetAccepted(1).datagrams.size(), count);
  }
}

// The burst alone needs 3.3 s.
TEST(StreamStarvationTest, BurstKeepsHalfOfTheLinkBesideLaterRequests) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(5)});
  for (int index = 0; index < 100; ++index) {
    pair.Open();
  }
  pair.RunFor(1s);
  for (const auto& application : pair.client.applications) {
    application->Send(20'000);
  }
  for (int index = 0; index < 3500; ++index) {
    pair.Open().Send(2000);
    pair.RunFor(2ms);
  }

  EXPECT_EQ(pair.GetAccepted(99).read, 20'000);
}

TEST(StreamStarvationTest, BurstOfManyFlowsLosesNoDatagram) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(20)});
  for (int index = 0; index < 100; ++index) {
    const StreamHandle flow = pair.Open().handle;
    for (int count = 0; count < 10; ++count) {
      ASSERT_TRUE(pair.client.host.SendDatagram(flow, Bytes(1000)));
    }
  }
  pair.RunFor(2s);

  for (size_t index = 0; index < 100; ++index) {
    EXPECT_EQ(pair.GetAccepted(index).datagrams.size(), 10);
  }
}

TEST(StreamStarvationTest, ManyResetsDelayNoOtherStream) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(5), .loss = 0.01});
  TestApplication& survivor = pair.Open();
  TestApplication& upload = pair.Open("test", StreamClass::kBulk);
  pair.RunFor(1s);
  for (int index = 0; index < 40'000; ++index) {
    pair.Open();
  }
  pair.RunFor(5s);
  for (size_t index = 2; index < pair.client.applications.size(); ++index) {
    pair.client.host.Reset(pair.client.applications[index]->handle);
  }
  survivor.Send(1000);
  upload.Send(100'000);

  EXPECT_TRUE(pair.RunUntil([&] { return pair.GetAccepted(0).read == 1000; }, 200ms));
  EXPECT_TRUE(pair.RunUntil([&] { return pair.GetAccepted(1).read == 100'000; }, 1s));
  EXPECT_TRUE(pair.RunUntil([&] { return pair.server.multiplexer->GetStreamCount() == 2; }, 5s));
}

TEST(StreamStarvationTest, ManyResetsCrossASlowLinkInASecond) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(1)});
  for (int index = 0; index < 10'000; ++index) {
    pair.Open();
  }
  pair.RunFor(5s);
  ASSERT_EQ(pair.server.multiplexer->GetStreamCount(), 10'000);
  for (const auto& application : pair.client.applications) {
    pair.client.host.Reset(application->handle);
  }

  EXPECT_TRUE(pair.RunUntil([&] { return pair.server.multiplexer->GetStreamCount() == 0; }, 1s));
}

TEST(StreamStarvationTest, ManyClosesDelayNoOtherStream) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(5)});
  TestApplication& survivor = pair.Open();
  pair.RunFor(1s);
  for (int index = 0; index < 40'000; ++index) {
    pair.Open();
  }
  pair.RunFor(5s);
  for (size_t index = 1; index < pair.client.applications.size(); ++index) {
    pair.client.host.Close(pair.client.applications[index]->handle);
  }
  survivor.Send(1000);

  EXPECT_TRUE(pair.RunUntil([&] { return pair.GetAccepted(0).read == 1000; }, 200ms));
  EXPECT_TRUE(pair.RunUntil([&] { return pair.client.multiplexer->GetStreamCount() == 1; }, 2s));
}

TEST(StreamStarvationTest, ManyShutdownsDelayNeitherAnUploadNorTheEndOfARequest) {
  TestStreamPair pair({.rate = Bandwidth::FromMbps(5), .loss = 0.01});
  TestApplication& request = pair.Open();
  TestApplication& upload = pair.Open("test", StreamClass::kBulk);
  pair.RunFor(1s);
  std::vector<StreamHandle> handles(40'000);
  std::ranges::generate(handles, [&] { return pair.Open().handle; });
  pair.RunFor(5s);
  for (const StreamHandle handle : handles) {
    pair.client.host.ShutdownWrite(handle);
  }
  request.Send(100);
  upload.Send(20'000);
  pair.RunFor(150ms);
  pair.client.host.ShutdownWrite(request.handle);

  EXPECT_TRUE(pair.RunUntil([&] { return pair.GetAccepted(0).has_read_end; }, 100ms));
  EXPECT_EQ(pair.GetAccepted(1).read, 20'000U);
  pair.RunFor(2s);
  EXPECT_EQ(std::ranges::count(pair.server.applications, true, &TestApplication::has_read_end),
            handles.size() + 1);
  for (const StreamHandle handle : handles) {
    pair.client.host.Close(handle);
  }
  EXPECT_TRUE(pair.RunUntil([&] { return pair.client.multiplexer->GetStreamCount() == 2; }, 3s));
}

TEST(StreamStarvationTest, PausedDownloadsDoNotMakeLargeRepliesBulk) {
  constexpr uint64_t kPausedCount = 70;
  TestStreamPair pair;
  std::map<NodeId, std::unique_ptr<StreamMultiplexer>> multiplexers;
  StreamHost host(pair.runtime, {}, [&](NodeId peer) { return multiplexers.at(peer).get(); });
  const auto is_message_bulk = [&](NodeId peer, uint64_t size) {
    multiplexers[peer] = std::make_unique<StreamMultiplexer>(
        host, pair.client, StreamMultiplexer::Role::kOpener, peer, nullptr);
    TestApplication application(host);
    application.handle = host.Open(peer, "test", {}).value();
    application.Send(size);
    return host.GetInfo(application.handle).value().is_bulk;
  };
  for (uint64_t index = 0; index < kPausedCount; ++index) {
    EXPECT_TRUE(is_message_bulk(NodeId{index}, kDownloadSize));
  }
  pair.RunFor(5s);
  EXPECT_FALSE(is_message_bulk(NodeId{kPausedCount}, 250'000));
  multiplexers.clear();
}

}  // namespace
}  // namespace vantage
