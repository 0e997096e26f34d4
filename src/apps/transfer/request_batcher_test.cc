#include "transfer/request_batcher.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace vantage::transfer {
namespace {

TEST(RequestBatcherTest, RequestsShareOnlyCallsThatStartAfterThem) {
  constexpr int kThreadCount = 16;
  constexpr int kRequestCount = 20;
  RequestBatcher<std::shared_ptr<std::promise<int>>> batcher;
  std::atomic<int> call_count = 0;
  const auto run_request = [&] {
    const auto result = std::make_shared<std::promise<int>>();
    if (!batcher.TryJoinBatch("key", result)) {
      const auto batch = batcher.StartBatch("key", result);
      const auto items = batch->TakeItems();
      const int call_number = ++call_count;
      std::this_thread::sleep_for(1ms);
      for (const auto& item : items) {
        item->set_value(call_number);
      }
    }
    return result->get_future().get();
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < kRequestCount; ++index) {
        const int earlier_count = call_count;
        EXPECT_GT(run_request(), earlier_count);
      }
    });
  }
  threads.clear();
  EXPECT_LT(call_count, kThreadCount * kRequestCount);
}

TEST(RequestBatcherTest, BatchTakesOnlyItsOwnKeyUntilItStarts) {
  RequestBatcher<int> batcher;
  const auto batch = batcher.StartBatch("first", 1);
  EXPECT_FALSE(batcher.TryJoinBatch("second", 2));
  EXPECT_TRUE(batcher.TryJoinBatch("first", 3));
  EXPECT_EQ(batch->TakeItems(), std::vector({1, 3}));
  EXPECT_FALSE(batcher.TryJoinBatch("first", 4));
}

TEST(RequestBatcherTest, BatchPassesAStalledOne) {
  RequestBatcher<int> batcher;
  const auto stalled_batch = batcher.StartBatch("key", 1);
  stalled_batch->TakeItems();
  EXPECT_EQ(batcher.StartBatch("key", 2)->TakeItems(), std::vector({2}));
  EXPECT_FALSE(batcher.TryJoinBatch("key", 3));
}

}  // namespace
}  // namespace vantage::transfer
