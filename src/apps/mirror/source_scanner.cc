#include "mirror/source_scanner.h"

#include <algorithm>

#include "file_system/native_file_system.h"
#include "io/system.h"
#include "mirror/local_copy.h"
#include "mirror/offered_copy.h"
#include "mirror/source_sync.h"
#include "transfer/chunk_reader.h"
#include "transfer/field_codec.h"
#include "transfer/interruptible_sleep.h"
#include "transfer/request_handler.h"
#include "transfer/result_macros.h"
#include "transfer/share_root.h"

namespace vantage::transfer {
namespace {

// A poll notices a moved symlink or a new root at once. Other changes take a walk.
constexpr Duration kPollInterval = 500ms;
// Walks and scans of an unchanged tree each take at most the inverse of this share of the time.
constexpr int kWalkIntervalFactor = 50;
// A walk that waits for a file server, instead of computing, is repeated after at most this long.
constexpr Duration kMaxWalkInterval = 5min;
constexpr Duration kMaxScanInterval = 1h;
// A source that keeps changing for this long is scanned anyway, and a failure is then reported.
constexpr Duration kMaxSettlingTime = 30s;

Result<> CheckStop(const std::stop_token& stop) {
  return stop.stop_requested() ? MakeError(ErrorCode::kReset, "no mirror is left") : Result<>();
}

// Returns the ID of a path on `storage_id` that overlaps the copy of `mirror`. It changes whenever
// an origin of that copy gets new storage, and is verified only if the copy's ID is.
uint64_t IncludeReplacement(uint64_t storage_id, const FillRecord& fill, const MirrorConfig& mirror,
                            const std::filesystem::path& state_directory) {
  constexpr uint64_t kVerifiedBit = SourceStorage::kVerifiedBit;
  if (fill.replacement_id == 0) {
    return storage_id;
  }
  const PublicationRecord record =
      PublicationRecord::Load(mirror, state_directory).value_or(PublicationRecord());
  const Publication* publication = record.GetUpperBound();
  const bool is_verified =
      publication != nullptr && (publication->storage_id & kVerifiedBit) != 0 &&
      std::ranges::count(fill.storages, fill.replacement_id, &SourceStorage::id) != 0;
  storage_id += fill.replacement_id & ~kVerifiedBit;
  return is_verified ? storage_id : storage_id & ~kVerifiedBit;
}

}  // namespace

SourceScanner::SourceScanner(std::shared_ptr<Context> context, std::shared_ptr<const Config> config,
                             Request request)
    : context_(std::move(context)),
      config_(std::move(config)),
      request_(std::move(request)),
      walk_pacer_(kWalkIntervalFactor, kMaxWalkInterval),
      scan_pacer_(kWalkIntervalFactor, kMaxScanInterval) {}

void SourceScanner::Run(const std::stop_token& stop,
                        const std::function<void(const SourceState&)>& publish) {
  publication_ = context_->history.LoadLatest(request_);
  clock_ = &context_->history.OpenClock(request_.share);
  // A restore precedes the start, and gives every file a new status.
  const uint64_t discovery_time_ns = publication_ ? publication_->discovery_time_ns : 0;
  change_detector_.emplace(
      std::max(clock_->GetStartTime(), std::min(discovery_time_ns, ReadWallClockNs())));
  SourceState state;
  for (Duration delay{}; SleepUnlessStopped(stop, delay);) {
    const Instant start_time = ReadMonotonicClock();
    const Result<> status = CatchThreadFailure([&] {
      return Poll(stop).map([&](const std::optional<Publication>& publication) {
        SourceState next = publication ? SourceState{publication} : state;
        next.is_stale = next.publication && mirror_ &&
                        context_->registry->GetSlot(mirror_->config.path)->is_failing;
        if (std::exchange(state, next) != next) {
          publish(state);
        }
      });
    });
    delay = kPollInterval;
    if (status) {
      continue;
    }
    scanned_digest_.reset();
    change_time_ = change_time_.value_or(start_time);
    // A commit in progress, a write during the scan or a symlink that is being replaced ends soon.
    // So does an edit of a copy, but mirrors wait for its repair only if they have a publication.
    const bool is_transient =
        status.error().code == ErrorCode::kOverloaded && (!has_reverted_copy_ || state.publication);
    const Duration grace = is_transient ? kMaxSettlingTime : 1s;
    if (start_time >= *change_time_ + grace) {
      state = {.problem = status.error().message, .is_stale = has_reverted_copy_};
      publish(state);
      delay = std::clamp(kWalkIntervalFactor * (ReadMonotonicClock() - start_time), kPollInterval,
                         kMaxSettlingTime);
    }
  }
}

Result<std::optional<Publication>> SourceScanner::Poll(const std::stop_token& stop) {
  const uint64_t previous_symlink_time_ns = symlink_time_ns_;
  const StorageIds previous_storage_ids = storage_ids_;
  clock_->RetryFailedStore();
  // An unchanged path catches up with the other publications of its share.
  const uint64_t committed_time_ns = clock_->GetCommittedTime();
  has_reverted_copy_ = false;
  ShareRoot root;
  ASSIGN_OR_RETURN(const Source source, OpenWatchedSource(root));
  ASSIGN_OR_RETURN(const std::string root_stamp, source.GetRoot().GetStatus().map(EncodeStamp));
  const Instant start_time = ReadMonotonicClock();
  if (symlink_time_ns_ != previous_symlink_time_ns || storage_ids_ != previous_storage_ids ||
      (next_scan_time_ && start_time >= *next_scan_time_)) {
    scanned_digest_.reset();
  }
  // A mirror can get a later publication without a change of its copy.
  const bool has_new_record = mirror_ && LoadMirrorRecord() != forwarded_record_;
  if (scanned_digest_ && !change_time_ && !has_new_record && root_stamp == root_stamp_ &&
      start_time < next_walk_time_) {
    return std::nullopt;
  }
  const auto check_stop = std::bind_front(CheckStop, stop);
  const Duration start_cpu_time = ReadThreadCpuTime();
  ASSIGN_OR_RETURN(const Sha256Digest digest, source.ComputeStampDigest(excludes_, check_stop));
  next_walk_time_ =
      start_time + std::max(walk_pacer_.ComputeInterval(ReadMonotonicClock() - start_time),
                            kWalkIntervalFactor * (ReadThreadCpuTime() - start_cpu_time));
  root_stamp_ = root_stamp;
  const bool is_settled = std::exchange(walked_digest_, digest).value_or(digest) == digest;
  if (digest == scanned_digest_) {
    change_time_.reset();
    if (!mirror_ && committed_time_ns > scan_time_ns_) {
      scan_time_ns_ = committed_time_ns;
      return GetOwnPublication();
    }
    return has_new_record ? ForwardRecord(source, digest, stop) : std::nullopt;
  }
  change_time_ = change_time_.value_or(start_time);
  if (!is_settled && start_time < *change_time_ + kMaxSettlingTime) {
    return std::nullopt;
  }
  ScanTimes times;
  const Result<SourceSnapshot> snapshot = TakeTimedSnapshot(source, digest, stop, times);
  if (is_settled && HasFileError(snapshot, FileError::kNotFound) &&
      source.ComputeStampDigest(excludes_, check_stop) != digest) {
    // Its writer had only paused.
    return std::nullopt;
  }
  if (!snapshot) {
    return tl::unexpected(snapshot.error());
  }
  // After a change of the stamps, another scanner may have found another state in between.
  times.renewal_time_ns =
      digest == publication_digest_ ? committed_time_ns : times.reserved_time_ns;
  // A later record needs no new comparison: its update has verified or changed each entry.
  const Result<bool> is_reverted =
      HasRevertedCopy(root, request_, snapshot->manifest, config_->state_directory);
  if (is_settled && is_reverted != false && HasChanged(source, digest, stop)) {
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(has_reverted_copy_, is_reverted);
  if (has_reverted_copy_) {
    return MakeRevertedCopyError(request_.share);
  }
  RETURN_IF_ERROR(RecordScan(root, source, *snapshot, times, stop));
  publication_digest_ = digest;
  forwarded_record_.reset();
  ASSIGN_OR_RETURN(std::optional<Publication> publication,
                   mirror_ ? ForwardRecord(source, digest, stop) : GetOwnPublication());
  scanned_digest_ = digest;
  const Instant end_time = ReadMonotonicClock();
  const Duration scan_interval = scan_pacer_.ComputeInterval(end_time - start_time);
  next_scan_time_ = snapshot->stamp_digest ? std::nullopt : std::optional(end_time + scan_interval);
  change_time_.reset();
  return publication;
}

bool SourceScanner::HasChanged(const Source& source, const Sha256Digest& digest,
                               const std::stop_token& stop) const {
  return !source.CheckLocation() ||
         source.ComputeStampDigest(excludes_, std::bind_front(CheckStop, stop)) != digest;
}

Result<SourceSnapshot> SourceScanner::TakeTimedSnapshot(const Source& source,
                                                        const Sha256Digest& digest,
                                                        const std::stop_token& stop,
                                                        ScanTimes& times) {
  times.wall_time_ns = ReadWallClockNs();
  times.reserved_time_ns = clock_->ReserveTime(times.wall_time_ns, ReadMonotonicClock());
  // After this, a symlink such as `latest` may move while the files are hashed.
  RETURN_IF_ERROR(source.CheckLocation());
  uint64_t snapshot_time_ns = 0;
  Result<SourceSnapshot> snapshot =
      source.TakeSnapshot(excludes_, context_->cache, std::bind_front(CheckStop, stop), [&] {
        snapshot_time_ns = clock_->ReserveTime(ReadWallClockNs(), ReadMonotonicClock());
        return digest;
      });
  // Entries that have changed since the walk are known to have existed only at the later time.
  if (snapshot && snapshot->stamp_digest != digest && source.CheckLocation()) {
    times.reserved_time_ns = snapshot_time_ns;
  }
  return snapshot;
}

Result<std::optional<Publication>> SourceScanner::ForwardRecord(const Source& source,
                                                                const Sha256Digest& digest,
                                                                const std::stop_token& stop) {
  const PublicationRecord record = LoadMirrorRecord();
  ASSIGN_OR_RETURN(Publication forwarded, ForwardPublication(record, publication_.value(), stop));
  // The record must not be that of a later commit.
  if (HasChanged(source, digest, stop)) {
    return std::nullopt;
  }
  forwarded_record_ = record;
  return forwarded;
}

Result<> SourceScanner::RecordScan(const ShareRoot& root, const Source& source,
                                   const SourceSnapshot& snapshot, const ScanTimes& times,
                                   const std::stop_token& stop) {
  ASSIGN_OR_RETURN(Publication scanned, DescribeSnapshot(source, snapshot, times.wall_time_ns));
  Publication position;
  clock_->SetScanTime(times.reserved_time_ns, position);
  scanned.discovery_epoch = {position.epoch_id, position.scan_time_ns};
  const uint64_t restore_time_ns = clock_->GetRestoreTime();
  if (publication_ && scanned.identity == publication_->identity &&
      scanned.change_time_ns > publication_->change_time_ns &&
      scanned.change_time_ns < restore_time_ns) {
    // The restore may have set these times, so they do not publish the state again.
    scanned.reset_time_ns = std::exchange(scanned.change_time_ns, publication_->change_time_ns);
  }
  const Publication appended = AppendPublication(publication_, std::move(scanned));
  const bool is_new = publication_ != appended;
  // If a later scan time exists, mirrors may have got another state since the last sync. The
  // commit of a copy has synced it.
  const bool is_reordered =
      times.renewal_time_ns == times.reserved_time_ns && clock_->GetCommittedTime() > scan_time_ns_;
  if (!mirror_ && (is_new || is_reordered)) {
    RETURN_IF_ERROR(
        SyncSource(std::ranges::find(config_->shares, request_.share, &ShareConfig::name)->path,
                   *root.directory, request_, source, std::bind_front(CheckStop, stop)));
  }
  publication_ = appended;
  if (is_new) {
    context_->history.StoreLatest(request_, appended, stop);
  }
  if (!mirror_) {
    scan_time_ns_ =
        std::max(scan_time_ns_, is_new ? times.reserved_time_ns : times.renewal_time_ns);
    clock_->CommitTime(scan_time_ns_);
  }
  return {};
}

Publication SourceScanner::GetOwnPublication() const {
  Publication publication = publication_.value_or(Publication());
  clock_->SetScanTime(scan_time_ns_, publication);
  publication.accumulating_copy_id = storage_ids_.accumulating_copy_id;
  return publication;
}

Result<Publication> SourceScanner::DescribeSnapshot(const Source& source,
                                                    const SourceSnapshot& snapshot,
                                                    uint64_t wall_time_ns) {
  Publication publication{.origin_path = JoinPath(request_.share, NormalizePath(request_.path)),
                          .history_id = PublicationHistory::GetId(request_),
                          .change_time_ns = symlink_time_ns_,
                          .storage_id = storage_ids_.storage_id};
  ASSIGN_OR_RETURN(publication.identity,
                   SourceIdentity::FromManifest(snapshot.header.version, snapshot.manifest));
  uint64_t write_time_ns = symlink_time_ns_;
  change_detector_->BeginScan(wall_time_ns);
  RETURN_IF_ERROR(source.VisitMetadata(excludes_, [&](const Entry& entry,
                                                      const FileStatus& status) {
    // An entry that has changed since the snapshot is no part of it.
    return snapshot.manifest.FindEntry(entry.path).map([&](const std::optional<Entry>& scanned) {
      if (scanned && entry.type == EntryType::kDirectory) {
        change_detector_->AddEntry(entry.path, status);
      } else if (scanned && entry.IsTransferred() && scanned->time_s == entry.time_s &&
                 scanned->time_ns == entry.time_ns) {
        change_detector_->AddEntry(entry.path, status);
        publication.IncludeTimes(status);
        write_time_ns = std::max(write_time_ns, ConvertToNs(status.change_time));
      }
    });
  }));
  publication.changes = MergeChanges(change_detector_->FinishScan(), {{"", symlink_time_ns_}});
  // A backup can have a state that its history lacks, which is no more recent than its files.
  const bool may_be_restored = !publication_digest_ && write_time_ns < clock_->GetRestoreTime();
  publication.discovery_time_ns = may_be_restored ? publication.change_time_ns : wall_time_ns;
  return publication;
}

PublicationRecord SourceScanner::LoadMirrorRecord() const {
  return PublicationRecord::Load(mirror_->config, config_->state_directory)
      .value_or(PublicationRecord());
}

Result<Publication> SourceScanner::ForwardPublication(const PublicationRecord& record,
                                                      Publication local,
                                                      const std::stop_token& stop) const {
  const MirrorConfig& mirror = mirror_->config;
  const std::string inner_path =
      GetRelativePath(NormalizePath(request_.path), mirror_->path).value_or("");
  const Publication* forwarded = record.GetUpperBound();
  if (record.update && forwarded->identity != local.identity) {
    LocalCopy copy(mirror, config_->state_directory, stop);
    if (const Publication* unchanged = copy.FindPublication(record)) {
      forwarded = unchanged;
    } else if (inner_path.empty() ||
               copy.DescribeContent().value_or(Publication()).identity.version !=
                   forwarded->identity.version) {
      // Only the whole copy shows that an unrecorded update has committed.
      forwarded = nullptr;
    }
  }
  if (forwarded == nullptr || forwarded->origin_node.empty()) {
    // A member must not learn this node's paths, which the mirror's own status has.
    return MakeError(ErrorCode::kOverloaded,
                     "the mirror in share {} has yet to compare its copy with its source",
                     request_.share);
  }
  const uint64_t accumulating_copy_id = mirror.deletes_extra_entries
                                            ? forwarded->accumulating_copy_id
                                            : storage_ids_.accumulating_copy_id;
  if (inner_path.empty() && forwarded->identity.version == local.identity.version) {
    const SourceIdentity identity = local.identity;
    local = *forwarded;
    local.identity = identity;
    local.accumulating_copy_id = accumulating_copy_id;
    return local;
  }
  // The origin had this part at the same instant as the whole.
  local.origin_node = forwarded->origin_node;
  local.origin_path = JoinPath(forwarded->origin_path, inner_path);
  // The origin's history covers a list of patterns for the whole copy, but not a path inside it.
  local.history_id = inner_path.empty() ? forwarded->history_id : 0;
  if (inner_path.empty()) {
    // The copy lacks the symlinks on the origin's path.
    local.change_time_ns = std::max(local.change_time_ns, forwarded->change_time_ns);
  }
  local.earlier_epochs = forwarded->earlier_epochs;
  local.discovery_epoch = forwarded->discovery_epoch;
  local.changes =
      SelectChanges(forwarded->changes, inner_path,
                    GetRelativePath(resolved_path_, mirror_->path).value_or(inner_path));
  local.changes = MergeChanges(std::move(local.changes), {{"", symlink_time_ns_}});
  local.reset_time_ns = forwarded->reset_time_ns;
  local.history_start_time_ns = forwarded->history_start_time_ns;
  local.accumulating_copy_id = accumulating_copy_id;
  local.epoch_id = forwarded->epoch_id;
  local.scan_time_ns = forwarded->scan_time_ns;
  local.discovery_time_ns = forwarded->discovery_time_ns;
  local.storage_id = forwarded->storage_id;
  return local;
}

Result<SourceScanner::StorageIds> SourceScanner::LoadStorageIds(
    const ShareConfig& share, const std::vector<OfferedMirror>& mirrors) const {
  const std::filesystem::path& state_directory = config_->state_directory;
  ASSIGN_OR_RETURN(const uint64_t own_id, LoadStorageId(share, *config_));
  StorageIds ids{own_id};
  std::vector<uint64_t> copy_ids;
  for (const OfferedMirror& mirror : mirrors) {
    if (GetRelativePath(resolved_path_, mirror.path) ||
        GetRelativePath(mirror.path, resolved_path_)) {
      // A copy with a damaged record is not offered.
      const FillRecord fill = FillRecord::Load(mirror.config, state_directory)
                                  .value_or(std::nullopt)
                                  .value_or(FillRecord());
      ids.storage_id = IncludeReplacement(ids.storage_id, fill, mirror.config, state_directory);
      copy_ids.push_back(fill.accumulation_id);
    }
  }
  if (!copy_ids.empty() && std::ranges::count(copy_ids, 0) == 0) {
    ids.accumulating_copy_id = ComputeFingerprint(EncodeFields(own_id, copy_ids)) | 1;
  }
  return ids;
}

Result<Source> SourceScanner::OpenWatchedSource(ShareRoot& root) {
  const ShareConfig& share =
      *std::ranges::find(config_->shares, request_.share, &ShareConfig::name);
  const auto open_root = [&share, config = config_, context = context_] {
    return OpenShareRoot(share, *config, context->path_inspector);
  };
  ASSIGN_OR_RETURN(root, open_root());
  mirror_ = FindEnclosingMirror(root.layout, request_.path);
  resolved_path_ =
      ResolveSharePath(*root.directory, request_.path).value_or(NormalizePath(request_.path));
  ASSIGN_OR_RETURN(storage_ids_, mirror_ && mirror_->config.deletes_extra_entries
                                     ? StorageIds()
                                     : LoadStorageIds(share, root.layout.mirrors));
  // This precedes the opening, so that no earlier target gets the time of a later symlink.
  symlink_time_ns_ = 0;
  for (std::string path = request_.path; !path.empty() && path != "/"; path = GetParentPath(path)) {
    if (const Result<FileStatus> status = root.directory->GetChildStatus(path);
        status && status->type == FileType::kSymlink) {
      symlink_time_ns_ = std::max(symlink_time_ns_, GetModificationTimeNs(*status));
    }
  }
  return OpenCurrentSource(request_, {GetNativeFileSystem(), root.directory, root.layout,
                                      /*retention=*/{}, context_->cache, open_root});
}

}  // namespace vantage::transfer
