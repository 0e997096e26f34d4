#include "member_log/member_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "member_log/released_ledger.h"
#include "member_log/test_offices.h"
#include "membership/stored_value.h"

namespace vantage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string GetMessage(const Result<>& result) { return result ? "ok" : result.error().ToString(); }

std::vector<std::string> ListVoters(const MemberLog& log) {
  std::vector<std::string> names;
  std::ranges::transform(log.GetState().voters, std::back_inserter(names), &Voter::name);
  return names;
}

// Running offices with an invitation that all of them hold.
class Mesh : public TestOffices {
 public:
  explicit Mesh(size_t office_count, uint32_t max_use_count = 1000)
      : TestOffices(office_count), invitation_(CreateInvitation(max_use_count)) {
    EXPECT_TRUE(StartAll());
    EXPECT_TRUE(Submit(0, AddInvitation{invitation_}));
    EXPECT_TRUE(Settle());
    RunFor(1s);
  }

  const Invitation& GetInvitation() const { return invitation_; }
  std::string Join(size_t office, std::string name) {
    return GetMessage(Submit(office, CreateClaim(invitation_, std::move(name))));
  }
  // Leaves office 2 running, and without a join that offices 0 and 1 have committed.
  void JoinWithoutLastOffice() {
    SetSide(2, 1);
    EXPECT_EQ(Join(0, "home-1"), "ok");
    Crash(0);
    Crash(1);
    SetSide(2, 0);
  }

 private:
  Invitation invitation_;
};

TEST(MemberLogTest, ChoosesItsVotersAmongTheOfficesThatRun) {
  for (const auto& [office_count, voter_count] :
       std::map<size_t, size_t>{{1, 1}, {2, 2}, {3, 3}, {4, 4}, {5, 5}, {40, 5}}) {
    Mesh mesh(office_count);
    EXPECT_EQ(ListVoters(mesh.GetLog(0)).size(), voter_count);
    EXPECT_EQ(mesh.Join(office_count - 1, "home-1"), "ok");
    EXPECT_FALSE(mesh.HasForked());
  }
}

TEST(MemberLogTest, WaitsForTheFounder) {
  TestOffices offices(3);
  offices.Start(1);
  offices.Start(2);
  EXPECT_THAT(GetMessage(offices.Submit(1, std::nullopt)), HasSubstr("has not caught up"));
  offices.Start(0);
  EXPECT_TRUE(offices.Settle());
}

TEST(MemberLogTest, SendsNothingWhileIdle) {
  Mesh mesh(7);
  mesh.RunFor(10s);
  const size_t call_count = mesh.GetCallCount();
  mesh.RunFor(10min);
  EXPECT_EQ(mesh.GetCallCount(), call_count);
}

TEST(MemberLogTest, CommitsWhileAnyOneOfThreeIsDown) {
  for (size_t failed = 0; failed < 3; ++failed) {
    Mesh mesh(3);
    mesh.Crash(failed);
    EXPECT_EQ(mesh.Join((failed + 1) % 3, "home-1"), "ok");
    EXPECT_THAT(mesh.Join((failed + 2) % 3, "home-1"), HasSubstr("is taken"));
  }
}

TEST(MemberLogTest, CommitsWhileOneOfThreeCannotSave) {
  Mesh mesh(3);
  mesh.SetDiskFull(0, true);
  EXPECT_EQ(mesh.Join(1, "home-1"), "ok");
  mesh.SetDiskFull(1, true);
  EXPECT_THAT(mesh.Join(2, "home-2"), HasSubstr("no quorum"));
}

TEST(MemberLogTest, AMinorityCommitsNothingEvenIfForced) {
  Mesh mesh(3);
  mesh.SetSide(0, 1);
  mesh.GetLog(0).ForceCurrent();
  EXPECT_THAT(mesh.Join(0, "home-1"), HasSubstr("no answer from office-1, office-2"));
  mesh.RunFor(10s);
  mesh.SetSide(0, 0);
  mesh.RunFor(1min);
  EXPECT_EQ(mesh.Join(1, "home-1"), "ok");
}

