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

}  // namespace vantage
