#pragma once

#include <memory>
#include <string>

#include "gateway/gateway_context.h"
#include "io/descriptor.h"
#include "stream/stream_types.h"

namespace vantage {

// Names a group of connections in the log, such as "forward to assets.london". Its use count is the
// number of those connections plus other owners.
using ConnectionLabel = std::shared_ptr<const std::string>;

// Copies bytes between a connected socket from io/socket.h and an opened or accepted stream, and
// takes ownership of both. With `may_have_input`, data that is already in the socket is written to
// the stream at once, and otherwise in the next turn.
//
// The directions end separately. Each side sees an end of file only if the other sent one, and
// otherwise a reset, which follows the data that was sent before it. An incoming HTTP exchange also
// ends once both of its messages have passed.
void StartBridge(GatewayContext& context, Descriptor socket, StreamHandle stream,
                 ConnectionLabel label, bool may_have_input = true);

}  // namespace vantage
