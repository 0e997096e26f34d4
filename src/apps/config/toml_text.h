#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/error.h"

namespace vantage {

bool IsUtf16(std::string_view text);
// Converts those lines of a UTF-16 `text` that have only ASCII characters. Other text is unchanged.
std::string NarrowUtf16(std::string_view text);
// Throws toml::parse_error.
toml::table ParseToml(std::string_view text, const std::filesystem::path& path);
// True if `error` may be due to a string without quotes, or with those of a word processor.
bool IsQuotingError(const toml::parse_error& error, std::string_view text);
// An error names `path` and the line.
Result<toml::table> ParseTomlDocument(std::string_view text, const std::filesystem::path& path);

}  // namespace vantage
