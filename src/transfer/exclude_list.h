#pragma once

#include <bitset>
#include <string>
#include <string_view>
#include <vector>

namespace vantage::transfer {

// The patterns of --exclude, in rsync's syntax. docs/transfer.md describes it.
class ExcludeList {
 public:
  ExcludeList() = default;
  explicit ExcludeList(const std::vector<std::string>& patterns);

  // `path` is relative to the tree's root. Takes time proportional to the size of `path` times that
  // of the patterns.
  bool IsExcluded(std::string_view path, bool is_directory) const;

 private:
  // Matches one byte of a set, or any number of them.
  struct Token {
    std::bitset<256> bytes;
    bool is_repeated = false;
  };
  struct Rule {
    std::vector<Token> tokens;
    bool is_anchored = false;
    bool requires_directory = false;
  };

  static Rule ParseRule(std::string_view pattern);
  // Removes the token from the front of `pattern`.
  static Token ParseToken(std::string_view& pattern);
  static bool MatchRule(const Rule& rule, std::string_view path);

  std::vector<Rule> rules_;
};

}  // namespace vantage::transfer
