#include "transfer/exclude_list.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <cstdint>

#include "transfer/case_folding.h"

namespace vantage::transfer {
namespace {

// Returns the size of the bracket expression at the front of `pattern`, or 0 if there is none.
size_t GetBracketExpressionSize(std::string_view pattern) {
  if (!pattern.starts_with('[')) {
    return 0;
  }
  const size_t first_index = pattern.starts_with("[!") || pattern.starts_with("[^") ? 2 : 1;
  for (size_t index = first_index; index < pattern.size(); ++index) {
    if (pattern.substr(index).starts_with("[:")) {
      index = std::min(pattern.find(":]", index), pattern.size()) + 1;
    } else if (pattern[index] == '\\') {
      ++index;
    } else if (pattern[index] == ']' && index != first_index) {
      return index + 1;
    }
  }
  return 0;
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
  Token token{.is_repeated = pattern.starts_with('*')};
  size_t size = GetBracketExpressionSize(pattern);
  if (size != 0) {
    const std::string expression(pattern.substr(0, size));
    for (size_t byte = 1; byte < token.bytes.size(); ++byte) {
      const std::array text = {static_cast<char>(byte), '\0'};
      token.bytes[byte] = fnmatch(expression.c_str(), text.data(), FNM_PATHNAME) == 0;
    }
  } else if (token.is_repeated || pattern.starts_with('?')) {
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
