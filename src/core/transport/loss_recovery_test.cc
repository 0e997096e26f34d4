// Acknowledgments, loss detection, repair packets and circuit health.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <vector>

#include "stream/test_stream_pair.h"
#include "transport/circuit_health.h"
#include "transport/received_packets.h"
#include "transport/repair_decoder.h"
#include "transport/repair_encoder.h"
#include "transport/sent_packets.h"

namespace vantage {
namespace {

constexpr Instant kStart(1h);

bool IsCovered(const AckFrame& ack, uint64_t number) {
  return std::ranges::any_of(
      ack.ranges, [&](const Range& range) { return range.begin <= number && number < range.end; });
}

TEST(ReceivedPacketsTest, AcksCoverEachPacketRepeatedlyAndNeverAMissingOne) {
  SeededRandom random(1);
  ReceivedPackets received;
  std::map<uint64_t, int> ack_counts;
  for (uint64_t first = 0; first < 2000; first += 10) {
    for (const uint64_t offset : {1, 0, 2, 3, 4, 7, 6, 5, 9, 8}) {
      if (random.DrawFraction() > 0.2) {
        ASSERT_TRUE(received.IsFresh(first + offset));
        received.AddPacket(first + offset, kStart, true, 0);
        EXPECT_FALSE(received.IsFresh(first + offset));
        ack_counts[first + offset] = 0;
      }
    }
    const AckFrame ack = received.TakeAck(kStart, Priority::kBulk);
    for (uint64_t number = 0; number < first + 20; ++number) {
      if (IsCovered(ack, number)) {
        ASSERT_TRUE(ack_counts.contains(number)) << "number=" << number;
        ++ack_counts[number];
      }
    }
  }
  for (const auto& [number, count] : ack_counts) {
    EXPECT_GE(count, number < 1950 ? 4 : 1) << "number=" << number;
  }
}

TEST(ReceivedPacketsTest, RangesBeyondOneFrameWaitForTheNext) {
  ReceivedPackets received;
  for (uint64_t number = 0; number < 120; number += 2) {
    received.AddPacket(number, kStart, true, 0);
  }
  const AckFrame first = received.TakeAck(kStart, Priority::kBulk);
  received.AddPacket(120, kStart, true, 0);
  const AckFrame second = received.TakeAck(kStart, Priority::kBulk);

  EXPECT_TRUE(IsCovered(first, 0) && IsCovered(first, 118));
  for (uint64_t number = 0; number <= 120; ++number) {
    EXPECT_EQ(IsCovered(first, number) || IsCovered(second, number), number % 2 == 0) << number;
  }
}

TEST(ReceivedPacketsTest, AckDescribesTheHighestPacket) {
  ReceivedPackets received;
  received.AddPacket(5, kStart, true, 50);
  received.AddPacket(4, kStart + 2ms, false, 40);
  EXPECT_EQ(received.GetUnacknowledgedCount(), 1);

  const AckFrame ack = received.TakeAck(kStart + 3ms, Priority::kBulk);
  EXPECT_EQ(ack.ack_delay, 3ms);
  EXPECT_EQ(ack.queue_delay, 50);
  EXPECT_EQ(received.GetUnacknowledgedCount(), 0);
}

class SentPacketsTest : public testing::Test {
 protected:
  static constexpr size_t kSize = 1000;
  static constexpr SentPackets::Timing kTiming{
      .rtt = 50ms, .rtt_upper_bound = 70ms, .reorder_window = 5ms, .max_ack_delay = 10ms};

  void Send(Duration time, int packet_count = 1) {
    for (int index = 0; index < packet_count; ++index) {
      sent.AddPacket(kStart + time, kSize, kSize, true, {});
    }
  }

  std::optional<SentPackets::AckResult> Acknowledge(Duration time, uint64_t begin, uint64_t end) {
    AckFrame ack;
    ack.ranges.push_back({begin, end});
    return sent.HandleAck(kStart + time, ack, streams);
  }

  SentPackets::LossResult DetectLosses(Duration time) {
    return sent.DetectLosses(kStart + time, kTiming, streams);
  }

  Duration GetDeadline() const { return sent.GetLossDeadline(kTiming) - kStart; }

