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

}  // namespace
}  // namespace vantage
