#include "transfer/transfer_cache.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "file_system/activity.h"
#include "transfer/database.h"

namespace vantage::transfer {
namespace {

class TransferCacheTest : public testing::Test {
 protected:
  ~TransferCacheTest() override { std::filesystem::remove_all(directory_); }

  const std::filesystem::path directory_ =
      fmt::format("{}transfer-cache-{}", testing::TempDir(), getpid());
  const std::filesystem::path path_ = directory_ / "transfer-cache/v2.sqlite";
  const Bytes value_ = Bytes(1000, 7);
};

TEST_F(TransferCacheTest, OldestValuesAreEvicted) {
  TransferCache cache(directory_, /*capacity=*/2000);
  for (uint8_t index = 0; index < 3; ++index) {
    cache.StoreValue({index}, value_);
  }
  EXPECT_FALSE(cache.FindValue({0}));
  EXPECT_EQ(TransferCache(directory_).FindValue({1}), value_);
}

TEST_F(TransferCacheTest, AlteredValueIsMissing) {
  TransferCache(directory_).StoreValue({}, value_);
  ASSERT_EQ(Database(path_, "").RunStatement("UPDATE cache SET value = x'00'"), 1);
  EXPECT_FALSE(TransferCache(directory_).FindValue({}));
}

TEST_F(TransferCacheTest, CorruptFileIsReplaced) {
  TransferCache(directory_).StoreValue({}, value_);
  std::ofstream(path_) << std::string(5000, 'x');
  TransferCache cache(directory_);
  EXPECT_FALSE(cache.FindValue({}));
  cache.StoreValue({}, value_);
  EXPECT_EQ(cache.FindValue({}), value_);
}

TEST_F(TransferCacheTest, UnusableDirectoryOnlyDisablesCaching) {
  std::ofstream(directory_) << "a regular file";
  TransferCache cache(directory_);
  EXPECT_EQ(cache.FindOrComputeValue({}, [this] { return value_; }).value(), value_);
  EXPECT_FALSE(cache.FindValue({}));
}

TEST_F(TransferCacheTest, ConcurrentMissesComputeOnce) {
  TransferCache cache(directory_);
  std::atomic<int> compute_count = 0;
  const auto compute = [&] {
    ++compute_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    return value_;
  };
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread =
        std::jthread([&] { EXPECT_EQ(cache.FindOrComputeValue({}, compute).value(), value_); });
  }
  threads.clear();
  EXPECT_EQ(compute_count, 1);
}

TEST_F(TransferCacheTest, WaitingThreadInheritsTheActivityOfTheComputingOne) {
  TransferCache cache(directory_);
  std::atomic<bool> has_observed = false;
  std::jthread waiter;
  const auto compute = [&] {
    waiter = std::jthread([&] {
      const ActivityObserver observer([&] { has_observed = true; });
      EXPECT_TRUE(cache.FindOrComputeValue({}, [&] { return value_; }));
    });
    for (int count = 0; count < 3000 && !has_observed; ++count) {
      ReportActivity();
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    EXPECT_TRUE(has_observed);
    return value_;
  };
  EXPECT_TRUE(cache.FindOrComputeValue({}, compute));
}

}  // namespace
}  // namespace vantage::transfer
