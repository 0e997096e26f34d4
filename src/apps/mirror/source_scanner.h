#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "config/config.h"
#include "mirror/source_state.h"
#include "transfer/path_inspector.h"
#include "transfer/source.h"

namespace vantage::transfer {

// Finds the changes of one path of a share, however many mirrors follow it. It polls, because
// inotify misses the writes of a file server's other clients.
class SourceScanner {
 public:
  // What the scanners of one daemon share.
  struct Context {
    TransferCache cache;
    PathInspector path_inspector;
  };

  // `config` has the share that `request` names.
  SourceScanner(std::shared_ptr<Context> context, std::shared_ptr<const Config> config,
                Request request);

  // Calls `publish` with the first state and with each later one, until `stop`.
  void Run(const std::stop_token& stop, const std::function<void(const SourceState&)>& publish);

 private:
  // Returns nothing if the source is unchanged, or is still being written.
  Result<std::optional<Publication>> Poll(const std::stop_token& stop);
  // Also sets `symlink_time_ns_` and `storage_id_`.
  Result<Source> OpenWatchedSource();
  Result<Publication> DescribePublication(const Source& source, const SourceSnapshot& snapshot);

  const std::shared_ptr<Context> context_;
  const std::shared_ptr<const Config> config_;
  const Request request_;
  const ExcludeList excludes_{request_.exclude_patterns};
  // The root's stamp at the last walk, and the stamps that this walk found.
  std::string root_stamp_;
  std::optional<Sha256Digest> walked_digest_;
  // The stamps just before the last complete scan.
  std::optional<Sha256Digest> scanned_digest_;
  Instant next_walk_time_ = kDistantPast;
  // Set if that scan found a file that can change without a change of its stamp.
  std::optional<Instant> next_scan_time_;
  // The latest modification of a symlink on the path.
  uint64_t symlink_time_ns_ = 0;
  uint64_t storage_id_ = 0;
  Publication publication_;
  // Set while a change is not yet published.
  std::optional<Instant> change_time_;
};

}  // namespace vantage::transfer
