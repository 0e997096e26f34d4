#include "mirror/source_scanner.h"

#include <algorithm>

#include "file_system/native_file_system.h"
#include "io/system.h"
#include "mirror/local_copy.h"
#include "transfer/chunk_reader.h"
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

// Returns the ID of a path on `storage_id` that overlaps the copy of `mirror`. It changes whenever
// an origin of that copy gets new storage, and is verified only if the copy's ID is.
uint64_t IncludeReplacement(uint64_t storage_id, const MirrorConfig& mirror,
                            const std::filesystem::path& state_directory) {
  constexpr uint64_t kVerifiedBit = SourceStorage::kVerifiedBit;
  // A copy with a damaged record is not offered.
  const std::optional<FillRecord> fill =
      FillRecord::Load(mirror, state_directory).value_or(std::nullopt);
  if (!fill || fill->replacement_id == 0) {
    return storage_id;
  }
  const PublicationRecord record =
      PublicationRecord::Load(mirror, state_directory).value_or(PublicationRecord());
  const Publication* publication = record.GetUpperBound();
  const bool is_verified =
      publication != nullptr && (publication->storage_id & kVerifiedBit) != 0 &&
      std::ranges::count(fill->storages, fill->replacement_id, &SourceStorage::id) != 0;
  storage_id += fill->replacement_id & ~kVerifiedBit;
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
    const Duration grace = status.error().code == ErrorCode::kOverloaded ? kMaxSettlingTime : 1s;
    if (start_time >= *change_time_ + grace) {
      state = {.problem = status.error().message};
      publish(state);
      delay = std::clamp(kWalkIntervalFactor * (ReadMonotonicClock() - start_time), kPollInterval,
                         kMaxSettlingTime);
    }
  }
}

Result<std::optional<Publication>> SourceScanner::Poll(const std::stop_token& stop) {
  const uint64_t previous_symlink_time_ns = symlink_time_ns_;
  const uint64_t previous_storage_id = storage_id_;
  // An unchanged path catches up with the other publications of its share.
  const uint64_t committed_time_ns = clock_->GetCommittedTime();
  ASSIGN_OR_RETURN(const Source source, OpenWatchedSource());
  ASSIGN_OR_RETURN(const std::string root_stamp, source.GetRoot().GetStatus().map(EncodeStamp));
  const Instant start_time = ReadMonotonicClock();
  if (symlink_time_ns_ != previous_symlink_time_ns || storage_id_ != previous_storage_id ||
      (next_scan_time_ && start_time >= *next_scan_time_)) {
    scanned_digest_.reset();
  }
  // A mirror can get a later publication without a change of its copy.
  const bool has_new_record = mirror_ && LoadMirrorRecord() != forwarded_record_;
  if (scanned_digest_ && !change_time_ && !has_new_record && root_stamp == root_stamp_ &&
      start_time < next_walk_time_) {
    return std::nullopt;
  }
  const auto check_stop = [&]() -> Result<> {
    return stop.stop_requested() ? MakeError(ErrorCode::kReset, "no mirror is left") : Result<>();
  };
  const Duration start_cpu_time = ReadThreadCpuTime();
  ASSIGN_OR_RETURN(const Sha256Digest digest, source.ComputeStampDigest(excludes_, check_stop));
  next_walk_time_ =
      start_time + std::max(walk_pacer_.ComputeInterval(ReadMonotonicClock() - start_time),
                            kWalkIntervalFactor * (ReadThreadCpuTime() - start_cpu_time));
  root_stamp_ = root_stamp;
  const bool is_settled = std::exchange(walked_digest_, digest).value_or(digest) == digest;
  const auto forward_publication = [&]() -> Result<std::optional<Publication>> {
    const PublicationRecord record = LoadMirrorRecord();
    ASSIGN_OR_RETURN(Publication forwarded, ForwardPublication(record, *publication_, stop));
    // The record must not be that of a later commit.
    if (!source.CheckLocation() || source.ComputeStampDigest(excludes_, check_stop) != digest) {
      return std::nullopt;
    }
    forwarded_record_ = record;
    return forwarded;
  };
  if (digest == scanned_digest_) {
    change_time_.reset();
    if (RenewScanTime(committed_time_ns, stop)) {
      return publication_;
    }
    return has_new_record ? forward_publication() : std::nullopt;
  }
  change_time_ = change_time_.value_or(start_time);
  if (!is_settled && start_time < *change_time_ + kMaxSettlingTime) {
    return std::nullopt;
  }
  ScanTimes times{ReadWallClockNs(), clock_->ReserveTime()};
  // After a change of the stamps, another scanner may have found another state in between.
  times.renewal_time_ns =
      digest == publication_digest_ ? committed_time_ns : times.reserved_time_ns;
  // After this, a symlink such as `latest` may move while the files are hashed.
  RETURN_IF_ERROR(source.CheckLocation());
  const Result<SourceSnapshot> snapshot =
      source.TakeSnapshot(excludes_, context_->cache, check_stop, [&] { return digest; });
  if (is_settled && HasFileError(snapshot, FileError::kNotFound) &&
      source.ComputeStampDigest(excludes_, check_stop) != digest) {
    // Its writer had only paused.
    return std::nullopt;
  }
  if (!snapshot) {
    return tl::unexpected(snapshot.error());
  }
  RETURN_IF_ERROR(RecordScan(source, *snapshot, times, stop));
  publication_digest_ = digest;
  forwarded_record_.reset();
  ASSIGN_OR_RETURN(std::optional<Publication> publication,
                   mirror_ ? forward_publication() : publication_);
  scanned_digest_ = digest;
  const Instant end_time = ReadMonotonicClock();
  const Duration scan_interval = scan_pacer_.ComputeInterval(end_time - start_time);
  next_scan_time_ = snapshot->stamp_digest ? std::nullopt : std::optional(end_time + scan_interval);
  change_time_.reset();
  return publication;
}

