#include "transfer/mount_record.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "file_system/native_file_system.h"

namespace vantage::transfer {
namespace {

using std::string_view_literals::operator""sv;

// Release 0.3.0 wrote this for the share /mnt/builds, with disks at /mnt and /mnt/builds.
constexpr std::string_view kVersion1Record =
    "\x01\xcc\xd1\x7e\x66\x9a\x47\xfb\xc4\x0b/mnt/builds\x04/mnt\x0b/mnt/builds"sv;

class MountRecordTest : public testing::Test {
 protected:
  ~MountRecordTest() override { std::filesystem::remove(path_); }

  Result<std::vector<std::string>> FindPaths(std::string_view content) const {
    std::ofstream(path_, std::ios::binary) << content;
    return FindUnmountedPaths(path_, "/mnt/builds", "/mnt/builds",
                              [](const std::string&) { return false; });
  }

  const std::filesystem::path path_ = fmt::format("{}mounts-{}", testing::TempDir(), getpid());
};

TEST_F(MountRecordTest, RecordOfRelease030StillNamesItsDisks) {
  EXPECT_EQ(std::ranges::count(FindPaths(kVersion1Record).value(), "/mnt/builds"), 1);
}

TEST_F(MountRecordTest, DisksOfAnotherKeyApplyOnlyWhenThatReturns) {
  ASSERT_TRUE(FindPaths(kVersion1Record));
  const auto count_paths = [this](const std::string& key) {
    const auto paths =
        FindUnmountedPaths(path_, key, key, [](const std::string&) { return false; });
    return std::ranges::count(paths.value(), "/mnt/builds");
  };
  EXPECT_EQ(count_paths("/mnt/builds/moved"), 0);
  EXPECT_EQ(count_paths("/mnt/other"), 0);
  EXPECT_EQ(count_paths("/mnt/builds"), 1);
}

TEST_F(MountRecordTest, RenamedRootRemovesNoMountPoint) {
  const std::string share = path_.string() + "-share";
  const std::string moved_share = path_.string() + "-moved";
  std::filesystem::create_directories(moved_share + "/disk");
  const auto root = GetNativeFileSystem().OpenRoot(moved_share, "", Confinement::kBeneath).value();
  std::ofstream(path_, std::ios::binary)
      << AsText(MountRecord{share, {{share + "/disk", {}}}}.Encode());
  const auto comparison = CompareMounts(
      path_, share, share, [](const std::string&) { return false; }, RecordAccess::kUpdate,
      root.get());
  std::filesystem::remove_all(moved_share);
  EXPECT_EQ(comparison.value().unmounted_paths, std::vector{share + "/disk"});
}

TEST_F(MountRecordTest, TruncatedRecordIsAnError) {
  for (size_t size = 0; size < kVersion1Record.size(); ++size) {
    EXPECT_FALSE(FindPaths(kVersion1Record.substr(0, size))) << size;
  }
}

TEST_F(MountRecordTest, UpdateKeepsTheDiskThatAnotherThreadHasRecorded) {
  const std::string share = std::filesystem::canonical(testing::TempDir()).string();
  const std::string removed_mount_point = path_.string() + "-removed";
  const auto write_record = [&](const MountPoints& mount_points) {
    std::ofstream(path_, std::ios::binary) << AsText(MountRecord{share, mount_points}.Encode());
  };
  write_record({{removed_mount_point, {}}});
  bool has_written = false;
  // This runs between the reading and the writing of the record.
  const auto record_disk = [&](const std::string&) {
    if (!std::exchange(has_written, true)) {
      write_record({{removed_mount_point, {}}, {path_, {}}});
    }
    return false;
  };
  ASSERT_TRUE(FindUnmountedPaths(path_, share, share, record_disk));
  EXPECT_EQ(std::ranges::count(FindUnmountedPaths(path_, share, share, record_disk).value(),
                               path_.string()),
            1);
}

}  // namespace
}  // namespace vantage::transfer