TEST(MemberLogTest, RecoversFromARestartOfAllVoters) {
  Mesh mesh(3);
  mesh.JoinWithoutLastOffice();
  EXPECT_TRUE(mesh.StartAll());
  EXPECT_THAT(mesh.Join(2, "home-1"), HasSubstr("is taken"));
}

TEST(MemberLogTest, ARolledBackVoterAndAStaleOneAreNoQuorum) {
  for (const bool is_empty : {false, true}) {
    Mesh mesh(3);
    const DiskImage backup = is_empty ? DiskImage() : mesh.GetDisk(0);
    mesh.JoinWithoutLastOffice();
    mesh.GetDisk(0) = backup;
    mesh.Start(0);
    mesh.RunFor(1min);
    EXPECT_THAT(mesh.Join(0, "home-1"), HasSubstr("no quorum"));
    EXPECT_THAT(mesh.Join(2, "home-1"), HasSubstr("no quorum"));
    mesh.Start(1);
    EXPECT_TRUE(mesh.Settle());
    EXPECT_THAT(mesh.Join(0, "home-1"), HasSubstr("is taken"));
    EXPECT_FALSE(mesh.HasForked());
  }
}

TEST(MemberLogTest, AnyThreeOfFourRecoverFromARestartEvenIfOneIsRolledBack) {
  for (size_t failed = 0; failed < 4; ++failed) {
    const size_t rolled_back = (failed + 1) % 4;
    const size_t stale = (failed + 2) % 4;
    Mesh mesh(4);
    const DiskImage backup = mesh.GetDisk(rolled_back);
    mesh.Crash(stale);
    EXPECT_EQ(mesh.Join(failed, "home-1"), "ok");
    for (size_t office = 0; office < 4; ++office) {
      mesh.Crash(office);
    }
    mesh.GetDisk(rolled_back) = backup;
    mesh.Start(rolled_back);
    mesh.Start(stale);
    EXPECT_THAT(mesh.Join(stale, "home-1"), HasSubstr("no quorum"));
    mesh.Start((failed + 3) % 4);
    mesh.RunFor(10s);
    EXPECT_THAT(mesh.Join(stale, "home-1"), HasSubstr("is taken"));
    EXPECT_EQ(mesh.Join(stale, "home-2"), "ok");
    EXPECT_FALSE(mesh.HasForked());
  }
}

TEST(MemberLogTest, ARebootDoesNotWaitForAVoterThatFailedEarlier) {
  for (const size_t office_count : {4, 5}) {
    Mesh mesh(office_count);
    mesh.Crash(0);
    mesh.RunFor(VoterSelector::kReplacementDelay + 10s);
    EXPECT_EQ(ListVoters(mesh.GetLog(1)).size(), 4U);
    for (size_t office = 1; office < office_count; ++office) {
      mesh.Crash(office);
    }
    for (size_t office = 1; office < office_count; ++office) {
      mesh.Start(office);
    }
    EXPECT_EQ(mesh.Join(1, "home-1"), "ok");
    mesh.Start(0);
    mesh.RunFor(10s);
    EXPECT_EQ(ListVoters(mesh.GetLog(0)).size(), office_count);
  }
}

TEST(MemberLogTest, AnyMajorityRestartsItsProcessesAlone) {
  for (const size_t office_count : {3, 5}) {
    for (size_t first = 0; first < office_count; ++first) {
      Mesh mesh(office_count);
      const size_t stale = (first + 1) % office_count;
      mesh.Crash(stale);
      EXPECT_EQ(mesh.Join(first, "home-1"), "ok");
      for (size_t office = 0; office < office_count; ++office) {
        mesh.Crash(office);
      }
      for (size_t offset = 0; 2 * offset < office_count; ++offset) {
        mesh.RestartProcess((first + offset) % office_count);
      }
      EXPECT_THAT(mesh.Join(stale, "home-1"), HasSubstr("is taken"));
      EXPECT_EQ(mesh.Join(stale, "home-2"), "ok");
    }
  }
}

