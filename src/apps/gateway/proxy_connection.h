#pragma once

#include <memory>
#include <string>

#include "gateway/gateway_context.h"
#include "io/descriptor.h"

namespace vantage {

// Serves a proxy client on a writable socket, from which `input` was read: any number of HTTP
// requests, each routed by its own target, and at most one tunnel. Once `listener` has expired, the
// connection closes instead of starting another request.
void StartProxyConnection(GatewayContext& context, std::weak_ptr<const void> listener,
                          Descriptor socket, std::string input = "");

}  // namespace vantage
