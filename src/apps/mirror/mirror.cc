#include "mirror/mirror.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "base/text.h"
#include "config/path_overlap.h"
#include "io/system.h"
#include "transfer/interruptible_sleep.h"
#include "transfer/office_selection.h"
#include "transfer/result_macros.h"
#include "transfer/transfer_client.h"

namespace vantage::transfer {
namespace {

constexpr Duration kTickInterval = 1s;
// An idle stream would not notice that its node has failed.
constexpr Duration kKeepaliveInterval = 15s;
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

// Replaces `state` by the newest one that has arrived.
Result<> ReadStates(MessageStream& messages, SourceState& state) {
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<Message> message, messages.TryReceive());
    if (!message) {
      return {};
    }
    if (message->type != MessageType::kSourceState) {
      return MakeProtocolError("unexpected message to a mirror");
    }
    ASSIGN_OR_RETURN(state, SourceState::Decode(message->payload));
  }
}

Error DescribeRefusal(const std::string& node, const SourceState& state,
                      const PublicationRecord& record) {
  return state.problem.empty()
             ? Error{ErrorCode::kConflict,
                     fmt::format("{} lags: its version precedes the one from {}", node,
                                 MaskUnprintable(record.node))}
             : Error{ErrorCode::kIo, fmt::format("{}: {}", node, MaskUnprintable(state.problem))};
}

}  // namespace

Mirror::Mirror(MirrorConfig mirror, const Config& config, std::shared_ptr<TransferLog> log)
    : mirror_(std::move(mirror)), config_(config), log_(std::move(log)) {}

