#include "transfer/retention.h"

#include <algorithm>
#include <mutex>
#include <optional>

#include "config/config.h"
#include "file_system/native_file_system.h"
#include "transfer/file_operations.h"
#include "transfer/path_inspector.h"

namespace vantage::transfer {
namespace {

Duration GetConfiguredPeriod(const ShareConfig& share) { return Scale(24h, share.retention_days); }

struct EnclosingShareFinder {
  // The transactions of one history follow each other, so the last result is cached.
  std::vector<EnclosingShare> ListShares(const Directory& directory) {
    const std::lock_guard lock(mutex);
    const std::string path = directory.ResolvePath().value_or("");
    if (std::exchange(cached_path, path) == path) {
      return cached_shares;
    }
    const Result<FileStatus> root_status = root->GetStatus();
    cached_shares.clear();
    for (const ShareConfig& other : config->shares) {
      if (other.name == share_name) {
        continue;
      }
      const auto status = inspector->InspectPath(other.path).value_or(std::nullopt);
      if (!status || path.empty() || ContainsPath(GetNativeFileSystem(), *status, path)) {
        cached_shares.push_back({other.name, GetConfiguredPeriod(other),
                                 status && root_status && status->IsSameInode(*root_status)});
      }
    }
    return cached_shares;
  }

  std::string share_name;
  DirectoryPointer root;
  std::shared_ptr<const Config> config;
  std::shared_ptr<PathInspector> inspector;
  std::mutex mutex;
  std::optional<std::string> cached_path;
  std::vector<EnclosingShare> cached_shares;
};

}  // namespace

Duration Retention::GetPeriod(const TransactionRecord& record, const Directory& parent) const {
  if (OwnsRecord(record)) {
    return period;
  }
  Duration longest_period = std::max(period, Duration(record.retention_ns));
  for (const EnclosingShare& other : list_enclosing_shares(parent)) {
    if (other.name == record.share_name) {
      return other.period;
    }
    longest_period = std::max(longest_period, other.period);
  }
  return longest_period;
}

bool Retention::IsVisible(const TransactionRecord& record, const Directory& parent) const {
  return OwnsRecord(record) ||
         std::ranges::none_of(list_enclosing_shares(parent), [&](const EnclosingShare& other) {
           return other.name == record.share_name && !other.has_same_root;
         });
}

Retention MakeRetention(const ShareConfig& share, DirectoryPointer root,
                        std::shared_ptr<const Config> config,
                        std::shared_ptr<PathInspector> inspector) {
  const std::shared_ptr<EnclosingShareFinder> finder(new EnclosingShareFinder{
      share.name, std::move(root), std::move(config), std::move(inspector)});
  return {share.name, GetConfiguredPeriod(share),
          std::bind_front(&EnclosingShareFinder::ListShares, finder)};
}

}  // namespace vantage::transfer
