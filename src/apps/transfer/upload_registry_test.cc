#include "transfer/upload_registry.h"

#include <gtest/gtest.h>

#include "file_system/activity.h"

namespace vantage::transfer {
namespace {

std::vector<UploadRegistry::Handle> TakeAllTurns(UploadRegistry& registry) {
  std::vector<UploadRegistry::Handle> turns(UploadRegistry::kMaxTurnCount);
  for (UploadRegistry::Handle& turn : turns) {
    turn = registry.WaitForTurn({});
  }
  return turns;
}

TEST(UploadRegistryTest, ErasesOnlyRunningUnrelatedUploads) {
  UploadRegistry registry;
  const auto related = registry.AddUpload("related", "a");
  const auto unrelated = registry.AddUpload("unrelated", "b");
  registry.AddUpload("ended", "b");
  std::vector<DirectoryEntry> children = {{"ended"}, {"related"}, {"unknown"}, {"unrelated"}};
  registry.EraseUnrelated(children, [](const std::string& name) { return name != "a"; });
  ASSERT_EQ(children.size(), 3);
  EXPECT_EQ(children.back().name, "unknown");
}

TEST(UploadRegistryTest, FurtherUploadWaitsOnlyInTheSameHome) {
  UploadRegistry registry(/*turn_timeout=*/1h);
  auto turns = TakeAllTurns(registry);
  registry.WaitForTurn({.inode = 1});
  bool has_waited = false;
  const ActivityObserver observer([&] {
    has_waited = true;
    turns.pop_back();
  });
  registry.WaitForTurn({});
  EXPECT_TRUE(has_waited);
}

TEST(UploadRegistryTest, StalledTurnsBlockNoOther) {
  UploadRegistry registry(/*turn_timeout=*/10ms);
  const auto stalled_turns = TakeAllTurns(registry);
  TakeAllTurns(registry);
}

}  // namespace
}  // namespace vantage::transfer
