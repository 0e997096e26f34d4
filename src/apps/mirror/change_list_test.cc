#include "mirror/change_list.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace vantage::transfer {
namespace {

constexpr uint64_t kBaselineNs = 100;
constexpr uint64_t kScanTimeNs = 300;
constexpr FileStatus kOldFile{.change_time = {0, 50}};
constexpr FileStatus kWrittenFile{.change_time = {0, 200}};

TEST(ChangeListTest, PathInsideACopyGetsOnlyItsOwnChanges) {
  const ChangeList changes = {{"tools", 4}, {"2/a", 3}, {"latest", 2}, {"2/b", 1}};
  EXPECT_EQ(SelectChanges(changes, "latest", "2"), (ChangeList{{"a", 3}, {"", 2}}));
  EXPECT_EQ(SelectChanges(changes, "late", "late"), ChangeList());
}

TEST(ChangeDetectorTest, TooManyChangesNeverCoverAnotherChildOfTheRoot) {
  for (const std::string_view prefix : {"", "3/data/"}) {
    ChangeDetector detector(kBaselineNs);
    detector.BeginScan(kScanTimeNs);
    detector.AddEntry("latest", kOldFile);
    for (size_t index = 0; index < 2 * PathChange::kMaxCount; ++index) {
      detector.AddEntry(fmt::format("{}{}", prefix, index), kWrittenFile);
    }
    const ChangeList changes = detector.FinishScan();
    EXPECT_EQ(changes.size(), prefix.empty() ? PathChange::kMaxCount : 1);
    EXPECT_EQ(FindChangeTime(changes, fmt::format("{}0", prefix)), kScanTimeNs);
    EXPECT_EQ(FindChangeTime(changes, "latest"), 0);
  }
}

TEST(ChangeDetectorTest, DirectoryChangesOnlyWithItsInodeAndAFileNotWithANewLink) {
  ChangeDetector detector(kBaselineNs);
  for (const uint64_t inode : {1, 2}) {
    detector.BeginScan(kBaselineNs);
    FileStatus status{.type = FileType::kDirectory, .change_time = {0, 200}};
    detector.AddEntry("kept", status);
    status.inode = inode;
    detector.AddEntry("replaced", status);
    detector.AddEntry("linked", {.change_time = {0, 200}, .link_count = 2});
    EXPECT_EQ(detector.FinishScan(),
              (inode == 1 ? ChangeList() : ChangeList{{"replaced", kBaselineNs}}));
  }
}

}  // namespace
}  // namespace vantage::transfer
