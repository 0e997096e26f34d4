#include "cli/config_check.h"

#include "daemon/config_change.h"
#include "daemon/json_values.h"
#include "identity/state_directory.h"
#include "local_api/control.h"

namespace vantage {
namespace {

constexpr Duration kStatusTimeout = 5s;

// Returns an empty text if no daemon answers.
std::string RequestStatusText(const Config& config, std::string_view key) {
  return CallDaemon(config.socket_path, "status", {}, kStatusTimeout)
      .map([&](const boost::json::object& status) { return std::string(GetString(status, key)); })
      .value_or("");
}

std::optional<Role> FindRole(const Config& config) {
  if (const Result<Identity> identity = LoadIdentity(config.state_directory)) {
    return identity->certificate.role;
  }
  const std::string name = RequestStatusText(config, "role");
  if (name.empty()) {
    return std::nullopt;
  }
  return name == GetRoleName(Role::kOffice) ? Role::kOffice : Role::kHome;
}

}  // namespace

Result<Config> LoadCheckedConfig(const std::string& path) {
  return LoadConfig(path, ShareCheck::kPerformed).and_then([&](Config config) -> Result<Config> {
    // Only a file that some role refuses needs `state_dir`, whose disk may have stalled.
    const bool suits_any_role = CheckRole(config, Role::kHome) && CheckRole(config, Role::kOffice);
    const std::optional<Role> role = suits_any_role ? std::nullopt : FindRole(config);
    if (const Result<> status = role ? CheckRole(config, *role) : Result<>(); !status) {
      return MakeError(status.error().code, "{}: {}", path, status.error().message);
    }
    return config;
  });
}

Error ExplainException(const std::string& config_path, const std::string& description) {
  const Result<Config> config = LoadConfig(config_path);
  const std::string version = config ? RequestStatusText(*config, "version") : "";
  if (version.empty() || version == VANTAGE_VERSION) {
    return {ErrorCode::kIo, description};
  }
  return {
      ErrorCode::kIo,
      fmt::format("this command is vantage {}, and cannot read the reply of the running daemon, "
                  "which is vantage {}; restart the daemon, and repeat the command",
                  VANTAGE_VERSION, version)};
}

}  // namespace vantage
