#include "mirror/mirror.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "base/text.h"
#include "config/path_overlap.h"
#include "io/system.h"
#include "mirror/publication_order.h"
#include "transfer/interruptible_sleep.h"
#include "transfer/office_selection.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr Duration kTickInterval = 1s;
constexpr Duration kMaxConnectDelay = 10s;
constexpr Duration kMinCheckInterval = 5s;
constexpr Duration kMaxCheckInterval = 1h;
// The delay after a failed update grows to at least this.
constexpr Duration kMinRetryLimit = 60s;
// An error that so many offices share, such as an entry that fails, is a property of the source.
constexpr int kMaxFailoverCount = 3;
constexpr int kMaxFailureCount = 16;
// Repeated checks and updates of one version take at most the inverse of this as their share of
// the time, because each can read the whole copy and make the source send its manifest.
constexpr int kCheckIntervalFactor = 100;

// Doubles from 1 s. The jitter keeps the mirrors of a restarted office from returning together.
Duration DrawRetryDelay(int failure_count, Duration maximum) {
  std::random_device random;
  return Scale(std::min<Duration>(500ms * (1 << failure_count), maximum),
               std::uniform_real_distribution(0.5)(random));
}

}  // namespace

Mirror::Mirror(MirrorConfig mirror, const Config& config, std::shared_ptr<TransferLog> log,
               std::shared_ptr<MirrorRegistry::Slot> slot)
    : mirror_(std::move(mirror)),
      config_(config),
      log_(std::move(log)),
      slot_(std::move(slot)),
      check_pacer_(kCheckIntervalFactor, kMaxCheckInterval),
      review_pacer_(kCheckIntervalFactor, kMaxCheckInterval) {}

void Mirror::Run() {
  // It is joined after the lock's release.
  const std::jthread surveyor = mirror_.from.IsAnycast()
                                    ? TryStartThread(std::bind_front(&OfficeSurvey::Run, &survey_))
                                    : std::jthread();
  std::unique_lock path_lock(slot_->owner_mutex, std::defer_lock);
  while (!path_lock.try_lock_for(kMaxConnectDelay) && !stop_.stop_requested()) {
    RecordFailure("the update from before the reload is still waiting for the disk");
  }
  if (stop_.stop_requested()) {
    return;
  }
  PublishLayout();
  // The mounts are recorded even if the source never answers. An update reports any problem.
  static_cast<void>(copy_.PinVolume());
  do {
    ReviewCopy();
    const Result<> status =
        CatchThreadFailure([this]() -> Result<> { return tl::unexpected(FollowAnyNode()); });
    RecordFailure(status.error().ToString());
  } while (SleepUnlessStopped(stop_.get_token(),
                              DrawRetryDelay(GetStatus().failure_count, kMaxConnectDelay)));
}

MirrorStatus Mirror::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

Error Mirror::FollowAnyNode() {
  if (const Result<> status = tracker_.Load(); !status) {
    return status.error();
  }
  Result<client::Client> client = client::Client::Open(config_.socket_path);
  const Result<std::vector<std::string>> nodes =
      client ? ListSourceNodes(*client, mirror_.from) : tl::unexpected(client.error());
  if (!nodes) {
    return nodes.error();
  }
  std::optional<Error> first_error;
  for (const std::string& node : *nodes) {
    const Result<> status =
        SourceWatch::Run(*client, node, mirror_, stop_.get_token(),
                         [&](SourceWatch& watch) { return FollowNode(*client, watch); });
    survey_.ForgetOffer(node);
    // An origin that denies this member but still lists the share has not left it.
    if (mirror_.from.IsAnycast() && status.error().code == ErrorCode::kDenied &&
        tracker_.IsOrigin(node) &&
        std::ranges::count(
            ListShareOffices(*client, mirror_.from.share).value_or(std::vector<std::string>()),
            node) != 0) {
      tracker_.RecordContact();
    }
    tracker_.StoreContactTime();
    if (!first_error || status.error().code == ErrorCode::kConflict) {
      first_error = status.error();
    }
    if (GetStatus().state == MirrorState::kCurrent) {
      SetState(MirrorState::kConnecting, node);
    }
  }
  return *first_error;
}

