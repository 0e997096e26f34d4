#include "file_system/file_system.h"

#include "io/system.h"

namespace vantage::transfer {

std::string FileHandle::GetDisplayPath(std::string_view path) const {
  const bool needs_separator =
      !display_path_.empty() && !path.empty() && !display_path_.ends_with('/');
  return fmt::format("{}{}{}", display_path_, needs_separator ? "/" : "", path);
}

Result<std::vector<DirectoryEntry>> Directory::ListHiddenChildren() const {
  return ListChildren().map([](std::vector<DirectoryEntry> children) {
    std::erase_if(children,
                  [](const DirectoryEntry& child) { return !child.name.starts_with('.'); });
    return children;
  });
}

std::chrono::nanoseconds FileSystem::GetUptime() { return ReadMonotonicClock().time_since_epoch(); }

}  // namespace vantage::transfer