TEST(MemberLogTest, AnOfficeThatWasAwayReplacesTheNextToFail) {
  for (const bool has_stopped : {false, true}) {
    Mesh mesh(3);
    mesh.SetSide(2, 1);
    mesh.RunFor(1h);
    EXPECT_EQ(mesh.Join(0, "home-1"), "ok");
    mesh.Crash(0);
    mesh.SetSide(2, 0);
    if (has_stopped) {
      mesh.RestartProcess(2);
    }
    EXPECT_THAT(mesh.Join(2, "home-1"), HasSubstr("is taken"));
    EXPECT_EQ(mesh.Join(2, "home-2"), "ok");
  }
}

TEST(MemberLogTest, NoNumberOfRestartsConfirmsARolledBackVoter) {
  Mesh mesh(3);
  const DiskImage backup = mesh.GetDisk(0);
  mesh.JoinWithoutLastOffice();
  mesh.GetDisk(0) = backup;
  for (int count = 0; count < 3; ++count) {
    mesh.RestartProcess(0);
    EXPECT_THAT(mesh.Join(2, "home-1"), HasSubstr("no quorum"));
  }
}

TEST(MemberLogTest, OneOverrideConfirmsBothRestartedVoters) {
  for (const size_t forced : {1, 2}) {
    Mesh mesh(3);
    mesh.Crash(0);
    mesh.Start(1);
    mesh.Start(2);
    EXPECT_FALSE(mesh.Settle(5min));
    mesh.GetLog(forced).ForceCurrent();
    EXPECT_TRUE(mesh.Settle(5s));
    mesh.RunFor(5min);
    EXPECT_EQ(mesh.Join(1, "home-1"), "ok");
  }
}

TEST(MemberLogTest, OneOfTwoRecoversALostDiskWhileTheOtherRestarts) {
  Mesh mesh(2);
  EXPECT_EQ(mesh.Join(0, "home-1"), "ok");
  mesh.Crash(0);
  mesh.GetDisk(0).clear();
  EXPECT_TRUE(mesh.StartAll());
  EXPECT_THAT(mesh.Join(0, "home-1"), HasSubstr("is taken"));
}

TEST(MemberLogTest, TheOnlyVoterWaitsAfterARestoreEvenIfItRestartsAgain) {
  Mesh mesh(1);
  mesh.Start(0, /*is_copy=*/true);
  mesh.RunFor(1s);
  mesh.Start(0);
  EXPECT_THAT(mesh.Join(0, "home-1"), HasSubstr("force-ready"));
  Invitation cancellation = mesh.GetInvitation();
  cancellation.is_cancelled = true;
  ASSERT_TRUE(
      mesh.GetLog(0).Record(InvitationFact{Invitation::Sign(mesh.GetSigner(), cancellation)}));
  mesh.GetLog(0).ForceCurrent();
  EXPECT_THAT(mesh.Join(0, "home-1"), HasSubstr("cancelled"));
}

TEST(MemberLogTest, AnUnreadableLogIsKeptAndItsOfficeDoesNotVote) {
  Mesh mesh(3);
  mesh.Crash(0);
  mesh.GetDisk(0).at(std::string(kLogStateName)).back() ^= 1;
  const DiskImage damaged = mesh.GetDisk(0);
  mesh.Start(0);
  EXPECT_THAT(mesh.Join(0, "home-1"), HasSubstr("cannot read"));
  EXPECT_EQ(mesh.Join(1, "home-1"), "ok");
  mesh.Crash(2);
  EXPECT_THAT(mesh.Join(1, "home-2"), HasSubstr("no quorum"));
  EXPECT_EQ(mesh.GetDisk(0), damaged);
}

