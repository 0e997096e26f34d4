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
  Result<std::optional<SourceIdentity>> Poll(const std::stop_token& stop);
  Result<Source> OpenWatchedSource();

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
  // Set while a change is not yet published.
  std::optional<Instant> change_time_;
};

}  // namespace vantage::transfer
