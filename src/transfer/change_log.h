#pragma once

#include <functional>
#include <optional>
#include <string>

#include "transfer/file_system.h"

namespace vantage::transfer {

// A tree's staging directory lists in this file the paths that unfinished transfers may have
// written. NUL bytes separate them. The tree is whole once each has been replaced or deleted.
inline constexpr const char* kChangeLogName = "changes";

// Appends to a change log. A path may be written only after a Sync() that follows its AddPath().
class ChangeLogWriter {
 public:
  explicit ChangeLogWriter(const Directory& staging, std::string name = kChangeLogName)
      : staging_(staging), name_(std::move(name)) {}

  Result<> AddPath(std::string_view path);
  Result<> Sync();

 private:
  Result<> Flush();

  const Directory& staging_;
  const std::string name_;
  Descriptor file_;
  std::string buffer_;
};

// Lists every entry of `tree` in the log. This suits the staging directories of versions 0.1.0 and
// 0.2.0, which recorded no paths.
Result<> LogAllEntries(const Directory& tree, const Directory& staging);

// Drops the paths that `tree` lacks or for which `is_replaced` holds. Returns one remaining path.
Result<std::optional<std::string>> PruneChangeLog(
    const Directory& tree, const Directory& staging,
    const std::function<Result<bool>(const std::string& path)>& is_replaced);

}  // namespace vantage::transfer
