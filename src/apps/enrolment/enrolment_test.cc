#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "base/memory_state_store.h"
#include "base/test_executor.h"
#include "directory/name_reserver.h"
#include "enrolment/certificate_renewer.h"
#include "enrolment/enrolment_server.h"
#include "enrolment/group_editor.h"
#include "enrolment/join_token.h"
#include "enrolment/policy_editor.h"
#include "enrolment/takeover_adopter.h"
#include "membership/test_authority.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

using std::chrono::days;
using testing::HasSubstr;

constexpr WallTime kStartTime = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1);

std::string GetRefusal(const Result<Certificate>& result) {
  return result ? "" : result.error().message;
}

struct DiscardingSink final : DatagramSink {
  MutableByteView GetBuffer() override { return buffer; }
  void SendDatagram(const AddressPair& /*address*/, size_t /*size*/) override {}

  Bytes buffer = Bytes(kMaxDatagramSize);
};

// The only office of a mesh.
struct EnrolmentTest : testing::Test {
  EnrolmentTest() {
    office.issuer = authority.CreateIntermediate("london");
    InitializeOfficeState(state_store, {.is_first_office = true});
    RestartSigner();
  }

  void RestartSigner() {
    node.emplace(runtime, sink, state_store, executor, office,
                 std::make_shared<VerificationCache>(), NodeConfig());
    server.emplace(runtime, office, node->GetMembers(), GetDirectory());
    AdvanceTime(3s);
  }
  Directory& GetDirectory() { return node->GetRouter().GetDirectory(); }
  void AdvanceTime(std::chrono::seconds interval) {
    runtime.SetTime(runtime.GetNow() + interval, runtime.GetWallTime() + interval);
    node->Poll();
  }

