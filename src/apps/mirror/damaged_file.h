#pragma once

#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/text.h"
#include "config/transfer_arguments.h"

namespace vantage::transfer {

// For a file that has to be written again, because mirrors would otherwise take each restart of
// their origin for a restore. It replaces an earlier damaged file of the same path.
inline void SetAsideDamagedFile(const std::filesystem::path& path) {
  const std::filesystem::path new_path =
      path.parent_path() / ("." + path.filename().string() + ".damaged");
  std::error_code error;
  std::filesystem::rename(path, new_path, error);
  spdlog::warn("{} is damaged or unreadable, and {} {}", QuoteText(path.string(), kMaxPathSize),
               error ? "cannot be renamed to" : "has been renamed to",
               QuoteText(new_path.filename().string(), kMaxPathSize));
}

}  // namespace vantage::transfer
