#include "daemon/file_state_store.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace vantage {
namespace {

class FileStateStoreTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  LoadOutcome LoadValue(StateStore& store, std::string_view name) {
    return store.Load(name, [this](ByteView value) {
      loaded_value = CopyBytes(value);
      return Result<>();
    });
  }

  std::string directory = testing::TempDir() + "state-XXXXXX";
  Bytes loaded_value;
};

TEST_F(FileStateStoreTest, LatestValuesSurviveDestruction) {
  {
    FileStateStore store(directory);
    EXPECT_EQ(LoadValue(store, "counter"), LoadOutcome::kAbsent);
    ASSERT_TRUE(store.Save("list", Bytes{1, 2}));
    for (uint8_t value = 0; value <= 100; ++value) {
      store.SaveInBackground("counter", Bytes{value});
    }
  }
  FileStateStore store(directory);
  EXPECT_EQ(LoadValue(store, "list"), LoadOutcome::kLoaded);
  EXPECT_EQ(loaded_value, (Bytes{1, 2}));
  EXPECT_EQ(LoadValue(store, "counter"), LoadOutcome::kLoaded);
  EXPECT_EQ(loaded_value, Bytes{100});
}

TEST_F(FileStateStoreTest, ValueThatDoesNotParseIsNeverOverwritten) {
  ASSERT_TRUE(FileStateStore(directory).Save("list", Bytes{1}));
  {
    FileStateStore store(directory);
    EXPECT_EQ(store.Load("list", MakeCorruptionError), LoadOutcome::kUnreadable);
    EXPECT_EQ(store.Save("list", Bytes{2}).error().message,
              directory + "/list.state is unreadable: truncated or corrupt: size=1");
    store.SaveInBackground("list", Bytes{3});
  }
  FileStateStore store(directory);
  EXPECT_EQ(LoadValue(store, "list"), LoadOutcome::kLoaded);
  EXPECT_EQ(loaded_value, Bytes{1});
}

bool WaitUntil(const std::function<bool()>& condition) {
  for (int poll_count = 0; poll_count < 6000 && !condition(); ++poll_count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return condition();
}

TEST_F(FileStateStoreTest, FailedSaveIsConfirmedByTheOneThatReplacesIt) {
  FileStateStore store(directory);
  std::filesystem::remove(directory);
  const SaveReceipt receipt = store.SaveInBackground("counter", Bytes{1});
  ASSERT_TRUE(WaitUntil([&] { return store.FindSaveError().has_value(); }));
  std::filesystem::create_directory(directory);
  store.SaveInBackground("counter", Bytes{2});
  EXPECT_TRUE(WaitUntil([&] { return receipt->load(); }));
}

TEST_F(FileStateStoreTest, FailedBackgroundSaveIsReportedAndRepeated) {
  FileStateStore store(directory);
  std::filesystem::remove(directory);
  const SaveReceipt receipt = store.SaveInBackground("counter", Bytes{2});
  ASSERT_TRUE(WaitUntil([&] { return store.FindSaveError().has_value(); }));
  std::filesystem::create_directory(directory);
  ASSERT_TRUE(WaitUntil([&] { return receipt->load(); }));
  EXPECT_FALSE(store.FindSaveError());
  EXPECT_EQ(LoadValue(store, "counter"), LoadOutcome::kLoaded);
  EXPECT_EQ(loaded_value, Bytes{2});
}

TEST_F(FileStateStoreTest, FileThatCannotBeOpenedIsNotAbsent) {
  const std::string path = directory + "/list.state";
  std::filesystem::create_symlink("unmounted/list.state", path);
  FileStateStore store(directory);
  EXPECT_EQ(LoadValue(store, "list"), LoadOutcome::kUnreadable);
  EXPECT_FALSE(store.Save("list", Bytes{2}));
  EXPECT_TRUE(std::filesystem::is_symlink(path));
}

}  // namespace
}  // namespace vantage
