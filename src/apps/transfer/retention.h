#pragma once

// Which share's `retention_days` applies to a transaction, where shares overlap.

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "file_system/file_system.h"
#include "transfer/stored_format.h"

namespace vantage {
struct Config;
struct ShareConfig;
}  // namespace vantage

namespace vantage::transfer {

class PathInspector;

struct EnclosingShare {
  std::string name;
  Duration period{};
  // Its root is that of the share which asks, so the paths in their records are comparable.
  bool has_same_root = false;
};

// The retention as one share sees it. `record` is that of a transaction in `parent`.
struct Retention {
  // That of the record's share. If no enclosing share has its name, the longest that could apply.
  Duration GetPeriod(const TransactionRecord& record, const Directory& parent) const;
  // False if the paths in `record` are relative to another share's root.
  bool IsVisible(const TransactionRecord& record, const Directory& parent) const;
  bool OwnsRecord(const TransactionRecord& record) const {
    return !record.share_name.empty() && record.share_name == share_name;
  }

  std::string share_name;
  Duration period{};
  // Returns the node's other shares that contain `directory`, and those for which that is unknown.
  std::function<std::vector<EnclosingShare>(const Directory& directory)> list_enclosing_shares =
      [](const Directory&) { return std::vector<EnclosingShare>(); };
};

// `root` is the directory of `share`.
Retention MakeRetention(const ShareConfig& share, DirectoryPointer root,
                        std::shared_ptr<const Config> config,
                        std::shared_ptr<PathInspector> inspector);

}  // namespace vantage::transfer
