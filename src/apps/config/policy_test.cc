#include "config/policy.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace vantage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kEveryone = "[[rule]]\nmembers = ['*']\n";

PolicyOutcome Merge(std::string_view owner, std::string_view rules, Role role = Role::kHome) {
  return ApplyPolicy(ParseConfig("state_dir = 's'\n" + std::string(owner), "/etc/a.toml").value(),
                     ParsePolicy(std::string(kEveryone) + std::string(rules), "p.toml").value(),
                     {.name = "home-1", .role = role, .groups = {"artists"}});
}

std::string GetError(std::string_view rules) {
  const Result<Policy> policy = ParsePolicy(std::string(kEveryone) + std::string(rules), "p.toml");
  return policy ? "valid" : policy.error().message;
}

TEST(PolicyTest, RefusesWhatWouldOfferAHomesIdentityFilesOrLan) {
  for (const std::string_view rules :
       {"forward = [{listen = '0.0.0.0:9000', to = 'a.b'}]",
        "forward = [{listen = '[::]:9000', to = 'a.b', protocol = 'udp'}]",
        "forward = [{listen = '192.0.2.1:9000', to = 'a.b', allow_remote = true}]",
        "proxy = {listen = '0.0.0.0:1080', allow_remote = true}",
        "proxy = {allow_remote = true}"}) {
    EXPECT_THAT(GetError(rules), testing::ContainsRegex("^p.toml:3: .*loopback only")) << rules;
  }
  for (const std::string key :
       {"service", "share", "metrics", "seeds", "state_dir", "policy", "resolver"}) {
    EXPECT_THAT(GetError(key + " = 1"), HasSubstr("p.toml:3: rule." + key + ": unknown key"));
  }
}

TEST(PolicyTest, MirrorsStayInTheDirectoryThatTheOwnerAllows) {
  for (const std::string path : {"/etc", "../a", "a/../../b", "a/..", ".", "./"}) {
    EXPECT_THAT(GetError("mirror = [{from = 'a:b', path = '" + path + "'}]"),
                testing::ContainsRegex("^p.toml:3: mirror.path: .*must be relative"));
  }
  constexpr std::string_view kRule = "mirror = [{from = 'london:builds', path = 'game/latest/'}]";
  const std::string owner = "policy = {mirror_directory = '/srv/'}\n";
  const MirrorConfig mirror = Merge(owner, kRule).config.mirrors.at(0);
  EXPECT_EQ(mirror.path, "/srv/game/latest");
  EXPECT_EQ(mirror.confinement_directory, "/srv/");
  EXPECT_THAT(Merge("", kRule).problems, ElementsAre(HasSubstr("no policy.mirror_directory")));
  const PolicyOutcome nested =
      Merge(owner + "mirror = [{from = 'a:b', path = '/srv/game'}]", kRule);
  EXPECT_THAT(nested.problems, ElementsAre(HasSubstr("overlaps")));
  EXPECT_EQ(nested.config.mirrors.size(), 1);
  EXPECT_THAT(Merge(owner, "mirror = [{from = 'home-1:private', path = 'a'}]").config.mirrors,
              IsEmpty());
}

constexpr std::string_view kNetworks =
    "policy = {service_networks = ['10.1.0.0/17', '127.0.0.1', 'fd00::/8']}\n";

std::string FormatService(std::string_view target, std::string_view keys = "name = 'a'") {
  return fmt::format("[[service]]\noffices = ['home-1']\nallow = ['*']\ntarget = '{}'\n{}\n",
                     target, keys);
}

