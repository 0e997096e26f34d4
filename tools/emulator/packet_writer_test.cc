#include "emulator/packet_writer.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "emulator/system.h"

namespace vantage::testbed {
namespace {

TEST(PacketWriterTest, KeepsOrderAcrossInlineAndThreadedWrites) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Descriptor read_end(ends[0]);
  const Descriptor write_end(ends[1]);
  TimingHistogram timing_error;
  PacketWriter writer(timing_error, /*max_inline_lateness=*/300us);

  constexpr int kPacketCount = 20'000;
  for (int index = 0; index < kPacketCount; ++index) {
    const Instant now = ReadMachineClock();
    writer.Deliver({.descriptor = write_end.Get(),
                    .packet = {static_cast<uint8_t>(index)},
                    .due = index % 100 == 0 ? now - 1s : now},
                   now);
    if (index % 7 == 0) {
      writer.Flush();
    }
  }
  writer.Flush();

  for (int index = 0; index < kPacketCount; ++index) {
    uint8_t byte = 0;
    ASSERT_EQ(read(read_end.Get(), &byte, 1), 1);
    ASSERT_EQ(byte, static_cast<uint8_t>(index));
  }
  EXPECT_GE(timing_error.GetMax(), 1s);
  EXPECT_EQ(writer.GetDropCount(), 0);
}

TEST(PacketWriterTest, CountsAFailedWriteAsADrop) {
  TimingHistogram timing_error;
  PacketWriter writer(timing_error, /*max_inline_lateness=*/300us);
  const Instant now = ReadMachineClock();
  writer.Deliver({.descriptor = -1, .packet = {1}, .due = now}, now);
  EXPECT_EQ(writer.GetDropCount(), 1);
}

}  // namespace
}  // namespace vantage::testbed
