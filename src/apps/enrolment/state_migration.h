#pragma once

#include "base/state_store.h"
#include "membership/identity.h"

// Converts an office's state of release 0.1.0 to what release 0.2 stored, from which the membership
// log is founded.

namespace vantage {

// Converts invitations of format 1, which held the tokens' secrets, into signed ones. Leaves any
// other value as it is, an unreadable one included. Fails if the result cannot be saved.
Result<> MigrateInvitations(const Identity& identity, StateStore& state_store);

// Adds the values that an office did not store beside an identity file of format 1.
Result<> CompleteOfficeState(const Identity& identity, StateStore& state_store);

}  // namespace vantage
