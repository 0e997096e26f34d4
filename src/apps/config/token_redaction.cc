#include "config/token_redaction.h"

#include <algorithm>
#include <cctype>
#include <cstdint>

namespace vantage {

std::string RedactJoinTokens(std::string_view text) {
  constexpr std::string_view kPrefix = "vantage1-";
  // No name is this long, and every token is.
  constexpr size_t kMinTokenSize = 64;
  const auto is_token_character = [](char character) {
    return std::isalnum(static_cast<uint8_t>(character)) != 0 || character == '-' ||
           character == '_';
  };
  std::string redacted;
  for (const char* start = text.begin(); start != text.end();) {
    const char* end = std::find_if_not(start + 1, text.end(), is_token_character);
    const std::string_view word(start, end);
    const size_t offset = std::min(word.find(kPrefix), word.size());
    redacted += word.size() - offset >= kMinTokenSize
                    ? fmt::format("{}[a token]", word.substr(0, offset))
                    : std::string(word);
    start = end;
  }
  return redacted;
}

Result<> CheckNoJoinToken(std::string_view document, std::string_view path) {
  const std::string redacted = RedactJoinTokens(document);
  if (redacted == document) {
    return {};
  }
  const char* token = std::ranges::mismatch(document, redacted).in1;
  return MakeError(ErrorCode::kInvalidArgument,
                   "{}:{}: remove the join token, because every member can read this document",
                   path, std::count(document.begin(), token, '\n') + 1);
}

}  // namespace vantage
