#include "mirror/publication_order.h"

#include <gtest/gtest.h>

#include "mirror/publication_history.h"
#include "mirror/publication_record.h"

namespace vantage::transfer {
namespace {

constexpr uint64_t kNowNs = 1'000'000;
constexpr uint64_t kFutureNs = uint64_t{1} << 62;

// Publishes one version for each character of `builds` at `origin`, one nanosecond apart. The files
// of all builds have the same time.
Publication Publish(const std::string& origin, std::string_view builds, uint64_t time_ns = 100) {
  std::optional<Publication> latest;
  for (const char build : builds) {
    ++time_ns;
    latest = AppendPublication(latest, {.identity = {Version{static_cast<uint8_t>(build)}},
                                        .origin_node = origin,
                                        .changes = {{"", time_ns}},
                                        .epoch_id = 1,
                                        .scan_time_ns = time_ns,
                                        .discovery_time_ns = time_ns,
                                        .change_time_ns = time_ns,
                                        .storage_id = 1});
  }
  return latest.value_or(Publication());
}

// Returns `publication` from a later process, whose clock had reached `backup_time_ns`.
Publication Restart(Publication publication, uint64_t backup_time_ns, uint64_t time_ns = kNowNs) {
  publication.earlier_epochs.push_back({publication.epoch_id++, backup_time_ns});
  publication.scan_time_ns = time_ns;
  return publication;
}

Publication Follow(const Publication& current, const Publication& offered) {
  return ComputeSuccessor(current, offered, {.now_ns = kNowNs}).value_or(current);
}

bool IsTaken(const Publication& current, const Publication& offered) {
  return Follow(current, offered).identity == offered.identity;
}

TEST(PublicationOrderTest, OneOriginIsOrderedBeyondItsListOfAncestors) {
  std::string builds;
  for (size_t index = 0; index < Publication::kMaxAncestorCount; ++index) {
    builds += "12";
  }
  const Publication earlier = Publish("london", builds);
  const Publication later = Publish("london", builds + "1");
  EXPECT_EQ(later.ancestors.size(), Publication::kMaxAncestorCount);
  EXPECT_TRUE(IsTaken(earlier, later));
  EXPECT_FALSE(IsTaken(later, earlier));
}

TEST(PublicationOrderTest, RenewedStateIsRefusedOnlyIfItsOwnHistoryHasLostTheCopy) {
  Publication current = Publish("london", "12");
  Publication renewed = Publish("london", "1");
  Publication rollback = Publish("london", "121", /*time_ns=*/10);
  renewed.scan_time_ns = rollback.scan_time_ns = kNowNs;
  current.history_id = renewed.history_id = rollback.history_id = 1;
  EXPECT_FALSE(IsTaken(current, renewed));
  // The origin's clock has been set back.
  EXPECT_TRUE(IsTaken(current, rollback));
  // The mirror has returned to an earlier list of patterns.
  renewed.history_id = 3;
  EXPECT_TRUE(IsTaken(current, renewed));
}

TEST(PublicationOrderTest, LaterEpochFollowsOnlyWhatItsClockHasKept) {
  const Publication current = Publish("london", "2");
  const Publication old = Publish("london", "31", /*time_ns=*/10);
  EXPECT_TRUE(IsTaken(current, Restart(old, current.scan_time_ns)));
  EXPECT_TRUE(IsTaken(current, Restart(old, current.scan_time_ns, /*time_ns=*/1)));
  EXPECT_FALSE(IsTaken(Restart(old, current.scan_time_ns, /*time_ns=*/1), current));
  const Publication restored = Restart(old, current.scan_time_ns - 1);
  EXPECT_FALSE(IsTaken(current, restored));
  EXPECT_FALSE(IsTaken(current, Restart(restored, kNowNs)));
  EXPECT_FALSE(ComputeSuccessor(current, Restart(restored, kNowNs, kFutureNs),
                                {.has_named_source = true, .now_ns = kNowNs}));
  EXPECT_FALSE(
      ComputeSuccessor(current, restored, {.trusts_restored_origin = true, .now_ns = kNowNs}));
}

TEST(PublicationOrderTest, OriginThatHasLostTheCopyNeedsLaterWrites) {
  const Publication current = Publish("london", "2");
  Publication offered = Restart(Publish("london", "1", /*time_ns=*/10), /*backup_time_ns=*/11);
  offered.changes = {{"tools", 200}};
  EXPECT_EQ(GetRequiredWriteTime(current, offered, {.now_ns = kNowNs}), current.scan_time_ns);
  EXPECT_FALSE(
      GetRequiredWriteTime(current, offered, {.trusts_restored_origin = true, .now_ns = kNowNs}));
  offered.changes = {{"", 200}};
  EXPECT_TRUE(IsTaken(current, offered));
  EXPECT_FALSE(GetRequiredWriteTime(current, offered, {.now_ns = kNowNs}));
  // The lost state, from an office that still has it.
  EXPECT_FALSE(IsTaken(offered, current));
  // The change is from a clock that was ahead.
  offered.discovery_epoch = {1, 11};
  EXPECT_FALSE(IsTaken(current, offered));
  offered.discovery_epoch = {};
  offered.reset_time_ns = 200;
  EXPECT_FALSE(IsTaken(current, offered));
}

TEST(PublicationOrderTest, OfficeVouchesForTheLostStatesUpToItsOwn) {
  Publication offered = Restart(Publish("london", "1"), /*backup_time_ns=*/101);
  offered.changes = {{"", 200}};
  Publication forwarded = Follow(Publish("london", "123"), offered);
  forwarded.changes.clear();
  EXPECT_TRUE(IsTaken(Publish("london", "12"), forwarded));
  EXPECT_FALSE(IsTaken(Publish("london", "1234"), forwarded));
}

TEST(PublicationOrderTest, StateThatWasFetchedAheadOfItsScanIsOrderedByItsScanTimeAlone) {
  Publication current = Publish("london", "12");
  current.scan_time_ns = 300;
  Publication offered = Publish("london", "1");
  for (const uint64_t change_time_ns : {0, 200}) {
    current.change_time_ns = change_time_ns;
    for (const OrderContext& context : {OrderContext{.now_ns = 400},
                                        {.now_ns = 1h / 1ns},
                                        {.has_named_source = true, .now_ns = 400}}) {
      offered.scan_time_ns = 250;
      EXPECT_FALSE(ComputeSuccessor(current, offered, context));
      offered.scan_time_ns = 350;
      EXPECT_TRUE(ComputeSuccessor(current, offered, context));
    }
  }
}

TEST(PublicationOrderTest, RenewalDescribesAStateThatWasFetchedAheadOfItsScan) {
  Publication scanned = Publish("london", "12");
  Publication fetched = Publish("london", "1");
  fetched.identity = scanned.identity;
  fetched.scan_time_ns = 300;
  EXPECT_EQ(Follow(fetched, scanned), fetched);
  scanned.scan_time_ns = 300;
  EXPECT_EQ(Follow(fetched, scanned), scanned);
  EXPECT_EQ(Follow(scanned, fetched), scanned);
}

TEST(PublicationOrderTest, CopyFromBeforeAllListedEpochsTakesOnlyALaterDiscovery) {
  Publication offered = Publish("london", "3", /*time_ns=*/200);
  offered.changes.clear();
  offered.change_time_ns = 0;
  offered.epoch_id = 2;
  for (size_t index = 0; index < Epoch::kMaxCount; ++index) {
    offered = Restart(offered, offered.scan_time_ns, offered.scan_time_ns + 1);
  }
  EXPECT_TRUE(IsTaken(Publish("london", "2"), offered));
  offered.discovery_time_ns = 1;
  EXPECT_FALSE(IsTaken(Publish("london", "2"), offered));
}

TEST(PublicationOrderTest, IndependentOriginsAreOrderedByTheirAncestors) {
  struct Case {
    std::string_view current;
    std::string_view offered;
    bool is_taken;
  };
  for (const auto& [current, offered, is_taken] :
       {Case{"12", "123", true}, Case{"12", "23", true}, Case{"12", "121", true},
        Case{"121", "13", true}, Case{"12", "1", false}, Case{"12", "21", false},
        Case{"121", "12", false}, Case{"121", "2", false}, Case{"12", "13", false},
        Case{"2", "1", false}}) {
    EXPECT_EQ(IsTaken(Publish("london", current), Publish("paris", offered, 200)), is_taken)
        << current << " " << offered;
  }
}

TEST(PublicationOrderTest, UnwatchedRollbackOutranksTheBuildThatItWithdrew) {
  EXPECT_FALSE(IsTaken(Publish("london", "1", 200), Publish("paris", "12")));
  EXPECT_FALSE(IsTaken(Publish("london", "011", 200), Publish("paris", "012")));
  EXPECT_TRUE(IsTaken(Publish("london", "01", 200), Publish("paris", "012")));
}

TEST(PublicationOrderTest, UnrelatedVersionNeedsNewerFilesAndALaterPublication) {
  Publication offered = Publish("paris", "3", 200);
  offered.file_time_ns = 1;
  EXPECT_TRUE(IsTaken(Publish("london", "2"), offered));
  EXPECT_FALSE(IsTaken(Publish("london", "2", 300), offered));
  EXPECT_FALSE(IsTaken(Publish("london", "32"), offered));
  EXPECT_FALSE(ComputeSuccessor(Publish("london", "2"), offered,
                                {.has_witness_of_reverse_order = true, .now_ns = kNowNs}));
}

TEST(PublicationOrderTest, OriginWithTheSameVersionTakesOverUnlessItLacksARollback) {
  const Publication adopted = Follow(Publish("london", "12"), Publish("paris", "2", 200));
  EXPECT_TRUE(IsTaken(adopted, Publish("paris", "21", 200)));
  EXPECT_FALSE(IsTaken(adopted, Publish("tokyo", "21", 200)));
  const Publication kept = Follow(Publish("london", "121"), Publish("paris", "1", 200));
  EXPECT_FALSE(IsTaken(kept, Publish("paris", "12", 200)));
}

TEST(PublicationOrderTest, WrongClockAtAnOriginBarsNoLaterBuild) {
  const Publication wrong = Publish("london", "12", kFutureNs);
  Publication later = Publish("london", "23");
  later.epoch_id = 2;
  const OrderContext context{.has_named_source = true, .now_ns = kNowNs};
  EXPECT_TRUE(ComputeSuccessor(wrong, later, context));
  EXPECT_TRUE(IsTaken(wrong, later));
  EXPECT_FALSE(ComputeSuccessor(later, wrong, context));
  EXPECT_FALSE(IsTaken(later, wrong));
}

TEST(PublicationOrderTest, OldBuildAtAReinstalledOriginIsNoRollback) {
  Publication restored = Publish("london", "1", 200);
  Publication republished = Publish("london", "11", 200);
  restored.storage_id = republished.storage_id = 3;
  restored.epoch_id = republished.epoch_id = 2;
  EXPECT_FALSE(ComputeSuccessor(Publish("london", "12"), restored,
                                {.trusts_restored_origin = true, .now_ns = kNowNs}));
  EXPECT_FALSE(IsTaken(Publish("london", "12"), restored));
  EXPECT_TRUE(IsTaken(Publish("london", "12"), republished));
}

TEST(PublicationOrderTest, RetiredOriginYieldsToALaterPublicationWithFixedTimes) {
  OrderContext context{.has_origin_retired = true, .now_ns = kNowNs};
  const Publication current = Publish("london", "12");
  EXPECT_TRUE(ComputeSuccessor(current, Publish("paris", "3", 200), context));
  EXPECT_FALSE(ComputeSuccessor(current, Publish("paris", "3"), context));
  EXPECT_TRUE(ComputeSuccessor(current, Publish("paris", "1", 200), context));
  EXPECT_FALSE(ComputeSuccessor(current, Publish("paris", "1"), context));
  context.origin_contact_time_ns = 300;
  EXPECT_TRUE(ComputeSuccessor(current, Publish("paris", "3", 200), context));
  EXPECT_FALSE(ComputeSuccessor(current, Publish("paris", "1", 200), context));
}

TEST(ScanClockTest, RestartAndClockStepFollowOnlyTheTimesBeforeThem) {
  constexpr uint64_t kHourNs = 1h / 1ns;
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / fmt::format("scan-clock-{}", ReadWallClockNs());
  const auto scan = [](ScanClock& clock, uint64_t wall_time_ns) {
    Publication publication;
    clock.SetScanTime(clock.ReserveTime(wall_time_ns, Instant()), publication);
    clock.CommitTime(publication.scan_time_ns);
    return publication;
  };
  ScanClock clock(directory / "share");
  const Publication first = scan(clock, kHourNs);
  // What the process announced after a snapshot of its memory.
  Publication lost = first;
  lost.scan_time_ns += 2;
  const Publication resumed = scan(clock, 2 * kHourNs);
  ScanClock next_clock(directory / "share");
  const Publication restarted = scan(next_clock, /*wall_time_ns=*/1);
  EXPECT_TRUE(resumed.Follows(first) && restarted.Follows(first) && restarted.Follows(resumed));
  EXPECT_FALSE(resumed.Follows(lost) || restarted.Follows(lost) || resumed.Follows(restarted));
  Publication unchanged;
  clock.SetScanTime(first.scan_time_ns, unchanged);
  EXPECT_EQ(unchanged, first);
  std::filesystem::remove_all(directory);
}

TEST(PublicationRecordTest, DetectsEachChangedByte) {
  const PublicationRecord record{"builds/latest", Publish("london", "12")};
  EXPECT_EQ(PublicationRecord::Decode(record.Encode()).value(), record);
  for (size_t index = 0; index < record.Encode().size(); ++index) {
    Bytes damaged = record.Encode();
    damaged[index] ^= 0x10;
    EXPECT_FALSE(PublicationRecord::Decode(damaged)) << index;
  }
}

}  // namespace
}  // namespace vantage::transfer
