#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"

namespace vantage::transfer {

// An unmounted disk leaves an ordinary directory, so only a record tells the two apart. Adds the
// mount points at, above and below the canonical `path` to the file `record_path`, and returns
// those of earlier calls with the same `key` that are not mounted now. Forgets one below `path`
// whose directory has been removed. Fails if the record is damaged; errors name local paths.
Result<std::vector<std::string>> FindUnmountedPaths(const std::filesystem::path& record_path,
                                                    const std::string& key,
                                                    const std::string& path);

}  // namespace vantage::transfer
