#pragma once

#include <string>
#include <string_view>

#include "base/error.h"

// A user may paste a join token into any file. It must reach no log, report or other member.

namespace vantage {

// Replaces each join token with "[a token]".
std::string RedactJoinTokens(std::string_view text);
// Fails if `document`, which every member will hold, has a join token. The error names `path`.
Result<> CheckNoJoinToken(std::string_view document, std::string_view path);

}  // namespace vantage
