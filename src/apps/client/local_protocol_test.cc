#include "client/local_protocol.h"

#include <gtest/gtest.h>

#include <random>
#include <tuple>

namespace vantage::local_protocol {
namespace {

using OwnedFrame = std::tuple<FrameType, ChannelId, Bytes>;

TEST(FrameDecoderTest, DecodesFramesSplitAtAnyOffset) {
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<OwnedFrame> expected;
    ByteQueue encoded;
    for (int index = 0; index < 20; ++index) {
      const Bytes payload(random() % 3 == 0 ? 0 : random() % 101, index);
      const Frame frame{static_cast<FrameType>(1 + random() % 14), random(), payload};
      AppendFrame(frame, encoded);
      expected.emplace_back(frame.type, frame.channel, payload);
    }

    FrameDecoder decoder(/*max_payload_size=*/100);
    std::vector<OwnedFrame> decoded;
    while (!encoded.IsEmpty()) {
      const size_t size = std::min<size_t>(encoded.GetSize(), random() % 200);
      ASSERT_TRUE(decoder.Decode(encoded.Peek().first(size), [&](const Frame& frame) {
        decoded.emplace_back(frame.type, frame.channel, CopyBytes(frame.payload));
        return Result<>();
      }));
      encoded.Consume(size);
    }
    EXPECT_EQ(decoded, expected);
  }
}

TEST(FrameDecoderTest, RefusesAnOversizedFrameFromItsHeader) {
  ByteQueue encoded;
  AppendFrame({FrameType::kData, 1, Bytes(101)}, encoded);

  const Result<> status =
      FrameDecoder(/*max_payload_size=*/100).Decode(encoded.Peek().first(kHeaderSize), nullptr);

  ASSERT_FALSE(status);
  EXPECT_NE(status.error().message.find("max_payload_size=100"), std::string::npos);
}

TEST(CreditBatcherTest, ReturnsEveryByteBeforeTheWindowIsExhausted) {
  CreditBatcher batcher;
  uint64_t consumed_size = 0;
  uint64_t returned_credit = 0;
  for (int index = 0; index < 1000; ++index) {
    consumed_size += 1000;
    returned_credit += batcher.AddConsumedBytes(1000);
    ASSERT_EQ(returned_credit + batcher.GetUnreturnedSize(), consumed_size);
    ASSERT_LT(batcher.GetUnreturnedSize(), kWindowSize / 4);
  }
}

}  // namespace
}  // namespace vantage::local_protocol
