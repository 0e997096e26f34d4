#include "wire/control_message.h"

#include <gtest/gtest.h>

#include <vector>

#include "wire/byte_io.h"
#include "wire/directory_message.h"

namespace vantage {
namespace {

constexpr NodeId kMember{0x0123456789abcdef};
constexpr Bandwidth kRate = Bandwidth::FromMbps(80);

std::vector<ControlMessage> ListControlMessages() {
  const SocketAddress address = SocketAddress::FromIpv4(0xc0000201, 7400);
  return {StatusMessage{true,
                        {true, true, true, 40, true, 7, 8},
                        1,
                        2,
                        3,
                        6040,
                        5,
                        address,
                        WallTime(1'800'000'000s),
                        6},
          RecordMessage{{1, 2, 3}},
          RevocationMessage{{4, 5}},
          LookupMessage{kMember},
          UnknownMemberMessage{kMember, true},
          LinkQuery{LinkQuery::Scope::kAllLinks, kRate},
          LinkReport{true, {{kRate, kRate / 2, kRate / 5}, {}}, {{kMember, 45100us, 1, true}}},
          IntroductionRequest{kMember},
          Introduction{kMember, address},
          StallNotice{kMember, NodeId{7}},
          Heartbeat{.is_last = true},
          HeartbeatRequest{},
          StateNotice{kMember, ServingState::kStopping, true},
          StateAcknowledgment{kMember},
          TrainRequest{3},
          HealthReport{kRate, kRate / 2, kRate / 5, kRate, 45100us, 0.25, 3, 9, "problem"},
          MapQuery{{NodeId{7}, NodeId{8}}, {kMember, kRate, {45100us, 0s}}, true},
          MapPage{{NodeId{7}}, {{kMember, kRate, {45100us}}, {NodeId{8}, {}, {1s}}}},
          TrainPacket{{0, 0}},
          AttestationRequest{kMember, 8},
          Attestation{kMember, NodeId{7}, {1}, {2}}};
}

std::vector<DirectoryMessage> ListDirectoryMessages() {
  const DirectoryItems items{{{1}, {2, 3}}, {{4}}};
  return {items,
          BucketDigests{DirectoryScope::kAllRecords, {7, 8}},
          DifferenceRequest{DirectoryScope::kPublicRecords, {0, 1}, {9}},
          DifferenceResponse{{.is_ready = true}, items, true, {10}},
          ReservationRequest{{1}, true, WallTime(3s)},
          ReservationResponse{WallTime(2s), true},
          NameRequest{"farm"},
          NameResponse{true, true, WallTime(1s), 2, {}, false, false, UINT64_MAX},
          RecordQuery{UINT64_MAX, true},
          RecordConfirmations{{1, 2}, {{NodeId{3}, 4, 5}}, {NodeId{6}}},
          MemberListRequest{true},
          MemberListResponse{{{"london", true, "0.1.0", WallTime(1s), 12}}}};
}

// Field 100 as a varint, field 101 as 64 bits, field 102 as a blob and field 103 as 32 bits.
constexpr auto kUnknownFields = std::to_array<uint8_t>(
    {0xa0, 6, 1, 0xa9, 6, 1, 2, 3, 4, 5, 6, 7, 8, 0xb2, 6, 2, 1, 2, 0xbd, 6, 1, 2, 3, 4});

// Checks the round trip, that each truncation is rejected, and that unknown fields are skipped.
void CheckCodec(const auto& message, const auto& encode, const auto& decode) {
  SCOPED_TRACE(message.index());
  Bytes encoded = encode(message);
  EXPECT_TRUE(decode(encoded) == message);
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode(ByteView(encoded).first(size))) << "size=" << size;
  }

  ByteReader reader(encoded);
  Bytes extended;
  ByteWriter writer(extended);
  writer.WriteVarint(reader.ReadVarint());
  Bytes fields = CopyBytes(kUnknownFields);
  ByteWriter(fields).WriteBytes(reader.ReadBlob());
  writer.WriteBlob(fields);
  writer.WriteBytes(kUnknownFields);
  EXPECT_TRUE(decode(extended) == message);
  EXPECT_FALSE(decode(kUnknownFields)) << "unknown message type";
}

TEST(ControlMessageTest, RoundTripsWithUnknownFields) {
  ASSERT_EQ(ListControlMessages().size(), std::variant_size_v<ControlMessage>);
  for (const ControlMessage& message : ListControlMessages()) {
    CheckCodec(message, EncodeControlMessage, DecodeControlMessage);
  }
}

TEST(DirectoryMessageTest, RoundTripsWithUnknownFields) {
  ASSERT_EQ(ListDirectoryMessages().size(), std::variant_size_v<DirectoryMessage>);
  for (const DirectoryMessage& message : ListDirectoryMessages()) {
    CheckCodec(message, EncodeDirectoryMessage, DecodeDirectoryMessage);
  }
}

TEST(ControlMessageTest, HasTheDocumentedLayoutAndAbsentFieldsAreZero) {
  EXPECT_EQ(EncodeControlMessage(UnknownMemberMessage{NodeId{7}, true}),
            Bytes({0x2a, 11, 0x09, 7, 0, 0, 0, 0, 0, 0, 0, 0x10, 1}));
  EXPECT_TRUE(DecodeControlMessage(Bytes({0x32, 0})) ==
              ControlMessage(LinkQuery{.scope = LinkQuery::Scope::kLoadOnly}));
  EXPECT_FALSE(DecodeControlMessage(Bytes({0x32, 2, 0x08, 3}))) << "unknown scope";
}

TEST(ControlMessageTest, ValuesBeyondTheirRangeAreClamped) {
  const auto decoded =
      DecodeControlMessage(EncodeControlMessage(LinkReport{.links = {{kMember, 1h, -1}}}));
  const ReportedLink& link = std::get<LinkReport>(decoded.value()).links.at(0);
  EXPECT_EQ(link.rtt, 32767 * 100us);
  EXPECT_EQ(link.loss, 0);
}

}  // namespace
}  // namespace vantage
