#include "transfer/message_codec.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "transfer/compression.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// `value_count` is the number of distinct byte values.
Bytes DrawBytes(RandomSource& random, size_t size, int value_count) {
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return random() % value_count; });
  return bytes;
}

Result<std::optional<Message>> DecodeBlock(ByteView block) {
  Bytes message{static_cast<uint8_t>(MessageType::kCompressed)};
  ByteWriter(message).WriteBlob(CompressBlock(block).value());
  MessageDecoder decoder;
  decoder.AddBytes(message);
  return decoder.TakeMessage();
}

TEST(MessageCodecTest, CompressesOnlyWhereThatPaysAndRestoresEveryMessage) {
  SeededRandom random(1);
  for (const int value_count : {4, 256}) {
    MessageEncoder encoder;
    MessageDecoder decoder;
    std::vector<Bytes> payloads;
    std::vector<Bytes> received_payloads;
    size_t payload_size = 0;
    size_t stream_size = 0;
    for (int index = 0; index < 100; ++index) {
      payloads.push_back(DrawBytes(random, random() % kMaxChunkSize >> index % 16, value_count));
      payload_size += payloads.back().size();
      encoder.AddMessage(MessageType::kChunk, payloads.back());
      const Bytes batch = encoder.IsFull() || index == 99 ? encoder.TakeBatch() : Bytes();
      stream_size += batch.size();
      for (size_t offset = 0; offset < batch.size(); offset += 1000) {
        decoder.AddBytes(
            ByteView(batch).subspan(offset, std::min<size_t>(1000, batch.size() - offset)));
        while (const std::optional<Message> message = decoder.TakeMessage().value()) {
          received_payloads.push_back(CopyBytes(message->payload));
        }
      }
    }
    EXPECT_EQ(received_payloads, payloads);
    EXPECT_LE(stream_size, value_count == 4 ? payload_size / 2 : payload_size + 400);
  }
}

TEST(MessageCodecTest, RefusesOversizedPartialAndNestedBlocks) {
  EXPECT_TRUE(DecodeBlock(Bytes(1000)));
  EXPECT_FALSE(DecodeBlock(Bytes(3 * kMaxPayloadSize)));
  EXPECT_FALSE(DecodeBlock(Bytes(1000, static_cast<uint8_t>(MessageType::kCompressed))));
  Bytes partial_message(1000);
  partial_message[1] = 0xff;
  partial_message[2] = 0x7f;
  EXPECT_FALSE(DecodeBlock(partial_message));
}

}  // namespace
}  // namespace vantage::transfer
