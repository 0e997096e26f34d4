#include "transfer/mount_record.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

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

TEST_F(MountRecordTest, TruncatedRecordIsAnError) {
  for (size_t size = 0; size < kVersion1Record.size(); ++size) {
    EXPECT_FALSE(FindPaths(kVersion1Record.substr(0, size))) << size;
  }
}

}  // namespace
}  // namespace vantage::transfer
