#include "membership/signed_policy.h"

#include <gtest/gtest.h>

#include "membership/test_authority.h"

namespace vantage {
namespace {

TEST(SignedPolicyTest, NoAlteredPolicyVerifies) {
  TestAuthority authority;
  VerificationCache cache;
  const auto verify = [&](ByteView encoded) {
    return SignedPolicy::Decode(encoded).and_then([&](const SignedPolicy& policy) {
      return policy.VerifyChain(authority.GetCaKey(), cache);
    });
  };
  const Bytes encoded =
      SignedPolicy::Sign(authority.CreateIntermediate("london"), 7, {}, "rule = []")->Encode();
  EXPECT_TRUE(verify(encoded));
  for (size_t index = 0; index < encoded.size(); ++index) {
    Bytes altered = encoded;
    altered[index] ^= 1;
    EXPECT_FALSE(verify(altered)) << index;
  }
}

TEST(SignedPolicyTest, ALaterIntermediateCanExceedEveryVersionOfAnEarlierOne) {
  Issuer issuer = TestAuthority().CreateIntermediate("london");
  SignedPolicy policy = SignedPolicy::Sign(issuer, 1024, {}, "").value();
  EXPECT_FALSE(SignedPolicy::Sign(issuer, 1025, {}, ""));
  ++policy.version;
  EXPECT_FALSE(SignedPolicy::Decode(policy.Encode()));
  issuer.intermediate.value().issued_at += 1s;
  EXPECT_TRUE(SignedPolicy::Sign(issuer, 1025, {}, ""));
}

}  // namespace
}  // namespace vantage
