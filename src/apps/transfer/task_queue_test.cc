#include "transfer/task_queue.h"

#include <gtest/gtest.h>

namespace vantage::transfer {
namespace {

// Without that, a peer would take the hashing of one large file for a stalled disk.
TEST(TaskQueueTest, ActivityOfARunningTaskReachesTheCaller) {
  std::atomic<bool> has_observed = false;
  const ActivityObserver observer([&] { has_observed = true; });
  TaskQueue<bool> tasks([](bool was_observed) {
    EXPECT_TRUE(was_observed);
    return Result<>();
  });
  ASSERT_TRUE(tasks.AddTask([&] {
    ReportActivity();
    for (int count = 0; count < 3000 && !has_observed; ++count) {
      std::this_thread::sleep_for(10ms);
    }
    return has_observed.load();
  }));
  EXPECT_TRUE(tasks.Finish([] { return true; }));
}

}  // namespace
}  // namespace vantage::transfer
