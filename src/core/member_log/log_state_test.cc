#include "member_log/log_state.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "member_log/released_ledger.h"
#include "member_log/test_offices.h"
#include "membership/stored_value.h"

namespace vantage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;
using testing::UnorderedElementsAreArray;

class LogStateTest : public testing::Test {
 protected:
  LogStateTest() {
    ApplyOperation(FinishImport{office_.certificate.name});
    ApplyOperation(AddInvitation{invitation_});
  }

  Bytes SignEntry(Operation operation) const {
    return LogEntry::Sign(
        office_,
        {.previous = state_.GetHead(),
         .time = TestOffices::kStartTime,
         .batches = {{.office = office_.certificate, .operations = {std::move(operation)}}}});
  }

  std::string ApplyOperation(Operation operation) {
    std::vector<Fact> added_facts;
    const LogEntry entry =
        LogEntry::Verify(SignEntry(std::move(operation)), offices_.GetMembers()).value();
    const Result<> result = state_.ApplyEntry(entry, added_facts).at(0).at(0);
    return result ? "ok" : result.error().message;
  }

  ClaimName CreateClaim(std::string name) {
    return offices_.CreateClaim(invitation_, std::move(name));
  }
  Certificate Renew(Certificate certificate, const Issuer& issuer) {
    certificate.expires_at += 24h;
    return IssueCertificate(issuer, certificate).value();
  }
  ChangeGroup CreateGroupChange(std::string group, uint32_t version, bool is_addition) const {
    return {{Revocation::Sign(
                 offices_.GetSigner(),
                 {.name = "home-1", .group_change = {{std::move(group), version, is_addition}}})
                 .value()}};
  }
  Invitation CreateCancellation() const {
    Invitation cancellation = invitation_;
    cancellation.is_cancelled = true;
    return Invitation::Sign(offices_.GetSigner(), cancellation);
  }

  TestOffices offices_{1};
  const Identity& office_ = offices_.GetIdentity(0);
  Invitation invitation_ = offices_.CreateInvitation(2);
  LogState state_ = LogState::CreateGenesis(0, {Voter::FromCertificate(office_.certificate)});
  Registry& registry_ = state_.registry;
};

TEST_F(LogStateTest, ARefusedOrRepeatedClaimSpendsNoUse) {
  const ClaimName first = CreateClaim("home-1");
  EXPECT_EQ(ApplyOperation(first), "ok");
  EXPECT_THAT(ApplyOperation(CreateClaim("home-1")), HasSubstr("is taken"));
  const Issuer other_signer = offices_.GetAuthority().CreateIntermediate("paris");
  EXPECT_EQ(ApplyOperation(ClaimName{Renew(first.certificate, other_signer)}), "ok");
  EXPECT_EQ(ApplyOperation(CreateClaim("home-2")), "ok");
  EXPECT_THAT(ApplyOperation(CreateClaim("home-3")), HasSubstr("used up"));
  EXPECT_EQ(ApplyOperation(first), "ok");
  EXPECT_EQ(registry_.GetUseCount(invitation_.id), 2U);
}

TEST_F(LogStateTest, RefusesACertificateThatWasSignedWithoutKnowledgeOfAnother) {
  ClaimName first = CreateClaim("home-1");
  first.name_digest = registry_.GetNameDigest("home-1");
  ClaimName second = first;
  second.certificate.issued_at += 1s;
  second.certificate = IssueCertificate(offices_.GetSigner(), second.certificate).value();
  EXPECT_EQ(ApplyOperation(first), "ok");
  EXPECT_THAT(ApplyOperation(second), HasSubstr("have changed meanwhile"));
  EXPECT_EQ(ApplyOperation(first), "ok");
  EXPECT_THAT(registry_.ListCertificates("home-1"), ElementsAre(first.certificate));
}

TEST_F(LogStateTest, AConfirmationRefusesTheEarlierChangesOfItsSettingOnly) {
  const uint64_t base_index = state_.GetHead().index;
  const ChangeGroup leads{CreateGroupChange("leads", 1, true).fact, base_index};
  const ChangePolicy policy{{std::make_shared<const SignedPolicy>(
                                SignedPolicy::Sign(offices_.GetSigner(), 1, {}, "").value())},
                            base_index};
  EXPECT_EQ(ApplyOperation(ConfirmSetting{{"home-1", "leads"}}), "ok");
  EXPECT_EQ(ApplyOperation(ConfirmSetting{}), "ok");
  state_ = DecodeSnapshot(EncodeSnapshot(state_)).value();
  EXPECT_THAT(ApplyOperation(leads), HasSubstr("meanwhile"));
  EXPECT_THAT(ApplyOperation(policy), HasSubstr("meanwhile"));
  EXPECT_EQ(ApplyOperation(ChangeGroup{CreateGroupChange("other", 1, true).fact, base_index}),
            "ok");
  EXPECT_EQ(ApplyOperation(ChangeGroup{leads.fact, state_.GetHead().index}), "ok");
  EXPECT_EQ(ApplyOperation(ChangePolicy{policy.fact, state_.GetHead().index}), "ok");
  EXPECT_THAT(ApplyOperation(ConfirmSetting{{"home-1", "leads"}}), HasSubstr("meanwhile"));
  EXPECT_THAT(ApplyOperation(ConfirmSetting{}), HasSubstr("meanwhile"));
}

