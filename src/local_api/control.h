#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/error.h"

namespace vantage {

// Completes one control request with a JSON response of less than 16 MiB, or an error. Call it
// once, on the event loop, now or later. It does nothing if the client has disconnected.
using ControlResponder = std::function<void(const Result<std::string>& response_json)>;

// Serves client::Client::Call(). `request_json` is untrusted and valid only during the call.
using ControlHandler = std::function<void(std::string_view request_json, ControlResponder respond)>;

}  // namespace vantage
