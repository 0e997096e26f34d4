#include "wire/circuit_packet.h"

#include <gtest/gtest.h>

#include <tuple>

#include "base/datagram_sink.h"
#include "wire/link_packet.h"
#include "wire/test_values.h"

namespace vantage {
namespace {

auto GetFields(const CircuitSetup& setup) {
  return std::tuple(setup.opener, setup.relays, setup.responder, setup.circuit_number,
                    setup.key_hint, CopyBytes(setup.initiation), setup.token);
}

auto GetFields(const CircuitHeader& header) {
  return std::tuple(header.circuit_id, header.priority, header.packet_number, header.weight,
                    header.queue_delay, header.is_rejection, CopyBytes(header.handshake_response),
                    CopyBytes(header.extensions), header.hops.has_value(), header.setup.has_value(),
                    GetFields(header.setup.value_or(CircuitSetup())));
}

CircuitSetup DrawSetup(TestValues& values, ByteView initiation) {
  CircuitSetup setup{.opener = values.DrawInteger<NodeId>(),
                     .relays = Route(values.DrawBelow(kMaxRelayCount + 1)),
                     .responder = values.DrawInteger<NodeId>(),
                     .circuit_number = values.DrawInteger<uint32_t>()};
  std::ranges::generate(setup.relays, [&] { return values.DrawInteger<NodeId>(); });
  if (values.DrawFlag()) {
    setup.initiation = initiation;
    setup.key_hint = values.DrawInteger();
  } else {
    std::ranges::generate(setup.token, [&] { return values.DrawInteger<uint8_t>(); });
  }
  return setup;
}

bool IsValidHeader(ByteView encoded) {
  ByteReader reader(encoded);
  ReadCircuitHeader(reader);
  return reader.IsValid();
}

TEST(CircuitPacketTest, HeaderRoundTripsAndRejectsTruncation) {
  CheckProperty([](TestValues& values) {
    const Bytes handshake_message = values.DrawBytes(1, 200);
    CircuitHeader header{
        .circuit_id = values.DrawInteger<CircuitId>(),
        .priority = kPriorities[values.DrawBelow(kPriorityCount)],
        .is_rejection = values.DrawFlag(),
        .setup =
            values.DrawFlag() ? std::optional(DrawSetup(values, handshake_message)) : std::nullopt,
        .handshake_response = values.DrawFlag() ? ByteView(handshake_message) : ByteView(),
        .hops = values.DrawFlag() ? std::optional(values.DrawHops()) : std::nullopt,
        .extensions = values.DrawFlag() ? AsBytes("\11\1x") : ByteView()};
    header.packet_number = values.DrawInteger<uint32_t>(GetPacketNumberBits(header.priority));
    if (header.priority == Priority::kInteractive) {
      header.queue_delay = values.DrawInteger<uint8_t>() & 0xfc;
    } else if (IsPaced(header.priority)) {
      header.weight = values.DrawInteger<uint8_t>();
      header.queue_delay = values.DrawInteger<uint8_t>();
    }
    const Bytes encoded = EncodeWith(WriteCircuitHeader, header);
    ByteReader reader(encoded);
    const CircuitHeader parsed = ReadCircuitHeader(reader);

    EXPECT_TRUE(reader.IsComplete());
    EXPECT_EQ(GetFields(parsed), GetFields(header));
    ExpectSameHops(parsed.hops.value_or(RouteMetrics()), header.hops.value_or(RouteMetrics()));
    ExpectPrefixesInvalid(encoded, ReadCircuitHeader);
  });
}

TEST(CircuitPacketTest, BulkHeaderHasTheDocumentedLayoutAndARewritableDelay) {
  Bytes encoded = EncodeWith(
      WriteCircuitHeader,
      CircuitHeader{.circuit_id = 1, .priority = Priority::kBulk, .packet_number = 3, .weight = 4});
  SetQueueDelay(encoded, 5);
  EXPECT_EQ(encoded, Bytes({0, 0, 0, 1, 0xe0, 0, 3, 4, 5}));
  EXPECT_EQ(encoded.size(), CircuitHeader::kMaxMinimalSize);
}

TEST(CircuitPacketTest, PacedHeaderOfADirectRouteHasNoWeightOrDelay) {
  Bytes encoded = EncodeWith(WriteCircuitHeader, CircuitHeader{.circuit_id = 1,
                                                               .priority = Priority::kLargeMessage,
                                                               .packet_number = 0x3f0003});
  SetQueueDelay(encoded, 5);
  EXPECT_EQ(encoded, Bytes({0, 0, 0, 1, 0x9f, 0, 3}));
}

TEST(CircuitPacketTest, PacedHeaderWithAnOptionalPartHasARewritableDelay) {
  const Bytes response = {9};
  Bytes encoded = EncodeWith(WriteCircuitHeader, CircuitHeader{.circuit_id = 1,
                                                               .priority = Priority::kBulk,
                                                               .packet_number = 3,
                                                               .weight = 4,
                                                               .handshake_response = response});
  SetQueueDelay(encoded, 5);
  EXPECT_EQ(encoded, Bytes({0, 0, 0, 1, 0x0b, 0, 0, 3, 4, 5, 1, 9}));
}

// The link's tag would not cover its last byte.
TEST(CircuitPacketTest, LongEncodingOfAMinimalPacedHeaderIsInvalid) {
  const Bytes encoded = {0, 0, 0, 1, 3, 0, 0, 3, 4, 5};
  ByteReader reader(encoded);
  ReadCircuitHeader(reader);
  EXPECT_FALSE(reader.IsValid());
}

TEST(CircuitPacketTest, InteractiveHeaderHasARewritableDelayBesideItsNumber) {
  Bytes encoded = EncodeWith(WriteCircuitHeader, CircuitHeader{.circuit_id = 1,
                                                               .priority = Priority::kInteractive,
                                                               .packet_number = 0x40007,
                                                               .queue_delay = 0xff});
  SetQueueDelay(encoded, 0x17);
  EXPECT_EQ(encoded, Bytes({0, 0, 0, 1, 1, 0, 1, 0xc5}));
}

TEST(CircuitPacketTest, IllegalCountsAreInvalid) {
  const auto make_header = [](uint8_t flags, size_t count_offset = 8, uint8_t count = 0) {
    Bytes encoded(200);
    encoded[4] = flags;
    encoded[count_offset] = count;
    return encoded;
  };
  EXPECT_TRUE(IsValidHeader(make_header(0x04, 16, kMaxRelayCount)));
  EXPECT_FALSE(IsValidHeader(make_header(0x04, 16, kMaxRelayCount + 1)));
  EXPECT_TRUE(IsValidHeader(make_header(0x10, 8, kMaxRelayCount + 1)));
  EXPECT_FALSE(IsValidHeader(make_header(0x10, 8, kMaxRelayCount + 2)));
}

// A relay encodes a parsed header again, in a buffer that it sized from the input.
TEST(CircuitPacketTest, ArbitraryHeaderNeverGrowsWhenEncodedAgain) {
  int valid_count = 0;
  CheckProperty([&](TestValues& values) {
    Bytes input(80);
    std::ranges::generate(input, [&] { return values.DrawInteger<uint8_t>(); });
    ByteReader reader(input);
    const CircuitHeader header = ReadCircuitHeader(reader);
    if (reader.IsValid()) {
      ++valid_count;
      EXPECT_LE(EncodeWith(WriteCircuitHeader, header).size(),
                input.size() - reader.PeekRemaining().size());
    }
  });
  EXPECT_GT(valid_count, 100);
}

TEST(CircuitPacketTest, HopMetricsAreClampedToTheirRanges) {
  const Bytes encoded =
      EncodeWith(WriteRouteMetrics, RouteMetrics{{.base_rtt = -1s, .max_datagram_size = 548},
                                                 {.base_rtt = 1h, .max_datagram_size = 9000}});
  ByteReader reader(encoded);
  const RouteMetrics hops = ReadRouteMetrics(reader);

  EXPECT_EQ(encoded.size(), 1 + (2 * CircuitHeader::kHopMetricsSize));
  EXPECT_EQ(hops.at(0).base_rtt, 0s);
  EXPECT_EQ(hops.at(0).max_datagram_size, 548);
  EXPECT_GT(hops.at(1).base_rtt, 6s);
  EXPECT_EQ(hops.at(1).max_datagram_size, kMaxDatagramSize);
}

TEST(CircuitPacketTest, HopMetricsKeepAssumedLossApartWhenEchoed) {
  RouteMetrics hops{{.loss = {.rate = 0.02, .prior_rate = 0.02}, .max_datagram_size = 1472},
                    {.loss = {.rate = 0.06, .prior_rate = 0.01}},
                    {}};
  for (int count = 0; count < 2; ++count) {
    const Bytes encoded = EncodeWith(WriteRouteMetrics, hops);
    ByteReader reader(encoded);
    hops = ReadRouteMetrics(reader);
    EXPECT_EQ(hops.at(0).loss.GetMeasuredRate(), 0);
    EXPECT_EQ(hops.at(0).max_datagram_size, 1472);
    EXPECT_NEAR(hops.at(1).loss.GetMeasuredRate(), 0.05, 0.001);
    EXPECT_EQ(hops.at(2).loss.GetMeasuredRate(), 0);
  }
}

TEST(CircuitPacketTest, NoticeAllowsUnknownReasonAndTrailingBytes) {
  Bytes encoded =
      EncodeWith(WriteCircuitNotice, CircuitNotice{7, CircuitNotice::Reason::kTooLarge});
  const CircuitNotice parsed = ParseCircuitNotice(encoded).value();
  EXPECT_EQ(parsed.circuit_id, 7);
  EXPECT_EQ(parsed.reason, CircuitNotice::Reason::kTooLarge);

  EXPECT_FALSE(ParseCircuitNotice(ByteView(encoded).first(CircuitNotice::kSize - 1)));
  EXPECT_TRUE(ParseCircuitNotice(Bytes({0, 0, 0, 7, 0xff})));
  encoded.push_back(0);
  EXPECT_TRUE(ParseCircuitNotice(encoded));
}

TEST(CircuitPacketTest, RejectionRoundTripsAndNeverOverstatesItsDuration) {
  CheckProperty([](TestValues& values) {
    const Bytes message = values.DrawBytes(0, 200);
    const SessionRejection rejection{
        .code = static_cast<ErrorCode>(1 + values.DrawBelow(static_cast<int>(kLastErrorCode))),
        .unusable_duration = Duration(values.DrawInteger(62)),
        .setup_key = {values.DrawInteger<uint8_t>()},
        .message = AsText(message),
        .retry_delay = values.DrawInteger<uint16_t>() * 1ms};
    Bytes encoded = EncodeWith(WriteSessionRejection, rejection);
    ByteReader reader(encoded);
    const SessionRejection parsed = ReadSessionRejection(reader);

    EXPECT_TRUE(reader.IsComplete());
    EXPECT_EQ(std::tie(parsed.code, parsed.setup_key, parsed.message),
              std::tie(rejection.code, rejection.setup_key, rejection.message));
    EXPECT_EQ(parsed.retry_delay, rejection.retry_delay);
    EXPECT_LE(parsed.unusable_duration, rejection.unusable_duration);
    EXPECT_GT(parsed.unusable_duration + 1ms, std::min<Duration>(rejection.unusable_duration, 24h));
    ExpectPrefixesInvalid(encoded, ReadSessionRejection);

    encoded[0] = 0xff;
    ByteReader unknown_code_reader(encoded);
    EXPECT_EQ(ReadSessionRejection(unknown_code_reader).code, ErrorCode::kConnectionRefused);
    EXPECT_TRUE(unknown_code_reader.IsComplete());
  });
}

}  // namespace
}  // namespace vantage
