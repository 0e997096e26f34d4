#include "crypto/packet_protector.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace vantage {
namespace {

constexpr uint64_t kEpoch = PacketProtector::kPacketsPerEpoch;
constexpr Secret kSecret = {42};

class PacketProtectorTest : public testing::Test {
 protected:
  Bytes SealPacket(Priority priority, uint64_t number, Bytes packet = Bytes(40, 7)) {
    packet.resize(packet.size() + kPacketTagSize);
    sender_.Seal(priority, number, AsBytes("header"), packet);
    return packet;
  }
  std::optional<Bytes> OpenPacket(Priority priority, uint64_t number, Bytes packet,
                                  std::string_view header = "header") {
    const auto plaintext = receiver_.Open(priority, number, AsBytes(header), packet);
    return plaintext ? std::optional(CopyBytes(*plaintext)) : std::nullopt;
  }

  PacketProtector sender_{kSecret};
  PacketProtector receiver_{kSecret};
};

TEST_F(PacketProtectorTest, RoundTripsAcrossSizesPrioritiesAndEpochsBetweenForgeries) {
  SeededRandom random(1);
  for (size_t size = 0; size < 1500; ++size) {
    Bytes plaintext(size);
    random.Fill(plaintext);
    const Priority priority = kPriorities[size % kPriorityCount];
    const uint64_t number = random() % (7 * kEpoch);
    const Bytes packet = SealPacket(priority, number, plaintext);
    ASSERT_FALSE(OpenPacket(priority, random(), packet));
    ASSERT_EQ(OpenPacket(priority, number, packet), plaintext);
  }
}

TEST_F(PacketProtectorTest, RejectsEveryModification) {
  const Bytes packet = SealPacket(Priority::kBulk, 5);
  for (size_t index = 0; index < packet.size(); ++index) {
    Bytes modified = packet;
    modified[index] ^= 1;
    EXPECT_FALSE(OpenPacket(Priority::kBulk, 5, modified));
    EXPECT_FALSE(OpenPacket(Priority::kBulk, 5, CopyBytes(ByteView(packet).first(index))));
  }
  EXPECT_FALSE(OpenPacket(Priority::kUrgent, 5, packet));
  EXPECT_FALSE(OpenPacket(Priority::kBulk, 6, packet));
  EXPECT_FALSE(OpenPacket(Priority::kBulk, 5, packet, "other"));
  EXPECT_TRUE(OpenPacket(Priority::kBulk, 5, packet));
}

TEST_F(PacketProtectorTest, KeyChangesAtTheEpochBoundary) {
  const auto is_sealed_in_epoch = [this](uint64_t number, uint64_t epoch) {
    Bytes plaintext(40);
    return AesGcm(DeriveSecret(kSecret, "vantage packet key", epoch), kPacketTagSize)
        .Open({.prefix = 3, .counter = number}, AsBytes("header"),
              SealPacket(Priority::kBulk, number), plaintext);
  };
  EXPECT_TRUE(is_sealed_in_epoch(kEpoch - 1, 0));
  EXPECT_FALSE(is_sealed_in_epoch(kEpoch, 0));
  EXPECT_TRUE(is_sealed_in_epoch(kEpoch, 1));
}

TEST_F(PacketProtectorTest, OpensIntoASeparateBuffer) {
  const Bytes packet = SealPacket(Priority::kBulk, 1);
  Bytes output(39);
  EXPECT_FALSE(receiver_.Open(Priority::kBulk, 1, AsBytes("header"), packet, output));
  output.resize(40);
  EXPECT_TRUE(receiver_.Open(Priority::kBulk, 1, AsBytes("header"), packet, output));
  EXPECT_EQ(output, Bytes(40, 7));
}

}  // namespace
}  // namespace vantage
