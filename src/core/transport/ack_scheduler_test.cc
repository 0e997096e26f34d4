#include "transport/ack_scheduler.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

// Receives a block of the source packets 0 to 2, and its repair packet 3.
class AckSchedulerTest : public testing::Test {
 protected:
  static constexpr Instant kNow{1h};

  void ReceivePackets(std::initializer_list<uint64_t> numbers) {
    CircuitHeader header;
    header.priority = Priority::kInteractive;
    for (const uint64_t number : numbers) {
      PacketFrames frames;
      if (number < 3) {
        frames.stream_frames = AsBytes("data");
      } else {
        frames.repair = RepairFrame{.first_packet_number = 0, .source_count = 3};
      }
      scheduler.AddPacket(kNow, header, number, frames, {.receive_time = kNow}, 50ms);
    }
  }

  void WriteAcks() {
    Bytes packet;
    ByteWriter writer(packet);
    scheduler.WriteAcks(kNow, writer);
  }

  AckScheduler scheduler;
};

TEST_F(AckSchedulerTest, RepairPacketEndsTheDelayOfItsFlight) {
  ReceivePackets({0, 1, 2});
  EXPECT_EQ(scheduler.GetDeadline(), kNow + 10ms);
  ReceivePackets({3});
  EXPECT_EQ(scheduler.GetDeadline(), kNow + 1ms);
}

TEST_F(AckSchedulerTest, RepairPacketOfAnAcknowledgedBlockDrawsNoAck) {
  ReceivePackets({0, 1, 2});
  WriteAcks();
  ReceivePackets({3});
  EXPECT_EQ(scheduler.GetDeadline(), kDistantFuture);
}

TEST_F(AckSchedulerTest, RepairPacketAfterALostTailDrawsAnAck) {
  ReceivePackets({0});
  WriteAcks();
  ReceivePackets({3});
  EXPECT_EQ(scheduler.GetDeadline(), kNow + 1ms);
}

}  // namespace
}  // namespace vantage
