#pragma once

#include <string>
#include <string_view>

namespace vantage::transfer {

// Returns equal results for UTF-8 texts that differ only in case. Keeps invalid bytes.
std::string FoldCase(std::string_view text);

// Folds the case of `path` and ends it with "/". Two such paths may overlap, on some file system,
// only if one is a prefix of the other.
std::string NormalizeOverlapPath(const std::string& path);

}  // namespace vantage::transfer
