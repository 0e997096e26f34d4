#include "membership/setup_key_ring.h"

#include <gtest/gtest.h>

#include <map>

#include "membership/test_authority.h"

namespace vantage {
namespace {

constexpr Instant kStart(1000s);
constexpr SetupKeyHint kUnknownHint{1};

class SetupKeyRingTest : public testing::Test {
 protected:
  static SetupKeyHint GetHint(const DhKeyPair& key) { return GetSetupKeyHint(key.GetPublicKey()); }
  Result<> VerifyCredential() const {
    VerificationCache cache;
    return Credential::Decode(ring_.SignCredential({}))
        .value()
        .VerifySignatures(identity_.ca_key, {ring_.GetCurrentKey().GetPublicKey()}, cache);
  }

  SeededRandom random_{7};
  TestAuthority authority_;
  Identity identity_ = authority_.CreateIdentity("london");
  SetupKeyRing ring_{identity_, random_, kStart,
                     SetupKeyRingOptions{.max_setups_per_key = 4, .max_retired_key_count = 2}};
  SetupKeyHint first_hint_ = GetHint(ring_.GetCurrentKey());
};

TEST_F(SetupKeyRingTest, RemembersASetupUntilItsKeyRetires) {
  const SetupKeyHint next_hint = GetHint(ring_.GetNextKey());
  EXPECT_EQ(ring_.AdmitSetup(first_hint_, {1}), SetupAdmission::kAccepted);
  EXPECT_EQ(ring_.AdmitSetup(next_hint, {2}), SetupAdmission::kAccepted);
  ring_.RotateKeys(kStart + 1h);
  EXPECT_EQ(GetHint(ring_.GetCurrentKey()), next_hint);
  EXPECT_EQ(ring_.AdmitSetup(first_hint_, {1}), SetupAdmission::kRepeated);
  ring_.RotateKeys(kStart + 2h);
  EXPECT_EQ(ring_.FindKey(first_hint_), nullptr);
  EXPECT_EQ(ring_.AdmitSetup(first_hint_, {1}), SetupAdmission::kKeyUnusable);
  EXPECT_EQ(ring_.AdmitSetup(next_hint, {2}), SetupAdmission::kRepeated);
  EXPECT_EQ(ring_.GetUnusableDuration(first_hint_, kStart + 5h), 3h);
}

TEST_F(SetupKeyRingTest, FullTableRefusesWithoutEvictingAndRotatesEarly) {
  EXPECT_GT(ring_.GetRotationDeadline(), kStart + 4h);
  for (uint8_t index = 0; index < 4; ++index) {
    EXPECT_EQ(ring_.AdmitSetup(first_hint_, {index}), SetupAdmission::kAccepted);
  }
  EXPECT_EQ(ring_.GetRotationDeadline(), kStart + 1min);
  ring_.RotateKeys(kStart + 1min);
  EXPECT_GT(ring_.GetRotationDeadline(), kStart + 4h);
  EXPECT_EQ(ring_.AdmitSetup(first_hint_, {9}), SetupAdmission::kTableFull);
  EXPECT_EQ(ring_.AdmitSetup(first_hint_, {0}), SetupAdmission::kRepeated);
  EXPECT_EQ(ring_.AdmitSetup(GetHint(ring_.GetCurrentKey()), {9}), SetupAdmission::kAccepted);
}

TEST_F(SetupKeyRingTest, RestartedProcessVouchesOnlyForItsOwnLifetime) {
  SetupKeyRing restarted(identity_, random_, kStart + 1h);
  EXPECT_EQ(restarted.AdmitSetup(first_hint_, {1}), SetupAdmission::kKeyUnusable);
  EXPECT_EQ(restarted.GetUnusableDuration(first_hint_, kStart + 1h + 3s), 3s);
}

TEST_F(SetupKeyRingTest, UnusableDurationNeverExceedsTheTrueValue) {
  std::map<SetupKeyHint, Instant> last_usable = {{kUnknownHint, kStart}, {first_hint_, kStart}};
  Instant now = kStart;
  for (int rotation = 0; rotation < 12; ++rotation) {
    last_usable[GetHint(ring_.GetNextKey())] = now;
    now = ring_.GetRotationDeadline();
    for (auto& [hint, time] : last_usable) {
      time = ring_.FindKey(hint) == nullptr ? time : now;
      EXPECT_LE(ring_.GetUnusableDuration(hint, now), now - time);
    }
    ring_.RotateKeys(now);
  }
  EXPECT_GT(ring_.GetUnusableDuration(kUnknownHint, now), 0s);
}

TEST_F(SetupKeyRingTest, CredentialFollowsRotationAndRenewal) {
  EXPECT_TRUE(VerifyCredential());
  ring_.RotateKeys(kStart + 1h);
  EXPECT_TRUE(VerifyCredential());
  const Certificate renewed =
      IssueCertificate(authority_.CreateIntermediate("paris"), identity_.certificate).value();
  ring_.SetCertificate(renewed);
  EXPECT_TRUE(VerifyCredential());
  EXPECT_EQ(Credential::Decode(ring_.SignCredential({})).value().certificate, renewed);
}

TEST_F(SetupKeyRingTest, SetupIsNeverBothAcceptedAndRefused) {
  EXPECT_EQ(ring_.RefuseSetup(first_hint_, {1}), 1);
  EXPECT_EQ(ring_.RefuseSetup(first_hint_, {1}), 2);
  EXPECT_EQ(ring_.AdmitSetup(first_hint_, {1}), SetupAdmission::kRefused);

  const SetupKeyHint next_hint = GetHint(ring_.GetNextKey());
  EXPECT_EQ(ring_.AdmitSetup(next_hint, {2}), SetupAdmission::kAccepted);
  EXPECT_EQ(ring_.RefuseSetup(next_hint, {2}), 0);
  EXPECT_FALSE(ring_.IsRefused(next_hint, {2}));
}

TEST_F(SetupKeyRingTest, RefusalsLeaveRoomForAuthenticSetups) {
  for (uint8_t index = 0; index < 100; ++index) {
    ring_.RefuseSetup(first_hint_, {index});
  }
  EXPECT_EQ(ring_.AdmitSetup(first_hint_, {99}), SetupAdmission::kAccepted);
}

}  // namespace
}  // namespace vantage
