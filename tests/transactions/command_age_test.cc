// Delays that are too short for a test with real processes.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transactions/simulation.h"

namespace vantage::transfer {
namespace {

// Returns the final content of a file that one put writes between two steps of `interval`, and then
// a delayed put, which has started before or after the other.
std::string RunDelayedPut(Duration interval, bool is_started_first, Duration header_interval = 0s) {
  Simulation simulation(0, {}, AddDirectories({{"tree/a", "old"}}));
  FileSystem::Time& time = simulation.GetDisk().time;
  const FileSystem::Time first_time = time += 1s;
  time += interval;
  EXPECT_EQ(simulation.Run({"tree", AddDirectories({{"tree/a", "other"}})}).error, "");
  const FileSystem::Time second_time = time += interval;
  time += interval;
  Client& client = simulation.AddClient({"tree", AddDirectories({{"tree/a", "delayed"}})});
  client.start_time = is_started_first ? first_time : second_time;
  client.header_interval = header_interval;
  simulation.RunClient(client);
  EXPECT_EQ(client.operation.error.starts_with("conflict"), is_started_first);
  return simulation.DumpTree().at("tree/a");
}

TEST(CommandAgeTest, BrieflyDelayedPutReplacesOnlyAnEarlierOne) {
  for (const Duration interval : {5ms, 50ms, 300ms}) {
    EXPECT_EQ(RunDelayedPut(interval, /*is_started_first=*/true), "other");
    EXPECT_EQ(RunDelayedPut(interval, /*is_started_first=*/false), "delayed");
  }
}

TEST(CommandAgeTest, HeaderRevealsTheDelayOfTheRequestEvenAfterADay) {
  EXPECT_EQ(RunDelayedPut(50ms, /*is_started_first=*/true, 24h), "other");
  EXPECT_EQ(RunDelayedPut(50ms, /*is_started_first=*/false, 24h), "delayed");
}

}  // namespace
}  // namespace vantage::transfer
