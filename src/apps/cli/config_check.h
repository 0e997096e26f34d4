#pragma once

#include <string>

#include "config/config.h"

namespace vantage {

// Loads the configuration with every check of `vantage run`. Those of the node's role are omitted
// if this user can neither read the identity nor ask the daemon.
Result<Config> LoadCheckedConfig(const std::string& path);

// Explains the exception `description` of a command if the daemon of `config_path` runs another
// release, whose replies have other keys.
Error ExplainException(const std::string& config_path, const std::string& description);

}  // namespace vantage
