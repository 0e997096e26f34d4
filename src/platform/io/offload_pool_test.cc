#include "io/offload_pool.h"

#include <gtest/gtest.h>

#include <future>
#include <string>

#include "io/event_loop.h"
#include "io/test_loop.h"

namespace vantage {
namespace {

using enum OffloadPool::TaskKind;

TEST(OffloadPoolTest, WorkRunsOnceAndItsCompletionOnTheLoop) {
  for (const Duration batch_interval : {Duration::zero(), Duration(1ms)}) {
    EventLoop loop(/*min_busy_load=*/0, /*max_thread_count=*/3);
    loop.SetBatchInterval(batch_interval, kDistantFuture);
    std::vector<int> run_counts(5000);
    size_t submitted_count = 0;
    size_t completed_count = 0;
    EXPECT_TRUE(RunLoopUntil(loop, [&] {
      while (submitted_count < run_counts.size() && loop.ShouldOffload()) {
        int& run_count = run_counts[submitted_count++];
        loop.GetOffloadPool()
            .Submit(
                static_cast<OffloadPool::TaskKind>(submitted_count % 3), [&] { ++run_count; },
                [&] { completed_count += run_count; })
            .Detach();
      }
      return completed_count >= run_counts.size();
    }));
    EXPECT_EQ(run_counts, std::vector(run_counts.size(), 1));
  }
}

TEST(OffloadPoolTest, FinishedTasksLeaveRoomDuringALongTurn) {
  OffloadPool pool(/*max_thread_count=*/1, [] {});
  size_t task_count = 0;
  for (; pool.HasRoom() && task_count < 10'000; ++task_count) {
    pool.Submit(kOther, [] {}, nullptr).Finish();
  }
  EXPECT_EQ(task_count, 4096);
}

// Its only thread is inside a task until ResumeThread().
class StalledOffloadPoolTest : public testing::Test {
 protected:
  StalledOffloadPoolTest() {
    EXPECT_TRUE(pool.HasRoom());
    stalled_task = pool.Submit(
        kOther,
        [this] {
          stall_start.set_value();
          stall_end.get_future().wait();
        },
        nullptr);
    stall_start.get_future().wait();
  }
  ~StalledOffloadPoolTest() override { ResumeThread(); }

  void ResumeThread() {
    if (stalled_task) {
      stall_end.set_value();
      stalled_task.Finish();
    }
  }

  // Logs `name` for the work, and in upper case for the completion.
  OffloadPool::Handle Submit(OffloadPool::TaskKind kind, char name) {
    return pool.Submit(
        kind, [=, this] { log += name; },
        [=, this] { log += static_cast<char>(std::toupper(name)); });
  }

  std::string log;
  std::promise<void> stall_start;
  std::promise<void> stall_end;
  OffloadPool pool{/*max_thread_count=*/1, [] {}};
  OffloadPool::Handle stalled_task;
};

TEST_F(StalledOffloadPoolTest, LoopTakesBackWorkThatHasWaited) {
  const Instant start_time = ReadMonotonicClock();
  const OffloadPool::Handle task = Submit(kOther, 'a');
  pool.StartTurn(start_time, /*is_batching=*/true);
  EXPECT_EQ(log, "");

  pool.StartTurn(ReadMonotonicClock() + OffloadPool::kMaxQueueTime, /*is_batching=*/true);
  EXPECT_EQ(log, "aA");
}

TEST_F(StalledOffloadPoolTest, QueueIsBounded) {
  size_t task_count = 0;
  for (; pool.HasRoom(); ++task_count) {
    pool.Submit(kOther, [] {}, nullptr).Detach();
  }
  EXPECT_EQ(task_count, 64);
}

TEST_F(StalledOffloadPoolTest, LoopCompletesOnlyConnectionsBeforeItSleeps) {
  const OffloadPool::Handle other = Submit(kOther, 'a');
  const OffloadPool::Handle connection = Submit(kConnection, 'b');
  pool.CompleteConnections(ReadMonotonicClock() + 1h);
  EXPECT_EQ(log, "bB");
}

TEST_F(StalledOffloadPoolTest, HandleFinishesOrCancelsItsTask) {
  Submit(kOther, 'a').Finish();
  std::ignore = Submit(kOther, 'b');
  Submit(kOther, 'c').Detach();
  pool.StartTurn(kDistantFuture, /*is_batching=*/false);
  EXPECT_EQ(log, "acC");
}

TEST_F(StalledOffloadPoolTest, DatagramsOvertakeOtherTasks) {
  const OffloadPool::Handle last = Submit(kOther, 'a');
  Submit(kConnection, 'b').Detach();
  Submit(kDatagrams, 'c').Detach();
  Submit(kDatagrams, 'd').Detach();
  ResumeThread();
  while (!last.IsDone()) {
    std::this_thread::yield();
  }
  EXPECT_EQ(log, "cdba");
}

}  // namespace
}  // namespace vantage
