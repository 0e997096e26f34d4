#pragma once

// The values that the transfer commands and the [[mirror]] tables have in common.

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace vantage {

// Below PATH_MAX, because the kernel resolves each path whole.
inline constexpr size_t kMaxPathSize = 4000;
inline constexpr size_t kMaxExcludePatternCount = 256;
inline constexpr size_t kMaxExcludePatternSize = 512;
inline constexpr double kMinTransferRateMbit = 0.1;
inline constexpr double kMaxTransferRateMbit = 1e6;

struct RemotePath {
  // May be kAnycastName.
  std::string node;
  std::string share;
  // Relative to the share. May be empty.
  std::string path;

  // Parses "NODE:SHARE" or "NODE:SHARE/PATH". NODE may end with ".vantage".
  static Result<RemotePath> Parse(std::string_view text);
  std::string ToString() const;
  bool IsAnycast() const;

  bool operator==(const RemotePath&) const = default;
};

// Checks the limits above.
Result<> CheckExcludePatterns(const std::vector<std::string>& patterns);
// Also rejects rsync's include rules, whose author would not expect them to exclude.
Result<> CheckRuleExcludePatterns(const std::vector<std::string>& patterns);
// For the patterns that this node applies. Also rejects a backslash where that separates the names
// of local paths, since it would protect nothing from deletion.
Result<> CheckUserExcludePatterns(const std::vector<std::string>& patterns);

// A daily interval, which may span midnight. Both times count from midnight, and they differ.
struct HourRange {
  std::chrono::minutes start{};
  std::chrono::minutes end{};

  // Parses "HH:MM-HH:MM".
  static Result<HourRange> Parse(std::string_view text);
  bool Contains(std::chrono::minutes time_of_day) const;

  bool operator==(const HourRange&) const = default;
};

}  // namespace vantage
