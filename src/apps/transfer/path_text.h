#pragma once

// Paths as text with "/" between the names, which means the same on every platform.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace vantage::transfer {

// Appends `name` to `directory`. Either may be empty.
std::string JoinPath(std::string_view directory, std::string_view name);
// The parts of `path` before and after its last separator.
std::string GetParentPath(std::string_view path);
std::string GetFileName(std::string_view path);
// Returns the part of `path` below `ancestor`, if it is at or below that.
std::optional<std::string> GetRelativePath(std::string_view path, std::string_view ancestor);
// Returns the names of `path` other than ".".
std::vector<std::string_view> SplitPath(std::string_view path);
// Removes each ".", each "NAME/.." and a final separator. The result can be empty.
std::string NormalizePath(std::string_view path);

}  // namespace vantage::transfer
