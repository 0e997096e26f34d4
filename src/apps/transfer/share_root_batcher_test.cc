#include "transfer/share_root_batcher.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace vantage::transfer {
namespace {

TEST(ShareRootBatcherTest, RequestsShareOnlyCallsThatStartAfterThem) {
  constexpr int kThreadCount = 16;
  constexpr int kRequestCount = 20;
  ShareRootBatcher batcher;
  const ShareConfig share;
  std::atomic<int> call_count = 0;
  const auto open_root = [&]() -> Result<ShareRoot> {
    ShareRoot root{.layout = {.unmounted_paths = {std::to_string(++call_count)}}};
    std::this_thread::sleep_for(1ms);
    return root;
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < kRequestCount; ++index) {
        const int earlier_count = call_count;
        EXPECT_GT(std::stoi(batcher.OpenRoot(share, open_root)->layout.unmounted_paths[0]),
                  earlier_count);
      }
    });
  }
  threads.clear();
  EXPECT_LT(call_count, kThreadCount * kRequestCount);
}

}  // namespace
}  // namespace vantage::transfer
