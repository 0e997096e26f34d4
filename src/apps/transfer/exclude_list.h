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

  // Returns a list that also matches the paths that differ from a match only in case.
  ExcludeList IgnoreCase() const;

  // `path` is relative to the tree's root. Takes time proportional to the size of `path` times that
  // of the patterns.
  bool IsExcluded(std::string_view path, bool is_directory) const;
  // True if a directory at or above `path` would be excluded.
  bool IsBelowExcludedPath(std::string_view path) const;
  bool IsEmpty() const { return rules_.empty(); }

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
    // A "/" is added before the path, so that "**/name" matches at the root.
    bool has_leading_separator = false;
    // A "/" is added after a directory's path, so that "name/***" matches the directory itself.
    bool has_directory_separator = false;
  };

  static Rule ParseRule(std::string_view pattern);
  // Removes the token from the front of `pattern`.
  static Token ParseToken(std::string_view& pattern, bool has_escapes);
  static bool MatchRule(const Rule& rule, std::string_view path);

  std::vector<std::string> patterns_;
  std::vector<Rule> rules_;
  // These are matched against FoldCase() of the path.
  std::vector<Rule> folded_rules_;
};

}  // namespace vantage::transfer