  TestStreamPair pair;
  StreamMultiplexer& streams = *pair.client.multiplexer;
  SentPackets sent{false};
};

TEST_F(SentPacketsTest, HeaderDoesNotCountTowardsLargeDelivery) {
  sent.AddPacket(kStart, kSize, kLargePacketSize - 1, true, {});
  sent.AddPacket(kStart, kSize, kLargePacketSize, true, {});
  EXPECT_EQ(Acknowledge(50ms, 0, 1).value().newest_large_send_time, kDistantPast);
  EXPECT_EQ(Acknowledge(50ms, 0, 2).value().newest_large_send_time, kStart);
}

TEST_F(SentPacketsTest, AckCountsOnceAndMustNotCoverAnUnsentPacket) {
  Send(0ms, 3);
  sent.AddPacket(kStart, kSize, kSize, false, {});
  EXPECT_FALSE(Acknowledge(50ms, 0, 5));
  EXPECT_EQ(sent.GetBytesInFlight(), 3 * kSize);

  EXPECT_EQ(Acknowledge(50ms, 0, 4)->acked_bytes, 3 * kSize);
  const SentPackets::AckResult repeated = Acknowledge(60ms, 0, 4).value();
  EXPECT_EQ(repeated.acked_bytes, 0);
  EXPECT_FALSE(repeated.highest_send_time);
  EXPECT_EQ(sent.GetBytesInFlight(), 0);
  EXPECT_EQ(sent.GetLossDeadline(kTiming), kDistantFuture);
}

TEST_F(SentPacketsTest, OvertakenPacketIsLostAfterTheReorderWindow) {
  Send(0ms, 3);
  Acknowledge(50ms, 2, 3);
  EXPECT_EQ(DetectLosses(54ms).lost_count, 0);
  Acknowledge(54ms, 1, 3);

  const SentPackets::LossResult result = DetectLosses(55ms);
  EXPECT_EQ(result.lost_bytes, kSize);
  EXPECT_FALSE(result.has_timed_out);
}

TEST_F(SentPacketsTest, SpuriousLossWidensTheReorderWindow) {
  Send(0ms, 2);
  Acknowledge(50ms, 1, 2);
  EXPECT_EQ(DetectLosses(55ms).lost_count, 1);
  Acknowledge(56ms, 0, 2);

  Send(100ms, 2);
  Acknowledge(150ms, 3, 4);
  EXPECT_EQ(DetectLosses(156ms).lost_count, 0);
  EXPECT_EQ(DetectLosses(158ms).lost_count, 1);
}

TEST_F(SentPacketsTest, RedundancyPostponesTheLossOfItsBlock) {
  Send(0ms, 2);
  sent.PostponeLoss(2, kStart + 20ms);
  Acknowledge(50ms, 1, 2);
  EXPECT_EQ(GetDeadline(), 75ms);
}

TEST_F(SentPacketsTest, TimeoutBacksOffWithinABoundUntilALateAck) {
  Duration time{};
  std::vector<Duration> timeouts;
  for (int index = 0; index < 8; ++index) {
    Send(time);
    timeouts.push_back(GetDeadline() - time);
    time = GetDeadline();
    ASSERT_TRUE(DetectLosses(time).has_timed_out);
  }
  EXPECT_EQ(timeouts.front(), 80ms);
  EXPECT_TRUE(std::ranges::is_sorted(timeouts));
  EXPECT_GT(timeouts.back(), timeouts.front());
  EXPECT_LT(timeouts.back(), 1s);

  EXPECT_EQ(Acknowledge(time, 7, 8)->highest_send_time, kStart + time - timeouts.back());
  Send(time);
  EXPECT_EQ(GetDeadline() - time, 80ms);
}

TEST_F(SentPacketsTest, BulkTimesOutOnlyAfterItsAcksStop) {
  sent = SentPackets(true);
  Send(0ms, 10);
  for (int index = 1; index < 10; ++index) {
    Acknowledge(index * 60ms, 0, index);
    EXPECT_EQ(DetectLosses((index + 1) * 60ms).lost_count, 0);
  }
  EXPECT_TRUE(DetectLosses(1s).has_timed_out);
}

TEST_F(SentPacketsTest, DeclareAllLostHandsFramesBackToTheStreams) {
  pair.Open().Send(100);
  Bytes packet(kSize);
  ByteWriter writer(MutableByteView{packet});
  SentFrames record;
  streams.WriteFrames(Priority::kUrgent, writer, record);
  sent.AddPacket(kStart, kSize, kSize, true, record);
  ASSERT_FALSE(streams.HasData(Priority::kUrgent));

  sent.DeclareAllLost(streams);
  EXPECT_TRUE(streams.HasData(Priority::kUrgent));
  EXPECT_FALSE(sent.HasDataPacketInFlight());
}

// Returns a block's plaintexts: its sources, then its repair frames.
std::vector<Bytes> EncodeBlock(RandomSource& random, size_t source_count, double loss_rate) {
  RepairEncoder encoder;
  std::vector<Bytes> packets;
  while (packets.size() < source_count) {
    random.Fill(packets.emplace_back(1 + (random() % 1200)));
    encoder.AddSource(packets.back(), false);
  }
  encoder.CloseBlock({loss_rate, loss_rate});
  while (encoder.HasRepair()) {
    ByteWriter writer(packets.emplace_back());
    EXPECT_EQ(encoder.WriteRepair(1200 + RepairEncoder::kOverhead, writer), packets.size());
  }
  return packets;
}

TEST(RepairTest, AnySufficientSubsetInAnyOrderRecoversEachBlock) {
  SeededRandom random(1);
  RepairDecoder decoder;
  ReceivedPackets received;
  for (uint64_t first = 0; first < 5000;) {
    const size_t source_count = 1 + (random() % 32);
    const std::vector<Bytes> packets = EncodeBlock(random, source_count, 0.1);
    std::vector<size_t> order(packets.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    order.resize(source_count);

    for (const size_t index : order) {
      received.AddPacket(first + index, kStart, true, 0);
      PacketFrames frames;
      ASSERT_TRUE(index < source_count || ParsePacketFrames(packets[index], first + index, frames));
      for (const auto& packet : frames.repair
                                    ? decoder.AddRepair(*frames.repair, received)
                                    : decoder.AddSource(first + index, packets[index], received)) {
        EXPECT_EQ(packet.plaintext, packets.at(packet.number - first));
        received.AddPacket(packet.number, kStart, true, 0);
      }
    }
    for (size_t index = 0; index < source_count; ++index) {
      ASSERT_FALSE(received.IsFresh(first + index)) << "first=" << first << " index=" << index;
    }
    first += packets.size();
  }
}

TEST(RepairTest, RedundancyGrowsWithLossWithinABound) {
  SeededRandom random(1);
  EXPECT_EQ(EncodeBlock(random, 10, 0).size(), 10);
  EXPECT_LT(EncodeBlock(random, 10, 0.005).size(), EncodeBlock(random, 10, 0.05).size());
  EXPECT_LE(EncodeBlock(random, 10, 0.5).size(), 22);
  EXPECT_EQ(GetCopyCount({}, 200, 0), 0);
  EXPECT_LT(GetCopyCount({0.02, 0.02}, 200, 20'000), GetCopyCount({0.02, 0.02}, 200, 600'000));
  EXPECT_LT(GetCopyCount({0.02, 0.02}, 200, 0), GetCopyCount({0.02, 0.5}, 200, 0));
}

TEST(RepairTest, BlockIsAbandonedIfItsSymbolNoLongerFits) {
  RepairEncoder encoder;
  encoder.AddSource(Bytes(1400), true);
  encoder.CloseBlock({0.2, 0.2});
  Bytes packet;
  ByteWriter writer(packet);

  EXPECT_EQ(encoder.WriteRepair(1200, writer), 0);
  EXPECT_TRUE(packet.empty());
  EXPECT_FALSE(encoder.HasRepair());
}

TEST(RepairTest, InconsistentRepairFramesRecoverNothing) {
  const Bytes symbol(100, 0xff);
  for (const RepairFrame& repair :
       {RepairFrame{0, 255, 0, symbol}, RepairFrame{0, 1, 255, symbol}, RepairFrame{0, 1, 0, {}}}) {
    EXPECT_TRUE(RepairDecoder().AddRepair(repair, ReceivedPackets()).empty());
  }
}

class CircuitHealthTest : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 60ms;
  static constexpr size_t kSmallSize = 100;
  static constexpr size_t kFullSize = 1400;

  void Expire() {
    now = health.GetDeadline(kTimeout);
    health.HandleTimeout(now);
  }
  void Acknowledge(size_t size) { health.HandleAck(now, size, false, false); }

  Instant now = kStart;
  CircuitHealth health{/*padded_probe_size=*/1051};
};

TEST_F(CircuitHealthTest, FirstTimeoutRaisesDoubtAndTheSecondFailsUntilAnAck) {
  Acknowledge(kSmallSize);
  EXPECT_GE(health.GetDeadline(kTimeout), kDistantFuture);
  health.HandlePacketSent(now, kSmallSize);
  health.HandlePacketSent(now + 30ms, kSmallSize);

  Expire();
  EXPECT_EQ(now, kStart + kTimeout);
  EXPECT_TRUE(health.IsSuspected() && !health.IsFailing());
  Expire();
  EXPECT_TRUE(health.IsFailing());
  Acknowledge(kSmallSize);
  EXPECT_FALSE(health.IsSuspected());
}

TEST_F(CircuitHealthTest, SmallAcksDoNotClearALargePacketsTimeout) {
  health.HandlePacketSent(now, kFullSize);
  for (int index = 0; index < 2; ++index) {
    Expire();
    Acknowledge(kSmallSize);
  }
  EXPECT_TRUE(health.IsFailing() && health.NeedsLargeProbe());

  Acknowledge(kFullSize);
  EXPECT_FALSE(health.IsSuspected() || health.NeedsLargeProbe());
}

TEST_F(CircuitHealthTest, MediumAcksDoNotPostponeAFullPacketsTimeout) {
  health.HandlePacketSent(now, kFullSize);
  now += kTimeout / 2;
  health.HandlePacketSent(now, 650);
  Acknowledge(650);
  Expire();
  EXPECT_EQ(now, kStart + kTimeout);
  Acknowledge(650);
  EXPECT_TRUE(health.NeedsLargeProbe());
}

TEST_F(CircuitHealthTest, NewCircuitGetsAThirdTimeoutAndIsThenProbedEverySecond) {
  health.HandlePacketSent(now, kSmallSize);
  Expire();
  Expire();
  EXPECT_FALSE(health.IsFailing());
  for (int index = 0; index < 100; ++index) {
    Expire();
    EXPECT_TRUE(health.IsFailing());
    EXPECT_LE(health.GetDeadline(kTimeout) - now, 1s);
  }
}

}  // namespace
}  // namespace vantage