Result<> SourceScanner::RecordScan(const Source& source, const SourceSnapshot& snapshot,
                                   const ScanTimes& times, const std::stop_token& stop) {
  uint64_t write_time_ns = symlink_time_ns_;
  ASSIGN_OR_RETURN(Publication scanned, DescribeSnapshot(source, snapshot, write_time_ns));
  if (publication_ && MayBeRestored() && scanned.identity == publication_->identity &&
      scanned.change_time_ns < clock_->GetRestoreTime()) {
    // The restore may have set these times, so they do not publish the state again.
    scanned.change_time_ns = publication_->change_time_ns;
  }
  if (!publication_digest_ && MayBeRestored() && write_time_ns < clock_->GetRestoreTime()) {
    // A backup can have a state that its history lacks, which is no more recent than its files.
    scanned.scan_time_ns = scanned.discovery_time_ns = scanned.change_time_ns;
  } else {
    scanned.discovery_time_ns = times.wall_time_ns;
    // Without a history, nothing shows that the state is more recent than its files.
    scanned.scan_time_ns = std::max(
        times.reserved_time_ns,
        publication_ ? times.wall_time_ns : std::min(times.wall_time_ns, scanned.change_time_ns));
  }
  const Publication appended = AppendPublication(publication_, std::move(scanned));
  if (std::exchange(publication_, appended) != appended) {
    context_->history.StoreLatest(request_, appended, stop);
  }
  RenewScanTime(times.renewal_time_ns, stop);
  if (!mirror_) {
    clock_->CommitTime(publication_->scan_time_ns);
  }
  return {};
}

bool SourceScanner::MayBeRestored() const {
  return (publication_ ? publication_->scan_time_ns : 0) < clock_->GetRestoreTime();
}

bool SourceScanner::RenewScanTime(uint64_t time_ns, const std::stop_token& stop) {
  if (mirror_ || MayBeRestored() || !publication_ || time_ns <= publication_->scan_time_ns) {
    return false;
  }
  publication_->scan_time_ns = time_ns;
  // After a restore, the next state must follow the time that the mirrors have got.
  context_->history.StoreLatest(request_, *publication_, stop);
  return true;
}

Result<Publication> SourceScanner::DescribeSnapshot(const Source& source,
                                                    const SourceSnapshot& snapshot,
                                                    uint64_t& write_time_ns) const {
  Publication publication{.origin_path = JoinPath(request_.share, NormalizePath(request_.path)),
                          .history_id = PublicationHistory::GetId(request_),
                          .change_time_ns = symlink_time_ns_,
                          .storage_id = storage_id_,
                          .backup_time_ns = clock_->GetBackupTime()};
  ASSIGN_OR_RETURN(publication.identity,
                   SourceIdentity::FromManifest(snapshot.header.version, snapshot.manifest));
  RETURN_IF_ERROR(source.VisitMetadata(excludes_, [&](const Entry& entry,
                                                      const FileStatus& status) {
    // An entry that has changed since the snapshot is no part of it.
    return snapshot.manifest.FindEntry(entry.path).map([&](const std::optional<Entry>& scanned) {
      if (scanned && scanned->time_s == entry.time_s && scanned->time_ns == entry.time_ns) {
        publication.IncludeTimes(status);
        if (status.type != FileType::kDirectory) {
          write_time_ns = std::max(write_time_ns, ConvertToNs(status.change_time));
        }
      }
    });
  }));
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
    const std::optional<Sha256Digest>& old_digest = record.update->old_metadata_digest;
    LocalCopy copy(mirror, config_->state_directory, stop);
    if (record.publication && old_digest && old_digest == copy.ComputeMetadataDigest()) {
      forwarded = &*record.publication;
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
  if (inner_path.empty() && forwarded->identity.version == local.identity.version) {
    const SourceIdentity identity = local.identity;
    local = *forwarded;
    local.identity = identity;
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
  local.scan_time_ns = forwarded->scan_time_ns;
  local.discovery_time_ns = forwarded->discovery_time_ns;
  local.storage_id = forwarded->storage_id;
  local.backup_time_ns = forwarded->backup_time_ns;
  return local;
}

Result<Source> SourceScanner::OpenWatchedSource() {
  const ShareConfig& share =
      *std::ranges::find(config_->shares, request_.share, &ShareConfig::name);
  const auto open_root = [&share, config = config_, context = context_] {
    return OpenShareRoot(share, *config, context->path_inspector);
  };
  ASSIGN_OR_RETURN(const ShareRoot root, open_root());
  mirror_.reset();
  for (const OfferedMirror& mirror : root.layout.mirrors) {
    if (GetRelativePath(NormalizePath(request_.path), mirror.path)) {
      mirror_ = mirror;
    }
  }
  storage_id_ = 0;
  if (!mirror_) {
    ASSIGN_OR_RETURN(storage_id_, LoadStorageId(share, *config_));
    const std::string path =
        ResolveSharePath(*root.directory, request_.path).value_or(NormalizePath(request_.path));
    for (const OfferedMirror& mirror : root.layout.mirrors) {
      if (GetRelativePath(path, mirror.path) || GetRelativePath(mirror.path, path)) {
        storage_id_ = IncludeReplacement(storage_id_, mirror.config, config_->state_directory);
      }
    }
  }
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
