#include "membership/name.h"

#include <gtest/gtest.h>

#include "membership/access_rule.h"

namespace vantage {
namespace {

TEST(NameTest, AcceptsOnlyDnsLabels) {
  EXPECT_EQ(NormalizeName("Home-17").value(), "home-17");
  EXPECT_TRUE(NormalizeName(std::string(63, 'a')));
  EXPECT_FALSE(NormalizeName(std::string(64, 'a')));
  for (const char* name : {"", "-a", "a-", "a.b", "a_b", "a b", "../a", "caf\xc3\xa9"}) {
    EXPECT_FALSE(NormalizeName(name)) << name;
  }
}

TEST(NameTest, NodeIdIgnoresCase) {
  EXPECT_EQ(GetNodeId("London"), GetNodeId("london"));
  EXPECT_NE(GetNodeId("london"), GetNodeId("london2"));
}

TEST(NameTest, ParsesServiceAddresses) {
  EXPECT_EQ(ServiceAddress::Parse("Assets.London").value().ToString(), "assets.london");
  EXPECT_EQ(ServiceAddress::Parse("assets.london.VANTAGE").value().ToString(), "assets.london");
  EXPECT_EQ(ServiceAddress::Parse("assets.vantage").value().node, "vantage");
  for (const char* text : {"", "a", "a.", ".b", "a.b.", "a.b.com", "a..vantage", "a.b.vantage.c"}) {
    EXPECT_FALSE(ServiceAddress::Parse(text)) << text;
  }
}

TEST(NameTest, ParsesRoles) {
  EXPECT_EQ(ParseRole("office").value(), Role::kOffice);
  EXPECT_EQ(ParseRole("home").value(), Role::kHome);
  EXPECT_FALSE(ParseRole("relay"));
}

TEST(AccessRuleTest, MatchesByKind) {
  const auto is_allowed = [](const std::vector<std::string>& rules) {
    return IsAllowed(ParseAccessList(rules).value(), {.name = "home-17", .groups = {"artists"}});
  };
  EXPECT_TRUE(is_allowed({"*"}));
  EXPECT_TRUE(is_allowed({"group:it", "group:Artists"}));
  EXPECT_TRUE(is_allowed({"node:HOME-17"}));
  EXPECT_TRUE(is_allowed({"node:home-17.Vantage"}));
  EXPECT_FALSE(is_allowed({}));
  EXPECT_FALSE(is_allowed({"node:artists", "group:home-17", "node:home-1"}));
}

TEST(AccessRuleTest, RoundTripsValidRulesAndRejectsOthers) {
  for (const char* text : {"*", "group:a", "node:b"}) {
    EXPECT_EQ(AccessRule::Parse(text).value().ToString(), text);
  }
  for (const char* text :
       {"", "**", "artists", "group:", "node:*", "node:.vantage", "group:a.vantage", "role:home"}) {
    EXPECT_FALSE(ParseAccessList(std::vector<std::string>{"*", text})) << text;
  }
}

}  // namespace
}  // namespace vantage