TEST(PolicyTest, OnlyAnOfficeOffersAServiceAndOnlyInTheNetworksThatItsOwnerAllows) {
  for (const std::string_view target : {"10.1.127.255:80", "127.0.0.1:80", "[fdff::1]:80"}) {
    EXPECT_EQ(Merge(kNetworks, FormatService(target), Role::kOffice).config.services.size(), 1);
    EXPECT_THAT(Merge(kNetworks, FormatService(target), Role::kHome).config.services, IsEmpty());
    EXPECT_THAT(Merge("", FormatService(target), Role::kOffice).config.services, IsEmpty());
  }
  for (const std::string_view target :
       {"10.1.128.0:80", "127.0.0.2:80", "0.0.0.0:80", "[::1]:80", "[::ffff:10.2.0.1]:80"}) {
    const PolicyOutcome outcome = Merge(kNetworks, FormatService(target), Role::kOffice);
    EXPECT_THAT(outcome.config.services, IsEmpty()) << target;
    EXPECT_THAT(outcome.problems,
                ElementsAre(HasSubstr(
                    "line 3: no service \"a\": this node's policy.service_networks lacks")));
  }
  EXPECT_THAT(
      Merge("policy = {service_networks = ['::/0']}", FormatService("10.1.0.1:80"), Role::kOffice)
          .config.services,
      IsEmpty());
  EXPECT_THAT(GetError(FormatService("localhost:80")), HasSubstr("p.toml:6: service.target"));
  EXPECT_THAT(GetError("[[service]]\nname = 'a'\nallow = []"),
              testing::AllOf(HasSubstr("service.offices"), HasSubstr("service.target")));
  for (const std::string network :
       {"10.1.0.1/16", "10.0.0.0/33", "10.0.0.0/", "::/-0", "lan/8", "10.0.0.0/8x"}) {
    EXPECT_FALSE(
        ParseConfig("state_dir = 's'\npolicy.service_networks = ['" + network + "']", "/a"))
        << network;
  }
}

TEST(PolicyTest, ServiceTakesNothingOfTheOwnerAndNeverLeadsToAListenerOfItsOffice) {
  const std::string rule =
      FormatService("127.0.0.1:9000", "name = 'a'\nhostnames = ['a.example.com']");
  for (const std::string owner :
       {"service = [{name = 'a', allow = []}]",
        "service = [{name = 'b', target = 'b:9000', hostnames = ['a.example.com'], allow = []}]",
        "forward = [{listen = '127.0.0.1:9000', to = 'c.d'}]",
        "forward = [{listen = '0.0.0.0:9000', to = 'c.d', allow_remote = true}]",
        "proxy = {listen = '[::]:9000', allow_remote = true}",
        "proxy = {listen = '127.0.0.1:9000'}"}) {
    const PolicyOutcome outcome = Merge(std::string(kNetworks) + owner, rule, Role::kOffice);
    EXPECT_EQ(std::ranges::count(outcome.config.services, true, &ServiceConfig::is_from_policy), 0);
    EXPECT_THAT(outcome.problems, ElementsAre(HasSubstr("no service"))) << owner;
  }
  const PolicyOutcome outcome = Merge(kNetworks,
                                      "forward = [{listen = '127.0.0.1:9000', to = 'a.any'}]\n" +
                                          FormatService("10.1.0.1:80") + rule,
                                      Role::kOffice);
  ASSERT_EQ(outcome.config.services.size(), 1);
  EXPECT_EQ(outcome.config.services[0].target.value().port, 9000);
  EXPECT_THAT(outcome.config.forwards, IsEmpty());
  EXPECT_THAT(outcome.problems, IsEmpty());
}

TEST(PolicyTest, ServiceNeverLeadsToAResolverAddressOfItsOffice) {
  const std::string owner = "policy = {service_networks = ['127.0.0.0/8']}\n";
  const std::string rule = FormatService("127.128.0.1:443");
  EXPECT_EQ(Merge(owner, rule, Role::kOffice).config.services.size(), 1);
  EXPECT_THAT(Merge(owner + "resolver = {domains = []}", rule, Role::kOffice).config.services,
              IsEmpty());
}

