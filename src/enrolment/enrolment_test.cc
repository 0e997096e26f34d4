#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/memory_state_store.h"
#include "enrolment/certificate_renewer.h"
#include "enrolment/certificate_signer.h"
#include "enrolment/join_token.h"
#include "membership/test_authority.h"

namespace vantage {
namespace {

using std::chrono::days;
using testing::HasSubstr;

constexpr WallTime kStartTime = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1);

std::string GetRefusal(const Result<Certificate>& result) {
  return result ? "" : result.error().message;
}

struct EnrolmentTest : testing::Test {
  EnrolmentTest() {
    office.issuer = authority.CreateIntermediate("london");
    RestartSigner();
  }

  void RestartSigner() { signer.emplace(runtime, office, members, state_store); }
  void AdvanceTime(std::chrono::seconds interval) {
    runtime.SetTime(runtime.GetNow() + interval, runtime.GetWallTime() + interval);
    runtime.RunExpiredTimers();
  }

  CertificateReply Exchange(const Bytes& request) {
    const Bytes reply =
        signer->HandleRequest(ParseEnrolmentDatagram(request).value()).value().EncodeDatagram();
    EXPECT_LE(reply.size(), request.size());
    return CertificateReply::Parse(ParseEnrolmentDatagram(reply).value().body).value();
  }
  Secret Invite(InvitationTerms terms = {}) {
    terms.expires_at = runtime.GetWallTime() + days(1);
    return signer->CreateInvitation(std::move(terms)).value();
  }
  Result<Certificate> Join(const Secret& secret, const std::string& name, uint8_t key_byte = 1) {
    return Exchange(JoinRequest::Create("london", secret, name, {{key_byte}}).EncodeDatagram())
        .certificate;
  }
  Result<Certificate> Renew(const Identity& identity) {
    return Exchange(RenewalRequest::Create(identity).EncodeDatagram()).certificate;
  }
  Identity CreateHome(const std::string& name) {
    return GenerateIdentity(authority.GetRoot(), authority.GetCaKey(),
                            {.name = name,
                             .groups = {"artists"},
                             .issued_at = kStartTime,
                             .expires_at = kStartTime + days(365)},
                            random)
        .value();
  }
  void Revoke(std::string_view name) {
    ASSERT_TRUE(members.AddRevocation(
        Revocation::Sign(authority.GetRoot(), name, runtime.GetWallTime()).value().Encode()));
  }

