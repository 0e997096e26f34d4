#pragma once

#include <string>

#include "enrolment/join_token.h"
#include "membership/identity.h"

namespace vantage {

// Generates a key and has the token's office certify it for the normalized `name`. Blocks.
Result<Identity> JoinMesh(const JoinToken& token, const std::string& name);

}  // namespace vantage
