#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "config/config.h"
#include "mirror/mirror_registry.h"
#include "mirror/publication_history.h"
#include "mirror/publication_record.h"
#include "mirror/work_pacer.h"
#include "transfer/path_inspector.h"
#include "transfer/share_root.h"
#include "transfer/source.h"

namespace vantage::transfer {

// Finds the changes of one path of a share, however many mirrors follow it. It polls, because
// inotify misses the writes of a file server's other clients.
class SourceScanner {
 public:
  // What the scanners of one daemon share.
  struct Context {
    TransferCache cache;
    PublicationHistory history;
    std::shared_ptr<MirrorRegistry> registry;
    PathInspector path_inspector;
  };

  // `config` has the share that `request` names.
  SourceScanner(std::shared_ptr<Context> context, std::shared_ptr<const Config> config,
                Request request);

  // Calls `publish` with the first state and with each later one, until `stop`.
  void Run(const std::stop_token& stop, const std::function<void(const SourceState&)>& publish);

 private:
  struct ScanTimes {
    // From the start of the scan.
    uint64_t wall_time_ns = 0;
    // An instant at which the path had the scanned state.
    uint64_t reserved_time_ns = 0;
    // The scan time of an unchanged state.
    uint64_t renewal_time_ns = 0;
  };

  // As in Publication.
  struct StorageIds {
    uint64_t storage_id = 0;
    uint64_t accumulating_copy_id = 0;

    bool operator==(const StorageIds&) const = default;
  };

  // Returns nothing if the source is unchanged, or is still being written.
  Result<std::optional<Publication>> Poll(const std::stop_token& stop);
  // In the next three, `digest` is that of the last walk of `source`.
  bool HasChanged(const Source& source, const Sha256Digest& digest,
                  const std::stop_token& stop) const;
  // Sets `times`, except for ScanTimes::renewal_time_ns.
  Result<SourceSnapshot> TakeTimedSnapshot(const Source& source, const Sha256Digest& digest,
                                           const std::stop_token& stop, ScanTimes& times);
  // Calls ForwardPublication() with the present record. Returns nothing if the copy has changed.
  Result<std::optional<Publication>> ForwardRecord(const Source& source, const Sha256Digest& digest,
                                                   const std::stop_token& stop);
  // Also sets `root`, `symlink_time_ns_`, `storage_ids_`, `mirror_` and `resolved_path_`.
  Result<Source> OpenWatchedSource(ShareRoot& root);
  // The IDs cover the copies of those `mirrors` that overlap the path.
  Result<StorageIds> LoadStorageIds(const ShareConfig& share,
                                    const std::vector<OfferedMirror>& mirrors) const;
  // Leaves the ancestors and the scan time empty.
  Result<Publication> DescribeSnapshot(const Source& source, const SourceSnapshot& snapshot,
                                       uint64_t wall_time_ns);
  // Makes the snapshot durable, and updates `publication_`, the history and the clock.
  Result<> RecordScan(const ShareRoot& root, const Source& source, const SourceSnapshot& snapshot,
                      const ScanTimes& times, const std::stop_token& stop);
  // Returns `publication_` as its origin announces it.
  Publication GetOwnPublication() const;
  // That of `mirror_`. It is empty if it cannot be read.
  PublicationRecord LoadMirrorRecord() const;
  // Returns `local` with the origin and the scan time that `record` has for the copy.
  Result<Publication> ForwardPublication(const PublicationRecord& record, Publication local,
                                         const std::stop_token& stop) const;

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
  StorageIds storage_ids_;
  // In the share, without symlinks.
  std::string resolved_path_;
  // Set if the path is at or below the copy of a mirror.
  std::optional<OfferedMirror> mirror_;
  std::optional<PublicationRecord> forwarded_record_;
  // The last poll has failed because of HasRevertedCopy().
  bool has_reverted_copy_ = false;
  // As this node has seen the path, even if that is mirrored. It has no scan time.
  std::optional<Publication> publication_;
  // The stamps at which this scanner last found `publication_`.
  std::optional<Sha256Digest> publication_digest_;
  // When this node last had `publication_`.
  uint64_t scan_time_ns_ = 0;
  // Set by Run().
  std::optional<ChangeDetector> change_detector_;
  ScanClock* clock_ = nullptr;
  WorkPacer walk_pacer_;
  WorkPacer scan_pacer_;
  // Set while a change is not yet published.
  std::optional<Instant> change_time_;
};

}  // namespace vantage::transfer
