#pragma once

#include <string>

#include "gateway/gateway_context.h"
#include "io/descriptor.h"

namespace vantage {

// Serves a proxy client on a writable socket, from which `input` was read: any number of HTTP
// requests, each routed by its own target, and at most one tunnel.
void StartProxyConnection(GatewayContext& context, Descriptor socket, std::string input = "");

}  // namespace vantage
