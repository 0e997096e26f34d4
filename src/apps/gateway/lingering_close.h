#pragma once

#include "gateway/gateway_context.h"
#include "io/descriptor.h"

// Ways to end a socket from io/socket.h that deliver the data already sent on it. Input is
// discarded meanwhile, because unread input would turn close() into a reset.

namespace vantage {

// The application reads an end of file after the data, or a reset as DrainTimeout decides.
void CloseAfterDelivery(GatewayContext& context, Descriptor socket);
// The application gets a reset after the data, or earlier as DrainTimeout decides.
void ResetAfterDelivery(GatewayContext& context, Descriptor socket);

}  // namespace vantage
