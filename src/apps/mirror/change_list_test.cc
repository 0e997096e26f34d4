#include "mirror/change_list.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace vantage::transfer {
namespace {

constexpr uint64_t kBaselineNs = 100;
constexpr uint64_t kScanTimeNs = 300;
constexpr FileStatus kDirectory{.type = FileType::kDirectory};
constexpr FileStatus kOldFile{.change_time = {0, 50}};
constexpr FileStatus kCreatedFile{.change_time = {0, 200}, .birth_time = {0, 200}};

TEST(ChangeListTest, PathInsideACopyGetsOnlyItsOwnChanges) {
  const ChangeList changes = {{"tools", 4}, {"2/a", 3}, {"latest", 2}, {"2/b", 1}};
  EXPECT_EQ(SelectChanges(changes, "latest", "2"), (ChangeList{{"a", 3}, {"", 2}}));
  EXPECT_EQ(SelectChanges(changes, "late", "late"), ChangeList());
}

TEST(ChangeDetectorTest, TooManyChangesNeverCoverAnUnwrittenFile) {
  for (const bool has_unwritten_file : {false, true}) {
    ChangeDetector detector(kBaselineNs);
    detector.BeginScan(kScanTimeNs);
    detector.AddEntry("", kDirectory);
    detector.AddEntry("assets", kDirectory);
    for (size_t index = 0; index < 2 * PathChange::kMaxCount; ++index) {
      detector.AddEntry(fmt::format("assets/{}", index), kCreatedFile);
    }
    detector.AddEntry("assets/hero", has_unwritten_file ? kOldFile : kCreatedFile);
    detector.AddEntry("latest", kOldFile);
    const ChangeList changes = detector.FinishScan();
    EXPECT_EQ(FindChangeTime(changes, "assets/127", ChangeScope::kAdditions), kScanTimeNs);
    EXPECT_EQ(FindChangeTime(changes, "assets/hero", ChangeScope::kEntries),
              has_unwritten_file ? 0 : kScanTimeNs);
    EXPECT_EQ(FindChangeTime(changes, "assets", ChangeScope::kTree), 0);
    EXPECT_EQ(FindChangeTime(changes, "latest", ChangeScope::kEntries), 0);
  }
}

TEST(ChangeDetectorTest, NewStatusCountsOnlyWithAnotherInodeOrMode) {
  ChangeDetector detector(kBaselineNs);
  for (const uint16_t number : {1, 2}) {
    detector.BeginScan(kBaselineNs);
    detector.AddEntry("", {.type = FileType::kDirectory, .change_time = {0, 200}});
    detector.AddEntry("chmod", {.mode = number, .change_time = {0, 200}});
    detector.AddEntry("chown", {.change_time = {0, 200}, .owner_id = number});
    detector.AddEntry("replaced",
                      {.type = FileType::kDirectory, .change_time = {0, 200}, .inode = number});
    const ChangeList expected = {{"chmod", kBaselineNs, ChangeScope::kEntries},
                                 {"replaced", kBaselineNs, ChangeScope::kEntries}};
    EXPECT_EQ(detector.FinishScan(), number == 1 ? ChangeList() : expected);
  }
}

}  // namespace
}  // namespace vantage::transfer
