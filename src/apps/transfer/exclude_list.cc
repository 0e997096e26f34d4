#include "transfer/exclude_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <regex>
#include <utility>

#include "file_system/case_folding.h"

namespace vantage::transfer {
namespace {

// Removes the bracket expression from the front of `pattern`, if there is one, and returns its
// bytes.
std::optional<std::bitset<256>> ParseBracketExpression(std::string_view& pattern) {
  if (!pattern.starts_with('[')) {
    return std::nullopt;
  }
  const bool is_negated = pattern.starts_with("[!") || pattern.starts_with("[^");
  std::string_view rest = pattern.substr(is_negated ? 2 : 1);
  const auto take_byte = [&]() -> size_t {
    const size_t size = rest.size() > 1 && rest[0] == '\\' ? 2 : 1;
    return static_cast<uint8_t>(std::exchange(rest, rest.substr(size))[size - 1]);
  };
  std::bitset<256> bytes;
  for (bool is_first = true; !rest.empty() && (is_first || rest[0] != ']'); is_first = false) {
    if (const size_t end = rest.find(":]", 2);
        rest.starts_with("[:") && end != std::string_view::npos) {
      const std::regex_traits<char> traits;
      const auto character_class = traits.lookup_classname(&rest[2], &rest[end]);
      for (size_t byte = 0; byte < bytes.size(); ++byte) {
        bytes[byte] = bytes[byte] || traits.isctype(static_cast<char>(byte), character_class);
      }
      rest.remove_prefix(end + 2);
      continue;
    }
    size_t byte = take_byte();
    const bool is_range = rest.size() > 1 && rest[0] == '-' && rest[1] != ']';
    rest.remove_prefix(is_range ? 1 : 0);
    for (const size_t last_byte = is_range ? take_byte() : byte; byte <= last_byte; ++byte) {
      bytes.set(byte);
    }
  }
  if (rest.empty()) {
    return std::nullopt;
  }
  pattern = rest.substr(1);
  return (is_negated ? ~bytes : bytes).reset('/');
}

}  // namespace

ExcludeList::ExcludeList(const std::vector<std::string>& patterns) : patterns_(patterns) {
  for (const std::string_view pattern : patterns) {
    rules_.push_back(ParseRule(pattern));
  }
}

ExcludeList ExcludeList::IgnoreCase() const {
  ExcludeList list(patterns_);
  for (const std::string_view pattern : patterns_) {
    list.folded_rules_.push_back(ParseRule(FoldCase(pattern)));
  }
  return list;
}

bool ExcludeList::IsExcluded(std::string_view path, bool is_directory) const {
  const auto has_match = [&](const std::vector<Rule>& rules, std::string_view text) {
    return std::ranges::any_of(rules, [&](const Rule& rule) {
      return (is_directory || !rule.requires_directory) &&
             MatchRule(rule, fmt::format("{}{}{}", rule.has_leading_separator ? "/" : "", text,
                                         is_directory && rule.has_directory_separator ? "/" : ""));
    });
  };
  return has_match(rules_, path) ||
         (!folded_rules_.empty() && has_match(folded_rules_, FoldCase(path)));
}

bool ExcludeList::IsBelowExcludedPath(std::string_view path) const {
  for (size_t size = path.size(); size != 0 && size != std::string_view::npos;
       size = path.rfind('/', size - 1)) {
    if (IsExcluded(path.substr(0, size), /*is_directory=*/true)) {
      return true;
    }
  }
  return false;
}

ExcludeList::Rule ExcludeList::ParseRule(std::string_view pattern) {
  // rsync's optional prefix of an exclude rule.
  pattern.remove_prefix(pattern.starts_with("- ") ? 2 : 0);
  Rule rule{.requires_directory = pattern.ends_with('/')};
  pattern.remove_suffix(rule.requires_directory ? 1 : 0);
  rule.has_leading_separator = pattern.starts_with("**");
  rule.has_directory_separator = pattern.ends_with("***");
  rule.is_anchored = pattern.starts_with('/');
  pattern.remove_prefix(rule.is_anchored ? 1 : 0);
  const bool has_escapes = pattern.find_first_of("*?[") != std::string_view::npos;
  while (!pattern.empty()) {
    rule.tokens.push_back(ParseToken(pattern, has_escapes));
  }
  return rule;
}

ExcludeList::Token ExcludeList::ParseToken(std::string_view& pattern, bool has_escapes) {
  if (const auto bytes = ParseBracketExpression(pattern)) {
    return {*bytes};
  }
  Token token{.is_repeated = pattern.starts_with('*')};
  size_t size = 0;
  if (token.is_repeated || pattern.starts_with('?')) {
    size = token.is_repeated ? std::min(pattern.find_first_not_of('*'), pattern.size()) : 1;
    token.bytes.set().set('/', size > 1);
  } else {
    size = has_escapes && pattern.starts_with('\\') && pattern.size() > 1 ? 2 : 1;
    token.bytes.set(static_cast<uint8_t>(pattern[size - 1]));
  }
  pattern.remove_prefix(size);
  return token;
}

// fnmatch() cannot match "*" and "**" in one pattern.
bool ExcludeList::MatchRule(const Rule& rule, std::string_view path) {
  // Element N is set if the tokens so far can end after N bytes of `path`.
  std::vector<uint8_t> can_end(path.size() + 1);
  for (size_t size = 0; size <= path.size(); ++size) {
    can_end[size] = size == 0 || (!rule.is_anchored && path[size - 1] == '/');
  }
  for (const Token& token : rule.tokens) {
    bool can_consume = false;
    bool has_match = false;
    for (size_t size = 0; size <= path.size(); ++size) {
      const bool can_start = can_end[size];
      can_end[size] = (token.is_repeated && can_start) ||
                      (can_consume && token.bytes[static_cast<uint8_t>(path[size - 1])]);
      can_consume = token.is_repeated ? can_end[size] != 0 : can_start;
      has_match |= can_end[size] != 0;
    }
    if (!has_match) {
      return false;
    }
  }
  return can_end.back();
}

}  // namespace vantage::transfer
