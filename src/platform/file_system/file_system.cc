#include "file_system/file_system.h"

#include "io/system.h"

namespace vantage::transfer {

std::string FileHandle::GetDisplayPath(std::string_view path) const {
  const bool needs_separator =
      !display_path_.empty() && !path.empty() && !display_path_.ends_with('/');
  return fmt::format("{}{}{}", display_path_, needs_separator ? "/" : "", path);
}

std::chrono::nanoseconds FileSystem::GetUptime() { return ReadMonotonicClock().time_since_epoch(); }

}  // namespace vantage::transfer
