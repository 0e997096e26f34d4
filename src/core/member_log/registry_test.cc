#include "member_log/registry.h"

#include <gtest/gtest.h>

#include "membership/test_authority.h"

namespace vantage {
namespace {

class RegistryTest : public testing::Test {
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
};

TEST_F(RegistryTest, RequestThatTwoOfficesSignIsOneUseAndDependsOnBoth) {
  Registry registry;
  ASSERT_TRUE(registry.Insert(CertificateFact{SignUse(london_, "home", 0, WallTime(1h))}) &&
              registry.Insert(CertificateFact{SignUse(paris_, "home", 0, WallTime(1h))}));
  EXPECT_EQ(registry.GetUseCount(kId), 1);
  EXPECT_EQ(registry.CountDependentHomes("london", members_, {}), 1);
  EXPECT_EQ(registry.CountDependentHomes("paris", members_, {}), 1);
}

TEST_F(RegistryTest, HomeDependsOnItsSignerUntilItCanNoLongerRenew) {
  Registry registry;
  ASSERT_TRUE(registry.Insert(CertificateFact{SignUse(london_, "home", 0, WallTime(1h))}));
  const WallTime deadline = WallTime(1h) + kRenewalGracePeriod;
  EXPECT_EQ(registry.CountDependentHomes("london", members_, deadline - 1s), 1);
  EXPECT_EQ(registry.CountDependentHomes("london", members_, deadline), 0);
}

TEST_F(RegistryTest, HomeDependsOnARetiredOfficeUntilItsRecordShowsAMove) {
  Identity home = authority_.CreateIdentity("home", Role::kHome);
  Registry registry;
  const auto add_certificate = [&](const Issuer& issuer, int expiry_day) {
    CertificateClaims claims = home.certificate;
    claims.expires_at = WallTime(std::chrono::days(expiry_day));
    Certificate certificate = IssueCertificate(issuer, claims).value();
    EXPECT_TRUE(registry.Insert(CertificateFact{certificate}));
    return certificate;
  };
  ASSERT_TRUE(members_.AddRevocation(
      Revocation::Sign(authority_.GetRoot(), {.name = "london", .is_retirement = true})->Encode()));
  add_certificate(london_, 600);
  home.certificate = add_certificate(authority_.GetRoot(), 365);
  EXPECT_EQ(registry.CountDependentHomes("london", members_, {}), 1);
  ASSERT_TRUE(members_.InsertRecord(MemberRecord::Sign(home, {.version = 1})));
  EXPECT_EQ(registry.CountDependentHomes("london", members_, {}), 1);
  home.certificate = add_certificate(paris_, 601);
  ASSERT_TRUE(members_.InsertRecord(MemberRecord::Sign(home, {.version = 2})));
  EXPECT_EQ(registry.CountDependentHomes("london", members_, {}), 0);
}

TEST_F(RegistryTest, HomeDependsOnAFormerSignerUntilItStoresItsRenewal) {
  Identity home = authority_.CreateIdentity("home", Role::kHome);
  CertificateClaims claims = home.certificate;
  const Certificate renewed = IssueCertificate(paris_, claims).value();
  claims.expires_at -= 1h;
  claims.former_signers = {{GetNodeId("london")}};
  home.certificate = IssueCertificate(paris_, claims).value();
  Registry registry;
  ASSERT_TRUE(registry.Insert(CertificateFact{home.certificate}) &&
              registry.Insert(CertificateFact{renewed}));
  ASSERT_TRUE(members_.InsertRecord(MemberRecord::Sign(home, {.version = 1})));
  EXPECT_EQ(registry.CountDependentHomes("london", members_, {}), 1);
  home.certificate = renewed;
  ASSERT_TRUE(members_.InsertRecord(MemberRecord::Sign(home, {.version = 2})));
  EXPECT_EQ(registry.CountDependentHomes("london", members_, {}), 0);
}

TEST_F(RegistryTest, HomeThatLeftARevokedOfficeIsNoRevokedUser) {
  Registry registry;
  ASSERT_TRUE(registry.Insert(CertificateFact{SignUse(london_, "home", 0, WallTime(1h))}));
  RevocationSet revocations;
  ASSERT_TRUE(revocations.Insert({.name = "london"}));
  EXPECT_TRUE(registry.HasRevokedUser(kId, revocations));
  ASSERT_TRUE(registry.Insert(CertificateFact{SignUse(paris_, "home", 0, WallTime(2h))}));
  EXPECT_FALSE(registry.HasRevokedUser(kId, revocations));
  ASSERT_TRUE(revocations.Insert({.name = "home"}));
  EXPECT_TRUE(registry.HasRevokedUser(kId, revocations));
}

}  // namespace
}  // namespace vantage