TEST(MemberLogTest, ARevokedVoterNeedsNoVoteToBeRemoved) {
  Mesh mesh(2);
  mesh.Crash(0);
  EXPECT_THAT(mesh.Join(1, "home-1"), HasSubstr("no answer from office-0"));
  mesh.Revoke(0);
  EXPECT_EQ(mesh.Join(1, "home-2"), "ok");
  EXPECT_THAT(ListVoters(mesh.GetLog(1)), ElementsAre("office-1"));
}

TEST(MemberLogTest, AnOverrideReplacesVotersThatAreAllRevoked) {
  Mesh mesh(6);
  EXPECT_EQ(mesh.Join(0, "home-1"), "ok");
  ASSERT_TRUE(mesh.Settle());
  size_t survivor = 0;
  const std::vector<std::string> voters = ListVoters(mesh.GetLog(0));
  for (size_t office = 0; office < 6; ++office) {
    if (std::ranges::count(voters, mesh.GetIdentity(office).certificate.name) == 0) {
      survivor = office;
    } else {
      mesh.Crash(office);
      mesh.Revoke(office);
    }
  }
  EXPECT_THAT(mesh.Join(survivor, "home-2"), HasSubstr("every voting office is revoked"));
  mesh.GetLog(survivor).ForceCurrent();
  EXPECT_THAT(mesh.Join(survivor, "home-1"), HasSubstr("is taken"));
  EXPECT_EQ(mesh.Join(survivor, "home-2"), "ok");
}

TEST(MemberLogTest, ReplacesFailedAndRetiredVoters) {
  Mesh mesh(7);
  mesh.Crash(0);
  mesh.RunFor(VoterSelector::kReplacementDelay - 10s);
  EXPECT_THAT(ListVoters(mesh.GetLog(1)), testing::Contains("office-0"));
  mesh.Revoke(1, /*is_retirement=*/true);
  mesh.RunFor(30s);
  EXPECT_THAT(ListVoters(mesh.GetLog(1)),
              ElementsAre("office-2", "office-3", "office-4", "office-5", "office-6"));
}

TEST(MemberLogTest, AForkHealsAndKeepsTheMembersOfBothSides) {
  TestOffices offices(3);
  const Invitation invitation = offices.CreateInvitation(10);
  offices.Start(0);
  ASSERT_TRUE(offices.Submit(0, AddInvitation{invitation}));
  offices.RunFor(1s);
  const DiskImage only_voter = offices.GetDisk(0);
  ASSERT_TRUE(offices.StartAll());
  offices.Crash(0);
  ASSERT_TRUE(offices.Submit(1, offices.CreateClaim(invitation, "home-0")));
  offices.GetDisk(0) = only_voter;
  offices.SetSide(0, 1);
  offices.Start(0);
  for (int home = 1; home < 10; ++home) {
    ASSERT_TRUE(offices.Submit(0, offices.CreateClaim(invitation, fmt::format("home-{}", home))));
  }
  EXPECT_TRUE(offices.HasForked());
  offices.SetSide(0, 0);
  ASSERT_TRUE(offices.Settle());
  EXPECT_EQ(offices.GetLog(2).GetState().registry.GetUseCount(invitation.id), 10U);
  EXPECT_EQ(ListVoters(offices.GetLog(2)).size(), 3U);
}

TEST(MemberLogTest, CommitsARolloutAtFiveOfficesInAFewEntries) {
  Mesh mesh(40, /*max_use_count=*/900);
  const uint64_t first_index = mesh.GetLog(0).GetHead().index;
  std::map<std::string, int> results;
  int pending_count = 0;
  for (; pending_count < 1000; ++pending_count) {
    mesh.GetLog(pending_count % 5 * 8)
        .Submit(mesh.CreateClaim(mesh.GetInvitation(), fmt::format("home-{}", pending_count)),
                [&](const Result<>& result) {
                  ++results[GetMessage(result)];
                  --pending_count;
                });
  }
  EXPECT_TRUE(mesh.RunUntil([&] { return pending_count == 0; }, 2s));
  EXPECT_EQ(results, (std::map<std::string, int>{
                         {"ok", 900}, {"denied: the token has been used up: uses=900", 100}}));
  EXPECT_LE(mesh.GetLog(0).GetHead().index - first_index, 5U);
}

