#include "transfer/retention.h"

#include <algorithm>
#include <mutex>
#include <tuple>

#include "config/config.h"
#include "file_system/native_file_system.h"
#include "transfer/file_operations.h"
#include "transfer/mount_record.h"
#include "transfer/path_inspector.h"

namespace vantage::transfer {
namespace {

Duration GetConfiguredPeriod(const ShareConfig& share) { return Scale(24h, share.retention_days); }

// After a reload has removed or moved `share`, its data may be any other's.
Duration GetPresentPeriod(const ShareConfig& share, const ConfigGetter& get_config) {
  const std::shared_ptr<const Config> config = get_config();
  Duration longest_period = GetConfiguredPeriod(share);
  for (const ShareConfig& other : config->shares) {
    if (other.name == share.name && other.path == share.path) {
      return GetConfiguredPeriod(other);
    }
    longest_period = std::max(longest_period, GetConfiguredPeriod(other));
  }
  return longest_period;
}

struct EnclosingShareFinder {
  // The transactions of one history follow each other, so the last result is cached.
  std::vector<EnclosingShare> ListShares(const Directory& directory,
                                         const std::string& record_share_name) {
    const std::lock_guard lock(mutex);
    const std::shared_ptr<const Config> config = get_config();
    const std::string path = directory.ResolvePath().value_or("");
    if (const CacheKey key(config, path, record_share_name); std::exchange(cache_key, key) == key) {
      return cached_shares;
    }
    const Result<FileStatus> root_status = root->GetStatus();
    cached_shares.clear();
    for (const ShareConfig& other : config->shares) {
      if (other.name == share_name) {
        continue;
      }
      const auto status = inspector->InspectPath(other.path).value_or(std::nullopt);
      if (status && !path.empty()) {
        if (ContainsPath(GetNativeFileSystem(), *status, path)) {
          cached_shares.push_back({other.name, GetConfiguredPeriod(other),
                                   root_status && status->IsSameInode(*root_status)});
        }
      } else if (path.empty() || other.name == record_share_name || MayOverlapRoot(other)) {
        cached_shares.push_back({other.name, GetConfiguredPeriod(other), false, true});
      }
    }
    return cached_shares;
  }

  // A commit may have displaced the directory of a missing share that was inside the root.
  bool MayOverlapRoot(const ShareConfig& other) const {
    const Result<std::string> root_path = root->ResolvePath();
    const auto aliases = inspector->ListAliases({other.path});
    return !root_path || !aliases ||
           std::ranges::any_of(aliases->front(), [&](const std::filesystem::path& alias) {
             return OverlapsTree(alias.generic_string(), *root_path, {});
           });
  }

  // The configuration, the directory's path and the record's share.
  using CacheKey = std::tuple<std::shared_ptr<const Config>, std::string, std::string>;

  std::string share_name;
  DirectoryPointer root;
  ConfigGetter get_config;
  std::shared_ptr<PathInspector> inspector;
  std::mutex mutex;
  CacheKey cache_key;
  std::vector<EnclosingShare> cached_shares;
};

}  // namespace

RetentionPeriod Retention::GetPeriod(const TransactionRecord& record,
                                     const Directory& parent) const {
  RetentionPeriod longest{GetOwnPeriod(), share_name};
  if (OwnsRecord(record)) {
    return longest;
  }
  const auto add_period = [&](Duration period, const std::string& name) {
    longest = period > longest.period ? RetentionPeriod{period, name} : longest;
  };
  add_period(Duration(record.retention_ns), record.share_name);
  for (const EnclosingShare& other : list_enclosing_shares(parent, record.share_name)) {
    if (other.name == record.share_name && !other.is_missing) {
      return {other.period, other.name};
    }
    add_period(other.period, other.name);
  }
  return longest;
}

bool Retention::IsVisible(const TransactionRecord& record, const Directory& parent) const {
  return OwnsRecord(record) ||
         std::ranges::none_of(
             list_enclosing_shares(parent, record.share_name), [&](const EnclosingShare& other) {
               return other.name == record.share_name && !other.is_missing && !other.has_same_root;
             });
}

Retention MakeRetention(const ShareConfig& share, DirectoryPointer root, ConfigGetter get_config,
                        std::shared_ptr<PathInspector> inspector) {
  const std::shared_ptr<EnclosingShareFinder> finder(
      new EnclosingShareFinder{share.name, std::move(root), get_config, std::move(inspector)});
  return {share.name, GetConfiguredPeriod(share),
          std::bind_front(&EnclosingShareFinder::ListShares, finder),
          std::bind_front(GetPresentPeriod, share, std::move(get_config))};
}

}  // namespace vantage::transfer
