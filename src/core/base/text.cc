#include "base/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/bytes.h"

namespace vantage {

std::string QuoteText(std::string_view text, size_t max_size) {
  std::string quoted = "\"";
  for (const uint8_t byte : AsBytes(text.substr(0, max_size))) {
    if (IsPrintableAscii(static_cast<char>(byte)) && byte != '"' && byte != '\\') {
      quoted += static_cast<char>(byte);
    } else {
      quoted += fmt::format("\\x{:02x}", byte);
    }
  }
  return quoted + (text.size() > max_size ? "\"..." : "\"");
}

std::string MaskUnprintable(std::string_view message) {
  std::string masked(message);
  std::ranges::replace_if(masked, std::not_fn(IsPrintableAscii), '?');
  return masked;
}

std::string MaskControlCharacters(std::string_view document) {
  std::string masked;
  for (size_t index = 0; index < document.size(); ++index) {
    const std::string_view rest = document.substr(index);
    const auto byte = static_cast<uint8_t>(rest[0]);
    // U+0080 to U+009F.
    const bool is_c1 = rest >= "\xc2\x80" && rest < "\xc2\xa0";
    const bool is_c0 = byte < 0x80 && !IsPrintableAscii(rest[0]) && byte != '\t' && byte != '\n' &&
                       !rest.starts_with("\r\n");
    masked += is_c0 || is_c1 ? '?' : rest[0];
    index += is_c1 ? 1 : 0;
  }
  return masked;
}

}  // namespace vantage
