#pragma once

#include "base/state_store.h"
#include "membership/identity.h"

namespace vantage {

// Converts invitations of format 1, which held the tokens' secrets, into a signed ledger. Leaves
// any other value as it is, an unreadable one included. Fails if the result cannot be saved.
Result<> MigrateInvitations(const Identity& identity, StateStore& state_store);

// Adds the values that an office did not store beside an identity file of format 1.
Result<> CompleteOfficeState(StateStore& state_store);

}  // namespace vantage
