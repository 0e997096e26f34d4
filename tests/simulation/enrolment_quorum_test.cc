// Joins at several signing offices.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "directory_test_support.h"
#include "enrolment/enrolment_server.h"

namespace vantage::testbed {
namespace {

// Three signing offices. office-0 creates the tokens.
class EnrolmentQuorumTest : public testing::Test {
 protected:
  EnrolmentQuorumTest() { simulator.RunUntil(0s); }

  void AddIntermediate(Identity& identity) {
    if (identity.certificate.role == Role::kOffice) {
      identity.issuer = authority.CreateIntermediate(identity.certificate.name);
      identities.emplace(identity.certificate.name, identity);
    }
  }
  // Also wakes the office. Its server does not survive a restart.
  EnrolmentServer& GetServer(const std::string& office) {
    Router& router = WakeRouter(simulator, office);
    return servers
        .try_emplace(office, *runtimes.at(GetIndex(simulator, office)), identities.at(office),
                     GetNode(simulator, office).GetMembers(), router.GetDirectory(),
                     router.GetLedgerClient())
        .first->second;
  }
  Secret CreateToken(uint32_t use_count) {
    const InvitationTerms terms{.expires_at = identities.at("office-0").certificate.expires_at,
                                .max_use_count = use_count};
    return AwaitResult<Secret>(
               simulator,
               [&](auto callback) { GetServer("office-0").CreateInvitation(terms, callback); })
        .value();
  }
  void StartJoin(const std::string& office, const Secret& secret, const std::string& name) {
    const JoinRequest request{
        .office = GetNodeId(office), .name = name, .key = {random.DrawBytes<kPublicKeySize>()}};
    GetServer(office).HandleRequest(
        JoinRequest::Sign(secret, request), [this](const CertificateReply& reply) {
          outcomes.push_back(reply.certificate ? "granted" : reply.certificate.error().message);
        });
  }
  std::vector<std::string> TakeOutcomes() {
    simulator.RunFor(10s);
    return std::exchange(outcomes, {});
  }

  SeededRandom random{1};
  Scenario scenario = MakeMesh(1, 3);
  TestAuthority authority{scenario.seed};
  std::map<std::string, Identity> identities;
  std::map<NodeIndex, Runtime*> runtimes;
  Simulator simulator{
      scenario,
      {.adjust_identity = [this](NodeIndex, Identity& identity) { AddIntermediate(identity); },
       .make_application =
           [this](const ProcessContext& context) {
             runtimes[context.index] = &context.runtime;
             return nullptr;
           }}};
  std::map<std::string, EnrolmentServer> servers;
  std::vector<std::string> outcomes;
};

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(EnrolmentQuorumTest, ConcurrentJoinsNeverShareAUseOrAName) {
  int granted_count = 0;
  for (int delay_ms = 0; delay_ms < 300; delay_ms += 20) {
    for (const bool has_same_name : {false, true}) {
      const Secret secret = CreateToken(has_same_name ? 10 : 1);
      const std::string name = fmt::format("member-{}-{}", delay_ms, has_same_name);
      StartJoin("office-0", secret, name);
      simulator.RunFor(std::chrono::milliseconds(delay_ms));
      StartJoin("office-1", secret, has_same_name ? name : name + "-2");
      const auto count = std::ranges::count(TakeOutcomes(), "granted");
      EXPECT_LE(count, 1) << name;
      granted_count += static_cast<int>(count);
    }
  }
  EXPECT_GT(granted_count, 0);
}

TEST_F(EnrolmentQuorumTest, MajorityHonoursATokenWhoseOfficeIsDown) {
  const Secret secret = CreateToken(1);
  simulator.Pause(GetIndex(simulator, "office-0"));
  StartJoin("office-1", secret, "first");
  EXPECT_THAT(TakeOutcomes(), ElementsAre("granted"));

  simulator.Pause(GetIndex(simulator, "office-1"));
  simulator.Resume(GetIndex(simulator, "office-0"));
  StartJoin("office-0", secret, "second");
  EXPECT_THAT(TakeOutcomes(), ElementsAre(HasSubstr("used up")));
}

TEST_F(EnrolmentQuorumTest, MinorityRefusesAndSpendsNoUse) {
  const Secret secret = CreateToken(1);
  simulator.Pause(GetIndex(simulator, "office-1"));
  simulator.Pause(GetIndex(simulator, "office-2"));
  StartJoin("office-0", secret, "first");
  EXPECT_THAT(TakeOutcomes(), ElementsAre(HasSubstr("only 1 of 3 offices")));

  simulator.Resume(GetIndex(simulator, "office-2"));
  simulator.RunFor(5s);
  StartJoin("office-0", secret, "second");
  EXPECT_THAT(TakeOutcomes(), ElementsAre("granted"));
}

}  // namespace
}  // namespace vantage::testbed