// Submits a join every 20 ms at the offices from `first_office` on. Returns how many are granted.
int RunRollout(Mesh& mesh, size_t first_office, int join_count) {
  int granted_count = 0;
  for (int join = 0; join < join_count; ++join) {
    mesh.GetLog(first_office + (join % (mesh.GetSize() - first_office)))
        .Submit(mesh.CreateClaim(mesh.GetInvitation(), fmt::format("home-{}", join)),
                [&](const Result<>& result) { granted_count += result ? 1 : 0; });
    mesh.RunFor(20ms);
  }
  mesh.RunFor(MemberLog::kSubmitTimeout);
  return granted_count;
}

TEST(MemberLogTest, CommitsEveryJoinOverLongPathsAndSlowDisks) {
  Mesh mesh(7);
  mesh.SetMeanDelays(150ms, 250ms);
  EXPECT_EQ(RunRollout(mesh, 0, 1000), 1000);
}

TEST(MemberLogTest, ARolloutWithoutQuorumSendsEachJoinAFewTimes) {
  Mesh mesh(5);
  for (size_t office = 0; office < 3; ++office) {
    mesh.Crash(office);
  }
  const size_t initial_size = mesh.GetSentSize();
  EXPECT_EQ(RunRollout(mesh, 4, 1000), 0);
  EXPECT_LT((mesh.GetSentSize() - initial_size) / 1000, 5 * kMaxCertificateSize);
}

TEST(MemberLogTest, ARecordedFactSurvivesARestartWithoutQuorum) {
  Mesh mesh(3);
  const Certificate certificate = mesh.GetAuthority().CreateIdentity("home-1").certificate;
  mesh.SetSide(2, 1);
  ASSERT_TRUE(mesh.GetLog(2).Record(CertificateFact{certificate}));
  mesh.RunFor(1s);
  mesh.Start(2);
  mesh.SetSide(2, 0);
  ASSERT_TRUE(mesh.Settle());
  EXPECT_THAT(mesh.Join(0, "home-1"), HasSubstr("is taken"));
}

TEST(MemberLogTest, TheStoredSizeDoesNotGrowWithTheEntries) {
  Mesh mesh(3);
  const size_t size = mesh.GetDisk(1).begin()->second.size();
  for (int entry = 0; entry < 200; ++entry) {
    ASSERT_TRUE(mesh.Submit(0, std::nullopt));
  }
  mesh.RunFor(1s);
  EXPECT_EQ(mesh.GetDisk(1).begin()->second.size(), size);
}

// The stored value of release 0.2.
Bytes EncodeLedger(const Invitation& invitation, const std::vector<Certificate>& certificates,
                   LedgerOrigin origin) {
  Bytes body = {static_cast<uint8_t>(origin)};
  const auto add_entry = [&](uint8_t type, Bytes encoded) {
    encoded.insert(encoded.begin(), type);
    ByteWriter(body).WriteBlob(encoded);
  };
  add_entry(1, invitation.Encode());
  for (const Certificate& certificate : certificates) {
    add_entry(0, certificate.Encode());
  }
  return EncodeStoredValue(kLastLedgerVersion, body);
}

TEST(MemberLogTest, AnUpgradeDoesNotWaitForAnExpiredOffice) {
  TestOffices offices(2);
  Certificate expired = offices.GetIdentity(1).certificate;
  expired.expires_at = TestOffices::kStartTime - 1s;
  offices.GetDisk(0).begin()->second =
      EncodeLedger(offices.CreateInvitation(1),
                   {offices.GetIdentity(0).certificate,
                    IssueCertificate(offices.GetAuthority().GetRoot(), expired).value()},
                   LedgerOrigin::kIntact);
  offices.Start(0);
  EXPECT_TRUE(offices.Settle());
}

