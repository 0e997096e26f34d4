#include "mirror/source_scanner.h"

#include <algorithm>

#include "file_system/posix_file_system.h"
#include "io/system.h"
#include "transfer/chunk_reader.h"
#include "transfer/interruptible_sleep.h"
#include "transfer/request_handler.h"
#include "transfer/result_macros.h"
#include "transfer/share_root.h"

namespace vantage::transfer {
namespace {

// A poll notices a moved symlink or a new root at once. Other changes take a walk.
constexpr Duration kPollInterval = 500ms;
// Walks over an unchanged tree take at most the inverse of this as their share of one core.
constexpr int kWalkIntervalFactor = 50;
// A source that keeps changing for this long is scanned anyway, and a failure is then reported.
constexpr Duration kMaxSettlingTime = 30s;

}  // namespace

SourceScanner::SourceScanner(std::shared_ptr<Context> context, std::shared_ptr<const Config> config,
                             Request request)
    : context_(std::move(context)), config_(std::move(config)), request_(std::move(request)) {}

void SourceScanner::Run(const std::stop_token& stop,
                        const std::function<void(const SourceState&)>& publish) {
  for (Duration delay{}; SleepUnlessStopped(stop, delay);) {
    const Instant start_time = ReadMonotonicClock();
    const Result<> status = CatchThreadFailure([&] {
      return Poll(stop).map([&](const std::optional<SourceIdentity>& identity) {
        if (identity) {
          publish({.identity = identity});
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

Result<std::optional<SourceIdentity>> SourceScanner::Poll(const std::stop_token& stop) {
  ASSIGN_OR_RETURN(const Source source, OpenWatchedSource());
  ASSIGN_OR_RETURN(const std::string root_stamp, source.GetRoot().GetStatus().map(EncodeStamp));
  const Instant start_time = ReadMonotonicClock();
  if (!change_time_ && root_stamp == root_stamp_ && start_time < next_walk_time_) {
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
  const Result<SourceSnapshot> snapshot =
      source.TakeSnapshot(excludes_, context_->cache, check_stop);
  if (is_settled && HasFileError(snapshot, FileError::kNotFound) &&
      source.ComputeStampDigest(excludes_, check_stop) != digest) {
    // Its writer had only paused.
    return std::nullopt;
  }
  if (!snapshot) {
    return tl::unexpected(snapshot.error());
  }
  ASSIGN_OR_RETURN(const SourceIdentity identity,
                   SourceIdentity::FromManifest(snapshot->header.version, snapshot->manifest));
  scanned_digest_ = digest;
  change_time_.reset();
  return identity;
}

Result<Source> SourceScanner::OpenWatchedSource() {
  const ShareConfig& share =
      *std::ranges::find(config_->shares, request_.share, &ShareConfig::name);
  ASSIGN_OR_RETURN(const ShareRoot root, OpenShareRoot(share, *config_, context_->path_inspector));
  return OpenCurrentSource(request_, {GetPosixFileSystem(), root.directory, root.unmounted_paths,
                                      /*retention=*/{}, context_->cache});
}

}  // namespace vantage::transfer
