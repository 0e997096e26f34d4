// Behaviour that depends on the kind of file system, on other programs, or on time and space.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transactions/simulation.h"
#include "transfer/history.h"

namespace vantage::transfer {
namespace {

using testing::_;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::Pair;

constexpr VolumeOptions kCaseInsensitiveVolume{
    .traits{.is_remote = true}, .ignores_case = true, .supports_exchange = false};

Request MakePut(const Tree& files, bool deletes_extra_entries = false) {
  return {"tree", AddDirectories(files), deletes_extra_entries};
}

Result<> Sweep(Simulation& simulation) {
  FileSystem& process = simulation.StartProcess();
  return SweepShare(process, *process.OpenRoot("", "", Confinement::kBeneath).value(),
                    kShareRetention);
}

// Runs `request`, and calls `inject` before its call `call_index`. Returns null if it has fewer.
const Client* RunWithInjection(Simulation& simulation, const Request& request, int call_index,
                               const std::function<void(MemoryFileSystem& process)>& inject) {
  Client& client = simulation.AddClient(request);
  int call_count = 0;
  client.on_call = [&](MemoryFileSystem& process, bool /*is_write*/) {
    if (call_count++ == call_index) {
      inject(process);
    }
    return Result<>();
  };
  simulation.RunClient(client);
  client.on_call = nullptr;
  return call_count > call_index ? &client : nullptr;
}

TEST(TransactionTest, RenamesInCaseAndKeepsExtraEntries) {
  Simulation simulation(0, kCaseInsensitiveVolume,
                        AddDirectories({{"tree/Data/Level", "0"}, {"tree/Data/save", "s"}}));
  EXPECT_EQ(simulation.Run(MakePut({{"tree/data/level", "1"}})).outcome, Outcome::kSucceeded);
  EXPECT_EQ(simulation.DumpTree(),
            AddDirectories({{"tree/data/level", "1"}, {"tree/data/save", "s"}}));
}

TEST(TransactionTest, CrashDuringRenameInCaseLosesNothing) {
  Request request = MakePut({{"tree/data/level", "1"}});
  request.is_download = true;
  int call_index = 0;
  for (;; call_index += kCallStride) {
    Simulation simulation(0, kCaseInsensitiveVolume,
                          AddDirectories({{"tree/Data/Level", "0"}, {"tree/Data/save", "s"}}));
    if (RunWithInjection(simulation, request, call_index, &MemoryFileSystem::Crash) == nullptr) {
      break;
    }
    // A repetition that restores the directory has observed the destination without it.
    if (simulation.Run(request).error.starts_with("conflict")) {
      simulation.Run(request);
    }
    ASSERT_EQ(simulation.Run({.path = "tree"}).read_result,
              AddDirectories({{"tree/data/level", "1"}, {"tree/data/save", "s"}}))
        << simulation.DescribeHistory();
  }
  EXPECT_GT(call_index, 100);
}

TEST(TransactionTest, CollidingNamesChangeNothing) {
  const Tree initial = AddDirectories({{"tree/a", "0"}, {"tree/old", "0"}});
  for (const Tree& files :
       {Tree{{"tree/NEW", "1"}, {"tree/new", "2"}}, Tree{{"tree/OLD", "1"}, {"tree/old", "2"}},
        Tree{{"tree/sub/NEW", "1"}, {"tree/sub/new", "2"}}}) {
    Simulation simulation(0, kCaseInsensitiveVolume, initial);
    Request request = MakePut(files);
    request.source["tree/a"] = "1";
    EXPECT_THAT(simulation.Run(request).error, HasSubstr("are one name"));
    EXPECT_EQ(simulation.Run({.path = "tree"}).read_result, initial);
  }
}

// The edit comes after the observation, so neither a download nor the expiry may delete it.
TEST(TransactionTest, EditBeforeAnyCallSurvives) {
  for (const auto& [volume, is_download] : {std::pair(VolumeOptions(), false),
                                            {VolumeOptions(), true},
                                            {kCaseInsensitiveVolume, true}}) {
    for (const std::string path : {"tree/a", "tree/new", "tree/old/added"}) {
      Request request = MakePut({{"tree/a", "a1"}, {"tree/new", "n1"}}, true);
      request.is_download = is_download;
      int conflict_count = 0;
      for (int call_index = 0;; call_index += kCallStride) {
        Simulation simulation(0, volume, AddDirectories({{"tree/a", "a0"}, {"tree/old/b", "b0"}}));
        bool is_unobserved = false;
        const Client* client = RunWithInjection(simulation, request, call_index, [&](auto&) {
          is_unobserved =
              simulation.HasObserved() && WriteExternally(simulation.StartProcess(), path, "ed");
        });
        if (client == nullptr) {
          break;
        }
        conflict_count += client->operation.error.starts_with("conflict") ? 1 : 0;
        ASSERT_TRUE(!is_unobserved || simulation.DumpTree()[path] == "ed")
            << simulation.DescribeHistory();
      }
      EXPECT_GT(conflict_count * kCallStride, 50);
    }
  }
}

// The edit is displaced, and the crash comes before the commit can restore it.
TEST(TransactionTest, UnobservedEntryOutlastsRetentionAndDiskPressure) {
  Simulation simulation(0, {}, AddDirectories({{"tree/a", "a0"}, {"tree/b", "b0"}}));
  Client& client = simulation.AddClient(MakePut({{"tree/a", "a1"}, {"tree/b", "b1"}}));
  client.on_call = [&](MemoryFileSystem& process, bool /*is_write*/) {
    Tree tree = simulation.DumpTree();
    if (tree["tree/b"] == "b1") {
      process.Crash();
    }
    return tree["tree/a"] == "a1" && tree["tree/b"] == "b0"
               ? WriteExternally(simulation.StartProcess(), "tree/b", "ed")
               : Result<>();
  };
  simulation.RunClient(client);
  ASSERT_TRUE(client.has_crashed);
  ASSERT_EQ(simulation.Run(MakePut({{"tree/a", "a2"}, {"tree/b", "b2"}})).outcome,
            Outcome::kSucceeded);
  simulation.GetDisk().capacity = simulation.GetDisk().ComputeUsedSize();
  simulation.Run(MakePut({{"tree/c", "c3"}}));
  simulation.GetDisk().time += 100 * kRetention;
  EXPECT_THAT(Sweep(simulation).error().message, HasSubstr(client.transaction_id));
  EXPECT_THAT(simulation.DumpTree(true), Contains(Pair(_, "ed")));
  EXPECT_THAT(simulation.DumpTree(true), Not(Contains(Pair(_, "a0"))));
}

TEST(TransactionTest, RetainedDataExpires) {
  Simulation simulation(0, {}, AddDirectories({{"tree/a", "a0"}}));
  simulation.Run(MakePut({{"tree/a", "a1"}}));
  simulation.GetDisk().time += kRetention - 1min;
  ASSERT_TRUE(Sweep(simulation));
  EXPECT_THAT(simulation.ReadHistory().value(), ElementsAre(Contains(Pair("tree/a", "a0"))));
  simulation.GetDisk().time += 2min;
  EXPECT_THAT(simulation.ReadHistory().value(), IsEmpty());
  ASSERT_TRUE(Sweep(simulation));
  // The tree, its file and the empty history.
  EXPECT_EQ(simulation.DumpTree(true).size(), 3);
}

TEST(TransactionTest, FullDiskFailsUploadUntilRetainedDataHasExpired) {
  constexpr size_t kSize = 100'000;
  Simulation simulation(0, {}, AddDirectories({{"tree/a", std::string(kSize, '0')}}));
  const auto put = [&](char version) {
    return simulation.Run(MakePut({{"tree/a", std::string(kSize, version)}})).outcome;
  };
  put('1');
  simulation.GetDisk().time += 1h;
  put('2');
  simulation.GetDisk().capacity = simulation.GetDisk().ComputeUsedSize() + kSize / 2;
  EXPECT_EQ(put('3'), Outcome::kFailed);
  EXPECT_EQ(simulation.ReadHistory().value().size(), 2);
  simulation.GetDisk().time += kRetention - 1min;
  EXPECT_EQ(put('3'), Outcome::kSucceeded);
  EXPECT_THAT(simulation.ReadHistory().value(),
              ElementsAre(Contains(Pair("tree/a", std::string(kSize, '2'))),
                          Contains(Pair("tree/a", std::string(kSize, '1')))));
}

TEST(TransactionTest, RepetitionAfterCrashReusesDataAndLeavesNothingInTree) {
  for (const bool is_download : {false, true}) {
    Request request =
        MakePut({{"tree/a", "a1"}, {"tree/readonly/b", "b1"}, {"tree/new/c", "c1"}}, true);
    request.is_download = is_download;
    for (int call_index = 0;; call_index += kCallStride) {
      Simulation simulation(0, {}, AddDirectories({{"tree/a", "a0"}, {"tree/readonly/b", "b0"}}));
      const Client* first =
          RunWithInjection(simulation, request, call_index, &MemoryFileSystem::Crash);
      if (first == nullptr) {
        break;
      }
      Client& second = simulation.AddClient(request);
      simulation.RunClient(second);
      ASSERT_EQ(GetSubtree(simulation.DumpTree(true), "tree"), request.source)
          << simulation.DescribeHistory();
      ASSERT_EQ(first->transferred_size + second.transferred_size, 6) << call_index;
      ASSERT_EQ(simulation.GetDisk().root->children["tree"]->children["readonly"]->data.status.mode,
                0555);
    }
  }
}

}  // namespace
}  // namespace vantage::transfer