  TestAuthority authority;
  SeededRandom random{2};
  Runtime runtime{random, Instant(), kStartTime};
  Identity office = authority.CreateIdentity("london", Role::kOffice);
  MemberStore members{authority.GetCaKey(), std::make_shared<VerificationCache>()};
  MemoryStateStore state_store;
  std::optional<CertificateSigner> signer;
};

TEST(JoinTokenTest, SurvivesLineBreaksAndDetectsEveryTypo) {
  const JoinToken token{{{1}}, {2}, "london", "home-17", {{"example.com", 7400}, {"::1", 1}}};
  const std::string text = token.ToString();
  EXPECT_EQ(
      JoinToken::Parse(fmt::format(" {}\r\n{}\n", text.substr(0, 70), text.substr(70))).value(),
      token);
  for (size_t index = 0; index < text.size(); ++index) {
    std::string mistyped = text;
    mistyped[index] = mistyped[index] == 'x' ? 'y' : 'x';
    EXPECT_FALSE(JoinToken::Parse(mistyped)) << index;
    EXPECT_FALSE(JoinToken::Parse(text.substr(0, index))) << index;
  }
}

TEST_F(EnrolmentTest, TokenAdmitsOneKeyAcrossRestartsAndRepeats) {
  const Secret secret = Invite({.groups = {"Artists"}});
  const Certificate certificate = Join(secret, "home-17").value();
  EXPECT_TRUE(certificate.VerifyChain(authority.GetCaKey(), members.GetCache()));
  EXPECT_THAT(certificate.groups, testing::ElementsAre("artists"));
  RestartSigner();
  EXPECT_EQ(Join(secret, "home-17").value(), certificate);
  EXPECT_THAT(GetRefusal(Join(secret, "home-17", 2)), HasSubstr("used up"));
  EXPECT_THAT(GetRefusal(Join(secret, "home-18")), HasSubstr("used up"));
}

TEST_F(EnrolmentTest, RefusesUnknownAlteredAndExpiredTokens) {
  const Secret secret = Invite({.name = "Home-17"});
  EXPECT_THAT(GetRefusal(Join(Secret{}, "home-17")), HasSubstr("unknown"));
  JoinRequest altered = JoinRequest::Create("london", secret, "home-17", {{1}});
  altered.key = {{2}};
  EXPECT_THAT(GetRefusal(Exchange(altered.EncodeDatagram()).certificate), HasSubstr("unknown"));
  EXPECT_THAT(GetRefusal(Join(secret, "home-18")), HasSubstr("home-17 only"));
  AdvanceTime(days(1));
  EXPECT_THAT(GetRefusal(Join(secret, "home-17")), HasSubstr("expired"));
}

TEST_F(EnrolmentTest, NameIsTakenUntilItIsRevoked) {
  const Secret secret = Invite({.max_use_count = 2});
  ASSERT_TRUE(members.InsertRecord(MemberRecord::Sign(CreateHome("running"), {})));
  ASSERT_TRUE(Join(secret, "joined"));
  for (const char* name : {"london", "running", "joined"}) {
    EXPECT_THAT(GetRefusal(Join(secret, name, 2)), HasSubstr("is taken"));
  }
  Revoke("joined");
  AdvanceTime(1s);
  EXPECT_TRUE(Join(secret, "joined", 2));
}

TEST_F(EnrolmentTest, UseThatCannotBeSavedIsNotGranted) {
  const Secret secret = Invite();
  state_store.SetDiskFull(true);
  EXPECT_FALSE(Join(secret, "home-17"));
  state_store.SetDiskFull(false);
  EXPECT_TRUE(Join(secret, "home-18", 2));
}

TEST_F(EnrolmentTest, RenewalNeedsAValidRecentAndUnrevokedCertificate) {
  const Identity home = CreateHome("home-17");
  Identity impostor = CreateHome("other");
  impostor.certificate = home.certificate;
  EXPECT_THAT(GetRefusal(Renew(impostor)), HasSubstr("not signed"));
  EXPECT_THAT(GetRefusal(Renew(TestAuthority(7).CreateIdentity("stranger"))), HasSubstr("CA"));
  Revoke("revoked");
  EXPECT_THAT(GetRefusal(Renew(CreateHome("revoked"))), HasSubstr("revoked"));

  AdvanceTime(days(365) + CertificateSigner::kRenewalGracePeriod - 1s);
  EXPECT_EQ(Renew(home).value().issued_at, kStartTime);
  ASSERT_TRUE(Join(Invite(), "reused"));
  EXPECT_THAT(GetRefusal(Renew(CreateHome("reused"))), HasSubstr("another machine"));
  AdvanceTime(1s);
  EXPECT_THAT(GetRefusal(Renew(home)), HasSubstr("new token"));
}

TEST_F(EnrolmentTest, RequestsAreRateLimited) {
  const Bytes request = RenewalRequest::Create(CreateHome("home-17")).EncodeDatagram();
  int reply_count = 0;
  for (int count = 0; count < 100; ++count) {
    reply_count += signer->HandleRequest(ParseEnrolmentDatagram(request).value()) ? 1 : 0;
  }
  EXPECT_EQ(reply_count, 10);
}

TEST_F(EnrolmentTest, CertificateStaysValidForYearsWithFewRequests) {
  Identity home = CreateHome("home-17");
  int request_count = 0;
  CertificateRenewer renewer(
      runtime, home, members,
      [&](ByteView request) {
        // Two of three requests are lost.
        if (++request_count % 3 == 0) {
          renewer.HandleReply(Exchange(CopyBytes(request)));
        }
      },
      [&](const Result<Certificate>& certificate) { home.certificate = certificate.value(); });
  for (int hour = 0; hour < 3 * 365 * 24; ++hour) {
    AdvanceTime(1h);
    ASSERT_TRUE(home.certificate.CheckExpiry(runtime.GetWallTime() + days(59)));
  }
  EXPECT_LE(request_count, 12);
}

}  // namespace
}  // namespace vantage
