#include "membership/access_rule.h"

#include <algorithm>
#include <utility>

#include "base/text.h"

namespace vantage {
namespace {

std::string_view GetPrefix(AccessRule::Kind kind) {
  if (kind == AccessRule::Kind::kAnyMember) {
    return "*";
  }
  return kind == AccessRule::Kind::kGroup ? "group:" : "node:";
}

bool MatchesMember(const AccessRule& rule, const CertificateClaims& member) {
  if (rule.kind == AccessRule::Kind::kGroup) {
    return std::ranges::find(member.groups, rule.name) != member.groups.end();
  }
  return rule.kind == AccessRule::Kind::kAnyMember || rule.name == member.name;
}

}  // namespace

Result<AccessRule> AccessRule::Parse(std::string_view text) {
  if (text == GetPrefix(Kind::kAnyMember)) {
    return AccessRule{.kind = Kind::kAnyMember};
  }
  for (const Kind kind : {Kind::kGroup, Kind::kNode}) {
    if (text.starts_with(GetPrefix(kind))) {
      const auto parse_name = kind == Kind::kNode ? ParseNodeName : NormalizeName;
      return parse_name(text.substr(GetPrefix(kind).size())).map([kind](std::string name) {
        return AccessRule{.kind = kind, .name = std::move(name)};
      });
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   R"(invalid access rule {}: expected "*", "group:GROUP" or "node:NODE")",
                   QuoteText(text));
}

std::string AccessRule::ToString() const { return fmt::format("{}{}", GetPrefix(kind), name); }

Result<AccessList> ParseAccessList(std::span<const std::string> texts) {
  AccessList rules;
  for (const std::string& text : texts) {
    Result<AccessRule> rule = AccessRule::Parse(text);
    if (!rule) {
      return tl::unexpected(rule.error());
    }
    rules.push_back(std::move(*rule));
  }
  return rules;
}

bool IsAllowed(const AccessList& rules, const CertificateClaims& member) {
  return std::ranges::any_of(rules,
                             [&](const AccessRule& rule) { return MatchesMember(rule, member); });
}

}  // namespace vantage