void Mirror::Run() {
  // Records the mounts even if the source never answers. An update reports any problem.
  static_cast<void>(copy_.PinVolume());
  do {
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
  const Result<PublicationRecord> record =
      PublicationRecord::Load(mirror_, config_.state_directory);
  if (!record) {
    return record.error();
  }
  publication_ = *record;
  Result<client::Client> client = client::Client::Open(config_.socket_path);
  const Result<std::vector<std::string>> nodes =
      client ? ListSourceNodes(*client, mirror_.from) : tl::unexpected(client.error());
  if (!nodes) {
    return nodes.error();
  }
  std::optional<Error> first_error;
  for (const std::string& node : *nodes) {
    const auto follow_node = [&](MessageStream& messages) {
      const std::stop_callback reset_stream(stop_.get_token(),
                                            [&] { messages.GetStream().Reset(); });
      return FollowNode(messages, node, nodes->size() > 1);
    };
    const Result<> status = RunRequest(
        *client, node,
        {Operation::kGet, mirror_.from.share, mirror_.from.path, mirror_.exclude_patterns},
        kMinStallTimeout, follow_node, kWatchServiceName);
    if (!first_error || status.error().code == ErrorCode::kConflict) {
      first_error = status.error();
    }
    if (GetStatus().state == MirrorState::kCurrent) {
      SetState(MirrorState::kConnecting, node);
    }
  }
  return *first_error;
}

Result<> Mirror::FollowNode(MessageStream& messages, const std::string& node, bool has_other_node) {
  ASSIGN_OR_RETURN(
      SourceState state,
      messages.ReceivePayload(MessageType::kSourceState).and_then(SourceState::Decode));
  // An outage of the stream has replaced the status, but must not shorten the delay of an update.
  if (checked_identity_ && copy_.MayMatch(*checked_identity_)) {
    checked_identity_.reset();
  }
  for (Instant keepalive_time = ReadMonotonicClock() + kKeepaliveInterval;;
       messages.PollInput(kTickInterval)) {
    RETURN_IF_ERROR(ReadStates(messages, state));
    const Instant now = ReadMonotonicClock();
    if (now >= keepalive_time) {
      keepalive_time = now + kKeepaliveInterval;
      messages.ReportWork();
    }
    const std::optional<PublicationRecord> next =
        state.publication ? publication_.ComputeSuccessor(node, *state.publication) : std::nullopt;
    if (!state.problem.empty() || (state.publication && !next)) {
      const Error error = DescribeRefusal(node, state, publication_);
      RETURN_IF_ERROR(has_other_node ? tl::unexpected(error) : Result<>());
      RecordFailure(error.message, /*is_certain=*/true);
      checked_identity_.reset();
    } else if (next && (next->identity != checked_identity_ || now >= check_time_)) {
      storage_ = {fmt::format("{}:{}", node, mirror_.from.share), state.publication->storage_id};
      const Result<> status = CheckCopy(node, *next);
      if (!status && has_other_node && IsSourceError(status.error()) &&
          (update_failure_count_ <= kMaxFailoverCount || !IsPermanentError(status.error()))) {
        check_time_ = kDistantPast;
        return status;
      }
    }
  }
}

Result<> Mirror::CheckCopy(const std::string& node, const PublicationRecord& next) {
  const bool is_repeated = std::exchange(checked_identity_, next.identity) == next.identity;
  const Instant start_time = ReadMonotonicClock();
  const auto get_interval = [&] {
    return std::clamp(kCheckIntervalFactor * (ReadMonotonicClock() - start_time), kMinCheckInterval,
                      kMaxCheckInterval);
  };
  if (GetStatus().state == MirrorState::kOutsideHours && is_repeated && !IsWithinHours()) {
    return {};
  }
  Result<> status = AcceptPublication(node, next);
  if (status) {
    // An update can have been followed by an edit, or have fetched a later version than `next`.
    check_time_ = ReadMonotonicClock() + (is_repeated ? get_interval() : kMinCheckInterval);
  } else if (!IsWithinHours()) {
    SetState(MirrorState::kOutsideHours, node);
    check_time_ = kDistantPast;
    return {};
  } else {
    update_failure_count_ = std::min(update_failure_count_ + 1, kMaxFailureCount);
    RecordFailure(status.error().ToString(), /*is_certain=*/update_failure_count_ > 1);
    check_time_ = ReadMonotonicClock() +
                  DrawRetryDelay(update_failure_count_, std::max(get_interval(), kMinRetryLimit));
  }
  return status;
}

Result<> Mirror::AcceptPublication(const std::string& node, const PublicationRecord& next) {
  ASSIGN_OR_RETURN(const DirectoryPointer volume, copy_.PinVolume());
  if (copy_.Matches(next.identity)) {
    RETURN_IF_ERROR(copy_.RecordFill(storage_));
    return StorePublication(next).map([&] { RecordSuccess(node, next.identity.version); });
  }
  if (!IsWithinHours()) {
    return MakeError(ErrorCode::kReset, "outside the hours");
  }
  const PublicationRecord previous = publication_;
  const std::optional<Sha256Digest> metadata_digest = copy_.ComputeMetadataDigest();
  RETURN_IF_ERROR(StorePublication(next));
  return UpdateCopy(node, next.identity).or_else([&](const Error&) {
    if (copy_.ComputeMetadataDigest() == metadata_digest) {
      static_cast<void>(StorePublication(previous));
    }
  });
}

Result<> Mirror::StorePublication(const PublicationRecord& record) {
  return record == publication_
             ? Result<>()
             : record.Store(mirror_, config_.state_directory).map([&] { publication_ = record; });
}

Result<> Mirror::UpdateCopy(const std::string& node, const SourceIdentity& identity) {
  RETURN_IF_ERROR(CheckPath());
  ASSIGN_OR_RETURN(const DeletionGuard deletion_guard, copy_.SelectDeletionGuard(storage_));
  // A repeated update keeps its problem until it makes progress.
  if (update_failure_count_ == 0) {
    SetState(MirrorState::kUpdating, node);
  }
  std::stop_source stop;
  const std::stop_callback forward_stop(stop_.get_token(), [&] { stop.request_stop(); });
  Progress progress;
  const std::jthread monitor = TryStartThread([&](const std::stop_token& end) {
    for (uint64_t byte_count = 0; SleepUnlessStopped(end, kTickInterval);) {
      if (!IsWithinHours()) {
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
  const TransferOptions options{
      .socket_path = config_.socket_path,
      .cache_directory = config_.state_directory,
      .remote = {node, mirror_.from.share, mirror_.from.path},
      .local_path = copy_.GetTransferPath(),
      .confinement_directory = mirror_.confinement_directory,
      .exclude_patterns = mirror_.exclude_patterns,
      .deletes_extra_entries = mirror_.deletes_extra_entries,
      .deletion_guard = deletion_guard,
      // The order of another version would be unknown.
      .source_version = mirror_.from.IsAnycast() ? std::optional(identity.version) : std::nullopt,
      // With any:, this failure lets another office continue.
      .retry_timeout = mirror_.from.IsAnycast() ? 0s : 1h,
      .max_rate = mirror_.max_rate,
      .stop_token = stop.get_token(),
      .is_volume_permanent = true,
      .may_go_inside = false,
      .retry_callback = [this](const Error& error) { RecordFailure(error.ToString()); }};
  const Result<TransferResult> result = RunTransfer(options, progress);
  const Result<> status = result.and_then([&](const TransferResult& transferred) -> Result<> {
    const Result<> failures = CheckFailures(transferred.summary);
    RETURN_IF_ERROR(copy_.RecordFill(failures ? storage_ : SourceStorage()));
    return failures.and_then([&] {
      // The source can have changed since `identity` was sent. Its next state then differs too.
      return copy_.RecordMatch({transferred.version, identity.attribute_digest},
                               transferred.manifest.value());
    });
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

Result<> Mirror::CheckPath() const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Config> config = current_config_;
  lock.unlock();
  return CheckMirrorPath(mirror_, config ? *config : config_);
}

bool Mirror::IsWithinHours() const {
  const std::time_t now = std::chrono::system_clock::to_time_t(ReadWallClock());
  std::tm time{};
  localtime_r(&now, &time);
  return !mirror_.hours || mirror_.hours->Contains((time.tm_hour * 1h) + (time.tm_min * 1min));
}

void Mirror::SetState(MirrorState state, const std::string& node) {
  const std::lock_guard lock(mutex_);
  status_ = {.state = state, .node = node, .version = status_.version};
}

void Mirror::RecordSuccess(const std::string& node, const Version& version) {
  update_failure_count_ = 0;
  const std::lock_guard lock(mutex_);
  status_ = {.state = MirrorState::kCurrent, .node = node, .version = version};
}

void Mirror::RecordFailure(const std::string& problem, bool is_certain) {
  if (stop_.stop_requested()) {
    return;
  }
  const std::lock_guard lock(mutex_);
  status_.state = MirrorState::kFailed;
  status_.failure_count = std::min(status_.failure_count + (is_certain ? 2 : 1), kMaxFailureCount);
  if (std::exchange(status_.problem, problem) != problem) {
    spdlog::warn("mirror {}: {}", QuoteText(mirror_.path.string(), kMaxPathSize), problem);
  }
}

}  // namespace vantage::transfer
