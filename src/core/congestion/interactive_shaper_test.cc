#include "congestion/interactive_shaper.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace vantage {
namespace {

constexpr size_t kPacketSize = 1250;
constexpr Duration kRtt = 60ms;

// An uplink of 100 Mbit/s behind an event loop that runs once in `turn_duration_`.
class InteractiveShaperTest : public testing::Test {
 protected:
  // Offers packets at the two rates. Returns the interactive rate that the shaper released.
  double RunFor(Duration duration, double interactive_mbit, double urgent_mbit = 0) {
    const auto count_packets = [&](double mbit) {
      return static_cast<int>(Bandwidth::FromMbps(mbit).GetBytesIn(turn_duration_) / kPacketSize);
    };
    double sent_bytes = 0;
    for (const Instant end = now_ + duration; now_ < end; now_ += turn_duration_) {
      DeliverFeedback();
      shaper_.Refill(now_, first_guess_);
      for (int count = count_packets(urgent_mbit); count > 0; --count) {
        SendPacket(Priority::kUrgent);
      }
      int count = count_packets(interactive_mbit);
      for (; count > 0 && shaper_.GetReleaseTime() <= now_; --count) {
        SendPacket(Priority::kInteractive);
        sent_bytes += kPacketSize;
      }
      if (count > 0) {
        shaper_.HandleBlocked(shaper_.GetReleaseTime());
      }
    }
    return Bandwidth::FromBytes(sent_bytes, duration).ToMbps();
  }

  Duration GetFifoDelay() const { return std::max(fifo_end_time_ - now_, Duration()); }

  Instant now_ = Instant() + 1h;
  Duration turn_duration_ = 1ms;
  Bandwidth first_guess_ = Bandwidth::Unlimited();
  // The uplink forwards nothing until then.
  Instant fifo_end_time_;
  Duration buffer_depth_ = 1h;
  bool has_feedback_ = true;

 private:
  void SendPacket(Priority priority) {
    shaper_.HandlePacketSent(now_, priority, kPacketSize);
    const Duration delay = GetFifoDelay();
    const bool is_lost = delay > buffer_depth_;
    if (!is_lost) {
      fifo_end_time_ = now_ + delay + Bandwidth::FromMbps(100).GetTransferTime(kPacketSize);
    }
    in_flight_.push_back(
        {.sample = {now_, delay, kPacketSize}, .queue_delay = delay, .is_lost = is_lost});
  }

  void DeliverFeedback() {
    for (; has_feedback_ && !in_flight_.empty(); in_flight_.pop_front()) {
      const PacketFeedback& feedback = in_flight_.front();
      if (feedback.sample.send_time + feedback.queue_delay + kRtt > now_) {
        return;
      }
      shaper_.HandleFeedback(now_, {.id = 1 + (++feedback_count_ % 4)}, feedback, kRtt);
    }
  }

  InteractiveShaper shaper_;
  std::deque<PacketFeedback> in_flight_;
  uint32_t feedback_count_ = 0;
};

TEST_F(InteractiveShaperTest, OverloadOfUnknownUplinkIsDrainedAndHeldAtCapacity) {
  RunFor(500ms, 300);
  EXPECT_LT(GetFifoDelay(), 30ms);
  EXPECT_NEAR(RunFor(5s, 300), 96, 5);
  EXPECT_LT(GetFifoDelay(), 50ms);
}

TEST_F(InteractiveShaperTest, PauseDrainsDeepBufferAndItsUrgentPackets) {
  RunFor(200ms, 800, 20);
  ASSERT_GT(GetFifoDelay(), 500ms);
  RunFor(1300ms, 800, 20);
  EXPECT_LT(GetFifoDelay(), 20ms);
}

TEST_F(InteractiveShaperTest, PauseEndsOnceOverflowedBufferIsEmpty) {
  buffer_depth_ = 100ms;
  RunFor(400ms, 800, 20);
  EXPECT_GT(RunFor(300ms, 800, 20), 65);
}

TEST_F(InteractiveShaperTest, FirstGuessThatIsTooLowIsLeft) {
  first_guess_ = Bandwidth::FromMbps(10);
  RunFor(1s, 60);
  EXPECT_NEAR(RunFor(1s, 60), 60, 1);
}

TEST_F(InteractiveShaperTest, StallOfHostHoldsNothingBack) {
  RunFor(2s, 70);
  for (const Duration stall : {15ms, 25ms, 40ms}) {
    fifo_end_time_ = now_ + stall;
    EXPECT_NEAR(RunFor(1s, 70), 70, 0.5);
  }
}

TEST_F(InteractiveShaperTest, LongTurnsDoNotLowerRate) {
  has_feedback_ = false;
  turn_duration_ = 10ms;
  EXPECT_NEAR(RunFor(1s, 90), 90, 1);
  first_guess_ = Bandwidth::FromMbps(100);
  EXPECT_NEAR(RunFor(1s, 90), 90, 1);
}

TEST_F(InteractiveShaperTest, UrgentPacketsLeaveHalfOfRateOnBusyLoop) {
  first_guess_ = Bandwidth::FromMbps(20);
  has_feedback_ = false;
  turn_duration_ = 5ms;
  EXPECT_NEAR(RunFor(5s, 30, 40), 10, 0.5);
}

}  // namespace
}  // namespace vantage
