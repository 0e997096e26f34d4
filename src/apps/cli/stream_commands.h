#pragma once

#include <functional>

#include "cli/command_line.h"
#include "client/client.h"

// The parts of `nc` that differ between platforms.

namespace vantage {

// Adds the platform's options to `command`. Returns its action, which calls `connect` once.
using StreamConnector = std::function<Result<client::Stream>()>;
std::function<Result<>(const StreamConnector& connect)> PrepareStreamCommand(Command command);

}  // namespace vantage
