#pragma once

#include <functional>
#include <optional>

#include "base/error.h"
#include "base/units.h"

namespace vantage {

// Runs `function`, which may block for ever on a stalled file system, on a thread of its own.
// Returns nothing after `timeout`, or if no thread can start. The thread may outlive the call, so
// `function` must own everything that it uses.
std::optional<Result<>> CallWithTimeout(std::function<Result<>()> function, Duration timeout);

}  // namespace vantage
