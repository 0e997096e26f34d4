#include "io/host_info.h"

#include <pwd.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <utility>

namespace vantage {

Installation GetInstallation() {
  return {.config_path = "/etc/vantage/vantage.toml",
          .state_directory = "/var/lib/vantage",
          .start_command = "systemctl enable --now vantage"};
}

// Follows the XDG Base Directory Specification.
std::filesystem::path GetCacheDirectory() {
  for (const auto& [variable, suffix] :
       {std::pair("XDG_CACHE_HOME", "vantage"), std::pair("HOME", ".cache/vantage")}) {
    if (const char* value = std::getenv(variable); value != nullptr && value[0] == '/') {
      return std::filesystem::path(value) / suffix;
    }
  }
  const passwd* user = getpwuid(geteuid());
  return std::filesystem::path(user != nullptr ? user->pw_dir : "/") / ".cache/vantage";
}

std::string ConvertUserPath(std::string path) { return path; }

bool SupportsServerFeatures() { return true; }

std::string GetHostName() {
  std::array<char, HOST_NAME_MAX + 1> buffer{};
  gethostname(buffer.data(), buffer.size() - 1);
  return buffer.data();
}

KernelDescription DescribeKernel() {
  utsname names{};
  uname(&names);
  return {std::data(names.release), std::data(names.machine)};
}

}  // namespace vantage
