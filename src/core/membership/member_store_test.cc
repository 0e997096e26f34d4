#include "membership/member_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "membership/test_authority.h"

namespace vantage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr WallTime kNow(100h);
constexpr WallTime kExpiry(200h);

class MemberStoreTest : public testing::Test {
 protected:
  Identity CreateIdentity(const Issuer& issuer, std::string name, WallTime issued_at = {}) {
    return GenerateIdentity(
               issuer, authority_.GetCaKey(),
               {.name = std::move(name), .issued_at = issued_at, .expires_at = kExpiry}, random_)
        .value();
  }
  static Bytes SignRecord(const Identity& identity, uint64_t version, uint64_t incarnation = 0) {
    return CopyBytes(MemberRecord::Sign(identity, {.version = version, .incarnation = incarnation})
                         ->GetEncoded());
  }
  static Bytes SignRevocation(const Issuer& issuer, std::string_view name, WallTime time = kNow) {
    return Revocation::Sign(issuer, name, time).value().Encode();
  }
  MemberStore CreateStore(size_t max_record_count = 100) {
    return {authority_.GetCaKey(), cache_, max_record_count};
  }

  SeededRandom random_{7};
  TestAuthority authority_;
  Issuer root_ = authority_.GetRoot();
  Issuer london_ = authority_.CreateIntermediate("london");
  Identity member_ = CreateIdentity(root_, "home-1");
  std::shared_ptr<VerificationCache> cache_ = std::make_shared<VerificationCache>();
  MemberStore store_ = CreateStore();
};

TEST_F(MemberStoreTest, KeepsTheNewestRecordAndReportsChanges) {
  std::vector<std::pair<uint64_t, uint64_t>> changes;
  store_.AddRecordCallback([&](const MemberRecordPtr& previous, const MemberRecordPtr& current) {
    changes.emplace_back(previous ? previous->version : 0, current ? current->version : 0);
  });
  EXPECT_EQ(store_.AddRecord(SignRecord(member_, 2), kNow), true);
  EXPECT_EQ(store_.AddRecord(SignRecord(member_, 2), kNow), false);
  EXPECT_EQ(store_.AddRecord(SignRecord(member_, 1), kNow), false);
  EXPECT_EQ(store_.AddRecord(SignRecord(member_, 3), kNow), true);
  EXPECT_EQ(store_.FindRecord("HOME-1")->version, 3);
  EXPECT_EQ(store_.FindRecord("home-2"), nullptr);
  store_.RemoveExpiredRecords(kNow);
  EXPECT_EQ(store_.GetRecords().size(), 1);
  store_.RemoveExpiredRecords(kExpiry);
  EXPECT_THAT(changes, ElementsAre(std::pair(0, 2), std::pair(2, 3), std::pair(3, 0)));
}

TEST_F(MemberStoreTest, ReissuedNameSupersedesAHigherVersion) {
  EXPECT_EQ(store_.AddRecord(SignRecord(member_, 1000), kNow), true);
  EXPECT_EQ(store_.AddRecord(SignRecord(CreateIdentity(root_, "home-1", kNow), 1), kNow), true);
  EXPECT_EQ(store_.AddRecord(SignRecord(member_, 1001), kNow), false);
}

TEST_F(MemberStoreTest, FullStoreRefusesNewMembersOnly) {
  MemberStore store = CreateStore(1);
  EXPECT_EQ(store.AddRecord(SignRecord(member_, 1), kNow), true);
  EXPECT_EQ(store.AddRecord(SignRecord(CreateIdentity(root_, "b"), 1), kNow).error().code,
            ErrorCode::kOverloaded);
  EXPECT_EQ(store.AddRecord(SignRecord(member_, 2), kNow), true);
}

TEST_F(MemberStoreTest, SharedCacheSharesRecordsWithinOneCaOnly) {
  const Bytes encoded = SignRecord(member_, 1);
  const MemberRecordPtr record = store_.VerifyRecord(encoded, kNow).value();
  EXPECT_EQ(CreateStore().VerifyRecord(encoded, kNow).value(), record);
  EXPECT_EQ(cache_->GetMissCount(), 2);
  EXPECT_FALSE(store_.VerifyRecord(encoded, kExpiry));
  EXPECT_FALSE(MemberStore(TestAuthority(2).GetCaKey(), cache_).VerifyRecord(encoded, kNow));
}

TEST_F(MemberStoreTest, RetirementRevokesNothing) {
  const Certificate certificate = CreateIdentity(london_, "home-2").certificate;
  const Revocation retirement{.name = "london", .issued_until = kNow, .is_retirement = true};
  ASSERT_TRUE(store_.AddRevocation(Revocation::Sign(london_, retirement).value().Encode()));
  EXPECT_FALSE(store_.GetRevocations().IsRetired(certificate.intermediate));
  ASSERT_TRUE(store_.AddRevocation(Revocation::Sign(root_, retirement).value().Encode()));
  EXPECT_TRUE(store_.GetRevocations().IsRetired(certificate.intermediate));
  EXPECT_TRUE(store_.CheckCertificate(certificate, kNow));
  EXPECT_TRUE(store_.CheckCertificate(CreateIdentity(root_, "london").certificate, kNow));
}

