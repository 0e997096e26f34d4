#include "io/host_info.h"

#include <algorithm>
#include <array>

#include "io/windows/win32.h"

namespace vantage {
namespace {

std::filesystem::path GetKnownDirectory(int id) {
  std::array<wchar_t, MAX_PATH> path{};
  SHGetFolderPathW(nullptr, id | CSIDL_FLAG_DONT_VERIFY, nullptr, SHGFP_TYPE_CURRENT, path.data());
  return path.data();
}

}  // namespace

// Unlike in ProgramData, no other user can create these files first.
Installation GetInstallation() {
  const std::filesystem::path directory = GetKnownDirectory(CSIDL_PROGRAM_FILES) / "Vantage";
  return {.config_path = (directory / "vantage.toml").string(),
          .state_directory = (directory / "state").generic_string(),
          .start_command = "net start Vantage"};
}

// Empty, which means no cache, for a user without a profile.
std::filesystem::path GetCacheDirectory() {
  const std::filesystem::path directory = GetKnownDirectory(CSIDL_LOCAL_APPDATA);
  return directory.empty() ? directory : directory / "Vantage";
}

std::string ConvertUserPath(std::string path) {
  // "D:name" starts at the working directory of that drive. A final "." or ".." must stay.
  if (const std::filesystem::path parsed = path;
      parsed.has_root_name() && !parsed.has_root_directory()) {
    path = (std::filesystem::absolute(parsed.root_name()) / parsed.relative_path()).string();
  }
  std::ranges::replace(path, '\\', '/');
  return path;
}

bool SupportsServerFeatures() { return false; }

std::string GetHostName() {
  std::array<wchar_t, 256> name{};
  DWORD size = name.size();
  GetComputerNameExW(ComputerNameDnsHostname, name.data(), &size);
  return ToUtf8(name.data());
}

KernelDescription DescribeKernel() {
  OSVERSIONINFOW version{.dwOSVersionInfoSize = sizeof(version)};
  GetVersionExW(&version);
  return {fmt::format("Windows {}.{}.{}", version.dwMajorVersion, version.dwMinorVersion,
                      version.dwBuildNumber),
          "x86_64"};
}

}  // namespace vantage