TEST_F(LogStateTest, ADisplacedConfirmationStillRefusesAnEarlierChange) {
  const ChangeGroup change{CreateGroupChange("group-0", 1, true).fact, state_.GetHead().index};
  for (size_t group = 0; group <= LogState::kMaxConfirmationCount; ++group) {
    ASSERT_EQ(ApplyOperation(ConfirmSetting{{"home-1", fmt::format("group-{}", group)}}), "ok");
  }
  EXPECT_EQ(state_.confirmations.size(), LogState::kMaxConfirmationCount);
  EXPECT_THAT(ApplyOperation(change), HasSubstr("meanwhile"));
  EXPECT_EQ(ApplyOperation(ChangeGroup{change.fact, state_.GetHead().index}), "ok");
}

TEST_F(LogStateTest, RefusesAnUnknownOrCancelledToken) {
  EXPECT_THAT(ApplyOperation(offices_.CreateClaim(offices_.CreateInvitation(1), "home-1")),
              HasSubstr("unknown"));
  ASSERT_TRUE(registry_.Insert(InvitationFact{CreateCancellation()}));
  EXPECT_EQ(ApplyOperation(AddInvitation{invitation_}), "ok");
  EXPECT_THAT(ApplyOperation(CreateClaim("home-1")), HasSubstr("cancelled"));
}

TEST_F(LogStateTest, OneOfTwoClaimsReplacesAnEarlierHolder) {
  const Certificate issued = offices_.GetAuthority().CreateIdentity("home-1").certificate;
  EXPECT_EQ(ApplyOperation(ClaimName{issued}), "ok");
  EXPECT_TRUE(registry_.IsUnused(issued));
  EXPECT_THAT(ApplyOperation(CreateClaim("home-1")), HasSubstr("is taken"));
  const WallTime limit = issued.issued_at + 1s;
  EXPECT_EQ(ApplyOperation(ClaimName{CreateClaim("home-1").certificate, limit}), "ok");
  EXPECT_THAT(ApplyOperation(ClaimName{CreateClaim("home-1").certificate, limit}),
              HasSubstr("is taken"));
}

TEST_F(LogStateTest, OneOfTwoChangesOfAGroupGetsAVersion) {
  EXPECT_EQ(ApplyOperation(CreateGroupChange("leads", 1, true)), "ok");
  EXPECT_EQ(ApplyOperation(CreateGroupChange("leads", 1, true)), "ok");
  EXPECT_THAT(ApplyOperation(CreateGroupChange("leads", 1, false)), HasSubstr("meanwhile"));
  EXPECT_EQ(ApplyOperation(CreateGroupChange("leads", 2, false)), "ok");
  EXPECT_EQ(ApplyOperation(CreateGroupChange("artists", 1, false)), "ok");
  EXPECT_EQ(registry_.GetGroupVersion("home-1", "leads"), 2U);
  EXPECT_EQ(registry_.GetGroupVersion("home-1", "finance"), 0U);
}

TEST_F(LogStateTest, ASnapshotHoldsTheWholeState) {
  EXPECT_EQ(ApplyOperation(CreateGroupChange("leads", 1, true)), "ok");
  EXPECT_EQ(ApplyOperation(CreateClaim("home-1")), "ok");
  const LogState decoded = DecodeSnapshot(EncodeSnapshot(state_)).value();
  EXPECT_EQ(decoded.GetHead(), state_.GetHead());
  EXPECT_TRUE(decoded.signed_head.Verify(offices_.GetMembers()));
  EXPECT_EQ(decoded.voters, state_.voters);
  EXPECT_EQ(decoded.offices, state_.offices);
  EXPECT_EQ(decoded.registry.ListFacts(), registry_.ListFacts());
}

TEST_F(LogStateTest, NoAlteredEntryVerifiesAsAnother) {
  const Bytes encoded = SignEntry(CreateClaim("home-1"));
  const LogHead head = LogEntry::Verify(encoded, offices_.GetMembers())->signed_head.head;
  for (size_t index = 0; index < encoded.size(); ++index) {
    Bytes altered = encoded;
    altered[index] ^= 1;
    const Result<LogEntry> entry = LogEntry::Verify(altered, offices_.GetMembers());
    EXPECT_TRUE(!entry || entry->signed_head.head == head) << index;
  }
}

