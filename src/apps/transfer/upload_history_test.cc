#include "transfer/upload_history.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "io/system.h"

namespace vantage::transfer {
namespace {

class UploadHistoryTest : public testing::Test {
 protected:
  ~UploadHistoryTest() override { std::filesystem::remove_all(directory_); }

  UploadHistory LoadHistory() {
    UploadHistory history(directory_ / "history", directory_ / "generation");
    history.LoadRecords();
    history.AdvanceGeneration();
    return history;
  }

  const std::filesystem::path directory_ =
      fmt::format("{}upload-history-{}", testing::TempDir(), getpid());
};

TEST_F(UploadHistoryTest, RecordCoversItsAncestorsAndDescendantsAfterARestart) {
  UploadHistory history = LoadHistory();
  const Instant start_time = ReadMonotonicClock();
  history.AddRecord("/share/game/", start_time);
  history.AddRecord("/share/game/", start_time - 1s);
  for (const UploadHistory& copy : {history, LoadHistory()}) {
    for (const char* path : {"/", "/share/", "/share/game/", "/share/game/data/asset/"}) {
      EXPECT_EQ(copy.GetLatestStartTime(path), start_time) << path;
    }
    for (const char* path : {"/other/", "/share/gam/", "/share/game-2/"}) {
      EXPECT_LT(copy.GetLatestStartTime(path), start_time) << path;
    }
  }
}

TEST_F(UploadHistoryTest, EvictedRecordsStillCount) {
  UploadHistory history = LoadHistory();
  const auto make_path = [](int index) { return fmt::format("/{:04000}/", index); };
  std::vector<Instant> start_times;
  for (int index = 0; index < 2500; ++index) {
    history.AddRecord(make_path(index), start_times.emplace_back(ReadMonotonicClock()));
  }
  EXPECT_LT(std::filesystem::file_size(directory_ / "history"), size_t{8} << 20);
  for (const UploadHistory& copy : {history, LoadHistory()}) {
    EXPECT_GE(copy.GetLatestStartTime(make_path(0)), start_times[0]);
    EXPECT_EQ(copy.GetLatestStartTime(make_path(2000)), start_times[2000]);
  }
}

}  // namespace
}  // namespace vantage::transfer
