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

std::string GetHostName();

struct KernelDescription {
  std::string release;
  std::string machine;
};
KernelDescription DescribeKernel();

}  // namespace vantage