TEST_F(LogStateTest, RefusesAnEntryOfAHomeOrWithAForeignCertificate) {
  EXPECT_FALSE(LogEntry::Verify(
      LogEntry::Sign(offices_.GetAuthority().CreateIdentity("home-1"), {}), offices_.GetMembers()));
  EXPECT_FALSE(
      LogEntry::Verify(SignEntry(ClaimName{TestAuthority(2).CreateIdentity("home-1").certificate}),
                       offices_.GetMembers()));
}

TEST_F(LogStateTest, TheRegistryDoesNotDependOnTheOrderOfFacts) {
  const Certificate issued = offices_.GetAuthority().CreateIdentity("home-1").certificate;
  const Certificate joined = CreateClaim("home-2").certificate;
  const Certificate renewed = Renew(joined, offices_.GetSigner());
  const std::vector<Fact> facts = {
      CertificateFact{issued, true},  CertificateFact{issued},
      CertificateFact{joined},        CertificateFact{renewed},
      InvitationFact{invitation_, 2}, InvitationFact{CreateCancellation()}};
  std::vector<size_t> order = {0, 1, 2, 3, 4, 5};
  do {
    Registry registry;
    for (const size_t index : order) {
      ASSERT_TRUE(registry.Insert(facts[index]));
    }
    ASSERT_THAT(
        registry.ListFacts(),
        UnorderedElementsAre(facts[1], facts[3], Fact(InvitationFact{CreateCancellation(), 2})));
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(LogStateTest, AFullRegistryDropsOnlyExpiredInvitations) {
  Invitation expired = invitation_;
  expired.id = 0;
  expired.terms.expires_at = TestOffices::kStartTime - 1s;
  ASSERT_TRUE(registry_.Insert(InvitationFact{expired}));
  // The registry also holds the office's certificate.
  for (Invitation other = invitation_; registry_.GetSize() <= Registry::kMaxInvitationCount;) {
    ++other.id;
    ASSERT_TRUE(registry_.Insert(InvitationFact{other}));
  }
  EXPECT_TRUE(registry_.FindInvitation(expired.id));
  EXPECT_EQ(ApplyOperation(AddInvitation{offices_.CreateInvitation(1)}), "ok");
  EXPECT_FALSE(registry_.FindInvitation(expired.id));
  EXPECT_FALSE(registry_.IsNew(InvitationFact{expired}));
  EXPECT_THAT(ApplyOperation(AddInvitation{offices_.CreateInvitation(1)}), HasSubstr("too many"));
}

TEST_F(LogStateTest, AFullRegistryStillStoresRenewals) {
  const ClaimName first = CreateClaim("home-1");
  EXPECT_EQ(ApplyOperation(first), "ok");
  for (size_t index = 0;
       registry_.Insert(CertificateFact{{{.name = fmt::format("other-{}", index)}}}); ++index) {
  }
  EXPECT_EQ(registry_.ListCertificates().size(), Registry::kMaxCertificateCount);
  EXPECT_THAT(ApplyOperation(CreateClaim("home-2")), HasSubstr("too many"));
  const Certificate renewed = Renew(first.certificate, offices_.GetSigner());
  EXPECT_TRUE(registry_.Insert(CertificateFact{renewed}));
  EXPECT_THAT(registry_.ListUses(invitation_.id), ElementsAre(renewed));
}

TEST_F(LogStateTest, AReleasedLedgerKeepsItsLostUsesAndDropsItsClaims) {
  const auto create_use = [this](uint16_t index) {
    Certificate certificate = CreateClaim(fmt::format("home-{}", index)).certificate;
    certificate.invitation_use->index = index;
    return IssueCertificate(offices_.GetSigner(), certificate).value();
  };
  Bytes body = {/*is_intact=*/1};
  const auto add_entry = [&](uint8_t type, Bytes encoded, size_t signature_size = 0) {
    encoded.insert(encoded.begin(), type);
    encoded.resize(encoded.size() + signature_size);
    ByteWriter(body).WriteBlob(encoded);
  };
  // Use 0 is withdrawn, use 1 is lost, and use 3 is a claim.
  const Certificate joined = create_use(2);
  add_entry(2, create_use(0).Encode(), kSignatureSize);
  add_entry(0, joined.Encode());
  add_entry(3, create_use(3).Encode());
  add_entry(1, invitation_.Encode());
  add_entry(3, office_.certificate.Encode());

  const ReleasedLedger ledger = ReleasedLedger::Decode(EncodeStoredValue(2, body)).value();
  EXPECT_EQ(ledger.origin, LedgerOrigin::kIntact);
  EXPECT_THAT(ledger.facts, UnorderedElementsAreArray<Fact>(
                                {InvitationFact{invitation_, 2}, CertificateFact{joined},
                                 CertificateFact{office_.certificate, /*is_unused=*/true}}));
  add_entry(4, joined.Encode());
  EXPECT_FALSE(ReleasedLedger::Decode(EncodeStoredValue(2, body)));
}

}  // namespace
}  // namespace vantage
