// The expiry of retained data under reboots, wrong clocks and copies of the disk.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "transactions/simulation.h"
#include "transfer/history.h"
#include "transfer/transaction_directory.h"

namespace vantage::transfer {
namespace {

Result<> Sweep(Simulation& simulation, const Retention& retention = kShareRetention) {
  FileSystem& process = simulation.StartProcess();
  return SweepShare(process, *process.OpenRoot("", "", Confinement::kBeneath).value(), retention);
}

bool HasContent(const Simulation& simulation, const std::string& content) {
  return std::ranges::any_of(simulation.DumpTree(/*includes_reserved=*/true),
                             [&](const auto& entry) { return entry.second == content; });
}

void Reboot(Simulation& simulation, Duration downtime) {
  MemoryDisk& disk = simulation.GetDisk();
  disk.Sync(disk.root, SyncScope::kVolume);
  simulation.LosePower();
  disk.boot_time = disk.time += downtime;
}

// As `cp -r` to a new disk does, which can give a file the former inode number of another.
void CopyDisk(Simulation& simulation) {
  MemoryDisk& disk = simulation.GetDisk();
  std::vector<MemoryNode*> nodes;
  VisitNodes(disk.root, "", [&](const std::string&, MemoryNode& node) { nodes.push_back(&node); });
  for (size_t index = 1; index < nodes.size(); ++index) {
    std::swap(nodes[index]->data.status.inode, nodes[disk.random() % index]->data.status.inode);
  }
  for (MemoryNode* node : nodes) {
    node->data.status.modification_time = node->data.status.change_time = disk.GetNextTime();
    node->durable_data = node->data;
  }
}

TEST(RetentionTest, UptimeAddsUpAcrossBootsAndDowntimeDoesNotCount) {
  Simulation simulation(0, {}, AddDirectories({{"tree/a", "a0"}}));
  simulation.Run({"tree", AddDirectories({{"tree/a", "a1"}})});
  for (int day = 0; day < kRetention / 24h; ++day) {
    ASSERT_TRUE(HasContent(simulation, "a0")) << day;
    Reboot(simulation, 100 * kRetention);
    ASSERT_TRUE(Sweep(simulation));
    simulation.GetDisk().time += 24h;
    ASSERT_TRUE(Sweep(simulation));
  }
  // The tree, its file and the empty history.
  EXPECT_EQ(simulation.DumpTree(true).size(), 3);
}

TEST(RetentionTest, PartialDataOfADownloadExpiresAlthoughEachBootSeesItOnce) {
  Simulation simulation(0, {}, AddDirectories({{"tree/a", "a0"}}));
  FileSystem& process = simulation.StartProcess();
  ASSERT_TRUE(TransactionDirectory::Create(
      process, process.OpenRoot("", "", Confinement::kBeneath).value(),
      GenerateTransactionId(process, process.GetTime()), {.name = "file"}, /*is_disk_full=*/false));
  for (int day = 0; day < 7; ++day) {
    ASSERT_GT(simulation.DumpTree(true).size(), 2) << day;
    Reboot(simulation, 100 * kRetention);
    // Only one day of it counts, because the disk may have been in another machine.
    simulation.GetDisk().time += 48h;
    ASSERT_TRUE(Sweep(simulation));
  }
  EXPECT_EQ(simulation.DumpTree(true).size(), 2);
}

TEST(RetentionTest, CopyAfterCrashAtAnyCallRetainsExactlyTheOldFiles) {
  const Tree initial = AddDirectories({{"tree/a", "a0"}, {"tree/b", "b0"}, {"tree/c/d", "d0"}});
  const Request request{"tree",
                        AddDirectories({{"tree/a", "a1"}, {"tree/b/e", "e1"}, {"tree/c", "c1"}}),
                        /*deletes_extra_entries=*/true};
  int call_index = 0;
  for (;; call_index += kCallStride) {
    Simulation simulation(call_index, {}, initial);
    Client& client = simulation.AddClient(request);
    client.on_call = [&, call_count = 0](MemoryFileSystem& process, bool) mutable {
      if (call_count++ == call_index) {
        process.Crash();
      }
      return Result<>();
    };
    simulation.RunClient(client);
    if (!client.has_crashed) {
      break;
    }
    CopyDisk(simulation);
    simulation.GetDisk().time += 11s;
    ASSERT_EQ(simulation.Run(request).outcome, Outcome::kSucceeded) << simulation.DescribeHistory();
    Tree retained;
    const std::vector<Tree> history = simulation.ReadHistory().value();
    for (const Tree& tree : history) {
      ASSERT_THAT(tree, testing::IsSubsetOf(initial)) << simulation.DescribeHistory();
      retained.insert(tree.begin(), tree.end());
    }
    ASSERT_EQ(retained, initial) << simulation.DescribeHistory();
    CopyDisk(simulation);
    simulation.GetDisk().time += 2 * kRetention;
    ASSERT_TRUE(Sweep(simulation)) << simulation.DescribeHistory();
    ASSERT_FALSE(HasContent(simulation, "a0")) << simulation.DescribeHistory();
  }
  EXPECT_GT(call_index, 100);
}

// Returns the violation. Each version must exist until its retention has really passed, and must be
// gone once the sweeps have seen that much uptime.
std::string RunRandomEvents(uint64_t seed, PlantedFault planted_fault = PlantedFault::kNone) {
  Simulation simulation(seed, {}, AddDirectories({{"tree/a", "0"}}));
  MemoryDisk& disk = simulation.GetDisk();
  disk.planted_fault = planted_fault;
  // A share with the same root, and no retention.
  const Retention other_share{"other", 0s, [](const Directory&, const std::string&) {
                                return std::vector<EnclosingShare>{{"share", kRetention, true}};
                              }};
  std::vector<FileSystem::Time> displacement_times;
  const auto draw_days = [&](int count) {
    return Duration(24h) * count / 100 * int(disk.random() % 100);
  };
  for (int step = 0; step < 40; ++step) {
    const uint64_t event = disk.random() % 9;
    if (event < 2) {
      const Tree files = {{"tree/a", std::to_string(displacement_times.size() + 1)}};
      const FileSystem::Time start_time = disk.time;
      if (simulation.Run({"tree", AddDirectories(files), false, Precondition::kNone}).outcome ==
          Outcome::kSucceeded) {
        displacement_times.push_back(start_time);
      }
    } else if (event == 2) {
      disk.clock_offset = draw_days(60) - (30 * 24h);
    } else if (event == 3) {
      Reboot(simulation, draw_days(1));
    } else if (event == 4) {
      CopyDisk(simulation);
    } else if (event == 5) {
      disk.capacity = disk.capacity == UINT64_MAX ? disk.ComputeUsedSize() : UINT64_MAX;
    } else if (event == 6) {
      disk.time += draw_days(5);
    } else if (!Sweep(simulation, event == 7 ? kShareRetention : other_share)) {
      return "the sweep failed\n" + simulation.DescribeHistory();
    }
    for (size_t version = 0; version < displacement_times.size(); ++version) {
      if (disk.time - displacement_times[version] < kRetention &&
          !HasContent(simulation, std::to_string(version))) {
        return fmt::format("lost version={} step={} event={}", version, step, event);
      }
    }
  }
  disk.capacity = UINT64_MAX;
  const bool is_swept = Sweep(simulation).has_value();
  disk.time += kRetention;
  if (!is_swept || !Sweep(simulation)) {
    return "the last sweeps failed\n" + simulation.DescribeHistory();
  }
  for (size_t version = 0; version < displacement_times.size(); ++version) {
    if (HasContent(simulation, std::to_string(version))) {
      return fmt::format("version={} never expires\n{}", version, simulation.DescribeHistory());
    }
  }
  return "";
}

// VANTAGE_SEED_COUNT replaces the number of seeds.
TEST(RetentionTest, RandomEventsDeleteOnlyWhatHasExpired) {
  const char* count_text = std::getenv("VANTAGE_SEED_COUNT");
  const uint64_t seed_count = count_text != nullptr ? std::stoull(count_text) : 300 / kCallStride;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    ASSERT_EQ(RunRandomEvents(seed), "") << "seed=" << seed;
  }
}

TEST(RetentionTest, RandomEventsDetectExpiryByTheWallClock) {
  std::string violations;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    violations += RunRandomEvents(seed, PlantedFault::kUptimeFollowsClock);
  }
  EXPECT_THAT(violations, testing::HasSubstr("lost version"));
}

}  // namespace
}  // namespace vantage::transfer
