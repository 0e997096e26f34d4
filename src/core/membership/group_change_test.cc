#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "membership/member_store.h"
#include "membership/test_authority.h"

namespace vantage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class GroupChangeTest : public testing::Test {
 protected:
  static Bytes SignChange(const Issuer& issuer, GroupChange change) {
    return Revocation::Sign(issuer, {.name = "home-1", .group_change = std::move(change)})
        ->Encode();
  }
  std::vector<std::string> GetGroups() const { return members_.GetRevocations().GetGroups(home_); }

  TestAuthority authority_;
  Issuer london_ = authority_.CreateIntermediate("london");
  Issuer paris_ = authority_.CreateIntermediate("paris");
  Certificate home_ = authority_.CreateIdentity("home-1", Role::kHome, {"artists"}).certificate;
  MemberStore members_{authority_.GetCaKey(), std::make_shared<VerificationCache>()};
};

TEST_F(GroupChangeTest, TheHighestVersionAppliesInAnyOrderAndARemovalWinsATie) {
  std::vector<Bytes> changes = {
      SignChange(london_, {"artists", 1, false}), SignChange(paris_, {"artists", 2, true}),
      SignChange(london_, {"admins", 1, true}), SignChange(london_, {"leads", 1, true}),
      SignChange(paris_, {"leads", 1, false})};
  std::ranges::sort(changes, std::ranges::lexicographical_compare);
  do {
    RevocationSet revocations;
    for (const Bytes& change : changes) {
      ASSERT_TRUE(revocations.Insert(Revocation::Decode(change).value()).value());
    }
    ASSERT_THAT(revocations.GetGroups(home_), ElementsAre("admins", "artists"));
  } while (std::ranges::next_permutation(changes, std::ranges::lexicographical_compare).found);
}

TEST_F(GroupChangeTest, RevokesNothingAndDoesNotPassToALaterHolder) {
  ASSERT_TRUE(members_.AddRevocation(SignChange(london_, {"artists", 1, false})));
  EXPECT_THAT(GetGroups(), IsEmpty());
  EXPECT_TRUE(members_.CheckCertificate(home_, WallTime()));
  EXPECT_FALSE(members_.GetRevocations().HasRevokedName("home-1"));
  home_.issued_at += 1s;
  EXPECT_THAT(GetGroups(), ElementsAre("artists"));
}

TEST_F(GroupChangeTest, RevokingItsSignerGivesNoAccess) {
  std::set<std::string> losses;
  ASSERT_TRUE(members_.AddRevocation(SignChange(london_, {"artists", 1, false})));
  ASSERT_TRUE(members_.AddRevocation(SignChange(london_, {"leads", 1, true})));
  ASSERT_TRUE(members_.AddRevocation(SignChange(paris_, {"admins", 1, true})));
  members_.AddGroupLossCallback([&](const std::set<std::string>& members) { losses = members; });
  ASSERT_TRUE(
      members_.AddRevocation(Revocation::Sign(authority_.GetRoot(), "london", {})->Encode()));
  EXPECT_THAT(GetGroups(), ElementsAre("admins"));
  EXPECT_THAT(losses, ElementsAre("home-1"));

  constexpr auto kOffice = RevocationSet::Source::kOfficeOrDisk;
  EXPECT_FALSE(members_.AddRevocation(SignChange(london_, {"leads", 2, true}), kOffice));
  EXPECT_FALSE(members_.AddRevocation(SignChange(london_, {"admins", 2, false})));
  EXPECT_TRUE(members_.AddRevocation(SignChange(london_, {"admins", 2, false}), kOffice));
}

TEST_F(GroupChangeTest, NoAlteredChangeVerifies) {
  const Bytes change = SignChange(london_, {"leads", 1, true});
  for (size_t index = 0; index < change.size(); ++index) {
    Bytes altered = change;
    altered[index] ^= 1;
    EXPECT_FALSE(members_.AddRevocation(altered)) << index;
  }
}

TEST(AdoptionEndingTest, EndsOnlyTheAdoptionsFromItsIntermediatesInAnyOrder) {
  TestAuthority authority;
  const Issuer london = authority.CreateIntermediate("london");
  const auto adopt = [&](const char* group, const char* office, WallTime issued_at) {
    const Revocation signed_change =
        Revocation::Sign(london, {.name = "home",
                                  .group_change = {{group, 2, true}},
                                  .former_signer = {{GetNodeId(office), issued_at}}})
            .value();
    return Revocation::Decode(signed_change.Encode()).value();
  };
  const Revocation ending =
      Revocation::Sign(
          authority.GetRoot(),
          {.name = "paris", .issued_until = WallTime(30s), .ends_adoptions_since = WallTime(20s)})
          .value();
  std::vector<Revocation> entries = {
      Revocation::Decode(ending.Encode()).value(), adopt("earlier", "paris", WallTime(10s)),
      adopt("stolen", "paris", WallTime(20s)), adopt("later", "paris", WallTime(40s)),
      adopt("other", "rome", WallTime(20s))};
  for (int pass = 0; pass < 2; ++pass) {
    RevocationSet revocations;
    for (const Revocation& entry : entries) {
      std::ignore = revocations.Insert(entry);
    }
    EXPECT_EQ(revocations.GetGroups({.name = "home"}),
              (std::vector<std::string>{"earlier", "later", "other"}));
    std::ranges::reverse(entries);
  }
}

}  // namespace
}  // namespace vantage
