#include "wire/stream_frames.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <tuple>

#include "base/random.h"

namespace vantage {
namespace {

auto GetFields(const StreamDataFrame& frame) {
  return std::tuple(frame.header, frame.offset, frame.end, frame.has_length, CopyBytes(frame.data));
}
auto GetFields(const StreamStateFrame& frame) {
  return std::tuple(frame.header, frame.credit_limit, frame.committed_offset,
                    frame.has_stopped_reading, frame.is_closed, frame.received_offset);
}
auto GetFields(const StreamDatagramFrame& frame) {
  return std::tuple(frame.header, frame.sequence, frame.total_size, frame.offset,
                    CopyBytes(frame.data));
}
auto GetFields(const StreamAbortFrame& frame) {
  return std::tuple(frame.stream_id, frame.is_refusal, frame.code, frame.reason);
}
auto GetFields(const StreamPendingFrame& frame) {
  return std::tuple(frame.stream_id, frame.stall_timeout_ms);
}
auto GetFields(const Extension& frame) { return std::tuple(frame.type, CopyBytes(frame.value)); }

template <typename Frame>
Bytes Encode(const Frame& frame) {
  Bytes encoded;
  ByteWriter writer(encoded);
  if constexpr (std::is_same_v<Frame, StreamDataFrame>) {
    std::ranges::copy(frame.data, WriteFrame(frame, frame.data.size(), writer).begin());
  } else {
    WriteFrame(frame, writer);
  }
  return encoded;
}

std::optional<StreamFrame> Decode(ByteView encoded) {
  ByteReader reader(encoded);
  const std::optional<StreamFrame> frame = ReadStreamFrame(reader);
  return reader.IsComplete() ? frame : std::nullopt;
}

template <typename Frame>
void ExpectRoundTrip(const Frame& frame, size_t data_size, bool is_delimited = true) {
  const Bytes encoded = Encode(frame);
  EXPECT_GE(encoded[0], kFirstStreamFrameType);
  // The overhead allows two bytes for a length that may need one.
  EXPECT_LE(GetFrameOverhead(frame) + data_size - encoded.size(), 1U);
  const std::optional<StreamFrame> decoded = Decode(encoded);
  ASSERT_TRUE(decoded);
  EXPECT_TRUE(GetFields(std::get<Frame>(*decoded)) == GetFields(frame));
  EXPECT_FALSE(is_delimited && Decode(ByteView(encoded).first(encoded.size() - 1)));
}

TEST(StreamFramesTest, RandomFramesRoundTrip) {
  SeededRandom random(1);
  const auto draw_number = [&] { return (random() >> 2) >> (random() % 63); };
  const auto draw_flag = [&] { return random() % 2 == 0; };
  for (int round = 0; round < 5000 && !HasFailure(); ++round) {
    const std::string service(draw_flag() ? 0 : random() % (kMaxServiceNameSize + 1), 's');
    StreamFrameHeader header{draw_number() + 1, static_cast<StreamClass>(random() % 3), service};
    header.is_http_exchange = !service.empty() && draw_flag();
    header.stall_timeout_ms =
        service.empty() && draw_flag() ? static_cast<uint32_t>(draw_number()) : 0;
    header.refuses_overdraft = header.stream_class == StreamClass::kAuto && draw_flag();
    Bytes data(random() % 1500);
    random.Fill(data);

    const StreamDataFrame data_frame{header, draw_number(), static_cast<StreamEnd>(random() % 4),
                                     draw_flag(), data};
    ExpectRoundTrip(data_frame, data.size(), data_frame.has_length);
    ExpectRoundTrip(StreamStateFrame{header, draw_number(), draw_number(), draw_flag(), draw_flag(),
                                     draw_number()},
                    0);
    const uint64_t offset = draw_flag() ? 0 : random() % 30'000;
    const uint64_t total_size = offset + data.size() + (draw_flag() ? 0 : random() % 30'000);
    ExpectRoundTrip(StreamDatagramFrame{header, draw_number(), total_size, offset, data},
                    data.size());
    ExpectRoundTrip(StreamAbortFrame{header.stream_id, draw_flag(), ErrorCode::kDenied, service},
                    0);
    ExpectRoundTrip(StreamPendingFrame{draw_number(), static_cast<uint32_t>(draw_number())}, 0);
    ExpectRoundTrip(Extension{draw_number() + 100, data}, 0);
  }
}

TEST(StreamFramesTest, BulkFrameHasSevenBytesOfHeaderUpTo32Gigabytes) {
  EXPECT_EQ(Encode(StreamDataFrame{.header = {.stream_id = 100}, .offset = 32'000'000'000}).size(),
            7U);
}

TEST(StreamFramesTest, RejectsIllegalFields) {
  const std::string long_text(kMaxAbortReasonSize + 1, 'x');
  const Bytes data(10);
  EXPECT_FALSE(Decode(Encode(StreamDataFrame{.header = {.stream_id = 0}})));
  EXPECT_FALSE(Decode(Encode(StreamDataFrame{.header = {.stream_id = 1, .service = long_text}})));
  EXPECT_FALSE(Decode(Encode(StreamAbortFrame{.stream_id = 1, .reason = long_text})));
  EXPECT_FALSE(Decode(Encode(StreamDatagramFrame{
      .header = {.stream_id = 1}, .total_size = 12, .offset = 3, .data = data})));
  EXPECT_FALSE(Decode(Bytes{0xc0, 1, 0})) << "open with an empty service name";
  EXPECT_FALSE(Decode(Bytes{0x0f, 1, 0, 0})) << "type of the transport";
}

TEST(StreamFramesTest, RandomBytesAreRejectedOrReencodeToTheSameFrame) {
  SeededRandom random(2);
  int accepted_count = 0;
  for (int round = 0; round < 100'000; ++round) {
    Bytes input(1 + (random() % 10));
    std::ranges::generate(input, [&] { return random() % (random() % 2 == 0 ? 4 : 256); });
    if (const std::optional<StreamFrame> frame = Decode(input)) {
      ++accepted_count;
      std::visit(
          [](const auto& body) {
            const Bytes encoded = Encode(body);
            using Frame = std::decay_t<decltype(body)>;
            EXPECT_TRUE(GetFields(std::get<Frame>(Decode(encoded).value())) == GetFields(body));
          },
          *frame);
    }
  }
  EXPECT_GT(accepted_count, 1000);
}

}  // namespace
}  // namespace vantage