Result<> Mirror::FollowNode(client::Client& client, SourceWatch& watch) {
  const std::string& node = watch.GetNode();
  // An office can begin to offer the share at any time.
  const auto list_nodes = [&] {
    return ListSourceNodes(client, mirror_.from).value_or(std::vector{node});
  };
  const PublicationTracker::Queries queries{
      .list_nodes = list_nodes,
      .has_retired = std::bind_front(&Mirror::HasRetired, this, std::ref(client)),
      .get_other_offers = [this] { return survey_.GetPastOffers(); },
      .fetch_manifest = std::bind_front(&Mirror::FetchManifest, this, node)};
  // An outage of the stream has replaced the status, but must not shorten the delay of an update.
  if (checked_identity_ && copy_.MayMatch(*checked_identity_)) {
    checked_identity_.reset();
  }
  bool has_contact = false;
  for (Duration timeout{};; timeout = kTickInterval) {
    const Result<> poll_status = watch.Poll(timeout);
    // The origin was there until the end of its stream.
    if (std::exchange(has_contact, false)) {
      tracker_.RecordContact();
    }
    RETURN_IF_ERROR(poll_status);
    if (ReadMonotonicClock() >= review_time_) {
      ReviewCopy();
    }
    const SourceState& state = watch.GetState();
    if (!state.publication && state.problem.empty()) {
      continue;
    }
    const Result<Publication> next = SelectPublication(watch, queries);
    has_contact = next && !state.is_stale && next->origin_node == state.publication->origin_node;
    if (!next) {
      RETURN_IF_ERROR(list_nodes() != std::vector{node} ? tl::unexpected(next.error())
                                                        : Result<>());
      RecordFailure(next.error().message, /*is_certain=*/true);
      checked_identity_.reset();
      RETURN_IF_ERROR(tracker_.Load());
    } else if (next->identity != checked_identity_ || ReadMonotonicClock() >= check_time_ ||
               state.publication->GetStorage() != checked_storage_) {
      checked_storage_ = state.publication->GetStorage();
      const Result<> status = CheckCopy(watch, *next);
      if (!status && IsSourceError(status.error()) &&
          (update_failure_count_ <= kMaxFailoverCount || !IsPermanentError(status.error())) &&
          list_nodes() != std::vector{node}) {
        check_time_ = kDistantPast;
        return status;
      }
    } else {
      RETURN_IF_ERROR(tracker_.RecordRepetition(*next));
    }
  }
}

bool Mirror::HasRetired(client::Client& client, const std::string& office) const {
  if (HasOfficeWithdrawnShare(client, office, mirror_.from.share)) {
    return true;
  }
  // Just after a start, an office can be unknown although it exists.
  const Result<> status = SourceWatch::Run(client, office, mirror_, stop_.get_token(),
                                           [](SourceWatch&) { return Result<>(); });
  return !status && status.error().code == ErrorCode::kUnknownNode;
}

