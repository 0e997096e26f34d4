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
  // Its directory is missing or does not answer. It then only lengthens a period.
  bool is_missing = false;
};

struct RetentionPeriod {
  Duration period{};
  // The share whose `retention_days` that is. It may no longer be configured.
  std::string share_name;
};

// The retention as one share sees it. `record` is that of a transaction in `parent`.
struct Retention {
  // That of the record's share. If no enclosing share has its name, the longest that could apply.
  RetentionPeriod GetPeriod(const TransactionRecord& record, const Directory& parent) const;
  // The present one, which a reload can change at any time.
  Duration GetOwnPeriod() const { return get_present_period ? get_present_period() : period; }
  // False if `record` belongs to another enclosing share with another root.
  bool IsVisible(const TransactionRecord& record, const Directory& parent) const;
  bool OwnsRecord(const TransactionRecord& record) const {
    return !record.share_name.empty() && record.share_name == share_name;
  }

  std::string share_name;
  // At the start of the request or sweep. Deletion goes by GetOwnPeriod().
  Duration period{};
  // Returns the node's other shares that may contain `directory`. Those that are missing include
  // the one named `record_share_name`, wherever it was.
  std::function<std::vector<EnclosingShare>(const Directory& directory,
                                            const std::string& record_share_name)>
      list_enclosing_shares =
          [](const Directory&, const std::string&) { return std::vector<EnclosingShare>(); };
  // Null if nothing can change `period`.
  std::function<Duration()> get_present_period;
};

// Returns the node's present configuration. Thread-safe.
using ConfigGetter = std::function<std::shared_ptr<const Config>()>;

// `root` is the directory of `share`.
Retention MakeRetention(const ShareConfig& share, DirectoryPointer root, ConfigGetter get_config,
                        std::shared_ptr<PathInspector> inspector);

}  // namespace vantage::transfer
