#pragma once

#include <optional>

#include "base/address.h"
#include "base/state_store.h"

// The address of the office that enrolled this node. It leads into the mesh if the configuration
// predates the token, and none of its seeds does.

namespace vantage {

Result<> SaveJoinAddress(StateStore& state_store, const SocketAddress& address);
std::optional<SocketAddress> LoadJoinAddress(StateStore& state_store);

}  // namespace vantage