Result<Publication> Mirror::SelectPublication(const SourceWatch& watch,
                                              const PublicationTracker::Queries& queries) {
  const std::string& node = watch.GetNode();
  const SourceState& state = watch.GetState();
  if (!state.problem.empty()) {
    return MakeError(state.is_stale ? ErrorCode::kConflict : ErrorCode::kIo, "{}{}: {}", node,
                     state.is_stale ? " lags" : "", MaskUnprintable(state.problem));
  }
  ASSIGN_OR_RETURN(Publication next, tracker_.SelectSuccessor(node, *state.publication, queries));
  const SourceStorage storage = state.publication->GetStorage();
  // The update reports a damaged record.
  const bool is_new_storage = copy_.IsNewStorage(storage).value_or(true);
  // The mirrors of this copy get that ID, and the copy may have files that the storage lacks.
  if (next.GetStorage().name == storage.name) {
    const Version& version = next.identity.version;
    const bool may_have_extra_entries =
        !mirror_.deletes_extra_entries &&
        (GetStatus().version != version || !copy_.HasRecordedVersion(version));
    next.storage_id = is_new_storage || may_have_extra_entries
                          ? storage.id & ~SourceStorage::kVerifiedBit
                          : storage.id;
    next.accumulating_copy_id = storage.copy_id;
  }
  const bool is_stuck = state.is_stale || (is_new_storage && update_failure_count_ > 0);
  survey_.SetFollowedNode(node, is_stuck);
  // An office whose mirror works is worth the wait, or each build would move all homes to its
  // origin.
  if (is_stuck) {
    for (const auto& [other_node, offer] : survey_.GetOffers()) {
      if (other_node != node && IsStrictlyLater(offer, next, ReadWallClockNs()) &&
          std::ranges::count(queries.list_nodes(), other_node) != 0) {
        return MakeError(ErrorCode::kIo, "{} lags behind {}, because {}", node, other_node,
                         state.is_stale ? "its mirror is failing" : "its source is on new storage");
      }
    }
  }
  return next;
}

Result<> Mirror::CheckCopy(SourceWatch& watch, const Publication& next) {
  const bool is_repeated = std::exchange(checked_identity_, next.identity) == next.identity;
  if (GetStatus().state == MirrorState::kOutsideHours && is_repeated && !IsWithinHours()) {
    return {};
  }
  const Instant start_time = ReadMonotonicClock();
  const uint64_t old_superseded_count = superseded_count_;
  Result<> status = AcceptPublication(watch, next);
  if (!status && superseded_count_ != old_superseded_count) {
    checked_identity_.reset();
    return {};
  }
  superseded_count_ = 0;
  const Instant now = ReadMonotonicClock();
  const Duration interval =
      std::max(check_pacer_.ComputeInterval(now - start_time), kMinCheckInterval);
  if (status) {
    // An update can have been followed by an edit, or have fetched a later version than `next`.
    check_time_ = now + (is_repeated ? interval : kMinCheckInterval);
  } else if (!IsWithinHours()) {
    SetState(MirrorState::kOutsideHours, watch.GetNode());
    check_time_ = kDistantPast;
    return {};
  } else {
    update_failure_count_ = std::min(update_failure_count_ + 1, kMaxFailureCount);
    RecordFailure(status.error().ToString(), /*is_certain=*/update_failure_count_ > 1);
    check_time_ = now + DrawRetryDelay(update_failure_count_, std::max(interval, kMinRetryLimit));
  }
  return status;
}

Result<> Mirror::AcceptPublication(SourceWatch& watch, const Publication& next) {
  ASSIGN_OR_RETURN(const DirectoryPointer volume, copy_.PinVolume());
  const SourceStorage storage = watch.GetState().publication->GetStorage();
  RETURN_IF_ERROR(copy_.RecordReplacement(storage));
  if (copy_.Matches(next.identity)) {
    RETURN_IF_ERROR(tracker_.RecordCopy(next));
    return RecordFill(storage, FillKind::kUnchanged).map([&] {
      RecordSuccess(watch.GetNode(), next.identity.version);
    });
  }
  if (!IsWithinHours()) {
    return MakeError(ErrorCode::kReset, "outside the hours");
  }
  RETURN_IF_ERROR(tracker_.BeginUpdate(next));
  return UpdateCopy(watch, next).or_else([&](const Error&) {
    static_cast<void>(tracker_.DiscardUnappliedUpdate());
  });
}

bool Mirror::IsSuperseded(const Publication& next, const SourceState& state) const {
  if (!state.publication || state.publication->identity.version == next.identity.version) {
    return false;
  }
  // A source that changes faster than an update runs must not stop every one.
  return superseded_count_ == 0 ||
         std::ranges::count(next.ancestors, state.publication->identity.version) != 0;
}

