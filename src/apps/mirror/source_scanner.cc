#include "mirror/source_scanner.h"

#include <algorithm>

#include "file_system/native_file_system.h"
#include "io/system.h"
#include "mirror/publication_record.h"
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
// A source that keeps changing for this long is scanned anyway, and a failure is then reported.
constexpr Duration kMaxSettlingTime = 30s;

// A modification time can be set to the future, unlike the change time.
uint64_t GetModificationTimeNs(const FileStatus& status) {
  const FileTime time = std::min(status.modification_time, status.change_time);
  return time.seconds < 0 ? 0 : (time.seconds * uint64_t{std::nano::den}) + time.nanoseconds;
}

}  // namespace

SourceScanner::SourceScanner(std::shared_ptr<Context> context, std::shared_ptr<const Config> config,
                             Request request)
    : context_(std::move(context)), config_(std::move(config)), request_(std::move(request)) {}

void SourceScanner::Run(const std::stop_token& stop,
                        const std::function<void(const SourceState&)>& publish) {
  for (Duration delay{}; SleepUnlessStopped(stop, delay);) {
    const Instant start_time = ReadMonotonicClock();
    const Result<> status = CatchThreadFailure([&] {
      return Poll(stop).map([&](const std::optional<Publication>& publication) {
        if (publication) {
          publish({.publication = publication});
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
      publish({.problem = status.error().message});
      delay = std::clamp(kWalkIntervalFactor * (ReadMonotonicClock() - start_time), kPollInterval,
                         kMaxSettlingTime);
    }
  }
}

Result<std::optional<Publication>> SourceScanner::Poll(const std::stop_token& stop) {
  const uint64_t previous_symlink_time_ns = symlink_time_ns_;
  ASSIGN_OR_RETURN(const Source source, OpenWatchedSource());
  ASSIGN_OR_RETURN(const std::string root_stamp, source.GetRoot().GetStatus().map(EncodeStamp));
  const Instant start_time = ReadMonotonicClock();
  if (symlink_time_ns_ != previous_symlink_time_ns ||
      (next_scan_time_ && start_time >= *next_scan_time_)) {
    scanned_digest_.reset();
  }
  if (scanned_digest_ && !change_time_ && root_stamp == root_stamp_ &&
      start_time < next_walk_time_) {
    return std::nullopt;
  }
  const auto check_stop = [&]() -> Result<> {
    return stop.stop_requested() ? MakeError(ErrorCode::kReset, "no mirror is left") : Result<>();
  };
  ASSIGN_OR_RETURN(const Sha256Digest digest, source.ComputeStampDigest(excludes_, check_stop));
  next_walk_time_ = start_time + (kWalkIntervalFactor * (ReadMonotonicClock() - start_time));
  root_stamp_ = root_stamp;
  const bool is_settled = std::exchange(walked_digest_, digest).value_or(digest) == digest;
  if (digest == scanned_digest_) {
    change_time_.reset();
    return std::nullopt;
  }
  change_time_ = change_time_.value_or(start_time);
  if (!is_settled && start_time < *change_time_ + kMaxSettlingTime) {
    return std::nullopt;
  }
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
  ASSIGN_OR_RETURN(publication_, DescribePublication(source, *snapshot));
  scanned_digest_ = digest;
  const Instant end_time = ReadMonotonicClock();
  next_scan_time_ = snapshot->stamp_digest
                        ? std::nullopt
                        : std::optional(end_time + (kWalkIntervalFactor * (end_time - start_time)));
  change_time_.reset();
  return publication_;
}

Result<Publication> SourceScanner::DescribePublication(const Source& source,
                                                       const SourceSnapshot& snapshot) {
  ASSIGN_OR_RETURN(const SourceIdentity identity,
                   SourceIdentity::FromManifest(snapshot.header.version, snapshot.manifest));
  uint64_t time_ns = symlink_time_ns_;
  RETURN_IF_ERROR(source.VisitMetadata(excludes_, [&](const Entry& entry,
                                                      const FileStatus& status) {
    // An entry that has changed since the snapshot is no part of it. A directory's time changes
    // as soon as a transfer into it begins.
    return snapshot.manifest.FindEntry(entry.path).map([&](const std::optional<Entry>& scanned) {
      if (entry.type != EntryType::kDirectory && scanned && scanned->time_s == entry.time_s &&
          scanned->time_ns == entry.time_ns) {
        time_ns = std::max(time_ns, GetModificationTimeNs(status));
      }
    });
  }));
  // An office that offers its own mirror passes on the time and the node of the original.
  std::string origin;
  for (const MirrorConfig& mirror : config_->mirrors) {
    ASSIGN_OR_RETURN(const PublicationRecord record,
                     PublicationRecord::Load(mirror, config_->state_directory));
    if (std::error_code error;
        record.identity.version == identity.version &&
        std::filesystem::equivalent(mirror.path, source.GetRoot().ResolvePath().value_or(""),
                                    error)) {
      time_ns = record.time_ns;
      origin = record.origin;
    }
  }
  const uint64_t now_ns = GetNativeFileSystem().GetTime().time_since_epoch().count();
  return Publication{identity, time_ns,
                     identity == publication_.identity ? publication_.scan_time_ns : now_ns, origin,
                     storage_id_};
}

Result<Source> SourceScanner::OpenWatchedSource() {
  const ShareConfig& share =
      *std::ranges::find(config_->shares, request_.share, &ShareConfig::name);
  const auto open_root = [&share, config = config_, context = context_] {
    return OpenShareRoot(share, *config, context->path_inspector);
  };
  ASSIGN_OR_RETURN(const ShareRoot root, open_root());
  storage_id_ = 0;
  if (ResolveSharePath(*root.directory, request_.path)
          .map(std::bind_front(&ShareLayout::IsMirrored, &root.layout)) != true) {
    ASSIGN_OR_RETURN(storage_id_, LoadStorageId(share, *config_, *root.directory));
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
