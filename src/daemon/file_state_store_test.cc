#include "daemon/file_state_store.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace vantage {
namespace {

TEST(FileStateStoreTest, LatestValuesSurviveDestruction) {
  std::string directory = testing::TempDir() + "state-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  {
    FileStateStore store(directory);
    EXPECT_FALSE(store.Load("counter"));
    ASSERT_TRUE(store.Save("list", Bytes{1, 2}));
    for (uint8_t value = 0; value <= 100; ++value) {
      store.SaveInBackground("counter", Bytes{value});
    }
  }
  FileStateStore store(directory);
  EXPECT_EQ(store.Load("list"), (Bytes{1, 2}));
  EXPECT_EQ(store.Load("counter"), Bytes{100});
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace vantage