TEST(MemberLogTest, AnUpgradedOfficeThatWasNeverReadyFoundsNoLog) {
  TestOffices offices(2);
  offices.GetDisk(1).begin()->second = EncodeLedger(
      offices.CreateInvitation(1), {offices.GetIdentity(1).certificate}, LedgerOrigin::kIntact);
  offices.Start(1, /*is_copy=*/false, /*is_new=*/true);
  EXPECT_THAT(GetMessage(offices.Submit(1, std::nullopt)), HasSubstr("has not caught up"));
}

// Of seven offices, the last four stored a member. Two of those have since lost their ledgers.
TEST(MemberLogTest, GivesNoNameUntilHalfOfTheFoundersHaveImported) {
  TestOffices offices(7);
  const Invitation invitation = offices.CreateInvitation(10);
  const Certificate member = offices.CreateClaim(invitation, "home-1").certificate;
  std::vector<Certificate> certificates;
  certificates.reserve(offices.GetSize() + 1);
  for (size_t office = 0; office < 7; ++office) {
    certificates.push_back(offices.GetIdentity(office).certificate);
  }
  for (size_t office = 0; office < 7; ++office) {
    if (office == 5) {
      certificates.push_back(member);
    }
    offices.GetDisk(office).begin()->second =
        EncodeLedger(invitation, certificates,
                     office < 3 || office >= 5 ? LedgerOrigin::kIntact : LedgerOrigin::kLost);
  }
  for (size_t office = 0; office < 5; ++office) {
    offices.Start(office);
  }
  offices.RunFor(1min);
  EXPECT_THAT(GetMessage(offices.Submit(0, offices.CreateClaim(invitation, "home-2"))),
              HasSubstr("has yet to import"));
  EXPECT_THAT(GetMessage(offices.Submit(0, std::nullopt)), HasSubstr("office-5, office-6"));
  offices.Start(6);
  ASSERT_TRUE(offices.Settle());
  EXPECT_THAT(GetMessage(offices.Submit(0, offices.CreateClaim(invitation, "home-1"))),
              HasSubstr("is taken"));
}

TEST(MemberLogTest, GivesNoNameUntilEveryFounderFromTheFirstReleaseHasImported) {
  TestOffices offices(6);
  const Invitation invitation = offices.CreateInvitation(10);
  std::vector<Certificate> certificates;
  certificates.reserve(offices.GetSize() + 1);
  for (size_t office = 0; office < 6; ++office) {
    certificates.push_back(offices.GetIdentity(office).certificate);
  }
  for (size_t office = 0; office < 5; ++office) {
    offices.GetDisk(office).begin()->second =
        EncodeLedger(invitation, certificates, LedgerOrigin::kUnshared);
    offices.Start(office);
  }
  offices.RunFor(1min);
  EXPECT_THAT(GetMessage(offices.Submit(0, offices.CreateClaim(invitation, "home-1"))),
              HasSubstr("office-5 has yet to import"));
  certificates.push_back(offices.CreateClaim(invitation, "home-1").certificate);
  offices.GetDisk(5).begin()->second =
      EncodeLedger(invitation, certificates, LedgerOrigin::kUnshared);
  offices.Start(5);
  ASSERT_TRUE(offices.Settle());
  EXPECT_THAT(GetMessage(offices.Submit(0, offices.CreateClaim(invitation, "home-1"))),
              HasSubstr("is taken"));
}

// Keeps to the fault model: one office at a time has an old or empty disk, until it is current.
class FaultCampaign {
 public:
  FaultCampaign(Mesh& mesh, uint64_t seed) : mesh_(mesh), random_(seed), keeps_memory_(seed >= 20) {
    for (size_t office = 0; office < mesh.GetSize(); ++office) {
      backups_.push_back(mesh.GetDisk(office));
    }
  }

