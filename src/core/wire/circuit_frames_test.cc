#include "wire/circuit_frames.h"

#include <gtest/gtest.h>

#include <tuple>

#include "wire/test_values.h"

namespace vantage {
namespace {

constexpr size_t kUnlimitedSize = 10'000;

AckFrame DrawAck(TestValues& values, Priority priority) {
  AckFrame ack;
  ack.priority = priority;
  ack.ack_delay = values.DrawInteger<uint32_t>(20) * 64us;
  ack.queue_delay = IsPaced(priority) ? values.DrawInteger<uint8_t>() : 0;
  ack.ranges.resize(1 + values.DrawBelow(AckFrame::kMaxRangeCount));
  uint64_t begin = values.DrawInteger(40);
  for (auto range = ack.ranges.rbegin(); range != ack.ranges.rend(); ++range) {
    *range = {begin, begin + 1 + values.DrawInteger(16)};
    begin = range->end + 1 + values.DrawInteger(16);
  }
  return ack;
}

ProbeFrame DrawProbe(TestValues& values) {
  const auto draw_numbers = [&] {
    std::vector<CircuitNumber> numbers(values.DrawBelow(kMaxCircuitsPerSession + 1));
    std::ranges::generate(numbers, [&] { return values.DrawInteger<CircuitNumber>(); });
    return numbers;
  };
  const auto standby = values.DrawInteger<CircuitNumber>(31);
  return {.echoed_hops = values.DrawHops(),
          .plan = {.version = values.DrawInteger(63),
                   .roles = {values.DrawInteger<CircuitNumber>(),
                             values.DrawFlag() ? std::optional(standby) : std::nullopt,
                             values.DrawFlag() ? std::optional(standby / 2) : std::nullopt,
                             draw_numbers()},
                   .open_circuits = draw_numbers(),
                   .next_number = values.DrawInteger<CircuitNumber>()},
          .is_failing = values.DrawFlag(),
          .is_routine = values.DrawFlag(),
          .failing_circuits = draw_numbers()};
}

auto GetFields(const AckFrame& ack) {
  return std::tie(ack.priority, ack.ack_delay, ack.queue_delay, ack.ranges);
}

auto GetFields(const ProbeFrame& probe) {
  return std::tie(probe.is_failing, probe.is_routine, probe.failing_circuits, probe.plan.version,
                  probe.plan.roles, probe.plan.open_circuits, probe.plan.next_number);
}

std::optional<PacketFrames> Parse(ByteView plaintext, uint64_t packet_number = 100) {
  PacketFrames frames;
  return ParsePacketFrames(plaintext, packet_number, frames) ? std::optional(frames) : std::nullopt;
}

TEST(CircuitFramesTest, AllFramesRoundTripInOnePacket) {
  CheckProperty([](TestValues& values) {
    Bytes plaintext;
    ByteWriter writer(plaintext);
    std::vector<AckFrame> acks;
    for (const Priority priority : kPriorities) {
      WriteAckFrame(acks.emplace_back(DrawAck(values, priority)), kUnlimitedSize, writer);
    }
    const ProbeFrame probe = DrawProbe(values);
    WritePingFrame(writer);
    WriteProbeFrame(probe, writer);
    WriteCloseFrame(writer);
    Bytes stream_frames = values.DrawBytes(1, 50);
    stream_frames[0] |= 0x10;
    writer.WriteBytes(stream_frames);

    const PacketFrames frames = Parse(plaintext).value();

    for (size_t index = 0; index < kPriorityCount; ++index) {
      EXPECT_EQ(GetFields(frames.acks.at(index)), GetFields(acks[index]));
    }
    EXPECT_TRUE(frames.has_ping && frames.has_close);
    EXPECT_EQ(GetFields(frames.probe.value()), GetFields(probe));
    ExpectSameHops(frames.probe->echoed_hops, probe.echoed_hops);
    EXPECT_EQ(CopyBytes(frames.stream_frames), stream_frames);
  });
}

TEST(CircuitFramesTest, AdmissionFramesRoundTrip) {
  Bytes plaintext;
  ByteWriter writer(plaintext);
  WriteOpenLimitFrame({0.4, Bottleneck::kDownlink, Bandwidth::FromMbps(20), 500ms, 30ms}, writer);
  WriteDemandFrame({.open_count = 70'000, .refusal_count = 300}, writer);

  const PacketFrames frames = Parse(plaintext).value();
  EXPECT_NEAR(frames.open_limit.value().open_fraction, 0.4, 0.002);
  EXPECT_EQ(frames.open_limit->bottleneck, Bottleneck::kDownlink);
  EXPECT_NEAR(frames.open_limit->capacity.ToMbps(), 20, 0.01);
  EXPECT_NEAR(ToMilliseconds(frames.open_limit->pause), 500, 20);
  EXPECT_NEAR(ToMilliseconds(frames.open_limit->lateness), 30, 2);
  EXPECT_EQ(frames.demand.open_count, 70'000);
  EXPECT_EQ(frames.demand.refusal_count, 300);
  EXPECT_FALSE(frames.IsAckEliciting());

  constexpr size_t kBottleneckIndex = 2;
  plaintext[kBottleneckIndex] = 4;
  EXPECT_EQ(Parse(plaintext).value().open_limit.value().bottleneck, Bottleneck::kCpu);
}

TEST(CircuitFramesTest, OpenLimitCarriesAShare) {
  Bytes plaintext;
  ByteWriter writer(plaintext);
  WriteOpenLimitFrame({.bottleneck = Bottleneck::kDownlink, .share_open_count = 900}, writer);

  const OpenLimitFrame limit = Parse(plaintext).value().open_limit.value();
  EXPECT_EQ(limit.bottleneck, Bottleneck::kDownlink);
  EXPECT_EQ(limit.share_open_count, 900);
}

TEST(CircuitFramesTest, AckKeepsItsHighestRangesWithinTheSizeLimit) {
  CheckProperty([](TestValues& values) {
    AckFrame ack = DrawAck(values, Priority::kBulk);
    const size_t max_size = 16 + values.DrawBelow(100);
    const Bytes encoded = EncodeWith(WriteAckFrame, ack, max_size);
    const PacketFrames frames = Parse(encoded).value();
    const AckFrame& parsed = frames.acks.at(0);

    EXPECT_LE(encoded.size(), max_size);
    EXPECT_TRUE(parsed.ranges.size() == ack.ranges.size() || encoded.size() + 6 > max_size);
    EXPECT_FALSE(frames.IsAckEliciting());
    ack.ranges.resize(parsed.ranges.size());
    EXPECT_EQ(GetFields(parsed), GetFields(ack));
  });
}

TEST(CircuitFramesTest, TruncatedFramesAreInvalid) {
  CheckProperty([](TestValues& values) {
    for (const Bytes& encoded :
         {EncodeWith(WriteAckFrame, DrawAck(values, kPriorities[values.DrawBelow(3)]),
                     kUnlimitedSize),
          EncodeWith(WriteProbeFrame, DrawProbe(values))}) {
      for (size_t size = 1; size < encoded.size(); ++size) {
        EXPECT_FALSE(Parse(ByteView(encoded).first(size))) << "size=" << size;
      }
    }
  });
}

TEST(CircuitFramesTest, RepairFrameImpliesItsBlockFromThePacketNumber) {
  const Bytes symbol = {0, 4, 0x20};
  const Bytes encoded =
      EncodeWith(WriteRepairFrame, RepairFrame{.source_count = 5, .index = 2, .symbol = symbol});
  const RepairFrame parsed = Parse(encoded, 20).value().repair.value();

  EXPECT_EQ(std::tuple(parsed.first_packet_number, parsed.source_count, parsed.index),
            std::tuple(13, 5, 2));
  EXPECT_EQ(CopyBytes(parsed.symbol), symbol);
  EXPECT_TRUE(Parse(encoded, 7));
  EXPECT_FALSE(Parse(encoded, 6));
}

TEST(CircuitFramesTest, PaddingEndsThePacket) {
  const Bytes plaintext = {10, 0, 7, 0x20};
  const PacketFrames frames = Parse(plaintext).value();
  EXPECT_TRUE(frames.has_ping);
  EXPECT_FALSE(frames.has_close);
  EXPECT_TRUE(frames.stream_frames.empty());
}

TEST(CircuitFramesTest, UnknownExtensionIsSkippedAndElicitsNoAck) {
  Bytes plaintext = EncodeWith(WriteExtensionFrame, Extension{1000, AsBytes("\4\7")});
  EXPECT_FALSE(Parse(plaintext).value().IsAckEliciting());

  ByteWriter writer(plaintext);
  WritePingFrame(writer);
  EXPECT_TRUE(Parse(plaintext).value().has_ping);
  EXPECT_FALSE(Parse(plaintext).value().has_close);
}

TEST(CircuitFramesTest, MalformedFramesAreInvalid) {
  ASSERT_TRUE(Parse(Bytes({1, 5, 0, 5, 0})));
  EXPECT_FALSE(Parse(Bytes({1, 5, 0, 6, 0}))) << "range below zero";
  EXPECT_FALSE(Parse(Bytes({1, 5, 0, 0, 0}))) << "empty range";
  EXPECT_FALSE(Parse(Bytes({1, 5, 0, 1, 5, 1, 0}))) << "gap below zero";
  EXPECT_FALSE(Parse(Bytes({6, 0, 0, 1}))) << "block without a source";
  EXPECT_FALSE(Parse(Bytes({0x0e}))) << "unassigned type";
  EXPECT_FALSE(Parse(Bytes({0x0f, 9, 2, 0}))) << "truncated extension";

  Bytes many_acks;
  for (size_t index = 0; index <= kPriorityCount; ++index) {
    many_acks.insert(many_acks.end(), {1, 5, 0, 5, 0});
  }
  EXPECT_FALSE(Parse(many_acks));

  Bytes many_ranges = {1, 127, 0};
  many_ranges.resize(many_ranges.size() + (2 * AckFrame::kMaxRangeCount) + 1, 1);
  many_ranges.push_back(0);
  EXPECT_FALSE(Parse(many_ranges));

  ProbeFrame probe;
  probe.plan.open_circuits.resize(kMaxCircuitsPerSession + 1);
  EXPECT_FALSE(Parse(EncodeWith(WriteProbeFrame, probe)));
}

TEST(CircuitFramesTest, MutatedAckIsInvalidOrHasDescendingRanges) {
  CheckProperty([](TestValues& values) {
    Bytes encoded = EncodeWith(WriteAckFrame, DrawAck(values, Priority::kUrgent), kUnlimitedSize);
    encoded[values.DrawBelow(encoded.size())] = values.DrawInteger<uint8_t>();
    const PacketFrames frames = Parse(encoded).value_or(PacketFrames());
    for (const AckFrame& ack : frames.acks) {
      EXPECT_FALSE(ack.ranges.empty());
      uint64_t previous_begin = UINT64_MAX;
      for (const Range& range : ack.ranges) {
        EXPECT_LT(range.begin, range.end);
        EXPECT_LT(range.end, std::exchange(previous_begin, range.begin));
      }
    }
  });
}

}  // namespace
}  // namespace vantage
