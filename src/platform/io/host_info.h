#pragma once

#include <filesystem>
#include <string>

namespace vantage {

// Where the packages set up the machine's own node.
struct Installation {
  std::string config_path;
  std::string state_directory;
  std::string start_command;
};
Installation GetInstallation();

// Where the commands of this user keep data that can be recomputed.
std::filesystem::path GetCacheDirectory();

// Returns a path that the user has typed with "/" as its only separator.
std::string ConvertUserPath(std::string path);

// False where a node can only be a home that offers no shares and has no resolver.
bool SupportsServerFeatures();

std::string GetHostName();

struct KernelDescription {
  std::string release;
  std::string machine;
};
KernelDescription DescribeKernel();

}  // namespace vantage
