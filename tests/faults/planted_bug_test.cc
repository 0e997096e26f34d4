// Shows that the harness and the checker catch a faulty shim around the real stream API.

#include <set>

#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

using checker::Property;
using checker::StreamIo;

enum class Bug : uint8_t {
  kNone,
  kFlipsBit,
  kDuplicatesBytes,
  kDropsBytes,
  kReordersBytes,
  kReportsErrorAsEnd,
  kCommitsEarly,
  kRetriesBlindly,
  kClaimsRetryIsSafe,
  kSwallowsErrors,
  kFailsSpuriously,
  kStalls,
  kDelaysErrors,
};

class FaultyIo final : public StreamIo {
 public:
  FaultyIo(std::unique_ptr<StreamIo> io, Bug bug, std::function<Duration()> get_time,
           std::unique_ptr<StreamIo> first_attempt)
      : io_(std::move(io)),
        first_attempt_(std::move(first_attempt)),
        bug_(bug),
        get_time_(std::move(get_time)),
        open_time_(get_time_()) {}

  Result<size_t> Write(ByteView data) override { return io_->Write(data); }
  void ShutdownWrite() override { io_->ShutdownWrite(); }
  bool SupportsCommit() const override { return true; }
  void Commit(uint64_t offset) override { io_->Commit(offset); }
  Result<bool> IsCommitted(uint64_t offset) override {
    return bug_ == Bug::kCommitsEarly ? true : io_->IsCommitted(offset);
  }
  void Close() override {
    ResetFirstAttempt();
    io_->Close();
  }
  void Reset() override {
    ResetFirstAttempt();
    io_->Reset();
  }

  Result<ReadResult> Read(MutableByteView buffer) override {
    if (bug_ == Bug::kStalls && get_time_() < open_time_ + 3500ms) {
      return ReadResult{};
    }
    Result<ReadResult> result = io_->Read(buffer);
    if (!result) {
      return AlterError(result.error());
    }
    if (result->size < 2 || result->size == buffer.size()) {
      return result;
    }
    if (bug_ == Bug::kFlipsBit) {
      buffer[0] ^= 1;
    } else if (bug_ == Bug::kDuplicatesBytes) {
      buffer[result->size++] = buffer[0];
    } else if (bug_ == Bug::kDropsBytes) {
      --result->size;
    } else if (bug_ == Bug::kReordersBytes) {
      std::ranges::reverse(buffer.first(result->size));
    } else if (bug_ == Bug::kFailsSpuriously) {
      return tl::unexpected(Error{ErrorCode::kTimeout, "planted", /*peer_may_have_data=*/true});
    }
    return result;
  }

 private:
  // Both attempts have one event handler, which is destroyed with this object.
  void ResetFirstAttempt() {
    if (first_attempt_) {
      std::exchange(first_attempt_, nullptr)->Reset();
    }
  }

  Result<ReadResult> AlterError(Error error) {
    error_time_ = std::min(error_time_, get_time_());
    if (bug_ == Bug::kSwallowsErrors ||
        (bug_ == Bug::kDelaysErrors && get_time_() < error_time_ + 4s) ||
        bug_ == Bug::kReportsErrorAsEnd) {
      return ReadResult{.is_end = bug_ == Bug::kReportsErrorAsEnd};
    }
    error.peer_may_have_data &= bug_ != Bug::kClaimsRetryIsSafe;
    return tl::unexpected(error);
  }

  std::unique_ptr<StreamIo> io_;
  std::unique_ptr<StreamIo> first_attempt_;
  Bug bug_;
  std::function<Duration()> get_time_;
  Duration open_time_;
  Duration error_time_ = kNever;
};

// Runs a lookup, a refusal, and a pull and a lookup that the network cuts, and returns the violated
// properties.
std::set<Property> RunWithBug(Bug bug) {
  Simulator* simulator = nullptr;
  bool has_retried = false;
  const auto shim = [&](const auto& connect, ByteView early_data) {
    std::unique_ptr<StreamIo> first_attempt;
    if (bug == Bug::kRetriesBlindly && !std::exchange(has_retried, true)) {
      first_attempt = connect(early_data).value();
    }
    return connect(early_data).map([&](std::unique_ptr<StreamIo> io) -> std::unique_ptr<StreamIo> {
      return std::make_unique<FaultyIo>(
          std::move(io), bug, [&] { return simulator->GetNow(); }, std::move(first_attempt));
    });
  };
  FaultHarness harness(MakeRelayedScenario(), {.shim = shim});
  simulator = &harness.GetSimulator();
  const auto run_for = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      simulator->RunFor(100ms);
      harness.WakeApplication(kClient)->AdvanceStreams();
    }
  };

  harness.OpenStream(kClient, kServer, kLookup);
  run_for(5s);
  harness.OpenStream(kClient, kServer, kPull);
  run_for(1s);
  simulator->WakeNode(kServer)->GetStreams().SetLimits({.max_streams = 1});
  harness.DeclareOverload(kServer);
  harness.OpenStream(kClient, kServer, kLookup);
  run_for(500ms);
  simulator->WakeNode(kServer)->GetStreams().SetLimits({});
  simulator->Schedule(11s, [&] { harness.InjectFault(kServer, Fault::kCut, 30s); });
  run_for(4s);
  harness.OpenStream(kClient, kServer, kPull);
  run_for(2s);
  harness.OpenStream(kClient, kServer, kLookup);
  run_for(28s);

  std::set<Property> properties;
  for (const checker::Violation& violation : harness.DrainAndCheck().violations) {
    properties.insert(violation.property);
  }
  return properties;
}

TEST(PlantedBugTest, ShimWithoutBugPasses) { EXPECT_TRUE(RunWithBug(Bug::kNone).empty()); }

class PlantedBugsTest : public testing::TestWithParam<std::pair<Bug, Property>> {};

TEST_P(PlantedBugsTest, IsCaught) {
  EXPECT_TRUE(RunWithBug(GetParam().first).contains(GetParam().second));
}

INSTANTIATE_TEST_SUITE_P(Bugs, PlantedBugsTest,
                         testing::Values(std::pair(Bug::kFlipsBit, Property::kIntegrity),
                                         std::pair(Bug::kDuplicatesBytes, Property::kIntegrity),
                                         std::pair(Bug::kDropsBytes, Property::kIntegrity),
                                         std::pair(Bug::kReordersBytes, Property::kIntegrity),
                                         std::pair(Bug::kReportsErrorAsEnd, Property::kCleanEnd),
                                         std::pair(Bug::kCommitsEarly, Property::kCommit),
                                         std::pair(Bug::kRetriesBlindly, Property::kAtMostOnce),
                                         std::pair(Bug::kClaimsRetryIsSafe, Property::kSafeRetry),
                                         std::pair(Bug::kSwallowsErrors, Property::kTermination),
                                         std::pair(Bug::kFailsSpuriously, Property::kAvailability),
                                         std::pair(Bug::kStalls, Property::kResumeTime),
                                         std::pair(Bug::kDelaysErrors, Property::kFailureTime),
                                         std::pair(Bug::kDelaysErrors, Property::kRefusalTime)));

}  // namespace
}  // namespace vantage::testbed
