#pragma once

#include <filesystem>

#include "base/error.h"
#include "config/config.h"

namespace vantage {

// Runs the node until SIGTERM or SIGINT has drained it. SIGHUP loads `config_path` again. Fails if
// the node cannot start.
Result<> RunDaemon(const std::filesystem::path& config_path, const Config& config);

}  // namespace vantage
