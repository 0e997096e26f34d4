#pragma once

#include <string>

#include "enrolment/join_token.h"
#include "membership/identity.h"

namespace vantage {

struct Enrolment {
  Identity identity;
  // Of the office that answered.
  SocketAddress office_address;
};

// Has one of the token's offices certify `key` for the normalized `name`. Blocks.
Result<Enrolment> JoinMesh(const JoinToken& token, const std::string& name, const SigningKey& key);

}  // namespace vantage
