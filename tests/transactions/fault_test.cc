// Overlapping transactions with a fault at every call, and in random schedules.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "transactions/simulation.h"
#include "transfer/file_operations.h"
#include "transfer/transaction_directory.h"

namespace vantage::transfer {
namespace {

constexpr VolumeOptions kNativeVolume;
// Like exFAT through FUSE.
constexpr VolumeOptions kFuseVolume{
    .traits{.is_remote = true}, .ignores_case = true, .supports_exchange = false};

Request MakePut(const std::string& path, const Tree& files, bool deletes_extra_entries = false,
                Precondition precondition = Precondition::kUnchanged) {
  return {path, AddDirectories(files, path), deletes_extra_entries, precondition};
}

Request MakeDownload(Request request) {
  request.is_download = true;
  return request;
}

Request RequireVersion(Request request, const Tree& tree) {
  request.precondition = Precondition::kVersion;
  request.expected = GetSubtree(tree, request.path);
  return request;
}

// The fault hits `first`, and `second` runs while `first` is suspended or before it resumes.
struct Scenario {
  std::string name;
  Tree initial;
  Request first;
  Request second;
};

std::vector<Scenario> ListScenarios() {
  const Tree initial = AddDirectories({{"tree/a", "a0"}, {"tree/sub/b", "b0"}});
  const Request update = MakePut("tree", {{"tree/a", "a1"}, {"tree/sub/b", "b1"}});
  const Tree mixed = AddDirectories(
      {{"tree/a", "a0"}, {"tree/link", "->a"}, {"tree/old/c", "c0"}, {"tree/readonly/b", "b0"}});
  return {
      {"SameTree", initial, update, MakePut("tree", {{"tree/a", "a2"}, {"tree/sub/b", "b2"}})},
      {"RestoredContent", initial, update, {"tree", initial}},
      {"WriteSkew", initial, MakePut("tree", {{"tree/a", "a1"}, {"tree/sub/b", "b0"}}),
       MakePut("tree", {{"tree/a", "a0"}, {"tree/sub/b", "b2"}})},
      {"LoneFile", initial, MakePut("tree/a", {{"tree/a", "a1"}}, false, Precondition::kNone),
       MakePut("tree/a", {{"tree/a", "a0"}})},
      {"NewTree", initial,
       MakePut("tree/new", {{"tree/new/c", "c1"}}, false, Precondition::kAbsent),
       MakePut("tree/new", {{"tree/new/c", "c2"}}, false, Precondition::kAbsent)},
      {"EmptyTree",
       initial,
       {"tree/new", {{"tree/new", kDirectoryContent}}, false, Precondition::kAbsent},
       MakePut("tree/new", {{"tree/new/c", "c2"}, {"tree/new/d", "d2"}}, false,
               Precondition::kAbsent)},
      {"FailedNewTree",
       initial,
       {.path = "tree/new",
        .source = AddDirectories({{"tree/new/c", "c1"}}, "tree/new"),
        .has_unreadable_source = true},
       MakePut("tree/new", {{"tree/new/d", "d2"}}, false, Precondition::kAbsent)},
      {"NewTreeInUpdate", initial,
       MakePut("tree/new", {{"tree/new/c", "c1"}, {"tree/new/d", "d1"}}),
       MakePut("tree", {{"tree/a", "a2"}, {"tree/new/c", "c2"}})},
      {"Version", initial, RequireVersion(update, initial),
       MakePut("tree/sub/c", {{"tree/sub/c", "c2"}})},
      {"DeletedDirectory", mixed,
       MakePut("tree", {{"tree/a/d", "d1"}, {"tree/link", "->b"}, {"tree/readonly/b", "b1"}}, true),
       MakePut("tree/old/c", {{"tree/old/c", "c2"}})},
      {"DeletedHome", initial, MakePut("tree/sub", {{"tree/sub/b", "b1"}, {"tree/sub/c", "c1"}}),
       MakePut("tree", {{"tree/a", "a2"}}, true)},
      {"NestedMount", AddDirectories({{"tree/a", "a0"}, {"tree/mount/b", "b0"}}),
       MakePut("tree", {{"tree/a", "a1"}, {"tree/mount/b", "b1"}}),
       MakePut("tree/mount", {{"tree/mount/b", "b2"}})},
      {"Download", initial,
       MakeDownload(MakePut("tree", {{"tree/a", "a1"}, {"tree/c", "c1"}}, true)),
       MakeDownload(MakePut("tree", {{"tree/a", "a2"}, {"tree/sub/b", "b2"}}))},
  };
}

enum class Fault : uint8_t { kCrash, kPowerLoss, kIoError, kFullDisk, kSuspension };
constexpr std::array kFaultNames = {"Crash", "PowerLoss", "IoError", "FullDisk", "Suspension"};

struct RunOptions {
  VolumeOptions volume;
  Fault fault = Fault::kCrash;
  PlantedFault planted_fault = PlantedFault::kNone;
  int call_stride = kCallStride;
};

// Returns the violation, or nothing if `first` ends before the call `call_index`.
std::optional<std::string> RunWithFault(const Scenario& scenario, const RunOptions& options,
                                        int call_index, bool runs_second) {
  Simulation simulation(call_index, options.volume, scenario.initial);
  simulation.GetDisk().planted_fault = options.planted_fault;
  const auto run_second = [&] {
    simulation.Run({.path = "tree"});
    simulation.Run(runs_second ? scenario.second : Request{.path = scenario.first.path});
    simulation.Run({.path = "tree"});
  };
  Client& first = simulation.AddClient(scenario.first);
  int call_count = 0;
  first.on_call = [&](MemoryFileSystem& process, bool is_write) -> Result<> {
    // The other faults have the same effect before a read as before the next write.
    const bool counts =
        is_write || options.fault == Fault::kIoError || options.fault == Fault::kSuspension;
    if (!counts || call_count++ != call_index) {
      return {};
    }
    if (options.fault == Fault::kSuspension) {
      simulation.GetDisk().time += 11s;
      // Activity in this thread would count as progress of `first`.
      std::thread(run_second).join();
    } else if (options.fault == Fault::kPowerLoss) {
      simulation.LosePower();
    } else if (options.fault == Fault::kCrash) {
      process.Crash();
    } else if (options.fault == Fault::kFullDisk) {
      simulation.GetDisk().capacity = simulation.GetDisk().ComputeUsedSize();
    } else {
      return MakeError(ErrorCode::kIo, "injected error");
    }
    return {};
  };
  simulation.RunClient(first);
  if (call_count <= call_index) {
    return std::nullopt;
  }
  simulation.GetDisk().capacity = UINT64_MAX;
  if (options.fault != Fault::kSuspension) {
    simulation.GetDisk().time += 11s;
    run_second();
  }
  if (first.has_crashed && !scenario.first.is_download) {
    simulation.RunClient(first);
  }
  // Without a competitor, only an error may make it fail. A conditional one may not know its
  // result.
  const bool is_conditional = scenario.first.precondition == Precondition::kAbsent ||
                              scenario.first.precondition == Precondition::kVersion;
  if (!runs_second && !scenario.first.is_download && !scenario.first.has_unreadable_source &&
      first.operation.outcome != Outcome::kSucceeded &&
      !(is_conditional &&
        GetSubtree(simulation.DumpTree(), scenario.first.path) == scenario.first.source)) {
    return "not resumed\n" + simulation.DescribeHistory();
  }
  // A download does not retain what it has observed.
  const std::string violation = simulation.CheckGuarantees(!scenario.first.is_download);
  return violation.empty() ? simulation.CheckRepair({"tree",
                                                     scenario.initial,
                                                     true,
                                                     Precondition::kUnchanged,
                                                     {},
                                                     scenario.first.is_download})
                           : violation;
}

// Returns the first violation.
std::string RunWithEveryFault(const Scenario& scenario, const RunOptions& options, int& run_count) {
  for (const bool runs_second : {true, false}) {
    // Alone, a suspension or an error adds nothing to the runs with a competitor.
    if (!runs_second && options.fault > Fault::kPowerLoss) {
      break;
    }
    for (int index = 0; const auto violation = RunWithFault(scenario, options, index, runs_second);
         index += options.call_stride, ++run_count) {
      if (!violation->empty()) {
        return fmt::format("call_index={} runs_second={}: {}", index, runs_second, *violation);
      }
    }
  }
  return "";
}

// Makes `call_count` consecutive calls fail as for a lack of descriptors, from `call_index` on.
// Returns false if the put has ended before that.
bool RunWithShortage(int call_index, int call_count, bool has_predecessor) {
  const Tree initial = AddDirectories({{"tree/a", "a0"}, {"tree/sub/b", "b0"}});
  const Request request = MakePut("tree", {{"tree/a", "a1"}, {"tree/sub/b", "b1"}});
  Simulation simulation(call_index, kNativeVolume, initial);
  std::unique_ptr<Transaction> predecessor;
  if (has_predecessor) {
    predecessor =
        Transaction::Begin(MakeOptions(request, simulation.StartProcess()).value()).value();
    EXPECT_TRUE(predecessor->Register(0755, [](const std::string&) { return Result<>(); }));
    simulation.GetDisk().time += 1s;
  }
  Client& client = simulation.AddClient(request);
  int index = 0;
  int sleep_count = 0;
  client.on_sleep = [&](Duration) {
    if (++sleep_count == 2) {
      predecessor.reset();
    }
  };
  client.on_call = [&](MemoryFileSystem&, bool /*is_write*/) -> Result<> {
    const int offset = index++ - call_index;
    return offset >= 0 && offset < call_count
               ? MakeError(ErrorCode::kOverloaded, "injected shortage")
               : Result<>();
  };
  simulation.RunClient(client);
  client.on_call = nullptr;
  EXPECT_EQ(client.operation.outcome, Outcome::kSucceeded)
      << "call_index=" << call_index << " " << client.operation.error;
  EXPECT_EQ(simulation.CheckGuarantees(), "") << "call_index=" << call_index;
  return index > call_index;
}

TEST(ShortageTest, PutSucceedsAfterAShortageAtEveryCall) {
  for (const bool has_predecessor : {false, true}) {
    for (const int call_count : {1, 8}) {
      SCOPED_TRACE(fmt::format("has_predecessor={} call_count={}", has_predecessor, call_count));
      for (int index = 0; RunWithShortage(index, call_count, has_predecessor);) {
        index += kCallStride;
      }
    }
  }
}

// The first shortage starts a revert, and the second interrupts it.
TEST(ShortageTest, ReplacedFileIsPresentBetweenTheAttempts) {
  for (int distance = 2; distance <= 4; ++distance) {
    for (int call_index = 0, index = 1; index > call_index; call_index += kCallStride) {
      Simulation simulation(call_index, kNativeVolume,
                            AddDirectories({{"tree/a", "a0"}, {"tree/b", "b0"}}));
      Client& client = simulation.AddClient(MakePut("tree", {{"tree/a", "a1"}, {"tree/b", "b1"}}));
      index = 0;
      client.on_call = [&](MemoryFileSystem&, bool is_write) -> Result<> {
        const int offset = is_write ? -1 : index++ - call_index;
        return offset == 0 || offset == distance
                   ? MakeError(ErrorCode::kOverloaded, "injected shortage")
                   : Result<>();
      };
      client.on_sleep = [&](Duration) {
        const Tree tree = simulation.DumpTree();
        EXPECT_TRUE(tree.contains("tree/a") && tree.contains("tree/b"))
            << "call_index=" << call_index;
      };
      simulation.RunClient(client);
    }
  }
}

using Parameters = std::tuple<size_t, size_t, bool>;
class EveryCallTest : public testing::TestWithParam<Parameters> {};

TEST_P(EveryCallTest, KeepsGuarantees) {
  const auto [scenario_index, fault_index, is_native] = GetParam();
  int run_count = 0;
  const std::string violation = RunWithEveryFault(
      ListScenarios()[scenario_index],
      {is_native ? kNativeVolume : kFuseVolume, static_cast<Fault>(fault_index)}, run_count);
  EXPECT_TRUE(violation.empty()) << violation;
  EXPECT_GT(run_count * kCallStride, violation.empty() ? 30 : -1);
  RecordProperty("run_count", run_count);
}

INSTANTIATE_TEST_SUITE_P(Transactions, EveryCallTest,
                         testing::Combine(testing::Range<size_t>(0, ListScenarios().size()),
                                          testing::Range<size_t>(0, kFaultNames.size()),
                                          testing::Bool()),
                         [](const testing::TestParamInfo<Parameters>& test) {
                           return ListScenarios()[std::get<0>(test.param)].name +
                                  kFaultNames[std::get<1>(test.param)] +
                                  (std::get<2>(test.param) ? "Native" : "Fuse");
                         });

// Each file has its initial content, one that two requests share, or one of its own.
Request DrawRequest(RandomSource& random, const Tree& initial, size_t index) {
  constexpr std::array kRootPaths = {"tree",     "tree",   "tree",      "tree/sub",
                                     "tree/new", "tree/a", "tree/sub/b"};
  const std::string root_path = kRootPaths[random() % kRootPaths.size()];
  Tree files;
  for (const std::string path : {"tree/a", "tree/d", "tree/sub/b", "tree/sub/e", "tree/new/c"}) {
    const std::array<size_t, 4> versions = {0, 9, index + 1, index + 1};
    if (GetRelativePath(path, root_path) && (files.empty() || random() % 3 != 0)) {
      files[path] = fmt::format("{}{}", path.back(), versions[random() % versions.size()]);
    }
  }
  Request request = MakePut(root_path, files, /*deletes_extra_entries=*/root_path != "tree/a" &&
                                                  root_path != "tree/sub/b" && random() % 3 == 0);
  const uint64_t draw = random() % 6;
  if (draw == 0) {
    return initial.contains(root_path) ? RequireVersion(request, initial)
                                       : MakePut(root_path, files, false, Precondition::kAbsent);
  }
  request.precondition = draw < 3 ? Precondition::kNone : Precondition::kUnchanged;
  return request;
}

std::string RunRandomSchedule(uint64_t seed, PlantedFault planted_fault = PlantedFault::kNone) {
  const Tree initial = AddDirectories({{"tree/a", "a0"}, {"tree/sub/b", "b0"}});
  Simulation simulation(seed, seed % 3 == 0 ? kFuseVolume : kNativeVolume, initial);
  simulation.GetDisk().planted_fault = planted_fault;
  RandomSource& random = simulation.GetDisk().random;
  std::vector<Client*> clients;
  for (size_t index = 0; index < 3; ++index) {
    Client& client = simulation.AddClient(DrawRequest(random, initial, index));
    client.on_call = [&, has_faults = seed % 2 == 0](MemoryFileSystem& process,
                                                     bool is_write) -> Result<> {
      const uint64_t draw = has_faults && is_write ? random() % 800 : UINT64_MAX;
      if (draw == 0) {
        simulation.LosePower();
      } else if (draw < 4) {
        process.Crash();
      }
      return draw >= 4 && draw < 7 ? MakeError(ErrorCode::kIo, "injected error") : Result<>();
    };
    clients.push_back(&client);
    clients.push_back(&simulation.AddClient({.path = index == 0 ? "tree/sub" : "tree"}));
  }
  simulation.RunConcurrently(clients);
  std::erase_if(clients, [](const Client* client) { return !client->has_crashed; });
  simulation.RunConcurrently(clients);
  const std::string violation = simulation.CheckGuarantees();
  return violation.empty() ? simulation.CheckRepair({"tree", initial, true}) : violation;
}

class RandomScheduleTest : public testing::TestWithParam<uint64_t> {};

// VANTAGE_SEED_COUNT replaces the number of seeds in each of the four tests.
TEST_P(RandomScheduleTest, KeepsGuarantees) {
  const char* count_text = std::getenv("VANTAGE_SEED_COUNT");
  const uint64_t seed_count = count_text != nullptr ? std::stoull(count_text) : 100 / kCallStride;
  for (uint64_t index = 0; index < seed_count; ++index) {
    const uint64_t seed = (GetParam() << 32) + index;
    const std::string violation = RunRandomSchedule(seed);
    ASSERT_TRUE(violation.empty()) << "seed=" << seed << ": " << violation;
  }
}

INSTANTIATE_TEST_SUITE_P(Transactions, RandomScheduleTest, testing::Range<uint64_t>(0, 4));

std::string FindViolation(const std::string& scenario_name, Fault fault,
                          PlantedFault planted_fault) {
  const std::vector<Scenario> scenarios = ListScenarios();
  int run_count = 0;
  return RunWithEveryFault(*std::ranges::find(scenarios, scenario_name, &Scenario::name),
                           {kNativeVolume, fault, planted_fault, /*call_stride=*/1}, run_count);
}

TEST(PlantedFaultTest, CheckersDetectEach) {
  using enum PlantedFault;
  const auto is_not_linearizable = testing::HasSubstr("not linearizable");
  EXPECT_THAT(FindViolation("SameTree", Fault::kCrash, kExchangeDestroysOldEntry),
              testing::HasSubstr("lost tree/"));
  EXPECT_THAT(FindViolation("SameTree", Fault::kCrash, kSyncHasNoEffect), is_not_linearizable);
  EXPECT_THAT(FindViolation("SameTree", Fault::kCrash, kReadersIgnoreMarkers), is_not_linearizable);
  EXPECT_THAT(FindViolation("WriteSkew", Fault::kSuspension, kRevocationDoesNotFence),
              is_not_linearizable);
  EXPECT_THAT(FindViolation("WriteSkew", Fault::kSuspension, kLocksAreNotShared),
              is_not_linearizable);
}

// Unlike a local file system, FUSE fails each call on the handle of a removed directory.
TEST(RemovedDirectoryTest, LockOfAnEndedTransactionIsNoError) {
  Simulation simulation(0, {}, AddDirectories({{"tree/a", "old"}}));
  MemoryFileSystem& process = simulation.StartProcess();
  Result<TransactionDirectory> transaction = TransactionDirectory::Create(
      process, process.OpenRoot("", "", Confinement::kBeneath).value(),
      GenerateTransactionId(process, process.GetTime()), {.name = "file"}, /*is_disk_full=*/false);
  process.on_call = [](bool /*is_write*/) -> Result<> {
    return tl::unexpected(Error{.code = ErrorCode::kIo, .file_error = FileError::kNotFound});
  };
  EXPECT_EQ(transaction.value().Lock(), false);
}

}  // namespace
}  // namespace vantage::transfer
