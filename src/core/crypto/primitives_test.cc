#include <gtest/gtest.h>

#include <set>

#include "crypto/hash.h"
#include "crypto/keys.h"
#include "crypto/link_mac.h"

namespace vantage {
namespace {

constexpr std::string_view kAbcDigest =
    "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

TEST(HashTest, MatchesFips180Vector) {
  EXPECT_EQ(EncodeHex(ComputeSha256(AsBytes("abc"))), kAbcDigest);
  EXPECT_EQ(EncodeHex(ComputeSha256({AsBytes("a"), {}, AsBytes("bc")})), kAbcDigest);
  EXPECT_EQ(ComputeFingerprint(AsBytes("abc")), 0xba7816bf8f01cfeaU);
}

TEST(HashTest, HasherRestartsAfterFinish) {
  Sha256Hasher hasher;
  hasher.Update(AsBytes("other"));
  hasher.Finish();
  hasher.Update(AsBytes("abc"));
  EXPECT_EQ(EncodeHex(hasher.Finish()), kAbcDigest);
}

TEST(HashTest, HmacMatchesRfc4231Vector) {
  // HMAC pads a short key with zeros.
  const Secret key = {'J', 'e', 'f', 'e'};
  EXPECT_EQ(EncodeHex(ComputeHmac(key, {AsBytes("what do ya "), AsBytes("want for nothing?")})),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
}

TEST(HashTest, DerivedSecretDependsOnEveryInputAndOnTheLabelBoundary) {
  const std::set<Secret> secrets = {
      DeriveSecret({}, "ab", AsBytes("c")), DeriveSecret({1}, "ab", AsBytes("c")),
      DeriveSecret({}, "a", AsBytes("bc")), DeriveSecret({}, "abc"),
      DeriveSecret({}, "abc", uint64_t{0}), DeriveSecret({}, "abc", uint64_t{1} << 32)};
  EXPECT_EQ(secrets.size(), 6);
}

TEST(KeysTest, SignatureBindsKeyLabelAndMessage) {
  SeededRandom random(1);
  const SigningKey key = SigningKey::Generate(random);
  const Signature signature = key.SignMessage("ab", AsBytes("c"));
  const VerifyingKey& verifier = key.GetVerifyingKey();
  EXPECT_TRUE(verifier.VerifySignature("ab", AsBytes("c"), signature));
  EXPECT_FALSE(verifier.VerifySignature("ab", AsBytes("d"), signature));
  EXPECT_FALSE(verifier.VerifySignature("ax", AsBytes("c"), signature));
  EXPECT_FALSE(verifier.VerifySignature("a", AsBytes("bc"), signature));
  EXPECT_FALSE(SigningKey::Generate(random).GetVerifyingKey().VerifySignature("ab", AsBytes("c"),
                                                                              signature));
}

TEST(KeysTest, DiffieHellmanAgreesAndRejectsLowOrderKey) {
  SeededRandom random(1);
  const DhKeyPair first = DhKeyPair::Generate(random);
  const DhKeyPair second = DhKeyPair::Generate(random);
  EXPECT_TRUE(first.ComputeSharedSecret(second.GetPublicKey()));
  EXPECT_EQ(first.ComputeSharedSecret(second.GetPublicKey()),
            second.ComputeSharedSecret(first.GetPublicKey()));
  EXPECT_FALSE(first.ComputeSharedSecret(DhPublicKey{}));
}

TEST(LinkMacTest, TagBindsKeySequenceNumberAndBothRanges) {
  const LinkMac mac(Secret{1});
  const LinkTag tag = mac.ComputeTag(7, AsBytes("ab"), AsBytes("c"));
  EXPECT_TRUE(IsEqualConstantTime(tag, mac.ComputeTag(7, AsBytes("ab"), AsBytes("c"))));
  EXPECT_NE(tag, mac.ComputeTag(7 + (uint64_t{1} << 40), AsBytes("ab"), AsBytes("c")));
  EXPECT_NE(tag, mac.ComputeTag(7, AsBytes("ax"), AsBytes("c")));
  EXPECT_NE(tag, mac.ComputeTag(7, AsBytes("ab"), AsBytes("x")));
  EXPECT_NE(tag, mac.ComputeTag(7, AsBytes("a"), AsBytes("bc")));
  EXPECT_FALSE(IsEqualConstantTime({}, tag));
  EXPECT_NE(tag, LinkMac(Secret{2}).ComputeTag(7, AsBytes("ab"), AsBytes("c")));
}

TEST(LinkMacTest, AuthenticatesTheEndOfAMaximalDatagram) {
  const LinkMac mac(Secret{1});
  Bytes datagram(65535);
  const LinkTag tag = mac.ComputeTag(0, datagram);
  datagram.back() = 1;
  EXPECT_NE(tag, mac.ComputeTag(0, datagram));
}

}  // namespace
}  // namespace vantage
