#pragma once

#include <string>
#include <string_view>

// Makes text from peers and users safe for logs, terminals and error messages.

namespace vantage {

constexpr bool IsPrintableAscii(char character) { return character >= ' ' && character <= '~'; }
// Returns untrusted `text` quoted, escaped and cut to `max_size` bytes, for a log or a message.
std::string QuoteText(std::string_view text, size_t max_size = 160);
// Returns an untrusted message with "?" in place of each byte that is not printable ASCII.
std::string MaskUnprintable(std::string_view message);
// For a document in UTF-8: replaces each control character but tabs and line ends with "?".
std::string MaskControlCharacters(std::string_view document);

}  // namespace vantage
