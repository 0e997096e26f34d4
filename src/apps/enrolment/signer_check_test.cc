#include "enrolment/signer_check.h"

#include <gtest/gtest.h>

#include "membership/test_authority.h"

namespace vantage {
namespace {

TEST(SignerCheckTest, AcceptsOnlyAnOfficeWithItsOwnValidIntermediate) {
  TestAuthority authority;
  MemberStore members(authority.GetCaKey(), std::make_shared<VerificationCache>());
  for (const Identity& identity :
       {authority.CreateIdentity("london", Role::kOffice),
        authority.CreateIdentity("paris", Role::kOffice), authority.CreateIdentity("home-1")}) {
    ASSERT_TRUE(members.InsertRecord(MemberRecord::Sign(identity, {})));
  }
  const auto is_accepted = [&](std::string_view peer, const Issuer& issuer, WallTime now = {}) {
    return CheckRemoteSigner(GetNodeId(peer), issuer.intermediate.value(), members, now)
        .has_value();
  };
  const Issuer london = authority.CreateIntermediate("london");
  EXPECT_TRUE(is_accepted("london", london));
  EXPECT_FALSE(is_accepted("paris", london));
  EXPECT_FALSE(is_accepted("home-1", authority.CreateIntermediate("home-1")));
  EXPECT_FALSE(is_accepted("london", TestAuthority(99).CreateIntermediate("london")));
  EXPECT_FALSE(is_accepted("london", london, london.intermediate.value().expires_at));
  ASSERT_TRUE(members.AddRevocation(
      Revocation::Sign(authority.GetRoot(), {.name = "london", .is_retirement = true})->Encode()));
  EXPECT_FALSE(is_accepted("london", london));
}

}  // namespace
}  // namespace vantage
