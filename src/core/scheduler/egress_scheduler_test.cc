#include "scheduler/egress_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>
#include <string>

#include "scheduler/fair_queue.h"

namespace vantage {
namespace {

struct TestItem : FairQueueItem {
  double weight = 1;
  double packet_size = 1000;
  double served_bytes = 0;
};

// Serves `items` while all are backlogged, and removes them again.
void ServeItems(FairQueue<TestItem>& queue, std::span<TestItem> items, int packet_count) {
  for (TestItem& item : items) {
    queue.Push(item);
  }
  for (int index = 0; index < packet_count; ++index) {
    TestItem& item = queue.GetFront();
    queue.Remove(item);
    queue.Charge(item, item.packet_size, item.weight);
    item.served_bytes += item.packet_size;
    queue.Push(item);
  }
  for (TestItem& item : items) {
    queue.Remove(item);
  }
}

TEST(FairQueueTest, BytesFollowWeightsWhateverThePacketSize) {
  std::array<TestItem, 3> items = {{{.packet_size = 100}, {.packet_size = 1500}, {.weight = 4}}};
  FairQueue<TestItem> queue;
  ServeItems(queue, items, 10'000);

  EXPECT_NEAR(items[1].served_bytes, items[0].served_bytes, 1600);
  EXPECT_NEAR(items[2].served_bytes / 4, items[0].served_bytes, 1600);
  EXPECT_TRUE(queue.IsEmpty());
}

TEST(FairQueueTest, IdleTimeEarnsNoCredit) {
  std::array<TestItem, 2> items;
  FairQueue<TestItem> queue;
  ServeItems(queue, std::span(items).first(1), 1000);
  ServeItems(queue, items, 100);

  EXPECT_NEAR(items[1].served_bytes, 50'000, 1000);
}

class TestPort final : public EgressPort {
 public:
  using EgressPort::EgressPort;
  using EgressPort::WakePriorities;

  Instant interactive_release_time = kDistantPast;
  Instant bulk_release_time = kDistantPast;

 private:
  Instant GetReleaseTime(Priority priority) override {
    if (priority == Priority::kInteractive) {
      return interactive_release_time;
    }
    return IsPaced(priority) ? bulk_release_time : kDistantPast;
  }
  size_t SendPacket(PacketSource& source) override {
    std::array<uint8_t, 1000> buffer{};
    OutgoingPayload payload{ByteWriter(buffer)};
    source.WritePacket(payload);
    return payload.writer.GetSize();
  }
};

// Appends its name to `log` for each packet.
class TestSource final : public PacketSource {
 public:
  TestSource(EgressPort& port, Priority priority, std::string& log, char name, int packet_count,
             double weight = 1)
      : PacketSource(port, priority),
        log_(log),
        name_(name),
        packet_count_(packet_count),
        weight_(weight) {
    Activate();
  }

  // Makes each call of HasPacket() activate `successor`.
  void SetSuccessor(TestSource& successor) { successor_ = &successor; }

  bool HasPacket() override {
    if (successor_ != nullptr) {
      successor_->Activate();
    }
    return packet_count_ > 0;
  }
  void WritePacket(OutgoingPayload& payload) override {
    --packet_count_;
    log_ += name_;
    payload.writer.Reserve(1000);
  }
  double GetWeight() const override { return weight_; }

 private:
  std::string& log_;
  char name_;
  int packet_count_;
  double weight_;
  TestSource* successor_ = nullptr;
};

class EgressSchedulerTest : public testing::Test {
 protected:
  void Poll(Duration time = 0s) {
    runtime.SetTime(Instant(time), {});
    runtime.RunExpiredTimers();
    scheduler.SendPackets();
  }

  double GetShare(char name) const {
    return static_cast<double>(std::ranges::count(log, name)) / static_cast<double>(log.size());
  }

  SeededRandom random{1};
  Runtime runtime{random, Instant(), {}};
  UplinkShaper shaper{runtime, false};
  BulkThrottle bulk_throttle;
  EgressScheduler scheduler{runtime, shaper, bulk_throttle};
  TestPort port{scheduler};
  TestPort other_port{scheduler};
  std::string log;
};

TEST_F(EgressSchedulerTest, RareCallsKeepTheMinimumRateOfBulk) {
  const TestSource replies(port, Priority::kInteractive, log, 'i', 1'000'000);
  const TestSource pieces(other_port, Priority::kBulk, log, 'b', 1'000'000);
  Duration time{};
  const auto measure_bulk_mbit = [&] {
    log.clear();
    for (int count = 0; count < 50; ++count) {
      Poll(time += 20ms);
    }
    return static_cast<double>(std::ranges::count(log, 'b')) * kFullPacketSize * 8e-6;
  };
  EXPECT_LT(measure_bulk_mbit(), 25);
  scheduler.SetMinBulkRate(Bandwidth::FromMbps(64));
  EXPECT_GE(measure_bulk_mbit(), 64);
}

// The successor has had less service, so it goes to the front of the queue.
TEST_F(EgressSchedulerTest, SourceThatActivatesAnotherWhenPolledIsRemoved) {
  TestSource source(port, Priority::kLargeMessage, log, 'a', 1);
  Poll();
  TestSource successor(port, Priority::kLargeMessage, log, 'b', 0);
  source.SetSuccessor(successor);
  source.Activate();
  const TestSource bulk(port, Priority::kBulk, log, 'c', 1);
  Poll();

  EXPECT_EQ(log, "ac");
}

TEST_F(EgressSchedulerTest, PrioritiesAreStrictAcrossPorts) {
  const TestSource bulk(port, Priority::kBulk, log, 'b', 2, 1000);
  const TestSource interactive(other_port, Priority::kInteractive, log, 'i', 2);
  const TestSource urgent(port, Priority::kUrgent, log, 'u', 2);
  Poll();

  EXPECT_EQ(log, "uuiibb");
  EXPECT_EQ(runtime.GetNextDeadline(), kDistantFuture);
}

TEST_F(EgressSchedulerTest, UrgentPacketsThatFillAPortLeaveEachLowerPriorityAShare) {
  port.interactive_release_time = port.bulk_release_time = kDistantFuture;
  const TestSource urgent(port, Priority::kUrgent, log, 'u', 1'000'000);
  const TestSource interactive(port, Priority::kInteractive, log, 'i', 1'000'000);
  const TestSource bulk(port, Priority::kBulk, log, 'b', 1'000'000);
  Poll();
  EXPECT_EQ(GetShare('u'), 1);
  log.clear();
  Poll(1s);

  EXPECT_NEAR(GetShare('i'), 0.48, 0.02);
  EXPECT_NEAR(GetShare('b'), 0.03, 0.01);
}

TEST_F(EgressSchedulerTest, SourcesShareByWeightWhicheverPortTheyUse) {
  const TestSource first(port, Priority::kBulk, log, '1', 1'000'000, 1);
  const TestSource second(port, Priority::kBulk, log, '2', 1'000'000, 2);
  const TestSource third(other_port, Priority::kBulk, log, '3', 1'000'000, 7);
  while (log.size() < 20'000) {
    Poll();
  }

  EXPECT_NEAR(GetShare('1'), 0.1, 0.01);
  EXPECT_NEAR(GetShare('2'), 0.2, 0.01);
  EXPECT_NEAR(GetShare('3'), 0.7, 0.01);
  EXPECT_DOUBLE_EQ(port.GetBulkWeight(), 3);
}

TEST_F(EgressSchedulerTest, LargeMessageLeavesItsPortsBulkOnePacketInSixteen) {
  const TestSource bulk(port, Priority::kBulk, log, 'b', 3, 1000);
  const TestSource message(port, Priority::kLargeMessage, log, 'm', 20);
  Poll();

  EXPECT_EQ(log, "mb" + std::string(15, 'm') + "bmmmmb");
}

TEST_F(EgressSchedulerTest, LargeMessagesLeaveOtherPortsBulkAFifth) {
  const TestSource bulk(other_port, Priority::kBulk, log, 'b', 1'000'000, 1000);
  const TestSource message(port, Priority::kLargeMessage, log, 'm', 1'000'000);
  while (log.size() < 20'000) {
    Poll();
  }

  EXPECT_NEAR(GetShare('b'), 0.2, 0.01);
}

TEST_F(EgressSchedulerTest, BulkResumesWhenALargeMessageSourceIsDestroyed) {
  port.bulk_release_time = Instant(5ms);
  const TestSource bulk(port, Priority::kBulk, log, 'b', 1);
  {
    const TestSource message(port, Priority::kLargeMessage, log, 'm', 1);
    Poll();
  }
  Poll(5ms);

  EXPECT_EQ(log, "b");
}

TEST_F(EgressSchedulerTest, BacklogYieldsToInputAndThenToUrgentPackets) {
  const TestSource bulk(port, Priority::kBulk, log, 'b', 1'000'000);
  Poll();
  EXPECT_LT(log.size(), 1000);
  EXPECT_EQ(runtime.GetNextDeadline(), runtime.GetNow());

  log.clear();
  const TestSource urgent(port, Priority::kUrgent, log, 'u', 1);
  Poll();
  EXPECT_TRUE(log.starts_with("ub"));
}

TEST_F(EgressSchedulerTest, UrgentBacklogStarvesNoOtherPriority) {
  TestPort port(scheduler);
  const TestSource urgent(port, Priority::kUrgent, log, 'u', 10'000);
  const TestSource interactive(port, Priority::kInteractive, log, 'i', 1500);
  const TestSource bulk(port, Priority::kBulk, log, 'b', 10'000);
  Poll();
  EXPECT_LT(std::ranges::count(log, 'i'), 1500);
  Poll();

  EXPECT_EQ(std::ranges::count(log, 'i'), 1500);
  EXPECT_GE(std::ranges::count(log, 'b'), 2 * 32);
  EXPECT_LT(std::ranges::count(log, 'b'), 4 * 32);
}

// A call every 50 ms sends eight packets per second and port.
TEST_F(EgressSchedulerTest, EachOfHundredsOfBulkPortsSendsWithinHalfASecond) {
  std::deque<TestPort> ports;
  std::deque<TestSource> sources;
  for (int index = 0; index < 500; ++index) {
    sources.emplace_back(ports.emplace_back(scheduler), Priority::kBulk, log,
                         index == 0 ? '0' : 'b', 1'000'000);
  }
  Duration last_send_time{};
  for (Duration time{}; time < 10s; time += 50ms) {
    log.clear();
    Poll(time);
    last_send_time = GetShare('0') > 0 ? time : last_send_time;
    ASSERT_LE(time - last_send_time, 500ms);
  }
}

TEST_F(EgressSchedulerTest, PacedPriorityDelaysNoOtherPriorityOrPort) {
  port.bulk_release_time = Instant(5ms);
  const TestSource paced(port, Priority::kBulk, log, 'p', 1);
  const TestSource interactive(port, Priority::kInteractive, log, 'i', 1);
  const TestSource other(other_port, Priority::kBulk, log, 'o', 1);
  Poll();
  EXPECT_EQ(log, "io");
  EXPECT_EQ(runtime.GetNextDeadline(), Instant(5ms));

  Poll(5ms);
  EXPECT_EQ(log, "iop");
}

TEST_F(EgressSchedulerTest, BlockedPriorityResumesAfterWakePriorities) {
  port.bulk_release_time = kDistantFuture;
  const TestSource bulk(port, Priority::kBulk, log, 'b', 1);
  Poll();
  port.bulk_release_time = kDistantPast;
  Poll(1s);
  EXPECT_EQ(log, "");

  port.WakePriorities();
  Poll(1s);
  EXPECT_EQ(log, "b");
}

TEST_F(EgressSchedulerTest, DestroyedSourcesAndPortsLeaveTheQueues) {
  {
    TestPort temporary_port(scheduler);
    const TestSource on_temporary_port(temporary_port, Priority::kBulk, log, 'x', 1);
    const TestSource temporary(port, Priority::kBulk, log, 'y', 1, 5);
  }
  const TestSource bulk(port, Priority::kBulk, log, 'b', 1);
  Poll();

  EXPECT_EQ(log, "b");
  EXPECT_DOUBLE_EQ(port.GetBulkWeight(), 1);
}

}  // namespace
}  // namespace vantage