  // Passes `message` through its encoding.
  template <typename Message>
  Message Transmit(const Message& message) {
    const Bytes datagram = SealEnrolmentMessage(cipher, message);
    return std::get<Message>(
        OpenEnrolmentMessage(cipher, ParseEnrolmentDatagram(datagram).value()).value());
  }
  CertificateReply Exchange(const auto& request) {
    std::optional<CertificateReply> reply;
    runtime.SetTime(runtime.GetNow() + 10ms, runtime.GetWallTime());
    server->HandleRequest(Transmit(request), [&](const CertificateReply& value) { reply = value; });
    node->Poll();
    EXPECT_LE(SealEnrolmentMessage(cipher, reply.value()).size(),
              SealEnrolmentMessage(cipher, request).size());
    return Transmit(reply.value());
  }
  Secret Invite(InvitationTerms terms = {}) {
    terms.expires_at = runtime.GetWallTime() + days(1);
    Secret secret{};
    server->CreateInvitation(std::move(terms),
                             [&](const Result<Secret>& result) { secret = result.value(); });
    node->Poll();
    return secret;
  }
  static JoinRequest SignJoin(const Secret& secret, const std::string& name, uint8_t key_byte = 1) {
    return JoinRequest::Sign(secret,
                             {.office = GetNodeId("london"), .name = name, .key = {{key_byte}}});
  }
  Result<Certificate> Join(const Secret& secret, const std::string& name, uint8_t key_byte = 1) {
    return Exchange(SignJoin(secret, name, key_byte)).certificate;
  }
  Result<Certificate> Renew(const Identity& identity) {
    return Exchange(RenewalRequest::Sign(identity)).certificate;
  }
  void PublishRecord(const Identity& identity, const RecordContent& content = {}) {
    const MemberRecordPtr record = MemberRecord::Sign(identity, content);
    GetDirectory().Handle(record->GetId(), RecordMessage{CopyBytes(record->GetEncoded())});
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
  // Another machine's identity for the name of `home`, issued 1 s later.
  Identity CreateLaterHome(const Identity& home) {
    CertificateClaims claims = home.certificate;
    claims.issued_at += 1s;
    return GenerateIdentity(authority.GetRoot(), authority.GetCaKey(), claims, random).value();
  }
  void Revoke(std::string_view name) {
    ASSERT_TRUE(GetDirectory().AddRevocation(
        Revocation::Sign(authority.GetRoot(), name, runtime.GetWallTime()).value().Encode()));
  }

  void Publish(const Revocation& revocation) {
    ASSERT_TRUE(
        GetDirectory().AddRevocation(Revocation::Sign(authority.GetRoot(), revocation)->Encode()));
  }
  // Returns `home` after a renewal by `signer`, 300 days later.
  Identity RenewAt(std::string_view signer, Identity home) {
    AdvanceTime(days(300));
    const Issuer own = std::exchange(office.issuer.value(), authority.CreateIntermediate(signer));
    home.certificate = Renew(home).value();
    office.issuer = own;
    return home;
  }
  std::vector<std::string> ListMemberNames() {
    std::vector<std::string> names;
    node->GetRouter().ListMembers([&](const Result<MemberList>& list) {
      std::ranges::transform(list->members, std::back_inserter(names), &MemberReport::name);
    });
    AdvanceTime(1s);
    return names;
  }

  TestAuthority authority;
  SeededRandom random{2};
  Runtime runtime{random, Instant(), kStartTime};
  Identity office = authority.CreateIdentity("london", Role::kOffice);
  MeshCipher cipher{authority.GetCaKey()};
  MemoryStateStore state_store;
  DiscardingSink sink;
  TestExecutor executor{runtime};
  std::optional<Node> node;
  std::optional<EnrolmentServer> server;
};

TEST(JoinTokenTest, SurvivesLineBreaksAndDetectsEveryTypo) {
  const JoinToken token{{{1}}, {2}, "london", "home-17", {{"example.com", 7400}, {"::1", 1}}, 8443};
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
  EXPECT_TRUE(certificate.VerifyChain(authority.GetCaKey(), node->GetMembers().GetCache()));
  EXPECT_THAT(certificate.groups, testing::ElementsAre("artists"));
  RestartSigner();
  EXPECT_EQ(Join(secret, "home-17").value(), certificate);
  EXPECT_THAT(GetRefusal(Join(secret, "home-17", 2)), HasSubstr("used up"));
  EXPECT_THAT(GetRefusal(Join(secret, "home-18")), HasSubstr("used up"));
}

TEST_F(EnrolmentTest, RepeatedJoinGetsNothingOnceItsCertificateHasExpired) {
  const Secret secret = Invite();
  const Certificate certificate = Join(secret, "home-17").value();
  AdvanceTime(days(100));
  EXPECT_EQ(Join(secret, "home-17").value(), certificate);
  AdvanceTime(days(300));
  EXPECT_THAT(GetRefusal(Join(secret, "home-17")), HasSubstr("has expired"));
}

TEST_F(EnrolmentTest, JoinThatRacesAnotherOfficeGetsThatOfficesCertificate) {
  const Secret secret = Invite();
  const Certificate first = IssueCertificate(authority.CreateIntermediate("paris"),
                                             {.name = "home-17",
                                              .key = {{1}},
                                              .issued_at = kStartTime,
                                              .expires_at = kStartTime + days(365),
                                              .invitation_use = {{GetInvitationId(secret)}}})
                                .value();
  GetDirectory().GetLog().Submit(ClaimName{first}, [](const Result<>&) {});
  EXPECT_EQ(Join(secret, "home-17").value(), first);
  EXPECT_THAT(GetDirectory().GetLog().GetRegistry().ListCertificates("home-17"),
              testing::ElementsAre(first));
}

TEST_F(EnrolmentTest, CertificateDoesNotOutlastTheRevocationOfItsTokensOffice) {
  const Secret secret = {1};
  const Invitation invitation = Invitation::Sign(authority.CreateIntermediate("paris"),
                                                 {.id = GetInvitationId(secret),
                                                  .key = GetInvitationKey(secret).GetVerifyingKey(),
                                                  .terms = {.expires_at = kStartTime + days(1)},
                                                  .office = "paris"});
  ASSERT_TRUE(GetDirectory().GetLog().Record(InvitationFact{invitation}));
  const Certificate certificate = Join(secret, "home-17").value();
  EXPECT_TRUE(certificate.DependsOnOffice("paris"));
  Revoke("paris");
  EXPECT_TRUE(node->GetMembers().GetRevocations().IsRevoked(certificate));
}

TEST_F(EnrolmentTest, CommandThatChangesNothingIsNotOvertakenByAnEarlierOne) {
  MemberStore& members = node->GetRouter().GetContext().members;
  MemberLog& log = GetDirectory().GetLog();
  PolicyEditor policies(runtime, office, members, GetDirectory());
  GroupEditor groups(runtime, office, members, GetDirectory());
  PublishRecord(CreateHome("home"));
  const ClientCheck has_client = [] { return true; };
  const auto run_commands = [&] {
    policies.CommitDocument("", has_client,
                            [](const Result<SignedPolicy>& policy) { EXPECT_TRUE(policy); });
    groups.ChangeMembership("home", "artists", /*is_addition=*/false, has_client,
                            [](const Result<Revocation>& change) { EXPECT_TRUE(change); });
    AdvanceTime(1s);
  };
  run_commands();
  const SignedPolicy confirmed = *log.GetRegistry().FindPolicy();
  const Issuer& issuer = office.issuer.value();
  const ChangePolicy late_policy{
      {std::make_shared<const SignedPolicy>(
          SignedPolicy::Sign(issuer, confirmed.version + 1, kStartTime, "#").value())},
      log.GetHead().index};
  const uint32_t version = log.GetRegistry().GetGroupVersion("home", "artists");
  const ChangeGroup late_addition{
      {Revocation::Sign(issuer, {.name = "home",
                                 .issued_until = kStartTime,
                                 .group_change = {{"artists", version + 1, true}}})
           .value()},
      log.GetHead().index};
  run_commands();
  for (const Operation& operation : {Operation(late_policy), Operation(late_addition)}) {
    log.Submit(operation, [](const Result<>& committed) { EXPECT_FALSE(committed); });
  }
  AdvanceTime(1s);
  EXPECT_EQ(*log.GetRegistry().FindPolicy(), confirmed);
  EXPECT_EQ(log.GetRegistry().GetGroupVersion("home", "artists"), version);
}

TEST_F(EnrolmentTest, AdoptionIsNoConflictForAPolicyCommand) {
  PolicyEditor policies(runtime, office, node->GetRouter().GetContext().members, GetDirectory());
  MemberLog& log = GetDirectory().GetLog();
  bool is_adopted = false;
  // This runs just before the command decides.
  const ClientCheck has_client = [&] {
    if (!std::exchange(is_adopted, true)) {
      const SignedPolicy adoption =
          SignedPolicy::Sign(office.issuer.value(), 1, kStartTime, "# old",
                             FormerSigner{GetNodeId("paris"), kStartTime})
              .value();
      log.Submit(
          ChangePolicy{{std::make_shared<const SignedPolicy>(adoption)}, log.GetHead().index},
          [](const Result<>& committed) { EXPECT_TRUE(committed); });
    }
    return true;
  };
  policies.CommitDocument("# new", has_client,
                          [](const Result<SignedPolicy>& policy) { EXPECT_TRUE(policy); });
  for (int count = 0; count < 5; ++count) {
    AdvanceTime(1s);
  }
  EXPECT_EQ(log.GetRegistry().FindPolicy()->document, "# new");
}

TEST_F(EnrolmentTest, AdoptionByARepairedOfficeIsNoConflict) {
  MemberStore& members = node->GetRouter().GetContext().members;
  MemberLog& log = GetDirectory().GetLog();
  PolicyEditor policies(runtime, office, members, GetDirectory());
  GroupEditor groups(runtime, office, members, GetDirectory());
  PublishRecord(CreateHome("home"));
  const Issuer& issuer = office.issuer.value();
  const FormerSigner paris{GetNodeId("paris"), kStartTime};
  // A repaired office skips to the Unix time of its repair.
  const uint32_t version = 1000;
  std::deque<Operation> adoptions = {
      ChangePolicy{{std::make_shared<const SignedPolicy>(
          SignedPolicy::Sign(issuer, version, kStartTime, "# old", paris).value())}},
      ChangeGroup{{Revocation::Sign(issuer, {.name = "home",
                                             .issued_until = kStartTime,
                                             .group_change = {{"artists", version, true}},
                                             .former_signer = paris})
                       .value()}}};
  // This runs just before each command decides.
  const ClientCheck has_client = [&] {
    if (!adoptions.empty()) {
      log.Submit(adoptions.front(), [](const Result<>& committed) { EXPECT_TRUE(committed); });
      adoptions.pop_front();
    }
    return true;
  };
  int success_count = 0;
  const auto count_success = [&](const auto& result) { success_count += result ? 1 : 0; };
  policies.CommitDocument("# new", has_client, count_success);
  groups.ChangeMembership("home", "artists", /*is_addition=*/false, has_client, count_success);
  AdvanceTime(1s);
  EXPECT_EQ(success_count, 2);
  EXPECT_EQ(log.GetRegistry().FindPolicy()->document, "# new");
  EXPECT_THAT(ListGroups(log.GetRegistry(), members, runtime.GetWallTime()), testing::IsEmpty());
}

TEST_F(EnrolmentTest, ConcurrentAdditionsStopExactlyAtTheGroupLimit) {
  MemberStore& members = node->GetRouter().GetContext().members;
  GroupEditor groups(runtime, office, members, GetDirectory());
  const Identity home = CreateHome("home");
  PublishRecord(home);
  std::set<std::string> expected_groups = {"artists"};
  int refusal_count = 0;
  // Each group is requested twice.
  for (int index = 0; index < 160; ++index) {
    groups.ChangeMembership(
        "home", fmt::format("group-{}", index / 2), /*is_addition=*/true, [] { return true; },
        [&](const Result<Revocation>& change) {
          if (change) {
            expected_groups.insert(change->group_change->group);
          } else {
            EXPECT_THAT(change.error().message, HasSubstr("too many groups"));
            ++refusal_count;
          }
        });
  }
  AdvanceTime(1s);
  EXPECT_EQ(expected_groups.size(), GroupEditor::kMaxGroupCount);
  EXPECT_EQ(refusal_count, 160 - (2 * (GroupEditor::kMaxGroupCount - 1)));
  EXPECT_THAT(members.GetRevocations().GetGroups(home.certificate),
              testing::ElementsAreArray(expected_groups));
}

TEST_F(EnrolmentTest, FullLogRefusesAnAddition) {
  MemberLog& log = GetDirectory().GetLog();
  GroupEditor groups(runtime, office, node->GetRouter().GetContext().members, GetDirectory());
  PublishRecord(CreateHome("home"));
  // The additions of a revoked office fill the log, but not the revocation set.
  const Issuer paris = authority.CreateIntermediate("paris");
  Revoke("paris");
  for (uint32_t version = 1; version <= RevocationSet::kMaxGroupChangeCount; ++version) {
    ASSERT_TRUE(log.Record(GroupFact{
        Revocation::Sign(paris, {.name = "other", .group_change = {{"artists", version, true}}})
            .value()}));
  }
  std::vector<std::string> errors;
  for (const bool is_addition : {true, false}) {
    groups.ChangeMembership(
        "home", is_addition ? "admins" : "artists", is_addition, [] { return true; },
        [&](const Result<Revocation>& change) {
          errors.push_back(change ? "" : change.error().message);
        });
  }
  AdvanceTime(1s);
  EXPECT_THAT(errors, testing::ElementsAre(HasSubstr("too many changes"), ""));
}

TEST_F(EnrolmentTest, LogGetsOnlyItsOfficesAdditionsFromMembers) {
  for (const Issuer& issuer : {office.issuer.value(), authority.CreateIntermediate("paris")}) {
    const Revocation addition =
        Revocation::Sign(issuer, {.name = "home",
                                  .issued_until = kStartTime,
                                  .group_change = {{issuer.intermediate.value().name, 1, true}}})
            .value();
    ASSERT_TRUE(GetDirectory().AddRevocation(addition.Encode()));
  }
  AdvanceTime(3s);
  RestartSigner();
  const Registry& registry = GetDirectory().GetLog().GetState().registry;
  EXPECT_EQ(registry.GetGroupVersion("home", "london"), 1);
  EXPECT_EQ(registry.GetGroupVersion("home", "paris"), 0);
}

TEST_F(EnrolmentTest, RefusesUnknownAlteredAndExpiredTokens) {
  const Secret secret = Invite({.name = "Home-17"});
  EXPECT_THAT(GetRefusal(Join(Secret{}, "home-17")), HasSubstr("unknown"));
  JoinRequest altered = SignJoin(secret, "home-17");
  altered.key = {{2}};
  EXPECT_THAT(GetRefusal(Exchange(altered).certificate), HasSubstr("unknown"));
  EXPECT_THAT(GetRefusal(Join(secret, "home-18")), HasSubstr("home-17 only"));
  AdvanceTime(days(1));
  EXPECT_THAT(GetRefusal(Join(secret, "home-17")), HasSubstr("expired"));
}

TEST_F(EnrolmentTest, FormerOfficeIgnoresTheJoinsOfAnother) {
  Revoke("london");
  const JoinRequest request{
      .office = GetNodeId("paris"), .accepts_any_office = true, .name = "home"};
  server->HandleRequest(JoinRequest::Sign(Secret{}, request), [](const CertificateReply& reply) {
    ADD_FAILURE() << GetRefusal(reply.certificate);
  });
  AdvanceTime(3s);
}

TEST_F(EnrolmentTest, NameIsTakenUntilItIsRevoked) {
  const Secret secret = Invite({.max_use_count = 2});
  // More members than there are saved records.
  std::vector<std::string> names = {"london", "joined"};
  for (int index = 0; index < 150; ++index) {
    PublishRecord(CreateHome(names.emplace_back(fmt::format("running-{}", index))));
  }
  ASSERT_TRUE(Join(secret, "joined"));
  RestartSigner();
  for (const std::string& name : names) {
    EXPECT_THAT(GetRefusal(Join(secret, name, 2)), HasSubstr("is taken"));
  }
  Revoke("joined");
  EXPECT_THAT(GetRefusal(Join(secret, "joined")), HasSubstr("cancelled"));
  EXPECT_THAT(GetRefusal(Join(secret, "other", 2)), HasSubstr("cancelled"));
  for (const uint8_t key_byte : {1, 2}) {
    EXPECT_THAT(GetRefusal(Join(Invite(), "joined", key_byte)), HasSubstr("was revoked"));
  }
  EXPECT_TRUE(Join(Invite({.name = "joined"}), "joined", 2));
}

TEST_F(EnrolmentTest, RevocationOfATokensUserStopsAJoinInProgress) {
  const Secret secret = Invite({.max_use_count = 2});
  ASSERT_TRUE(Join(secret, "first"));
  std::string refusal;
  server->HandleRequest(SignJoin(secret, "second", 2), [&](const CertificateReply& reply) {
    refusal = GetRefusal(reply.certificate);
  });
  Revoke("first");
  AdvanceTime(1s);
  EXPECT_THAT(refusal, HasSubstr("cancelled by the revocation"));
}

TEST_F(EnrolmentTest, NameCanBeRevokedAndEnrolledManyTimes) {
  for (uint8_t key_byte = 0; key_byte < 140; ++key_byte) {
    ASSERT_TRUE(Join(Invite({.name = "runner"}), "runner", key_byte)) << int{key_byte};
    Revoke("runner");
    AdvanceTime(1s);
  }
}

TEST_F(EnrolmentTest, ExpiredNameNeedsATokenForThatName) {
  PublishRecord(CreateHome("farm"));
  AdvanceTime(days(1000));
  EXPECT_THAT(GetRefusal(Join(Invite(), "farm")), HasSubstr("is taken"));
  const Certificate certificate = Join(Invite({.name = "farm"}), "farm").value();
  // An office that was cut off may have renewed the earlier certificate.
  EXPECT_TRUE(node->GetMembers().GetRevocations().IsRevoked(CreateHome("farm").certificate));
  EXPECT_FALSE(node->GetMembers().GetRevocations().IsRevoked(certificate));
}

TEST_F(EnrolmentTest, OfficeWithAnOldDiskLearnsUsesFromOneMembersRecord) {
  const Secret secret = Invite({.max_use_count = 2});
  const DiskImage old_disk = state_store.GetDisk();
  ASSERT_TRUE(Join(secret, "first"));
  Identity second = CreateHome("second");
  const JoinRequest request{
      .accepts_any_office = true, .name = "second", .key = second.certificate.key};
  second.certificate = Exchange(JoinRequest::Sign(secret, request)).certificate.value();
  state_store.GetDisk() = old_disk;
  RestartSigner();
  PublishRecord(second);
  EXPECT_THAT(GetRefusal(Join(secret, "third")), HasSubstr("used up"));
}

TEST_F(EnrolmentTest, UseThatCannotBeSavedIsNotGranted) {
  // The retry comes from the same machine, or from another.
  for (const uint8_t retry_key_byte : {1, 2}) {
    const std::string name = fmt::format("home-{}", retry_key_byte);
    const Secret secret = Invite();
    state_store.SetDiskFull(true);
    std::string refusal;
    server->HandleRequest(SignJoin(secret, name), [&](const CertificateReply& reply) {
      refusal = GetRefusal(reply.certificate);
    });
    node->Poll();
    AdvanceTime(std::chrono::ceil<std::chrono::seconds>(MemberLog::kSubmitTimeout));
    EXPECT_THAT(refusal, HasSubstr("cannot write"));
    state_store.SetDiskFull(false);
    AdvanceTime(11s);
    EXPECT_TRUE(Join(secret, name, retry_key_byte));
  }
}

TEST_F(EnrolmentTest, OverrideOutlastsAStopThatDirectlyFollowsItsSave) {
  state_store.GetDisk().erase(std::string(kRevocationsStateName));
  RestartSigner();
  ASSERT_FALSE(GetDirectory().IsReady());
  state_store.SetDiskFull(true);
  GetDirectory().GetCatchUpMonitor().ForceReady();
  state_store.SetDiskFull(false);
  Revoke("contractor");
  RestartSigner();
  EXPECT_TRUE(GetDirectory().IsReady());
}

TEST_F(EnrolmentTest, UnknownExtensionsAreSkippedAndSurviveRenewal) {
  const Extensions extensions = {{100, {1, 2, 3}}};
  const Secret secret = Invite();
  JoinRequest request = SignJoin(secret, "joined");
  request.unknown_extensions = extensions;
  EXPECT_THAT(GetRefusal(Exchange(request).certificate), HasSubstr("unknown"));
  CertificateReply reply = Exchange(JoinRequest::Sign(secret, request));
  reply.unknown_extensions = extensions;
  EXPECT_EQ(Transmit(reply).certificate.value().name, "joined");

  Identity home = CreateHome("home-17");
  home.certificate.unknown_extensions = extensions;
  home.certificate = IssueCertificate(authority.GetRoot(), home.certificate).value();
  EXPECT_EQ(Exchange(RenewalRequest::Sign(home, extensions)).certificate.value().unknown_extensions,
            extensions);
}

TEST_F(EnrolmentTest, MessagesAreUnreadableWithoutTheMeshKey) {
  const Bytes datagram = SealEnrolmentMessage(cipher, RenewalRequest::Sign(CreateHome("home-17")));
  EXPECT_THAT(std::string(AsText(datagram)), testing::Not(HasSubstr("home-17")));
  MeshCipher other_cipher(TestAuthority(7).GetCaKey());
  EXPECT_FALSE(OpenEnrolmentMessage(other_cipher, ParseEnrolmentDatagram(datagram).value()));
}

TEST_F(EnrolmentTest, RenewalNeedsAValidRecentAndUnrevokedCertificate) {
  const Identity home = CreateHome("home-17");
  Identity impostor = CreateHome("other");
  impostor.certificate = home.certificate;
  EXPECT_THAT(GetRefusal(Renew(impostor)), HasSubstr("not signed"));
  EXPECT_THAT(GetRefusal(Renew(TestAuthority(7).CreateIdentity("stranger"))), HasSubstr("CA"));
  Identity contractor = CreateHome("contractor");
  contractor.certificate.is_renewable = false;
  contractor.certificate = IssueCertificate(authority.GetRoot(), contractor.certificate).value();
  EXPECT_THAT(GetRefusal(Renew(contractor)), HasSubstr("not renewable"));
  Revoke("revoked");
  EXPECT_THAT(GetRefusal(Renew(CreateHome("revoked"))), HasSubstr("revoked"));

  AdvanceTime(home.certificate.expires_at + kRenewalGracePeriod - 1s - runtime.GetWallTime());
  EXPECT_EQ(Renew(home).value().issued_at, kStartTime);
  ASSERT_TRUE(Join(Invite(), "reused"));
  EXPECT_THAT(GetRefusal(Renew(CreateHome("reused"))), HasSubstr("another machine"));
  AdvanceTime(1s);
  EXPECT_THAT(GetRefusal(Renew(home)), HasSubstr("new token"));
}

TEST_F(EnrolmentTest, RenewalDoesNotOutlastTheRevocationOfAFormerSigner) {
  Identity home = CreateHome("home-17");
  home.certificate =
      IssueCertificate(authority.CreateIntermediate("paris"), home.certificate).value();
  home.certificate = Renew(home).value();
  home.certificate = Renew(home).value();
  EXPECT_EQ(home.certificate.former_signers.size(), 1);
  PublishRecord(home);
  Revoke("paris");
  EXPECT_TRUE(node->GetMembers().GetRevocations().IsRevoked(home.certificate));
  EXPECT_FALSE(node->GetMembers().FindRecord("home-17"));
}

TEST_F(EnrolmentTest, HomeOfAStolenOfficeStaysRevokedAndCanJoinAgain) {
  Identity home = CreateHome("home");
  ASSERT_TRUE(GetDirectory().GetLog().Record(CertificateFact{home.certificate}));
  home.certificate =
      IssueCertificate(authority.CreateIntermediate("paris"), home.certificate).value();
  home.certificate = Renew(home).value();
  EXPECT_THAT(GetRefusal(Join(Invite({.name = "home"}), "home")), HasSubstr("taken"));
  PublishRecord(home);
  Revoke("paris");
  EXPECT_THAT(GetRefusal(Renew(home)), HasSubstr("revoked"));
  EXPECT_THAT(GetRefusal(Join(Invite(), "home")), HasSubstr("taken"));
  EXPECT_EQ(GetRefusal(Join(Invite({.name = "home"}), "home")), "");
  EXPECT_TRUE(node->GetMembers().GetRevocations().IsRevoked(CreateHome("home").certificate));
}

TEST_F(EnrolmentTest, ListsOmitExactlyTheHomesThatRanWithACertificateOfAStolenOffice) {
  const Issuer london = office.issuer.value();
  std::map<std::string, Identity> homes;
  office.issuer = authority.CreateIntermediate("paris");
  for (const std::string name : {"revoked", "restored", "independent"}) {
    Identity home = homes.emplace(name, CreateHome(name)).first->second;
    home.certificate = Renew(home).value();
    if (name != "independent") {
      PublishRecord(home);
    }
  }
  office.issuer = london;
  ASSERT_TRUE(Renew(homes.at("revoked")));
  ASSERT_TRUE(Renew(homes.at("independent")));
  Revoke("paris");
  AdvanceTime(days(2));
  Identity& restored = homes.at("restored");
  restored.certificate = Renew(restored).value();
  PublishRecord(restored);
  server.reset();
  node.reset();
  state_store.GetDisk().erase(std::string(kRecordsStateName));
  RestartSigner();

  EXPECT_THAT(ListMemberNames(), testing::ElementsAre("independent", "london", "restored"));
  EXPECT_THAT(ListGroups(GetDirectory().GetLog().GetRegistry(), node->GetMembers(),
                         runtime.GetWallTime())["artists"],
              testing::ElementsAre("independent", "restored"));
  EXPECT_THAT(GetRefusal(Join(Invite({.name = "independent"}), "independent")), HasSubstr("taken"));
}

TEST_F(EnrolmentTest, NoRetirementReadmitsTheHomeOfAStolenOffice) {
  const Identity home = RenewAt("paris", RenewAt("rome", CreateHome("home")));
  PublishRecord(home);
  Revoke("paris");
  for (const std::string name : {"rome", "paris"}) {
    AdvanceTime(1s);
    Publish({.name = name, .issued_until = runtime.GetWallTime(), .is_retirement = true});
    EXPECT_THAT(GetRefusal(Renew(home)), HasSubstr("revoked")) << name;
    EXPECT_THAT(ListMemberNames(), testing::ElementsAre("london")) << name;
  }
}

TEST_F(EnrolmentTest, HomeOfARetiredOfficeReturnsUntilThatIsDeclaredStolen) {
  const Identity home = RenewAt("paris", CreateHome("home"));
  PublishRecord(home);
  Publish({.name = "paris", .is_retirement = true});
  Publish({.name = "paris", .keeps_changes = true});
  EXPECT_EQ(GetRefusal(Renew(home)), "");
  // As release 0.3.0 does.
  Revoke("paris");
  EXPECT_EQ(GetRefusal(Renew(home)), "");
  Publish({.name = "paris", .declares_theft = true});
  EXPECT_THAT(GetRefusal(Renew(home)), HasSubstr("revoked"));
}

TEST_F(EnrolmentTest, AnswersThatAnEarlierReleaseRecordedHideNoHome) {
  CertificateClaims claims = CreateHome("home").certificate;
  for (const std::string signer : {"rome", "paris", "oslo"}) {
    claims.expires_at += 1s;
    ASSERT_TRUE(GetDirectory().GetLog().Record(
        CertificateFact{IssueCertificate(authority.CreateIntermediate(signer), claims).value()}));
  }
  Publish({.name = "paris", .is_retirement = true});
  Revoke("paris");
  Revoke("oslo");
  EXPECT_THAT(ListMemberNames(), testing::ElementsAre("home", "london"));
}

TEST_F(EnrolmentTest, HomeThatMovedUnderAnEarlierReleaseStaysAMember) {
  Identity first = CreateHome("home");
  first.certificate =
      IssueCertificate(authority.CreateIntermediate("paris"), first.certificate).value();
  CertificateClaims claims = first.certificate;
  claims.expires_at += 1s;
  ASSERT_TRUE(GetDirectory().GetLog().Record(
      CertificateFact{IssueCertificate(office.issuer.value(), claims).value()}));
  PublishRecord(first, {.software_version = "0.3.0"});
  // That release removes paris, and this one a successor of that name.
  Publish({.name = "paris", .is_retirement = true});
  Revoke("paris");
  AdvanceTime(1s);
  Publish({.name = "paris", .issued_until = runtime.GetWallTime(), .is_retirement = true});
  EXPECT_FALSE(node->GetMembers().GetRevocations().HasStolenSigner(first.certificate));

  Publish({.name = "paris", .declares_theft = true});
  EXPECT_THAT(ListMemberNames(), testing::ElementsAre("home", "london"));
}

TEST_F(EnrolmentTest, UpgradedHomeOfAStolenOfficeLeavesTheList) {
  const Identity home = RenewAt("paris", RenewAt("rome", CreateHome("home")));
  PublishRecord(home, {.version = 1, .software_version = "0.3.0"});
  PublishRecord(home, {.version = 2, .software_version = "0.4.0"});
  Publish({.name = "paris", .declares_theft = true});
  EXPECT_THAT(ListMemberNames(), testing::ElementsAre("london"));
}

TEST_F(EnrolmentTest, IgnoredAnswerOfThePreviousSignerKeepsNoHomeListed) {
  Identity first = CreateHome("home");
  first.certificate = Renew(first).value();
  PublishRecord(RenewAt("paris", first));
  AdvanceTime(1s);
  ASSERT_TRUE(Renew(first));
  Publish({.name = "paris", .is_retirement = true});
  Publish({.name = "paris", .issued_until = runtime.GetWallTime(), .declares_theft = true});
  EXPECT_THAT(ListMemberNames(), testing::ElementsAre("london"));
}

TEST_F(EnrolmentTest, RestoredHomeOfAStolenOfficeIsInItsGroupsWhileItRuns) {
  const Identity first = CreateHome("home");
  PublishRecord(RenewAt("paris", first));
  Revoke("paris");
  AdvanceTime(2s);
  const auto start_seconds = static_cast<uint64_t>(runtime.GetWallTime().time_since_epoch() / 1s);
  PublishRecord(first, {.version = start_seconds * RecordContent::kVersionsPerSecond});
  EXPECT_THAT(
      ListGroups(GetDirectory().GetLog().GetRegistry(), node->GetMembers(), runtime.GetWallTime()),
      testing::ElementsAre(testing::Key("artists")));
}

TEST_F(EnrolmentTest, SavedRecordDoesNotKeepTheNameOfARevokedHome) {
  const Identity first = CreateHome("home");
  PublishRecord(RenewAt("paris", first));
  Revoke("paris");
  ASSERT_TRUE(node->GetRouter().GetContext().members.InsertRecord(MemberRecord::Sign(first, {})));
  EXPECT_THAT(ListMemberNames(), testing::ElementsAre("london"));
  EXPECT_EQ(GetRefusal(Join(Invite({.name = "home"}), "home")), "");
}

TEST_F(EnrolmentTest, TakeoverOutlastsItsOfficeUnlessThatIsStolen) {
  const RevocationSet& revocations = node->GetMembers().GetRevocations();
  const Issuer london = office.issuer.value();
  std::map<std::string, Certificate> replaced;
  for (const std::string signer : {"retired", "lost", "stolen"}) {
    const Identity first = CreateHome("home-" + signer);
    ASSERT_TRUE(GetDirectory().GetLog().Record(CertificateFact{first.certificate}));
    CertificateClaims renewal = replaced[signer] = first.certificate;
    renewal.expires_at += days(300);
    ASSERT_TRUE(
        GetDirectory().GetLog().Record(GetDirectory().GetLog().GetRegistry().CreateStoredFact(
            IssueCertificate(authority.CreateIntermediate("paris"), renewal).value())));
  }
  Revoke("paris");
  for (const auto& [signer, certificate] : replaced) {
    office.issuer = authority.CreateIntermediate(signer);
    ASSERT_TRUE(Join(Invite({.name = certificate.name}), certificate.name));
  }
  office.issuer = london;
  const TakeoverAdopter adopter(runtime, office, node->GetRouter().GetContext().members,
                                GetDirectory());
  Publish({.name = "retired", .is_retirement = true});
  AdvanceTime(1s);
  Publish({.name = "retired", .keeps_changes = true});
  EXPECT_TRUE(revocations.IsRevoked(replaced["retired"]));

  Publish({.name = "lost", .is_retirement = true});
  Publish({.name = "lost", .keeps_changes = true});
  Revoke("stolen");
  AdvanceTime(1s);
  EXPECT_TRUE(revocations.IsRevoked(replaced["lost"]));
  EXPECT_FALSE(revocations.IsRevoked(replaced["stolen"]));
  const size_t revocation_count = revocations.GetSize();
  AdvanceTime(10s);
  EXPECT_EQ(revocations.GetSize(), revocation_count);
}

TEST_F(EnrolmentTest, GroupListOmitsACertificateThatItsMachineNeverGot) {
  Identity home = CreateHome("home");
  for (const std::string group : {"leads", "artists"}) {
    const JoinRequest request{
        .accepts_any_office = true, .name = "home", .key = home.certificate.key};
    home.certificate =
        Exchange(JoinRequest::Sign(Invite({.groups = {group}}), request)).certificate.value();
  }
  PublishRecord(home);
  EXPECT_THAT(
      ListGroups(GetDirectory().GetLog().GetRegistry(), node->GetMembers(), runtime.GetWallTime()),
      testing::ElementsAre(testing::Key("artists")));
}

TEST_F(EnrolmentTest, RemovalAfterARepairWithAFastClockCoversNoLaterMachine) {
  GroupEditor groups(runtime, office, node->GetRouter().GetContext().members, GetDirectory());
  PublishRecord(CreateHome("home"));
  runtime.SetTime(runtime.GetNow(), kStartTime + 8h);
  GetDirectory().GetCatchUpMonitor().ForceReady();
  runtime.SetTime(runtime.GetNow(), kStartTime + 1min);
  WallTime issued_until;
  groups.ChangeMembership(
      "home", "artists", /*is_addition=*/false, [] { return true; },
      [&](const Result<Revocation>& change) { issued_until = change.value().issued_until; });
  AdvanceTime(1s);
  EXPECT_EQ(issued_until, runtime.GetWallTime());
}

TEST_F(EnrolmentTest, LaterCertificateEndsRenewalsOnlyOnceItsMachineHasRun) {
  const Identity home = CreateHome("home");
  const Identity later = CreateLaterHome(home);
  server.reset();
  node.reset();
  state_store.GetDisk().clear();
  ASSERT_TRUE(InitializeOfficeState(
      state_store, {.is_first_office = true, .certificates = {later.certificate}}));
  for (int start_count = 0; start_count < 2; ++start_count) {
    RestartSigner();
    EXPECT_EQ(GetRefusal(Renew(home)), "");
  }
  PublishRecord(later);
  EXPECT_THAT(GetRefusal(Renew(home)), HasSubstr("belongs to another machine"));
  server.reset();
  node.reset();
  state_store.GetDisk().erase(std::string(kRecordsStateName));
  RestartSigner();
  EXPECT_THAT(GetRefusal(Renew(home)), HasSubstr("belongs to another machine"));
  EXPECT_EQ(GetRefusal(Renew(later)), "");
}

TEST_F(EnrolmentTest, UnusedReplacementOfAnExpiredHomeDoesNotEndRenewals) {
  const Identity home = CreateHome("home");
  PublishRecord(home);
  AdvanceTime(days(400));
  const Result<Certificate> issued =
      IssueCertificate(authority.GetRoot(), {.name = "home", .issued_at = runtime.GetWallTime()});
  ASSERT_TRUE(GetDirectory().GetLog().Record(CertificateFact{issued.value(), /*is_unused=*/true}));
  EXPECT_EQ(GetRefusal(Renew(home)), "");
  ASSERT_TRUE(GetDirectory().GetLog().Record(CertificateFact{issued.value()}));
  EXPECT_THAT(GetRefusal(Renew(home)), HasSubstr("belongs to another machine"));
}

TEST_F(EnrolmentTest, RefusedReservationDoesNotEndRenewals) {
  const Identity home = CreateHome("home");
  PublishRecord(home);
  AdvanceTime(days(400));
  const Result<Certificate> issued =
      IssueCertificate(authority.GetRoot(), {.name = "home", .issued_at = runtime.GetWallTime()});
  EXPECT_EQ(node->GetRouter().GetNameReserver().Respond({issued->Encode()}).value().other_issued_at,
            kStartTime);
  EXPECT_EQ(GetRefusal(Renew(home)), "");
}

TEST_F(EnrolmentTest, HomesLeaveARetiredOfficeWithinTwentySecondsEvenForAnEarlierExpiry) {
  constexpr int kHomeCount = 2500;
  const Issuer paris = authority.CreateIntermediate("paris");
  IntermediateCertificate& intermediate = office.issuer.value().intermediate.value();
  intermediate.expires_at = kStartTime + days(300);
  intermediate = IssueIntermediate(authority.GetRoot().key, intermediate).value();
  std::deque<Identity> homes;
  std::deque<CertificateRenewer> renewers;
  int moved_count = 0;
  for (int index = 0; index < kHomeCount; ++index) {
    Identity& home = homes.emplace_back(CreateHome(fmt::format("home-{}", index)));
    home.certificate = IssueCertificate(paris, home.certificate).value();
    renewers.emplace_back(
        runtime, home, node->GetMembers(),
        [&, index](const RenewalRequest& request) {
          server->HandleRequest(
              request, std::bind_front(&CertificateRenewer::HandleReply, &renewers[index]));
        },
        [&](const Result<Certificate>& certificate) {
          home.certificate = certificate.value();
          ++moved_count;
        });
  }
  const Certificate previous = homes[0].certificate;
  ASSERT_TRUE(GetDirectory().AddRevocation(
      Revocation::Sign(authority.GetRoot(), {.name = "paris", .is_retirement = true})
          .value()
          .Encode()));
  for (int step = 0; step < 2000; ++step) {
    runtime.SetTime(runtime.GetNow() + 10ms, runtime.GetWallTime());
    node->Poll();
  }
  EXPECT_EQ(moved_count, kHomeCount);

  PublishRecord(homes[0]);
  Revoke("paris");
  EXPECT_TRUE(node->GetMembers().IsStillAuthorized(previous, runtime.GetWallTime()));
  Revoke("home-0");
  EXPECT_FALSE(node->GetMembers().IsStillAuthorized(previous, runtime.GetWallTime()));
}

TEST_F(EnrolmentTest, HomeOfARetiredOfficeAsksEveryFifteenSecondsDuringAnOutage) {
  Identity home = CreateHome("home-17");
  home.certificate = IssueCertificate(office.issuer.value(), home.certificate).value();
  ASSERT_TRUE(GetDirectory().AddRevocation(
      Revocation::Sign(authority.GetRoot(), {.name = "london", .is_retirement = true})->Encode()));
  Instant request_time = runtime.GetNow();
  CertificateRenewer renewer(runtime, home, node->GetMembers(),
                             [&](const RenewalRequest&) { request_time = runtime.GetNow(); }, {});
  for (int second = 0; second < 600; ++second) {
    AdvanceTime(1s);
    ASSERT_LE(runtime.GetNow() - request_time, 15s) << second;
  }
}

TEST_F(EnrolmentTest, TokenOutlastsAForwardClockStep) {
  const Secret secret = Invite();
  AdvanceTime(days(60));
  runtime.SetTime(runtime.GetNow(), kStartTime + 1h);
  EXPECT_TRUE(Join(secret, "home-17"));
}

TEST_F(EnrolmentTest, RequestsAreRateLimited) {
  const RenewalRequest request = RenewalRequest::Sign(CreateHome("home-17"));
  int reply_count = 0;
  for (int count = 0; count < 100; ++count) {
    server->HandleRequest(request, [&](const CertificateReply&) { ++reply_count; });
  }
  node->Poll();
  EXPECT_EQ(reply_count, 10);
}

TEST_F(EnrolmentTest, CertificateStaysValidForYearsWithFewRequests) {
  Identity home = CreateHome("home-17");
  int request_count = 0;
  CertificateRenewer renewer(
      runtime, home, node->GetMembers(),
      [&](const RenewalRequest& request) {
        // Two of three requests are lost.
        if (++request_count % 3 == 0) {
          renewer.HandleReply(Exchange(request));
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