TEST_F(MemberStoreTest, CredentialNeedsBothSetupKeysAndAValidCertificate) {
  const HandshakeKeys keys{{{1}}, {{2}}};
  const DhPublicKey other_key{{3}};
  const Bytes credential = Credential::Create(member_, keys).Encode();
  EXPECT_EQ(store_.AuthenticateCredential(credential, keys).value(), member_.certificate);
  EXPECT_FALSE(store_.AuthenticateCredential(credential, {other_key, keys.responder}));
  EXPECT_FALSE(store_.AuthenticateCredential(credential, {keys.initiator, other_key}));
  EXPECT_THAT(store_.CheckCertificate(member_.certificate, kExpiry).error().message,
              HasSubstr("expired"));
  EXPECT_EQ(store_.AddRevocation(SignRevocation(root_, "home-1")), true);
  EXPECT_THAT(store_.CheckCertificate(member_.certificate, kNow).error().message,
              HasSubstr("revoked"));
}

TEST_F(MemberStoreTest, RevocationRemovesTheRecordAndAllowsALaterCertificate) {
  std::vector<std::string> revoked;
  store_.AddRevocationCallback([&](const Revocation& entry) { revoked.push_back(entry.name); });
  EXPECT_EQ(store_.AddRecord(SignRecord(member_, 1), kNow), true);
  EXPECT_FALSE(store_.AddRevocation(SignRevocation(TestAuthority(2).GetRoot(), "home-1")));
  EXPECT_EQ(store_.AddRevocation(SignRevocation(london_, "home-1")), true);
  EXPECT_EQ(store_.AddRevocation(SignRevocation(london_, "home-1")), false);
  EXPECT_THAT(revoked, ElementsAre("home-1"));
  EXPECT_TRUE(store_.GetRecords().empty());

  EXPECT_FALSE(store_.InsertRecord(MemberRecord::Sign(member_, {})));
  EXPECT_FALSE(store_.AddRecord(SignRecord(CreateIdentity(root_, "home-1", kNow), 1), kNow));
  EXPECT_TRUE(store_.AddRecord(SignRecord(CreateIdentity(root_, "home-1", kNow + 1s), 1), kNow));
}

TEST_F(MemberStoreTest, OnlyTheRootRevokesAnIntermediate) {
  EXPECT_TRUE(store_.AddRecord(SignRecord(CreateIdentity(london_, "home-2"), 1), kNow));
  EXPECT_TRUE(store_.AddRevocation(SignRevocation(london_, "home-1")));
  EXPECT_TRUE(
      store_.AddRevocation(SignRevocation(authority_.CreateIntermediate("paris"), "london")));
  EXPECT_NE(store_.FindRecord("home-2"), nullptr);

  EXPECT_TRUE(store_.AddRevocation(SignRevocation(root_, "london")));
  EXPECT_EQ(store_.FindRecord("home-2"), nullptr);
  EXPECT_FALSE(store_.AddRevocation(SignRevocation(london_, "home-3")));
  EXPECT_TRUE(store_.CheckCertificate(member_.certificate, kNow));
}

TEST_F(MemberStoreTest, ReplicasConvergeInAnyOrder) {
  std::vector<Bytes> revocations = {SignRevocation(root_, "a"), SignRevocation(root_, "a", kExpiry),
                                    SignRevocation(london_, "b"), SignRevocation(root_, "london"),
                                    SignRevocation(authority_.CreateIntermediate("paris"), "c")};
  std::vector<Bytes> records = {SignRecord(member_, 1), SignRecord(member_, 2, 1),
                                SignRecord(member_, 2, 2), SignRecord(member_, 2, 3)};
  std::set<std::pair<uint64_t, uint64_t>> outcomes;
  for (int round = 0; round < 100; ++round) {
    std::ranges::shuffle(revocations, random_);
    std::ranges::shuffle(records, random_);
    MemberStore store = CreateStore();
    std::ranges::for_each(revocations, [&](ByteView bytes) { return store.AddRevocation(bytes); });
    std::ranges::for_each(records, [&](ByteView bytes) { return store.AddRecord(bytes, kNow); });
    EXPECT_EQ(store.GetRevocations().GetSize(), 4);
    outcomes.emplace(store.GetRevocations().GetDigest(), store.FindRecord("home-1")->incarnation);
  }
  EXPECT_EQ(outcomes.size(), 1);
  EXPECT_NE(outcomes.begin()->first, 0);
}

TEST_F(MemberStoreTest, IntermediatesCannotExhaustTheRootsRevocationCapacity) {
  RevocationSet set;
  Revocation revocation = Revocation::Sign(london_, "a", {}).value();
  for (size_t index = 0; index < RevocationSet::kMaxSize; ++index) {
    ASSERT_EQ(set.Insert(revocation), true);
    revocation.issued_until += 1s;
  }
  EXPECT_EQ(set.Insert(revocation).error().code, ErrorCode::kOverloaded);
  EXPECT_EQ(set.Insert(Revocation::Sign(root_, "london", kNow).value()), true);
  EXPECT_EQ(set.GetSize(), 1);
}

}  // namespace
}  // namespace vantage
