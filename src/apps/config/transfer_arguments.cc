#include "config/transfer_arguments.h"

#include <algorithm>
#include <filesystem>
#include <optional>

#include "base/text.h"
#include "base/units.h"
#include "membership/name.h"

namespace vantage {
namespace {

// Parses "HH:MM", up to 24:00.
std::optional<std::chrono::minutes> ParseTimeOfDay(std::string_view text) {
  const auto is_digit = [&](size_t index) { return text[index] >= '0' && text[index] <= '9'; };
  if (text.size() != 5 || text[2] != ':' ||
      !std::ranges::all_of(std::initializer_list<size_t>{0, 1, 3, 4}, is_digit)) {
    return std::nullopt;
  }
  const auto read_number = [&](size_t index) {
    return (10 * (text[index] - '0')) + (text[index + 1] - '0');
  };
  const std::chrono::minutes time((60 * read_number(0)) + read_number(3));
  return read_number(3) < 60 && time <= 24h ? std::optional(time) : std::nullopt;
}

}  // namespace

Result<RemotePath> RemotePath::Parse(std::string_view text) {
  const size_t colon = text.find(':');
  if (colon == std::string_view::npos || text.size() > kMaxPathSize ||
      text.find('\0') != std::string_view::npos) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not NODE:SHARE/PATH of at most {} bytes",
                     QuoteText(text), kMaxPathSize);
  }
  const size_t separator = std::min(text.find('/', colon), text.size());
  const Result<std::string> node = ParseNodeName(text.substr(0, colon));
  const Result<std::string> share = NormalizeName(text.substr(colon + 1, separator - colon - 1));
  if (node && colon + 1 == text.size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"({} names no share; "vantage services" lists the shares)", QuoteText(text));
  }
  if (!node || !share) {
    return MakeError(ErrorCode::kInvalidArgument, "NODE and SHARE must be DNS labels in {}",
                     QuoteText(text));
  }
  const size_t path_start = std::min(text.find_first_not_of('/', separator), text.size());
  return RemotePath{*node, *share, std::string(text.substr(path_start))};
}

std::string RemotePath::ToString() const {
  return fmt::format("{}:{}{}{}", node, share, path.empty() ? "" : "/", path);
}

bool RemotePath::IsAnycast() const { return node == kAnycastName; }

Result<> CheckExcludePatterns(const std::vector<std::string>& patterns) {
  const auto is_valid = [](const std::string& pattern) {
    return !pattern.empty() && pattern.size() <= kMaxExcludePatternSize &&
           pattern.find('\0') == std::string::npos;
  };
  if (patterns.size() > kMaxExcludePatternCount || !std::ranges::all_of(patterns, is_valid)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--exclude takes at most {} patterns of 1 to {} bytes",
                     kMaxExcludePatternCount, kMaxExcludePatternSize);
  }
  return {};
}

Result<> CheckRuleExcludePatterns(const std::vector<std::string>& patterns) {
  for (const std::string& pattern : patterns) {
    if (pattern.starts_with("+ ")) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "--exclude does not support the include rule {}; the prefix \"- \" makes it literal",
          QuoteText(pattern));
    }
  }
  return CheckExcludePatterns(patterns);
}

Result<> CheckUserExcludePatterns(const std::vector<std::string>& patterns) {
  for (const std::string& pattern : patterns) {
    if (std::filesystem::path::preferred_separator == '\\' &&
        pattern.find('\\') != std::string::npos) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the exclude pattern {} has a backslash; separate names with \"/\", and "
                       "write \"[[]\" for a literal \"[\"",
                       QuoteText(pattern));
    }
  }
  return CheckRuleExcludePatterns(patterns);
}

Result<HourRange> HourRange::Parse(std::string_view text) {
  const size_t dash = text.find('-');
  const auto start = ParseTimeOfDay(text.substr(0, dash));
  const auto end =
      dash == std::string_view::npos ? std::nullopt : ParseTimeOfDay(text.substr(dash + 1));
  if (!start || !end || start == end || start == 24h) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} is not two different times such as \"01:00-07:00\"", QuoteText(text));
  }
  return HourRange{*start, *end};
}

bool HourRange::Contains(std::chrono::minutes time_of_day) const {
  return start < end ? start <= time_of_day && time_of_day < end
                     : start <= time_of_day || time_of_day < end;
}

}  // namespace vantage