TransferOptions Mirror::CreateTransferOptions(const std::string& node) const {
  return {.socket_path = config_.socket_path,
          .cache_directory = config_.state_directory,
          .remote = {node, mirror_.from.share, mirror_.from.path},
          .local_path = copy_.GetTransferPath(),
          .confinement_directory = mirror_.confinement_directory,
          .exclude_patterns = mirror_.exclude_patterns,
          .retry_timeout = 0s,
          .max_rate = mirror_.max_rate,
          .stop_token = stop_.get_token(),
          .is_volume_permanent = true,
          .may_go_inside = false,
          .retry_callback = [](const Error&) {}};
}

Result<Manifest> Mirror::FetchManifest(const std::string& node, const Version& version) const {
  TransferOptions options = CreateTransferOptions(node);
  options.is_dry_run = true;
  options.source_version = version;
  Progress progress;
  ASSIGN_OR_RETURN(TransferResult result, RunTransfer(options, progress));
  return std::move(result.manifest).value_or(Manifest());
}

Result<> Mirror::UpdateCopy(SourceWatch& watch, const Publication& next) {
  RETURN_IF_ERROR(CheckPath());
  const std::string& node = watch.GetNode();
  const SourceIdentity& identity = next.identity;
  const SourceStorage storage = watch.GetState().publication->GetStorage();
  // The guard of an office that passes a publication on covers only the files that it had.
  ASSIGN_OR_RETURN(const DeletionGuard deletion_guard, copy_.SelectDeletionGuard(storage));
  // A repeated update keeps its problem until it makes progress.
  if (update_failure_count_ == 0) {
    SetState(MirrorState::kUpdating, node);
  }
  std::stop_source stop;
  const std::stop_callback forward_stop(stop_.get_token(), [&] { stop.request_stop(); });
  Progress progress;
  bool is_superseded = false;
  // It has `watch` to itself until it is joined.
  std::jthread monitor = TryStartThread([&](const std::stop_token& end) {
    for (uint64_t byte_count = 0; SleepUnlessStopped(end, kTickInterval);) {
      // Peers can complete the update without the watched node.
      is_superseded |= watch.Poll(0s) && IsSuperseded(next, watch.GetState());
      if (is_superseded || !IsWithinHours()) {
        stop.request_stop();
      }
      if (const uint64_t count = progress.finished_byte_count;
          std::exchange(byte_count, count) < count) {
        SetState(MirrorState::kUpdating, node);
      }
    }
  });
  const auto entry = log_->Begin(
      {"mirror", "get", node, JoinPath(mirror_.from.share, mirror_.from.path)}, progress);
  TransferOptions options = CreateTransferOptions(node);
  options.deletes_extra_entries = mirror_.deletes_extra_entries;
  options.deletion_guard = deletion_guard;
  // Another version has not been compared with other origins, and the age of its entries is
  // unknown.
  if (mirror_.from.IsAnycast() || tracker_.HasDivergedUpdate()) {
    options.source_version = identity.version;
  } else {
    options.announced_version = tracker_.GetAnnouncedVersion(next);
    options.accept_later_version = std::bind_front(&PublicationTracker::AdvanceUpdate, &tracker_);
  }
  // With any:, a failure lets another office continue.
  options.retry_timeout = mirror_.from.IsAnycast() ? 0s : 1h;
  options.stop_token = stop.get_token();
  options.retry_callback = [&](const Error& error) {
    RecordFailure(error.ToString());
    // Until a version is pinned, a retry could reach a node that has been restored meanwhile.
    if (progress.total_file_count == 0) {
      stop.request_stop();
    }
  };
  const Result<TransferResult> result = RunTransfer(options, progress);
  monitor = {};
  superseded_count_ += !result && is_superseded ? 1 : 0;
  const Result<> status = result.and_then([&](const TransferResult& transferred) -> Result<> {
    const Result<> failures = CheckFailures(transferred.summary);
    // If only the modes have changed since `identity` was sent, the next state differs too.
    ASSIGN_OR_RETURN(
        const SourceIdentity committed,
        transferred.version == identity.version
            ? identity
            : SourceIdentity::FromManifest(transferred.version, *transferred.manifest));
    copy_.StoreEntries(transferred.version, transferred.manifest.value());
    RETURN_IF_ERROR(
        tracker_.RecordCommit(committed, transferred.manifest.value(), /*has_failures=*/!failures));
    RETURN_IF_ERROR(RecordFill(storage, transferred.manifest.value().GetUnavailablePath()
                                            ? FillKind::kDeletionsPending
                                            : FillKind::kUpdated));
    return failures.and_then(
        [&] { return copy_.RecordMatch(committed, transferred.manifest.value()); });
  });
  entry->Finish(status);
  return status.map([&] {
    spdlog::info("mirror: path={} member={} version={} file_count={} transferred_bytes={}",
                 QuoteText(mirror_.path.string(), kMaxPathSize), node, EncodeHex(result->version),
                 progress.total_file_count.load(), progress.transferred_byte_count.load());
    RecordSuccess(node, result->version);
  });
}