  // Returns the certificates that the log has granted.
  std::vector<Certificate> Run() {
    for (int step = 0; step < 150; ++step) {
      InjectFault(random_() % mesh_.GetSize());
      for (int join = 0; join < 3; ++join) {
        SubmitJoin(random_() % mesh_.GetSize(),
                   fmt::format("home-{}", (step / 2) + (random_() % 4)));
        mesh_.RunFor(random_.DrawInterval(random_() % 100 == 0 ? 2min : 300ms, 1));
      }
    }
    mesh_.SetLossRate(0);
    for (size_t office = 0; office < mesh_.GetSize(); ++office) {
      Repair(office);
    }
    mesh_.RunFor(2 * MemberLog::kSubmitTimeout);
    return granted_;
  }

 private:
  void SubmitJoin(size_t office, std::string name) {
    if (mesh_.IsRunning(office)) {
      const ClaimName claim = mesh_.CreateClaim(mesh_.GetInvitation(), std::move(name));
      mesh_.GetLog(office).Submit(claim, [this, claim](const Result<>& result) {
        if (result) {
          granted_.push_back(claim.certificate);
        }
      });
    }
  }

  void Repair(size_t office) {
    mesh_.SetSide(office, 0);
    if (!mesh_.IsRunning(office)) {
      StartOffice(office);
    }
  }

  // The later seeds also restart processes without a reboot.
  void StartOffice(size_t office) {
    if (keeps_memory_ && random_() % 4 != 0) {
      mesh_.RestartProcess(office);
    } else {
      mesh_.Start(office);
    }
  }

  void InjectFault(size_t office) {
    if (damaged_ && mesh_.IsRunning(*damaged_) && mesh_.GetLog(*damaged_).IsCurrent()) {
      const SaveReceipt receipt = mesh_.GetLog(*damaged_).Save();
      mesh_.RunUntil([&] { return receipt->load(); });
      damaged_.reset();
    }
    const uint64_t kind = random_() % 16;
    if (kind == 0) {
      mesh_.Crash(office);
    } else if (kind == 1) {
      StartOffice(office);
    } else if (kind <= 3) {
      mesh_.SetSide(office, 1);
    } else if (kind == 4) {
      backups_[office] = mesh_.GetDisk(office);
    } else if (kind == 5) {
      mesh_.SetLossRate(random_() % 3 == 0 ? 0.2 : 0);
    } else if (kind <= 8 && damaged_.value_or(office) == office) {
      mesh_.Crash(office);
      mesh_.GetDisk(office) = kind == 6 ? DiskImage() : backups_[office];
      damaged_ = office;
      // It then meets the offices that have missed the most.
      mesh_.SetSide(office, static_cast<int>(random_() % 2));
      StartOffice(office);
    } else {
      Repair(office);
    }
  }

  Mesh& mesh_;
  SeededRandom random_;
  bool keeps_memory_;
  std::vector<DiskImage> backups_;
  std::optional<size_t> damaged_;
  std::vector<Certificate> granted_;
};

class MemberLogFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(MemberLogFaultTest, GivesEachNameAndUseOnceAndLosesNoJoin) {
  constexpr uint32_t kMaxUseCount = 40;
  constexpr std::array<size_t, 5> kOfficeCounts = {2, 3, 3, 4, 7};
  Mesh mesh(kOfficeCounts[GetParam() % kOfficeCounts.size()], kMaxUseCount);
  FaultCampaign campaign(mesh, GetParam());
  const std::vector<Certificate> granted = campaign.Run();
  ASSERT_TRUE(mesh.Settle());

  EXPECT_FALSE(mesh.HasForked());
  EXPECT_FALSE(granted.empty());
  const Registry& registry = mesh.GetLog(0).GetState().registry;
  EXPECT_LE(registry.ListUses(mesh.GetInvitation().id).size(), kMaxUseCount);
  for (const Certificate& certificate : granted) {
    EXPECT_THAT(registry.ListCertificates(certificate.name), ElementsAre(certificate));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MemberLogFaultTest, testing::Range<uint64_t>(0, 35));

}  // namespace
}  // namespace vantage
