#include "transfer/path_text.h"

#include <algorithm>
#include <ranges>

namespace vantage::transfer {

std::string JoinPath(std::string_view directory, std::string_view name) {
  const bool needs_separator = !directory.empty() && !name.empty() && !directory.ends_with('/');
  return std::string(directory).append(needs_separator ? "/" : "").append(name);
}

std::string GetParentPath(std::string_view path) {
  const size_t separator = path.rfind('/');
  return std::string(
      path.substr(0, separator == std::string_view::npos ? 0 : std::max<size_t>(separator, 1)));
}

std::string GetFileName(std::string_view path) {
  return std::string(path.substr(path.rfind('/') + 1));
}

std::optional<std::string> GetRelativePath(std::string_view path, std::string_view ancestor) {
  if (!path.starts_with(ancestor)) {
    return std::nullopt;
  }
  path.remove_prefix(ancestor.size());
  if (path.empty() || ancestor.empty() || ancestor.ends_with('/')) {
    return std::string(path);
  }
  return path.starts_with('/') ? std::optional(std::string(path.substr(1))) : std::nullopt;
}

std::vector<std::string_view> SplitPath(std::string_view path) {
  std::vector<std::string_view> names;
  for (const auto part : std::views::split(path, '/')) {
    if (const std::string_view name(part.begin(), part.end()); !name.empty() && name != ".") {
      names.push_back(name);
    }
  }
  return names;
}

std::string NormalizePath(std::string_view path) {
  std::string result = path.starts_with('/') ? "/" : "";
  for (const std::string_view name : SplitPath(path)) {
    const bool is_removed = name == ".." && !result.empty() && GetFileName(result) != "..";
    result = is_removed ? GetParentPath(result) : JoinPath(result, name);
  }
  return result;
}

}  // namespace vantage::transfer
