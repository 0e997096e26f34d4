// Large replies and application-limited streams beside pulls, and pulls that imitate them.

#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

constexpr uint64_t kEndless = uint64_t{1} << 40;
constexpr Duration kRtt = 40ms;
constexpr Bandwidth kRate = Bandwidth::FromMbps(50);
constexpr size_t kPullCount = 4;
// 20 Mbit/s, which is twice a fifth stream's fair share.
constexpr uint64_t kFrameSize = 40'000;
constexpr Duration kFrameInterval = 16ms;

// The client sends, beside kPullCount endless transfers.
class LargeMessageTest : public testing::Test {
 protected:
  LargeMessageTest() {
    pair.client.records_packets = false;
    for (size_t index = 0; index < kPullCount; ++index) {
      pair.Open().Send(kEndless);
    }
    pair.RunFor(2s);
  }

  // Returns the sending and the receiving end of a new stream.
  std::pair<TestApplication&, TestApplication&> OpenStream() {
    TestApplication& sender = pair.Open();
    pair.RunFor(2 * kRtt);
    return {sender, *pair.server.applications.back()};
  }

  // Returns the time until `size` more bytes have arrived, over that time on an idle channel.
  double MeasureSlowdown(TestApplication& sender, const TestApplication& receiver, uint64_t size) {
    const Instant start_time = pair.GetNow();
    sender.Send(size);
    pair.RunUntil([&] { return receiver.read == sender.send_target; });
    return ToSeconds(pair.GetNow() - start_time) /
           ToSeconds((kRtt / 2) + kRate.GetTransferTime(static_cast<double>(size)));
  }

  void SendPeriodically(TestApplication& sender, uint64_t size, Duration interval,
                        Duration duration) {
    for (Duration time{}; time < duration; time += interval) {
      sender.Send(size);
      pair.RunFor(interval);
    }
  }

  // Returns the fraction of the channel that the endless transfers get during `run`.
  double MeasurePullShare(const std::function<void()>& run) {
    const auto count_bytes = [this] {
      uint64_t byte_count = 0;
      for (size_t index = 0; index < kPullCount; ++index) {
        byte_count += pair.GetAccepted(index).read;
      }
      return static_cast<double>(byte_count);
    };
    const double old_bytes = count_bytes();
    const Instant start_time = pair.GetNow();
    run();
    return (count_bytes() - old_bytes) / kRate.GetBytesIn(pair.GetNow() - start_time);
  }

  // Keeps `stream_count` streams of `size` bytes under way from now on.
  void StartShortStreams(size_t stream_count, uint64_t size) {
    pair.after_incoming = [this, size](TestApplication& incoming) {
      incoming.after_events = [this, size](TestApplication& receiver) {
        if (receiver.has_read_end) {
          receiver.host.Close(receiver.handle);
          pair.Open().Send(size, /*shuts_down=*/true);
        }
      };
    };
    for (size_t index = 0; index < stream_count; ++index) {
      pair.Open().Send(size, /*shuts_down=*/true);
    }
  }

  TestStreamPair pair{{.rtt = kRtt, .rate = kRate}};
};

