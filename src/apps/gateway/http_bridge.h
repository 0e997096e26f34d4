#pragma once

#include <functional>
#include <string>

#include "gateway/gateway_context.h"
#include "io/descriptor.h"
#include "membership/name.h"

namespace vantage {

// Takes back a persistent connection, which is writable, and the input that followed the request.
using NextRequestHandler = std::function<void(Descriptor socket, std::string input)>;

// Carries one HTTP request from a proxy client's socket to `destination` on a new stream, and the
// response back. `input` was read from the socket, and starts with the request's whole header.
//
// A failure is a 502 response, or a reset once the server's response has started.
void StartHttpBridge(GatewayContext& context, Descriptor socket, std::string input,
                     const ServiceAddress& destination, NextRequestHandler next_request_handler);

}  // namespace vantage
