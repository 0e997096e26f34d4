#include "config/toml_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>

namespace vantage {
namespace {

// toml++ recurses for each part of a dotted key, and would overflow the stack.
constexpr size_t kMaxUnquotedDotCount = 8192;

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

// Returns the offset after the string, comment or other character that starts at `offset`.
size_t SkipToken(std::string_view text, size_t offset) {
  const char first = text[offset];
  if (first != '"' && first != '\'') {
    return first == '#' ? text.find('\n', offset) : offset + 1;
  }
  const bool is_multiline = text.substr(offset).starts_with(std::string(3, first));
  const std::string_view delimiter = text.substr(offset, is_multiline ? 3 : 1);
  offset += delimiter.size();
  while (offset < text.size() && !text.substr(offset).starts_with(delimiter)) {
    offset += first == '"' && text[offset] == '\\' ? 2 : 1;
  }
  // The content of a multiline string may end with quotes.
  return is_multiline ? text.find_first_not_of(first, offset) : offset + 1;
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
  size_t dot_count = 0;
  for (size_t offset = 0; offset < text.size(); offset = SkipToken(text, offset)) {
    if (text[offset] == '.' && ++dot_count > kMaxUnquotedDotCount) {
      const toml::source_index line = 1 + std::ranges::count(text.substr(0, offset), '\n');
      throw toml::parse_error(fmt::format("the file has over {} dots outside strings and comments",
                                          kMaxUnquotedDotCount)
                                  .c_str(),
                              toml::source_position{.line = line, .column = 1});
    }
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

Result<toml::table> ParseTomlDocument(std::string_view text, const std::filesystem::path& path) {
  if (IsUtf16(text)) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:1: the file is UTF-16; save it as UTF-8",
                     path.string());
  }
  try {
    return ParseToml(text, path);
  } catch (const toml::parse_error& error) {
    return MakeError(
        ErrorCode::kInvalidArgument, "{}:{}: {} (column {}){}", path.string(),
        error.source().begin.line, error.description(), error.source().begin.column,
        IsQuotingError(error, text) ? R"(; a string needs ASCII quotes, as in "text")" : "");
  }
}

}  // namespace vantage
