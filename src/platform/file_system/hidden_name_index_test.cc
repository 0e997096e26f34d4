#include "file_system/linux/hidden_name_index.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "file_system/native_file_system.h"

namespace vantage::transfer {
namespace {

using Names = std::map<std::string, bool>;

class HiddenNameIndexTest : public testing::Test {
 protected:
  HiddenNameIndexTest() { std::filesystem::create_directory(root_); }
  ~HiddenNameIndexTest() override { std::filesystem::remove_all(root_); }

  static HiddenNameIndex::Listing ListDirectory(const std::filesystem::path& path) {
    return GetNativeFileSystem()
        .OpenRoot(path, path, Confinement::kNone)
        .and_then(&Directory::ListHiddenChildren);
  }
  static Names ToNames(const HiddenNameIndex::Listing& listing) {
    Names names;
    for (const auto& [name, is_directory] : listing.value()) {
      names[name] = is_directory;
    }
    return names;
  }
  Names QueryIndex(const std::string& path = "", const std::function<void()>& after_listing = {}) {
    const Descriptor descriptor(open((root_ / path).c_str(), O_RDONLY | O_CLOEXEC));
    return ToNames(index_.ListNames(descriptor.Get(), [&] {
      ++listing_count_;
      HiddenNameIndex::Listing listing = ListDirectory(root_ / path);
      if (after_listing) {
        after_listing();
      }
      return listing;
    }));
  }
  void CreateFile(const std::string& path) const { const std::ofstream file(root_ / path); }

  const std::filesystem::path root_ = fmt::format("{}names-{}", testing::TempDir(), getpid());
  HiddenNameIndex index_;
  std::atomic<int> listing_count_ = 0;
};

TEST_F(HiddenNameIndexTest, FollowsRandomChangesWithOneListing) {
  std::mt19937 random(1);
  const auto draw_name = [&] { return fmt::format("{}{}", random() % 2 ? "." : "", random() % 8); };
  for (int step = 0; step < 2000; ++step) {
    std::error_code error;
    const std::string name = draw_name();
    switch (random() % 4) {
      case 0:
        CreateFile(name);
        break;
      case 1:
        std::filesystem::create_directory(root_ / name, error);
        break;
      case 2:
        std::filesystem::remove(root_ / name, error);
        break;
      default:
        std::filesystem::rename(root_ / name, root_ / draw_name(), error);
    }
    ASSERT_EQ(QueryIndex(), ToNames(ListDirectory(root_))) << step;
  }
  EXPECT_EQ(listing_count_, 1);
}

TEST_F(HiddenNameIndexTest, ChangeDuringTheFirstListingOverridesIt) {
  CreateFile(".old");
  QueryIndex("", [this] {
    std::filesystem::rename(root_ / ".old", root_ / ".new");
    // It applies the events.
    QueryIndex("..");
  });
  EXPECT_EQ(QueryIndex(), (Names{{".new", false}}));
}

TEST_F(HiddenNameIndexTest, ListsAgainAfterLostEvents) {
  size_t max_event_count = 0;
  std::ifstream("/proc/sys/fs/inotify/max_queued_events") >> max_event_count;
  CreateFile("a");
  QueryIndex();
  for (size_t count = 0; count <= max_event_count; count += 4) {
    std::filesystem::rename(root_ / "a", root_ / "b");
    std::filesystem::rename(root_ / "b", root_ / "a");
  }
  CreateFile(".lost");
  EXPECT_EQ(QueryIndex(), (Names{{".lost", false}}));
}

TEST_F(HiddenNameIndexTest, EvictedAndRecreatedDirectoriesAreCurrent) {
  for (const char* name : {".first", ".second", ".third"}) {
    for (int index = 0; index < (name[1] == 'f' ? 2 : 100); ++index) {
      const std::string path = std::to_string(index);
      std::filesystem::remove_all(root_ / path);
      std::filesystem::create_directories(root_ / path / name);
      EXPECT_EQ(QueryIndex(path), (Names{{name, true}}));
    }
  }
}

TEST_F(HiddenNameIndexTest, EachThreadSeesItsOwnChanges) {
  std::vector<std::jthread> threads(8);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([this, index] {
      for (int step = 0; step < 300; ++step) {
        // They exceed the number of watches together.
        const std::string path = std::to_string(step % 2 == 0 ? 0 : step);
        const std::string name = fmt::format(".{}", index);
        std::filesystem::create_directories(root_ / path / name);
        ASSERT_TRUE(QueryIndex(path).contains(name));
        std::filesystem::remove(root_ / path / name);
        ASSERT_FALSE(QueryIndex(path).contains(name));
      }
    });
  }
}

}  // namespace
}  // namespace vantage::transfer
