#include "membership/enrolment_ledger.h"

#include <gtest/gtest.h>

#include "membership/test_authority.h"

namespace vantage {
namespace {

class EnrolmentLedgerTest : public testing::Test {
 protected:
  static constexpr uint64_t kId = 7;

  static Certificate SignUse(const Issuer& issuer, std::string name, uint16_t index,
                             WallTime expires_at) {
    return IssueCertificate(issuer, {.name = std::move(name),
                                     .expires_at = expires_at,
                                     .invitation_use = {{kId, index}}})
        .value();
  }

  TestAuthority authority_;
  MemberStore members_{authority_.GetCaKey(), std::make_shared<VerificationCache>()};
  Issuer london_ = authority_.CreateIntermediate("london");
  Issuer paris_ = authority_.CreateIntermediate("paris");
  Invitation invitation_ = Invitation::Sign(london_, {.id = kId, .office = "london"});
};

TEST_F(EnrolmentLedgerTest, ContentDoesNotDependOnTheOrderOfInsertion) {
  Invitation cancelled = invitation_;
  cancelled.is_cancelled = true;
  const Certificate refused = SignUse(paris_, "refused", 1, WallTime(1h));
  std::vector<LedgerEntry> entries = {
      invitation_,
      Invitation::Sign(paris_, cancelled),
      SignUse(london_, "moved", 0, WallTime(1h)),
      SignUse(paris_, "moved", 0, WallTime(2h)),
      SignUse(london_, "remaining", 4, WallTime(1h)),
      SignUse(london_, "remaining", 4, WallTime(2h)),
      NameReservation{SignUse(london_, "remaining", 4, WallTime(1h))},
      Withdrawal::Sign(london_, SignUse(london_, "remaining", 4, WallTime(1h))),
      NameReservation{refused},
      Withdrawal::Sign(paris_, refused)};
  ASSERT_TRUE(members_.AddRevocation(
      Revocation::Sign(authority_.GetRoot(), {.name = "london", .is_retirement = true})->Encode()));
  SeededRandom random(1);
  std::set<uint64_t> digests;
  for (int order_count = 0; order_count < 20; ++order_count) {
    std::ranges::shuffle(entries, random);
    EnrolmentLedger ledger;
    for (const LedgerEntry& entry : entries) {
      ASSERT_TRUE(ledger.Insert(entry, {}));
    }
    digests.insert(ledger.GetDigest());
    EXPECT_EQ(ledger.GetEntries().size(), 5);
    EXPECT_TRUE(ledger.ListInvitations().at(0).is_cancelled);
    EXPECT_EQ(ledger.GetUseCount(kId), 4);
    EXPECT_EQ(ledger.GetUseCount(kId + 1), 0);
    EXPECT_EQ(ledger.CountDependentHomes("london", members_, {}), 2);
  }
  EXPECT_EQ(digests.size(), 1);
}

TEST_F(EnrolmentLedgerTest, RequestThatTwoOfficesSignIsOneUseAndDependsOnBoth) {
  EnrolmentLedger ledger;
  ASSERT_TRUE(ledger.Insert(SignUse(london_, "home", 0, WallTime(1h)), {}) &&
              ledger.Insert(SignUse(paris_, "home", 0, WallTime(1h)), {}));
  EXPECT_EQ(ledger.GetUseCount(kId), 1);
  EXPECT_EQ(ledger.CountDependentHomes("london", members_, {}), 1);
  EXPECT_EQ(ledger.CountDependentHomes("paris", members_, {}), 1);
}

TEST_F(EnrolmentLedgerTest, HomeDependsOnItsSignerUntilItCanNoLongerRenew) {
  EnrolmentLedger ledger;
  ASSERT_TRUE(ledger.Insert(SignUse(london_, "home", 0, WallTime(1h)), {}));
  const WallTime deadline = WallTime(1h) + kRenewalGracePeriod;
  EXPECT_EQ(ledger.CountDependentHomes("london", members_, deadline - 1s), 1);
  EXPECT_EQ(ledger.CountDependentHomes("london", members_, deadline), 0);
}

TEST_F(EnrolmentLedgerTest, LostClaimBeforeAStoredOneSpendsNoUse) {
  EnrolmentLedger ledger;
  ASSERT_TRUE(ledger.Insert(NameReservation{SignUse(london_, "second", 1, WallTime(1h))}, {}) &&
              ledger.Insert(SignUse(paris_, "third", 2, WallTime(1h)), {}));
  EXPECT_EQ(ledger.GetUseCount(kId), 2);
  EXPECT_EQ(ledger.GetUseCount(kId, /*includes_claims=*/false), 1);
}

TEST_F(EnrolmentLedgerTest, HomeDependsOnARetiredOfficeUntilItsRecordShowsAMove) {
  Identity home = authority_.CreateIdentity("home", Role::kHome);
  EnrolmentLedger ledger;
  const auto add_certificate = [&](const Issuer& issuer, int expiry_day) {
    CertificateClaims claims = home.certificate;
    claims.expires_at = WallTime(std::chrono::days(expiry_day));
    Certificate certificate = IssueCertificate(issuer, claims).value();
    EXPECT_TRUE(ledger.Insert(certificate, {}));
    return certificate;
  };
  ASSERT_TRUE(members_.AddRevocation(
      Revocation::Sign(authority_.GetRoot(), {.name = "london", .is_retirement = true})->Encode()));
  add_certificate(london_, 600);
  home.certificate = add_certificate(authority_.GetRoot(), 365);
  EXPECT_EQ(ledger.CountDependentHomes("london", members_, {}), 1);
  ASSERT_TRUE(members_.InsertRecord(MemberRecord::Sign(home, {.version = 1})));
  EXPECT_EQ(ledger.CountDependentHomes("london", members_, {}), 1);
  home.certificate = add_certificate(paris_, 601);
  ASSERT_TRUE(members_.InsertRecord(MemberRecord::Sign(home, {.version = 2})));
  EXPECT_EQ(ledger.CountDependentHomes("london", members_, {}), 0);
}

TEST_F(EnrolmentLedgerTest, HomeDependsOnAFormerSignerUntilItStoresItsRenewal) {
  Identity home = authority_.CreateIdentity("home", Role::kHome);
  CertificateClaims claims = home.certificate;
  const Certificate renewed = IssueCertificate(paris_, claims).value();
  claims.expires_at -= 1h;
  claims.former_signers = {{GetNodeId("london")}};
  home.certificate = IssueCertificate(paris_, claims).value();
  EnrolmentLedger ledger;
  ASSERT_TRUE(ledger.Insert(home.certificate, {}) && ledger.Insert(renewed, {}));
  ASSERT_TRUE(members_.InsertRecord(MemberRecord::Sign(home, {.version = 1})));
  EXPECT_EQ(ledger.CountDependentHomes("london", members_, {}), 1);
  home.certificate = renewed;
  ASSERT_TRUE(members_.InsertRecord(MemberRecord::Sign(home, {.version = 2})));
  EXPECT_EQ(ledger.CountDependentHomes("london", members_, {}), 0);
}

TEST_F(EnrolmentLedgerTest, HomeThatLeftARevokedOfficeIsNoRevokedUser) {
  EnrolmentLedger ledger;
  ASSERT_TRUE(ledger.Insert(SignUse(london_, "home", 0, WallTime(1h)), {}));
  RevocationSet revocations;
  ASSERT_TRUE(revocations.Insert({.name = "london"}));
  EXPECT_TRUE(ledger.HasRevokedUser(kId, revocations));
  ASSERT_TRUE(ledger.Insert(SignUse(paris_, "home", 0, WallTime(2h)), {}));
  EXPECT_FALSE(ledger.HasRevokedUser(kId, revocations));
  ASSERT_TRUE(revocations.Insert({.name = "home"}));
  EXPECT_TRUE(ledger.HasRevokedUser(kId, revocations));
}

TEST_F(EnrolmentLedgerTest, OnlyItsSignerWithdrawsACertificate) {
  const Certificate use = SignUse(london_, "home", 0, WallTime(1h));
  EXPECT_TRUE(
      Withdrawal::Sign(london_, use).VerifyChain(authority_.GetCaKey(), members_.GetCache()));
  EXPECT_FALSE(
      Withdrawal::Sign(paris_, use).VerifyChain(authority_.GetCaKey(), members_.GetCache()));
}

TEST_F(EnrolmentLedgerTest, HalfFullLedgerForgetsAnInvitationAfterItsRetentionButNotItsNames) {
  const WallTime end(EnrolmentLedger::kRetentionPeriod);
  EnrolmentLedger ledger(2);
  ASSERT_TRUE(ledger.Insert(invitation_, {}) && ledger.Insert(SignUse(london_, "farm", 0, {}), {}));
  ledger.RemoveExpiredInvitations(end);
  EXPECT_TRUE(ledger.FindInvitation(kId));
  ledger.RemoveExpiredInvitations(end + 1s);
  EXPECT_FALSE(ledger.Insert(invitation_, end + 1s).value());
  EXPECT_FALSE(ledger.FindInvitation(kId));
  EXPECT_EQ(ledger.ListCertificates("farm").size(), 1);
}

}  // namespace
}  // namespace vantage
