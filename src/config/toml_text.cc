#include "config/toml_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>

namespace vantage {
namespace {

// toml++ recurses for each part of a dotted key, and would overflow the stack.
constexpr int kMaxDotsPerLine = 4096;

bool HasUtf16Mark(std::string_view text) {
  return text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff");
}

// Returns an empty view if `text` has no line `line_number`, which counts from 1.
std::string_view GetLine(std::string_view text, size_t line_number) {
  for (const auto line : std::views::split(text, '\n')) {
    if (--line_number == 0) {
      return {line.begin(), line.end()};
    }
  }
  return {};
}

}  // namespace

bool IsUtf16(std::string_view text) {
  return HasUtf16Mark(text) || text.substr(0, 2).find('\0') != std::string_view::npos;
}

std::string NarrowUtf16(std::string_view text) {
  std::string result(text.substr(HasUtf16Mark(text) ? 2 : 0));
  if (IsUtf16(text)) {
    std::erase(result, '\0');
  }
  return result;
}

toml::table ParseToml(std::string_view text, const std::filesystem::path& path) {
  toml::source_position position{.line = 1, .column = 1};
  for (const auto line : std::views::split(text, '\n')) {
    if (std::ranges::count(line, '.') > kMaxDotsPerLine) {
      throw toml::parse_error(fmt::format("the line has over {} dots", kMaxDotsPerLine).c_str(),
                              position);
    }
    ++position.line;
  }
  return toml::parse(text, path.string());
}

bool IsQuotingError(const toml::parse_error& error, std::string_view text) {
  constexpr std::array kTypographicQuotes = {"\u2018", "\u2019", "\u201c", "\u201d"};
  const std::string_view line = GetLine(text, error.source().begin.line);
  return error.description().ends_with("could not determine value type") ||
         std::ranges::any_of(kTypographicQuotes, [line](const char* quote) {
           return line.find(quote) != std::string_view::npos;
         });
}

}  // namespace vantage