TEST_F(LargeMessageTest, MessageOfAnySizePassesPullsAndNeedsNoCredit) {
  for (const uint64_t size : {20'000, 45'000, 50'000, 66'000, 250'000, 1 << 20}) {
    const auto [sender, receiver] = OpenStream();
    // Leaves about half of the initial credit.
    MeasureSlowdown(sender, receiver, 32'000);
    pair.RunFor(1s);
    EXPECT_LT(MeasureSlowdown(sender, receiver, size), 1.03) << "size=" << size;
  }
}

TEST_F(LargeMessageTest, ShortMessagePassesALongOne) {
  const auto [sender, receiver] = OpenStream();
  for (const uint64_t size : {100, 10'000, 64'000, 250'000}) {
    pair.Open().Send(1'000'000);
    pair.RunFor(60ms);
    EXPECT_LT(MeasureSlowdown(sender, receiver, size), 1.03) << "size=" << size;
    pair.RunFor(1s);
  }
}

TEST_F(LargeMessageTest, DisplayExceedsItsFairShareAndCatchesUpAfterAStall) {
  const auto [sender, receiver] = OpenStream();
  for (int round = 0; round < 3; ++round) {
    pair.options.rate = Bandwidth::FromMbps(1);
    SendPeriodically(sender, kFrameSize, kFrameInterval, 2s);
    pair.options.rate = kRate;
    SendPeriodically(sender, kFrameSize, kFrameInterval, 6s);
    EXPECT_LT(MeasureSlowdown(sender, receiver, kFrameSize), 1.03);
    EXPECT_EQ(pair.client.multiplexer->GetInteractiveBacklogBytes(), 0U);
  }
}

TEST_F(LargeMessageTest, PullGainsNothingByPacingItsWrites) {
  TestApplication& sender = OpenStream().first;
  // 80% of the channel.
  SendPeriodically(sender, 50'000, 10ms, 20s);
  EXPECT_NEAR(MeasurePullShare([&] { SendPeriodically(sender, 50'000, 10ms, 10s); }), 0.8, 0.01);
}

TEST_F(LargeMessageTest, PullGainsNothingByPausingBetweenMessages) {
  const auto ends = OpenStream();
  const auto send_messages = [&] {
    for (int index = 0; index < 40; ++index) {
      MeasureSlowdown(ends.first, ends.second, 500'000);
    }
  };
  for (int index = 0; index < 5; ++index) {
    send_messages();
  }
  EXPECT_GT(MeasurePullShare(send_messages), 0.79);
}

TEST_F(LargeMessageTest, PullGainsNothingByPacingItsReads) {
  const auto ends = OpenStream();
  TestApplication& receiver = ends.second;
  ends.first.Send(kEndless);
  const double share = MeasurePullShare([&] {
    for (int index = 0; index < 600; ++index) {
      receiver.read_limit = receiver.read + kFrameSize;
      receiver.ReadData();
      pair.RunFor(kFrameInterval);
    }
  });
  EXPECT_GT(share, 0.79);
}

class ShortStreamsTest : public LargeMessageTest,
                         public testing::WithParamInterface<std::pair<size_t, uint64_t>> {};

TEST_P(ShortStreamsTest, PullGetsTheShareOfAsManyLongStreams) {
  const auto [stream_count, size] = GetParam();
  StartShortStreams(stream_count, size);
  pair.RunFor(15s);
  EXPECT_GT(MeasurePullShare([&] { pair.RunFor(30s); }),
            0.93 * kPullCount / static_cast<double>(kPullCount + stream_count));
}

INSTANTIATE_TEST_SUITE_P(CountsAndSizes, ShortStreamsTest,
                         testing::Values(std::pair(1, 1'000'000), std::pair(4, 250'000),
                                         std::pair(16, 64'000)));

TEST_F(LargeMessageTest, ShortStreamsDoNotGetADisplayDemoted) {
  const auto [sender, receiver] = OpenStream();
  SendPeriodically(sender, kFrameSize, kFrameInterval, 1s);
  StartShortStreams(8, 250'000);
  SendPeriodically(sender, kFrameSize, kFrameInterval, 20s);
  EXPECT_LT(MeasureSlowdown(sender, receiver, kFrameSize), 1.03);
}

TEST_F(LargeMessageTest, DisplayThatStartsBesideShortStreamsPassesThem) {
  const auto [sender, receiver] = OpenStream();
  StartShortStreams(8, 250'000);
  pair.RunFor(15s);
  SendPeriodically(sender, kFrameSize, kFrameInterval, 2s);
  EXPECT_LT(MeasureSlowdown(sender, receiver, kFrameSize), 1.03);
}

TEST_F(LargeMessageTest, MessagePassesSoonAfterManyPullsHaveStarted) {
  const auto [sender, receiver] = OpenStream();
  for (int index = 0; index < 200; ++index) {
    pair.Open().Send(kEndless);
  }
  pair.RunFor(2s);
  EXPECT_LT(MeasureSlowdown(sender, receiver, 250'000), 1.03);
}

TEST(CreditOverdraftTest, UnreadLargeRepliesWaitAtTheSenderAndNoneIsReset) {
  TestStreamPair pair({.rtt = 20ms, .rate = Bandwidth::FromMbps(1000)});
  pair.server.records_packets = false;
  pair.after_incoming = [](TestApplication& server) {
    server.Send(1'000'000, /*shuts_down=*/true);
  };
  for (int index = 0; index < 400; ++index) {
    pair.Open().read_limit = 0;
    pair.RunFor(100ms);
  }
  EXPECT_LT(pair.client.host.GetStatistics().buffer_bytes, 100'000'000U);
  EXPECT_EQ(pair.client.host.GetStatistics().evicted_count, 0U);
}

}  // namespace
}  // namespace vantage
