#pragma once

#include <string>

#include "enrolment/join_token.h"
#include "membership/identity.h"

namespace vantage {

// Has one of the token's offices certify `key` for the normalized `name`. Blocks.
Result<Identity> JoinMesh(const JoinToken& token, const std::string& name, const SigningKey& key);

}  // namespace vantage
