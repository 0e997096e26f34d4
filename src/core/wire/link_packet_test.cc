// The link layer's codecs, and the integer encodings that all codecs share.

#include "wire/link_packet.h"

#include <gtest/gtest.h>

#include <tuple>

#include "wire/log_scale.h"
#include "wire/test_values.h"

namespace vantage {
namespace {

TEST(ByteIoTest, VarintRoundTripsAndRejectsTruncation) {
  CheckProperty([](TestValues& values) {
    const uint64_t value = values.DrawInteger(63);
    Bytes encoded;
    ByteWriter(encoded).WriteVarint(value);
    ByteReader reader(encoded);

    EXPECT_EQ(encoded.size(), GetVarintSize(value));
    EXPECT_EQ(reader.ReadVarint(), value);
    EXPECT_TRUE(reader.IsComplete());
    ExpectPrefixesInvalid(encoded, [](ByteReader& prefix) { prefix.ReadVarint(); });
  });
}

TEST(ByteIoTest, VarintOfTenBytesIsInvalid) {
  Bytes encoded(9, 0x80);
  encoded.push_back(1);
  ByteReader reader(encoded);
  reader.ReadVarint();
  EXPECT_FALSE(reader.IsValid());
}

TEST(ByteIoTest, TruncatedNumberExpandsWithinHalfItsRange) {
  constexpr uint64_t kModulus = 1 << 24;
  CheckProperty([](TestValues& values) {
    const uint64_t low = values.DrawInteger(50);
    const uint64_t high = low + values.DrawInteger(23);
    EXPECT_EQ(ExpandTruncatedNumber(low % kModulus, 24, high), low);
    EXPECT_EQ(ExpandTruncatedNumber(high % kModulus, 24, low), high);
  });
  EXPECT_EQ(ExpandTruncatedNumber(0, 24, kModulus - 1), kModulus);
  EXPECT_EQ(ExpandTruncatedNumber(kModulus - 1, 24, kModulus), kModulus - 1);
  EXPECT_EQ(ExpandTruncatedNumber(kModulus - 1, 24, 0), kModulus - 1);
}

TEST(LogScaleTest, EveryCodeSurvivesDecodingAndEncoding) {
  for (int code = 0; code <= 255; ++code) {
    EXPECT_EQ(EncodeWeight(DecodeWeight(code)), code);
    EXPECT_EQ(EncodeDelay(DecodeDelay(code)), code);
  }
}

TEST(LogScaleTest, ErrorIsWithinTheResolution) {
  CheckProperty([](TestValues& values) {
    const double weight = (1 + values.DrawInteger<uint16_t>(15)) / 10.0;
    EXPECT_NEAR(DecodeWeight(EncodeWeight(weight)) / weight, 1, 0.025);

    const Duration delay = values.DrawInteger<uint32_t>(20) * 1us;
    EXPECT_LE(std::chrono::abs(DecodeDelay(EncodeDelay(delay)) - delay), 11us + (delay / 60));

    // Rounding a rate limit down would lower it each time that it is echoed.
    const auto rate = Bandwidth::FromBytesPerSecond(1.0 + values.DrawInteger<uint32_t>());
    EXPECT_NEAR(DecodeRate(EncodeRate(rate)) / rate, 1.00025, 0.000251);
  });
}

TEST(LogScaleTest, ValuesOutOfRangeSaturate) {
  EXPECT_EQ(EncodeWeight(-1), 0);
  EXPECT_EQ(EncodeWeight(1e-9), 1);
  EXPECT_EQ(EncodeWeight(1e9), 255);
  EXPECT_EQ(EncodeDelay(-1s), 0);
  EXPECT_EQ(EncodeDelay(1h), 255);
  EXPECT_EQ(EncodeRate(Bandwidth::FromMbps(-1)), 0);
  EXPECT_EQ(DecodeRate(EncodeRate(Bandwidth::Unlimited() * 10)), Bandwidth::Unlimited());
  EXPECT_EQ(DecodeRate(0xffff), Bandwidth::Unlimited());
}

TEST(LinkPacketTest, TimestampDifferenceSurvivesWrapAround) {
  CheckProperty([](TestValues& values) {
    const Instant send_time(values.DrawInteger<int64_t>(40) * kTimestampTick);
    const Duration delay =
        (values.DrawInteger<int64_t>(30) - values.DrawInteger<int64_t>(30)) * kTimestampTick;
    const Duration reference = delay + ((static_cast<int64_t>(values.DrawBelow(61)) - 30) * 1s);
    EXPECT_EQ(ExpandTimestampDifference(ToTimestamp(send_time + delay) - ToTimestamp(send_time),
                                        reference),
              delay);
  });
}

auto GetFields(const LinkHeader& header) {
  return std::tuple(header.payload_kind, header.urgency, header.has_report, header.load.is_shared,
                    header.load.lateness, header.link_id, header.sequence, header.timestamp,
                    header.demand, header.is_large_message, header.has_large_backlog,
                    header.is_preempting, header.is_reply_fragment);
}

TEST(LinkPacketTest, HeaderRoundTripsAndRejectsTruncation) {
  CheckProperty([](TestValues& values) {
    const bool is_large_message = values.DrawBelow(2) == 0;
    const bool is_preempting = is_large_message && values.DrawFlag();
    LinkHeader header{.payload_kind = static_cast<PayloadKind>(values.DrawBelow(8)),
                      .urgency = static_cast<ReportUrgency>(values.DrawBelow(4)),
                      .has_report = values.DrawFlag(),
                      .link_id = values.DrawInteger<LinkId>(),
                      .sequence = values.DrawInteger<uint32_t>(kSequenceBits),
                      .timestamp = values.DrawInteger<uint32_t>(kTimestampBits),
                      .demand = static_cast<uint8_t>(is_large_message ? 0 : values.DrawBelow(253)),
                      .is_large_message = is_large_message,
                      .has_large_backlog = is_large_message && !is_preempting && values.DrawFlag(),
                      .is_preempting = is_preempting,
                      .load = CpuLoad::Decode(values.DrawInteger<uint8_t>())};
    if (header.payload_kind == PayloadKind::kCircuit && header.urgency == ReportUrgency::kLazy) {
      header.urgency = ReportUrgency::kPrompt;
      header.is_reply_fragment = true;
    }
    if (header.IsCompact()) {
      header.link_id = values.DrawInteger<ShortLinkId>();
      header.sequence = values.DrawInteger<uint32_t>(kCompactSequenceBits);
    }
    const Bytes encoded = EncodeWith(WriteLinkHeader, header);
    ByteReader reader(encoded);

    EXPECT_EQ(encoded.size(), header.GetEncodedSize());
    EXPECT_TRUE(IsLinkPacket(encoded));
    EXPECT_EQ(GetFields(ReadLinkHeader(reader)), GetFields(header));
    EXPECT_TRUE(reader.IsComplete());
    ExpectPrefixesInvalid(encoded, ReadLinkHeader);
  });
}

TEST(LinkPacketTest, HeaderHasTheDocumentedLayout) {
  const LinkHeader header{.payload_kind = PayloadKind::kMessage,
                          .urgency = ReportUrgency::kLazy,
                          .has_report = true,
                          .link_id = 0x01020304,
                          .sequence = 5,
                          .timestamp = 6,
                          .demand = 7,
                          .load = {.is_shared = true}};
  EXPECT_EQ(EncodeWith(WriteLinkHeader, header), Bytes({0xaa, 1, 2, 3, 4, 0, 0, 5, 0, 0, 6, 7, 1}));
}

TEST(LinkPacketTest, CompactHeaderHasTheDocumentedLayout) {
  const LinkHeader header{.payload_kind = PayloadKind::kCircuitBulk,
                          .urgency = ReportUrgency::kPrompt,
                          .is_batched = true,
                          .link_id = 0x01020304,
                          .sequence = 0x10005,
                          .timestamp = 6,
                          .demand = 7};
  EXPECT_EQ(EncodeWith(WriteLinkHeader, header), Bytes({0x95, 3, 4, 0x80, 5, 0, 0, 6, 7, 0}));
}

TEST(LinkPacketTest, ReservedFlagsAreIgnored) {
  const Bytes encoded = {0xaa, 1, 2, 3, 4, 0xc0, 0, 5, 0, 0, 6, 7, 0};
  ByteReader reader(encoded);
  EXPECT_EQ(ReadLinkHeader(reader).sequence, 5);
  EXPECT_TRUE(reader.IsComplete());
}

TEST(LinkPacketTest, BatchedFlagSharesTheSequenceField) {
  for (const bool is_batched : {false, true}) {
    Bytes encoded;
    ByteWriter writer(encoded);
    WriteLinkHeader({.is_batched = is_batched, .sequence = UINT32_MAX}, writer);
    ByteReader reader(encoded);
    const LinkHeader header = ReadLinkHeader(reader);
    EXPECT_EQ(header.is_batched, is_batched);
    EXPECT_EQ(header.sequence, (1U << kSequenceBits) - 1);
  }
}

TEST(LinkPacketTest, HeaderWithoutLinkPacketFlagIsInvalid) {
  for (const uint8_t flags : {0x00, 0x40}) {
    const Bytes encoded(LinkHeader::kSize, flags);
    ByteReader reader(encoded);
    ReadLinkHeader(reader);
    EXPECT_FALSE(reader.IsValid()) << "flags=" << int{flags};
  }
}

TEST(LinkPacketTest, ReportRoundTripsAfterAnyPayload) {
  CheckProperty([](TestValues& values) {
    DelayReport report{
        .first_sequence = values.DrawInteger<uint32_t>(kSequenceBits),
        .rate_limit = Bandwidth::FromMbps(1 + values.DrawInteger<uint16_t>()),
        .capacity = Bandwidth::FromMbps(1 + values.DrawInteger<uint16_t>()),
        .incast_delay = DecodeDelay(values.DrawFlag() ? values.DrawInteger<uint8_t>() : 0),
        .interactive_limit = values.DrawFlag()
                                 ? Bandwidth::FromMbps(1 + values.DrawInteger<uint16_t>())
                                 : Bandwidth::Unlimited(),
        .base_delay_ticks = values.DrawInteger<uint32_t>(kTimestampBits)};
    report.offsets.resize(1 + values.DrawBelow(DelayReport::kMaxPacketCount));
    std::ranges::generate(report.offsets, [&] { return values.DrawInteger<uint16_t>(); });
    Bytes body = values.DrawBytes(0, 100);
    const size_t payload_size = body.size();
    ByteWriter writer(body);
    WriteDelayReport(report, writer);
    EXPECT_EQ(body.size() - payload_size,
              DelayReport::GetEncodedSize(report.offsets.size(), report.incast_delay,
                                          report.interactive_limit));

    DelayReport parsed;
    ASSERT_EQ(ParseTrailingDelayReport(body, parsed), payload_size);
    EXPECT_EQ(std::tie(parsed.first_sequence, parsed.base_delay_ticks, parsed.offsets),
              std::tie(report.first_sequence, report.base_delay_ticks, report.offsets));
    EXPECT_EQ(parsed.incast_delay, report.incast_delay);
    EXPECT_EQ(parsed.interactive_limit, DecodeRate(EncodeRate(report.interactive_limit)));
    EXPECT_NEAR(parsed.capacity / report.capacity, 1, 1e-3);
    EXPECT_NEAR(parsed.rate_limit / report.rate_limit, 1, 1e-3);
    const size_t truncated_size = values.DrawBelow(body.size() - payload_size);
    EXPECT_FALSE(ParseTrailingDelayReport(ByteView(body).last(truncated_size), parsed));
  });
}

TEST(LinkPacketTest, HelloRoundTripsAndRejectsTruncation) {
  CheckProperty([](TestValues& values) {
    const Bytes message = values.DrawBytes(1, 600);
    const Hello hello{values.DrawInteger<LinkId>(), values.DrawInteger(), message};
    const Bytes encoded = EncodeWith(WriteHello, hello);

    EXPECT_FALSE(IsLinkPacket(encoded));
    const SetupDatagram datagram = ParseSetupDatagram(encoded).value();
    EXPECT_EQ(datagram.type, SetupType::kHello);
    const Hello parsed = ParseHello(datagram.body).value();
    EXPECT_EQ(std::tuple(parsed.link_id, parsed.key_hint, CopyBytes(parsed.noise_message)),
              std::tuple(hello.link_id, hello.key_hint, message));
    EXPECT_FALSE(ParseHello(datagram.body.first(values.DrawBelow(12))));
    EXPECT_FALSE(ParseSetupDatagram(ByteView(encoded).first(values.DrawBelow(kSetupHeaderSize))));
  });
}

TEST(LinkPacketTest, SetupDatagramNeedsTheMagicButNotTheVersion) {
  EXPECT_EQ(ParseSetupDatagram(Bytes({1, 'V', 'T', 'G', 9})).value().version, 9);
  EXPECT_FALSE(ParseSetupDatagram(Bytes({1, 'V', 'T', 'X', kProtocolVersion})));
}

TEST(DelayReportTest, InteractiveLimitMustBeFinite) {
  Bytes body;
  ByteWriter writer(body);
  WriteDelayReport({.offsets = {7}}, writer);
  writer.WriteU16(EncodeRate(Bandwidth::Unlimited()));
  writer.WriteU16(0);
  DelayReport parsed;
  EXPECT_FALSE(ParseTrailingDelayReport(body, parsed));
}

TEST(DelayReportTest, IncastDelayBelowTheResolutionKeepsItsEncodedSize) {
  const DelayReport report{.incast_delay = 1ns, .offsets = {7}};
  Bytes encoded;
  ByteWriter writer(encoded);
  WriteDelayReport(report, writer);

  DelayReport parsed;
  EXPECT_EQ(ParseTrailingDelayReport(encoded, parsed), 0);
  EXPECT_EQ(DelayReport::GetEncodedSize(parsed.offsets.size(), parsed.incast_delay),
            encoded.size());
}

}  // namespace
}  // namespace vantage
