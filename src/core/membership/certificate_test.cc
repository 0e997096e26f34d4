#include "membership/certificate.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "membership/test_authority.h"

namespace vantage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(CertificateTest, TypicalCredentialIsSmallAndNormalized) {
  const Identity identity =
      TestAuthority().CreateIdentity("Home-17", Role::kHome, {"IT", "artists", "it"});
  EXPECT_EQ(identity.certificate.name, "home-17");
  EXPECT_THAT(identity.certificate.groups, ElementsAre("artists", "it"));
  EXPECT_EQ(Credential::Create(identity, {}).Encode().size(), 193);
}

TEST(CertificateTest, LargestCertificateFitsTheLimitUnderAnyIntermediate) {
  TestAuthority authority;
  const Issuer issuer = authority.CreateIntermediate(std::string(kMaxNameSize, 'o'));
  CertificateClaims claims{
      .name = "home-17",
      .groups = {std::string(kMaxNameSize, 'a'), std::string(kMaxNameSize, 'b')},
      .unknown_extensions = {{100, Bytes(kMaxExtensionsSize - 3)}}};
  const Bytes encoded = IssueCertificate(issuer, claims).value().Encode();
  EXPECT_EQ(encoded.size(), kMaxCertificateSize);
  EXPECT_TRUE(Certificate::Decode(encoded));

  claims.name += "0";
  EXPECT_THAT(IssueCertificate(authority.GetRoot(), claims).error().message,
              HasSubstr("size=136, max_size=135"));
}

TEST(CertificateTest, RejectsInvalidNames) {
  const TestAuthority authority;
  EXPECT_FALSE(IssueCertificate(authority.GetRoot(), {.name = "a.b"}));
  EXPECT_FALSE(IssueCertificate(authority.GetRoot(), {.name = "a", .groups = {""}}));
}

TEST(CertificateTest, RejectsForeignRootAndForeignIntermediate) {
  const TestAuthority authority(1);
  TestAuthority foreign(2);
  VerificationCache cache;
  for (const Issuer& issuer : {foreign.GetRoot(), foreign.CreateIntermediate("london")}) {
    const Certificate certificate = IssueCertificate(issuer, {.name = "a"}).value();
    EXPECT_TRUE(certificate.VerifyChain(foreign.GetCaKey(), cache));
    EXPECT_THAT(certificate.VerifyChain(authority.GetCaKey(), cache).error().message,
                HasSubstr("not issued by this mesh's CA"));
  }
}

TEST(CertificateTest, EnforcesExpiryButNotIssueTime) {
  const Certificate certificate =
      IssueCertificate(TestAuthority().GetRoot(),
                       {.name = "a", .issued_at = WallTime(1h), .expires_at = WallTime(24h)})
          .value();
  EXPECT_TRUE(certificate.CheckExpiry(WallTime(-1h)));
  EXPECT_TRUE(certificate.CheckExpiry(WallTime(24h - 1s)));
  EXPECT_THAT(certificate.CheckExpiry(WallTime(24h)).error().message,
              HasSubstr("expired at 1970-01-02T00:00:00Z"));
}

TEST(CertificateTest, IntermediateIsLimitedInScopeAndTime) {
  TestAuthority authority;
  const Issuer issuer = authority.CreateIntermediate("london");
  EXPECT_FALSE(IssueCertificate(issuer, {.name = "paris", .role = Role::kOffice}));
  const Certificate own =
      IssueCertificate(issuer,
                       {.name = "london", .role = Role::kOffice, .expires_at = WallTime::max()})
          .value();
  EXPECT_EQ(FormatWallTime(own.expires_at), "2200-01-01T00:00:00Z");

  // A certificate for another office that the intermediate's key did sign.
  Certificate other = own;
  other.name = "paris";
  const Bytes encoded = other.Encode();
  other.signature = issuer.key.SignMessage(
      "vantage certificate", ByteView(encoded).first(encoded.size() - kSignatureSize));
  VerificationCache cache;
  EXPECT_THAT(other.VerifyChain(authority.GetCaKey(), cache).error().message,
              HasSubstr("cannot sign the office certificate"));
}

TEST(CertificateTest, ReportsAnUnknownFormatVersion) {
  Bytes encoded = TestAuthority().CreateIdentity("a").certificate.Encode();
  encoded[0] = 3;
  EXPECT_THAT(Certificate::Decode(encoded).error().message, HasSubstr("version=3, max_version=2"));
}

}  // namespace
}  // namespace vantage