TEST(PolicyTest, ErrorsNameEveryLine) {
  EXPECT_THAT(GetError("[rule.relay]\nmax_rate_mbit = 0\n[[rule]]\n"),
              testing::AllOf(HasSubstr("p.toml:4: relay.max_rate_mbit"),
                             HasSubstr("p.toml:5: rule.members")));
  EXPECT_THAT(GetError("\n\nrelay = {"), HasSubstr("p.toml:5:"));
  EXPECT_THAT(GetError(std::string(65'536, '#')), HasSubstr("max_size=65536"));
  EXPECT_EQ(ParsePolicy("\xef\xbb\xbf[[rule]]\r\nmembers = []\r\n", "p")->rules.size(), 1);
}

TEST(PolicyTest, ALaterRulePrecedesAnEarlierOneKeyByKey) {
  const PolicyOutcome outcome = Merge("", R"(
relay = {max_rate_mbit = 5, enabled = false}
proxy = {listen = '127.0.0.1:1'}
forward = [{listen = '127.0.0.1:2', to = 'a.b'}, {listen = '127.0.0.1:3', to = 'a.b'}]
[[rule]]
members = ['group:artists']
relay = {max_rate_mbit = 20}
proxy = {listen = '127.0.0.1:3'}
forward = [{listen = '127.0.0.1:2', to = 'c.d'}]
[[rule]]
members = ['group:leads', 'node:home-2']
relay = {max_rate_mbit = 50})");
  EXPECT_EQ(outcome.config.relay.max_rate, Bandwidth::FromMbps(20));
  EXPECT_FALSE(outcome.config.relay.enabled);
  EXPECT_EQ(outcome.config.proxy_listen.value().port, 3);
  ASSERT_EQ(outcome.config.forwards.size(), 1);
  EXPECT_EQ(outcome.config.forwards[0].to.service, "c");
  EXPECT_THAT(outcome.problems, IsEmpty());
}

TEST(PolicyTest, KeepsTheOwnersKeysAndOnlyLowersTheDefaultsThatProtectTheOwner) {
  constexpr std::string_view kRules =
      "relay = {enabled = true, max_rate_mbit = 50, monthly_quota_gb = 500}\n"
      "limits = {max_streams = 1000000, access_log_mb = 9000, stall_timeout_s = 30}";
  const PolicyOutcome outcome = Merge("relay = {enabled = false, max_rate_mbit = 5}", kRules);
  EXPECT_FALSE(outcome.config.relay.enabled);
  EXPECT_EQ(outcome.config.relay.max_rate, Bandwidth::FromMbps(5));
  EXPECT_THAT(outcome.owner_keys, ElementsAre("relay.enabled", "relay.max_rate_mbit"));
  EXPECT_EQ(outcome.config.relay.monthly_quota_bytes, kDefaultHomeQuotaBytes);
  EXPECT_EQ(outcome.config.max_streams, Config().max_streams);
  EXPECT_EQ(outcome.config.max_access_log_size, Config().max_access_log_size);
  EXPECT_EQ(outcome.config.stall_timeout, 30s);
  EXPECT_EQ(Merge("", kRules, Role::kOffice).config.relay.monthly_quota_bytes, 500e9);
  EXPECT_EQ(Merge("", "relay = {monthly_quota_gb = 1}").config.relay.monthly_quota_bytes, 1e9);
  EXPECT_FALSE(Merge("policy = {enabled = false}", kRules).config.relay.max_rate);
}

TEST(PolicyTest, TakesNoAddressOfTheOwnersListenersOrServers) {
  for (const std::string_view owner :
       {"forward = [{listen = '127.0.0.1:9000', to = 'c.d'}]",
        "proxy = {listen = '0.0.0.0:9000', allow_remote = true}",
        "metrics = {listen = '127.0.0.1:9000'}",
        "service = [{name = 'a', target = '127.0.0.1', ports = '8999-9001', allow = ['*']}]",
        "service = [{name = 'a', target = 'localhost:9000', allow = ['*']}]"}) {
    const PolicyOutcome outcome =
        Merge(owner, "forward = [{listen = '127.0.0.1:9000', to = 'a.b'}]");
    EXPECT_THAT(outcome.config.policy_listeners, IsEmpty()) << owner;
    EXPECT_THAT(outcome.problems, ElementsAre(HasSubstr("rule at line 1: no forward at")));
  }
}

TEST(PolicyTest, TakesNoAddressThatTheResolverMayGiveToAName) {
  constexpr std::string_view kRules =
      "forward = [{listen = '127.128.0.0:443', to = 'a.b'}, "
      "{listen = '127.127.255.255:443', to = 'a.b'}]\nproxy = {listen = '127.191.255.255:80'}";
  const PolicyOutcome outcome = Merge("resolver = {domains = []}", kRules);
  EXPECT_THAT(outcome.problems, ElementsAre(HasSubstr("no forward at 127.128.0.0:443"),
                                            HasSubstr("no proxy at 127.191.255.255:80")));
  EXPECT_EQ(outcome.config.policy_listeners.size(), 1);
  EXPECT_THAT(Merge("", kRules).problems, IsEmpty());
}

}  // namespace
}  // namespace vantage
