#include "transfer/stall_guard.h"

#include <gtest/gtest.h>

#include <future>

namespace vantage::transfer {
namespace {

TEST(StallGuardTest, StalledTaskBlocksNoCallerAndKeepsTheWritesBehindIt) {
  const StallGuard guard(10ms);
  std::promise<void> release;
  EXPECT_FALSE(guard.RunTask([future = release.get_future().share()] { future.wait(); }));
  EXPECT_FALSE(guard.RunTask([] { ADD_FAILURE() << "a task without a size was queued"; }));
  const auto write = std::make_shared<std::promise<void>>();
  EXPECT_FALSE(guard.RunTask([write] { write->set_value(); }, /*size=*/size_t{1} << 30));
  EXPECT_FALSE(guard.RunTask([] { ADD_FAILURE() << "the backlog is unbounded"; }, /*size=*/1));
  release.set_value();
  write->get_future().wait();
  while (!guard.RunTask([] {})) {
  }
}

}  // namespace
}  // namespace vantage::transfer