void Mirror::SetCurrentConfig(std::shared_ptr<const Config> config) {
  const std::lock_guard lock(mutex_);
  current_config_ = std::move(config);
}

void Mirror::ReviewCopy() {
  const Instant start_time = ReadMonotonicClock();
  static_cast<void>(CheckPath().and_then([&] { return copy_.ReviewUnfilledCopy(); }));
  PublishLayout();
  const Instant now = ReadMonotonicClock();
  review_time_ = now + std::max(review_pacer_.ComputeInterval(now - start_time), kMinCheckInterval);
}

Result<> Mirror::RecordFill(const SourceStorage& storage, FillKind kind) {
  return copy_.RecordFill(storage, kind).map([this] { PublishLayout(); });
}

void Mirror::PublishLayout() {
  CopyLayout layout = CopyLayout::Load(mirror_, config_.state_directory);
  const std::lock_guard lock(slot_->layout_mutex);
  slot_->layout = std::move(layout);
}

CopyLayout Mirror::GetLayout() const {
  const std::lock_guard lock(slot_->layout_mutex);
  return slot_->layout.value_or(CopyLayout::FromConfig(mirror_));
}

Result<> Mirror::CheckPath() const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Config> config = current_config_;
  lock.unlock();
  return CheckMirrorPath(mirror_, config ? *config : config_);
}

bool Mirror::IsWithinHours() const {
  const std::time_t now = std::chrono::system_clock::to_time_t(ReadWallClock());
  std::tm time{};
  // localtime_r() alone keeps the time zone of its first call.
  tzset();
  localtime_r(&now, &time);
  return !mirror_.hours || mirror_.hours->Contains((time.tm_hour * 1h) + (time.tm_min * 1min));
}

void Mirror::SetState(MirrorState state, const std::string& node) {
  const std::lock_guard lock(mutex_);
  slot_->is_failing = false;
  status_ = {.state = state, .node = node, .version = status_.version};
}

void Mirror::RecordSuccess(const std::string& node, const Version& version) {
  update_failure_count_ = 0;
  const std::lock_guard lock(mutex_);
  slot_->is_failing = false;
  status_ = {.state = MirrorState::kCurrent, .node = node, .version = version};
}

void Mirror::RecordFailure(const std::string& problem, bool is_certain) {
  if (stop_.stop_requested()) {
    return;
  }
  const std::lock_guard lock(mutex_);
  status_.state = MirrorState::kFailed;
  status_.failure_count = std::min(status_.failure_count + (is_certain ? 2 : 1), kMaxFailureCount);
  slot_->is_failing = !status_.IsHealthy();
  if (std::exchange(status_.problem, problem) != problem) {
    spdlog::warn("mirror {}: {}", QuoteText(mirror_.path.string(), kMaxPathSize), problem);
  }
}

}  // namespace vantage::transfer
