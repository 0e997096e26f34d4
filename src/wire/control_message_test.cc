#include "wire/control_message.h"

#include <gtest/gtest.h>

#include <vector>

#include "wire/directory_message.h"

namespace vantage {
namespace {

constexpr NodeId kMember{0x0123456789abcdef};
constexpr Bandwidth kRate = Bandwidth::FromMbps(80);

std::vector<ControlMessage> ListControlMessages() {
  const SocketAddress address = SocketAddress::FromIpv4(0xc0000201, 7400);
  return {
      StatusMessage{true, true, 1, 2, 3, 6040, 5, address, WallTime(1'800'000'000s)},
      RecordMessage{{1, 2, 3}},
      RevocationMessage{{4, 5}},
      LookupMessage{kMember},
      UnknownMemberMessage{kMember, true},
      LinkQuery{LinkQuery::Scope::kTarget, kMember, kRate},
      LinkReport{true, true, {{kRate, kRate / 2, kRate / 5}, {}}, {{kMember, 45100us, 1, true}}},
      IntroductionRequest{kMember},
      Introduction{kMember, address},
      StallNotice{kMember, NodeId{7}}};
}

std::vector<DirectoryMessage> ListDirectoryMessages() {
  const DirectoryItems items{{{1}, {2, 3}}, {{4}}};
  return {items,
          BucketDigests{DirectoryScope::kAllRecords, {7, 8}},
          DifferenceRequest{DirectoryScope::kPublicRecords, {0, 1}, {9}},
          DifferenceResponse{true, items, true, {10}},
          MemberListRequest{true},
          MemberListResponse{{{"london", true, "0.1.0", WallTime(1s), 12}}}};
}

// Checks the round trip, and that each truncation, extension and other version is rejected.
void CheckCodec(const auto& message, const auto& encode, const auto& decode) {
  SCOPED_TRACE(message.index());
  Bytes encoded = encode(message);
  EXPECT_TRUE(decode(encoded) == message);
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode(ByteView(encoded).first(size))) << "size=" << size;
  }
  encoded.push_back(0);
  EXPECT_FALSE(decode(encoded));
  encoded.pop_back();
  ++encoded[0];
  EXPECT_FALSE(decode(encoded));
}

TEST(ControlMessageTest, OnlyTheExactEncodingDecodes) {
  ASSERT_EQ(ListControlMessages().size(), std::variant_size_v<ControlMessage>);
  for (const ControlMessage& message : ListControlMessages()) {
    CheckCodec(message, EncodeControlMessage, DecodeControlMessage);
  }
}

TEST(DirectoryMessageTest, OnlyTheExactEncodingDecodes) {
  ASSERT_EQ(ListDirectoryMessages().size(), std::variant_size_v<DirectoryMessage>);
  for (const DirectoryMessage& message : ListDirectoryMessages()) {
    CheckCodec(message, EncodeDirectoryMessage, DecodeDirectoryMessage);
  }
}

TEST(ControlMessageTest, ValuesBeyondTheirRangeAreClamped) {
  const auto decoded =
      DecodeControlMessage(EncodeControlMessage(LinkReport{.links = {{kMember, 1h, -1}}}));
  const ReportedLink& link = std::get<LinkReport>(decoded.value()).links.at(0);
  EXPECT_EQ(link.rtt, 65535 * 100us);
  EXPECT_EQ(link.loss, 0);
}

}  // namespace
}  // namespace vantage
