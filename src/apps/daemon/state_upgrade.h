#pragma once

#include <filesystem>

#include "membership/identity.h"

namespace vantage {

// Brings an office's state directory to the current formats. The caller holds its lock. An
// interrupted upgrade continues at the next call.
Result<> UpgradeStateDirectory(const std::filesystem::path& state_directory,
                               const Identity& identity);

}  // namespace vantage
