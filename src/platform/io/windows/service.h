#pragma once

#include <filesystem>
#include <functional>

#include "base/error.h"

// The service "Vantage", which the installer registers.

namespace vantage {

// Runs `run_daemon` for the service control manager, with stderr in a log file.
Result<> RunAsService(const std::function<Result<>()>& run_daemon);
// Does what the installer's tables cannot: makes the service restart after a failure, creates the
// group of its users, and starts it if this machine has joined a mesh.
Result<> ConfigureService();

// Reports Signal::kStop to the SignalWatcher. Any thread may call it.
void RaiseStopSignal();
// Makes WriteStandardError() append to `path`, of which one older part is kept.
void RedirectStandardError(const std::filesystem::path& path);

}  // namespace vantage
