#pragma once

#include "gateway/gateway_context.h"
#include "io/descriptor.h"

namespace vantage {

// Serves the proxy handshake on an accepted socket, and then bridges it to the stream it names.
void StartProxyConnection(GatewayContext& context, Descriptor socket);

}  // namespace vantage
