#include "transfer/transfer_client.h"

#include <algorithm>
#include <random>

#include "base/text.h"
#include "file_system/activity.h"
#include "file_system/native_file_system.h"
#include "io/system.h"
#include "transfer/copy_layout.h"
#include "transfer/early_data.h"
#include "transfer/file_operations.h"
#include "transfer/interruptible_sleep.h"
#include "transfer/mount_record.h"
#include "transfer/office_selection.h"
#include "transfer/receiver.h"
#include "transfer/result_macros.h"
#include "transfer/sender.h"

namespace vantage::transfer {
namespace {

constexpr Duration kInitialRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 4s;
constexpr Duration kFirstAnswerTimeout = 60s;
// A download waits this long to learn that its source is a file, and so need not observe a tree.
constexpr Duration kSourceTypeTimeout = 300ms;

// True if the last component of `path` other than "." is "..".
bool EndsWithParent(std::string_view path) {
  const std::vector<std::string_view> names = SplitPath(path);
  return !names.empty() && names.back() == "..";
}

// Returns the source of a download, which starts with its share.
std::string DescribeSourcePath(const TransferOptions& options) {
  return NormalizePath(JoinPath(options.remote.share, options.remote.path));
}

// After a symlink, ".." is the parent of its target, which then gives the name.
Result<std::string> GetUploadName(const Directory& base, const std::string& local_path) {
  const std::string lexical_path = NormalizePath(local_path);
  std::string name = GetFileName(lexical_path);
  if (!name.empty() && !EndsWithParent(local_path)) {
    return name;
  }
  ASSIGN_OR_RETURN(const std::string resolved_path, ResolvePath(base, local_path));
  const bool keeps_name = IsValidName(name) && ResolvePath(base, lexical_path) == resolved_path;
  return keeps_name ? name : GetFileName(resolved_path);
}

// Returns an empty path if the cache is inside the local tree, which using it would change.
std::filesystem::path SelectCacheDirectory(const TransferOptions& options, const Directory& base,
                                           const std::string& source_name) {
  const bool goes_inside =
      options.operation == Operation::kGet && !IsValidName(GetFileName(options.local_path));
  const Result<FileStatus> tree =
      base.OpenDirectory(JoinPath(options.local_path, goes_inside ? source_name : ""))
          .and_then(&Directory::GetStatus);
  return tree && ContainsPath(GetNativeFileSystem(), *tree, options.cache_directory)
             ? ""
             : options.cache_directory;
}

// What the attempts of one command share.
struct Command {
  const TransferOptions& options;
  FileSystem& file_system;
  DirectoryPointer working_directory;
  std::string source_name;
  Progress& progress;
  TransferCache cache{SelectCacheDirectory(options, *working_directory, source_name)};
  // That of the next attempt.
  Request request{options.operation, options.remote.share, options.remote.path,
                  options.exclude_patterns, options.commit_id};
  // The node of the current attempt. It is never kAnycastName.
  std::string node = options.remote.node;
  // Present with any:.
  std::optional<OfficeRotation> rotation;
  DirectoryPointer reuse_root;
  MountGuard mount_guard{ResolveLocalPath(options.local_path)};
  TransferResult result;
  // This clock counts a suspend.
  Instant start_time = ReadMonotonicClock();
  std::chrono::steady_clock::time_point progress_time = std::chrono::steady_clock::now();

  Duration GetAge() const { return ReadMonotonicClock() - start_time; }
  Duration GetIdleTime() const { return std::chrono::steady_clock::now() - progress_time; }

  bool HasOtherOffice() { return rotation && rotation->HasOtherOffice(options.socket_path); }

  // Any mount could concern a path that cannot be resolved.
  std::string ResolveLocalPath(const std::string& path) const {
    return ResolvePath(*working_directory, path).value_or("/");
  }
  Result<> CheckLocalMounts(const std::string& path) const {
    return mount_guard.CheckMounts(ResolveLocalPath(path), ExcludeList(options.exclude_patterns));
  }
  // For a handle of the local path, or of its nearest ancestor. False if that is in another mount
  // namespace, as below /proc/PID/root, or if the mounts have changed already.
  bool IsKnownToMountGuard(const FileHandle& handle) const {
    const Result<std::string> path = handle.ResolvePath();
    return path && GetRelativePath(mount_guard.GetPath(), *path) &&
           mount_guard.IsOnKnownStorage(*path, handle) == true;
  }

  // Fails with `error` if the retry timeout has expired, or after a stop.
  Result<> AnnounceRetry(const Error& error) const {
    if (GetIdleTime() >= options.retry_timeout || options.stop_token.stop_requested()) {
      return tl::unexpected(error);
    }
    options.retry_callback(error);
    return {};
  }
};

// Repeats a request until `exchange_messages` succeeds or fails permanently. A retry is safe even
// if the peer has seen data: a download only reads there, and a transaction commits at most once.
class RetryLoop {
 public:
  using Exchange = std::function<Result<>(MessageStream& messages)>;

  RetryLoop(Command& command, Exchange exchange_messages)
      : command_(command), exchange_messages_(std::move(exchange_messages)) {}

  // `prepare_retry` runs after each transient failure.
  Result<> Run(const std::function<void()>& prepare_retry = [] {}) {
    Progress& progress = command_.progress;
    std::random_device random;
    Duration retry_delay = kInitialRetryDelay;
    uint64_t max_compared_byte_count = 0;
    while (true) {
      const uint64_t previous_byte_count = progress.transferred_byte_count;
      progress.compared_byte_count = 0;
      progress.finished_byte_count = 0;
      Result<> status = RunAttempt();
      if (status || !may_retry_) {
        return status;
      }
      prepare_retry();
      // Each attempt compares the same data again, which is progress only beyond the earlier ones.
      const uint64_t compared_byte_count =
          progress.compared_byte_count + progress.finished_byte_count;
      if (progress.transferred_byte_count != previous_byte_count ||
          compared_byte_count > max_compared_byte_count) {
        max_compared_byte_count = std::max(max_compared_byte_count, compared_byte_count);
        command_.progress_time = std::chrono::steady_clock::now();
        retry_delay = kInitialRetryDelay;
      }
      if (std::exchange(has_next_office_, false)) {
        continue;
      }
      RETURN_IF_ERROR(command_.AnnounceRetry(status.error()));
      // Jitter keeps the clients of a restarted office from returning together.
      SleepUnlessStopped(command_.options.stop_token,
                         Scale(retry_delay, std::uniform_real_distribution(0.5)(random)));
      retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
    }
  }

 private:
  Result<> RunAttempt() {
    const TransferOptions& options = command_.options;
    Result<client::Client> client = client::Client::Open(options.socket_path);
    if (!client) {
      may_retry_ = has_reached_daemon_ || client.error().code == ErrorCode::kOverloaded;
      return tl::unexpected(client.error());
    }
    has_reached_daemon_ = true;
    return command_.rotation
               ? RunAtNextOffice(*client)
               : RunAtNode(*client, std::max(options.retry_timeout, kMinStallTimeout));
  }

  Result<> RunAtNextOffice(client::Client& client) {
    OfficeRotation& rotation = *command_.rotation;
    const Result<RemotePath> source = rotation.SelectSource(client);
    if (!source) {
      // An office that only restarts keeps the transfer at its version.
      has_next_office_ =
          (!rotation.HadTransientFailure() || command_.GetIdleTime() >= kFailoverTimeout) &&
          rotation.ReleaseVersion();
      may_retry_ = has_next_office_ || rotation.HadTransientFailure();
      return tl::unexpected(source.error());
    }
    command_.node = source->node;
    command_.request.path = source->path;
    command_.options.office_callback(source->node);
    Result<> status =
        RunAtNode(client, command_.HasOtherOffice() ? kFailoverTimeout : kMinStallTimeout);
    if (!status && IsSourceError(status.error()) && !command_.options.stop_token.stop_requested()) {
      rotation.RecordFailure(status.error(), IsTransient(client, status.error()));
      may_retry_ = has_next_office_ = true;
    }
    return status;
  }

  Result<> RunAtNode(client::Client& client, Duration stall_timeout) {
    const TransferOptions& options = command_.options;
    bool is_final = false;
    const auto exchange_messages = [&](MessageStream& messages) {
      const ActivityObserver observer([&] { messages.ReportWork(); });
      const std::stop_callback reset_stream(
          options.stop_token, [&] { messages.GetStream().Reset("the transfer was cancelled"); });
      messages.SetEarlyStallTimeout(kFailoverTimeout, [this] { return command_.HasOtherOffice(); });
      if (options.max_rate) {
        messages.SetMaxRate(*options.max_rate);
      }
      Result<> status = exchange_messages_(messages);
      has_peer_answered_ |= messages.HasReceivedMessage();
      // A stream's unknown outcome does not matter, unlike that of a transaction.
      is_final =
          messages.HasStalled() || (!status && status.error().code == ErrorCode::kOutcomeUnknown &&
                                    (messages.HasPeerFailed() || !messages.GetStream().GetError()));
      return status;
    };
    command_.request.command_age_us =
        options.operation == Operation::kPut ? command_.GetAge() / 1us : 0;
    Result<> status =
        RunRequest(client, command_.node, command_.request, stall_timeout, exchange_messages);
    may_retry_ = !status && !is_final && IsTransient(client, status.error());
    return status;
  }

  bool IsTransient(client::Client& client, const Error& error) {
    if (error.code == ErrorCode::kOverloaded || error.code == ErrorCode::kPeerRestarted ||
        error.code == ErrorCode::kOutcomeUnknown) {
      return true;
    }
    return !IsPermanentError(error) && (has_peer_answered_ || AwaitsFirstAnswer(client, error));
  }

  // Before any answer, the likely cause of an error is a wrong name or a node that is off. A reset
  // instead comes from a daemon that stops or reloads, and an office cannot answer at once when
  // thousands of homes begin to get one build.
  bool AwaitsFirstAnswer(client::Client& client, const Error& error) {
    const bool is_silent =
        error.code == ErrorCode::kUnreachable || error.code == ErrorCode::kTimeout;
    expects_answer_ =
        expects_answer_ || error.code == ErrorCode::kReset || (is_silent && IsKnownSource(client));
    return expects_answer_ && command_.GetIdleTime() < kFirstAnswerTimeout;
  }

  bool IsKnownSource(client::Client& client) const {
    return command_.options.operation == Operation::kGet &&
           ListShareOffices(client, command_.options.remote.share)
               .map([this](const auto& offices) {
                 return std::ranges::count(offices, command_.node) > 0;
               })
               .value_or(false);
  }

  Command& command_;
  const Exchange exchange_messages_;
  bool may_retry_ = false;
  // The next attempt goes to another office, and needs no delay.
  bool has_next_office_ = false;
  bool has_reached_daemon_ = false;
  bool has_peer_answered_ = false;
  // It stays set, because a daemon that restarts fails in several ways.
  bool expects_answer_ = false;
};

class Download {
 public:
  explicit Download(Command& command) : command_(command) {
    command.request.announced_version = command.options.announced_version;
  }

  Result<> Run() {
    Result<> status = RetryLoop(command_, [this](MessageStream& messages) {
                        return ExchangeMessages(messages);
                      }).Run([this] { ObserveEitherType(); });
    for (const std::unique_ptr<Receiver>& receiver : receivers_) {
      if (!status && receiver) {
        receiver->GetTransaction().Abort();
      }
    }
    return status;
  }

 private:
  Result<> ExchangeMessages(MessageStream& messages) {
    if (!is_tree_ && !messages.PollInput(kSourceTypeTimeout)) {
      ObserveEitherType();
    }
    ASSIGN_OR_RETURN(const Accept accept,
                     messages.ReceivePayload(MessageType::kAccept).and_then(Accept::Decode));
    RETURN_IF_ERROR(CheckSourceName(accept));
    if (is_tree_.value_or(accept.is_tree) != accept.is_tree) {
      return MakeChangedFileError(DescribeSourcePath(command_.options));
    }
    is_tree_ = accept.is_tree;
    if (command_.rotation) {
      command_.rotation->RecordAcceptance();
    }
    receivers_[accept.is_tree ? 0 : 1].reset();
    RETURN_IF_ERROR(ObserveDestination(accept.is_tree));
    Receiver& receiver = *receivers_[accept.is_tree ? 1 : 0];
    RETURN_IF_ERROR(CheckTargetPath(receiver.GetTransaction()));
    RETURN_IF_ERROR(receiver.Register(accept.source_mode, [this](const std::string& reason) {
      return command_.AnnounceRetry({ErrorCode::kOverloaded, reason});
    }));
    ASSIGN_OR_RETURN(const Header header, receiver.ReceiveHeader(messages));
    if (command_.rotation ? !command_.rotation->AcceptVersion(header.version, accept.resolved_path)
                          : header.version != version_.value_or(header.version)) {
      return MakeChangedFileError(DescribeSourcePath(command_.options));
    }
    if (const auto announced = std::exchange(command_.request.announced_version, std::nullopt);
        announced && announced != header.version) {
      RETURN_IF_ERROR(command_.options.accept_later_version(header));
    }
    // A retry continues this version even if a symlink such as `latest` has moved. Without the
    // version, it would take whatever the old target has by then.
    command_.request.path = accept.resolved_path;
    version_ = command_.result.version = header.version;
    peers_.origin = command_.node;
    peers_.has_other_origin = [this] { return command_.HasOtherOffice(); };
    ASSIGN_OR_RETURN(command_.result.summary, receiver.Receive(messages, header));
    command_.result.manifest = receiver.TakeManifest();
    // The server only logs the result, so it gets no local path and need not receive it.
    const Summary report{.failures = {command_.result.summary.failures.total_count}};
    static_cast<void>(messages.Send(MessageType::kDone, report.Encode()).and_then([&] {
      return messages.Flush();
    }));
    return {};
  }

  // A change of the destination while the source does not answer must be a conflict.
  void ObserveEitherType() {
    if (!is_tree_) {
      static_cast<void>(ObserveDestination(/*is_tree=*/false));
      static_cast<void>(ObserveDestination(/*is_tree=*/true));
    }
  }

  Result<> ObserveDestination(bool is_tree) {
    std::unique_ptr<Receiver>& receiver = receivers_[is_tree ? 1 : 0];
    if (receiver) {
      return {};
    }
    const TransferOptions& options = command_.options;
    receiver = std::make_unique<Receiver>(Receiver::Options{
        .transaction =
            {
                .file_system = command_.file_system,
                .base = command_.working_directory,
                .path = options.local_path,
                .source_name = command_.source_name,
                .is_tree = is_tree,
                .excludes = ExcludeList(options.exclude_patterns),
                .deletes_extra_entries = options.deletes_extra_entries,
                .precondition = options.precondition,
                .deletion_guard = options.deletion_guard,
                .check_location = std::bind_front(&Download::CheckLocation, this, is_tree),
            },
        .cache = command_.cache,
        .progress = command_.progress,
        .is_dry_run = options.is_dry_run,
        .reuse_root = command_.reuse_root,
        .peers = &peers_});
    return receiver->OpenTransaction()
        .map([&] { receiver->GetTransaction().ReportCommandAge(command_.GetAge()); })
        .or_else([&](const Error&) { receiver.reset(); });
  }

  Result<> CheckLocation(bool is_tree, const std::string& target_path,
                         const DirectoryLister& list_directories) const {
    RETURN_IF_ERROR(command_.CheckLocalMounts(target_path));
    if (!is_guarded_) {
      return {};
    }
    const std::string home_path =
        command_.ResolveLocalPath(is_tree ? target_path : GetParentPath(target_path));
    const MountLister list_mounts = CreateMountLister();
    return list_directories(
        [&](const Directory& directory, const std::string& inner_path) -> Result<> {
          const std::string path = JoinPath(home_path, inner_path);
          ASSIGN_OR_RETURN(const bool is_mounted,
                           command_.mount_guard.IsOnKnownStorage(path, directory, list_mounts));
          return is_mounted
                     ? Result<>()
                     : MakeError(ErrorCode::kConflict, "the file system of {} is no longer mounted",
                                 QuoteText(path, kMaxPathSize));
        });
  }

  Result<> CheckTargetPath(const Transaction& transaction) const {
    const TransferOptions& options = command_.options;
    if (options.may_go_inside || transaction.GetTargetPath() == options.local_path) {
      return {};
    }
    return MakeError(ErrorCode::kConflict, "the source is a file, but {} is a directory",
                     QuoteText(options.local_path, kMaxPathSize));
  }

  // The copy must not get the name of another directory, which ".." after a symlink can suggest.
  Result<> CheckSourceName(const Accept& accept) const {
    const TransferOptions& options = command_.options;
    const std::string name =
        accept.resolved_path == "." ? options.remote.share : GetFileName(accept.resolved_path);
    if (accept.matches_lexical_path || !EndsWithParent(options.remote.path) ||
        IsValidName(GetFileName(options.local_path)) || name == command_.source_name) {
      return {};
    }
    return MakeError(
        ErrorCode::kIo,
        "the source is {} and not {}, because \"..\" follows a symlink; name the destination",
        QuoteText(name), QuoteText(command_.source_name));
  }

  Command& command_;
  const bool is_guarded_ =
      OpenNearestDirectory(*command_.working_directory, command_.options.local_path)
          .map([this](const auto& directory) { return command_.IsKnownToMountGuard(*directory); })
          .value_or(false);
  PeerOptions peers_{.socket_path = command_.options.socket_path,
                     .share = command_.options.remote.share,
                     .max_rate = command_.options.max_rate,
                     .stop_token = command_.options.stop_token,
                     .is_volume_permanent = command_.options.is_volume_permanent,
                     .stall_timeout = std::max(command_.options.retry_timeout, kMinStallTimeout)};
  // For a file and for a tree. Only one remains once the source's type is known.
  std::array<std::unique_ptr<Receiver>, 2> receivers_;
  std::optional<bool> is_tree_;
  std::optional<Version> version_ = command_.options.source_version;
};

class Upload {
 public:
  Upload(Command& command, Source source) : command_(command), source_(std::move(source)) {
    const TransferOptions& options = command.options;
    Request& request = command.request;
    request.source_name = command.source_name;
    request.is_tree = source_.IsTree();
    request.source_mode = source_.GetRoot().GetStatus().value_or(FileStatus{}).mode & 0777;
    request.deletes_extra_entries = options.deletes_extra_entries;
    request.allows_empty_source = options.deletion_guard == DeletionGuard::kNone;
    request.source_has_modes = source_.GetRoot().GetVolumeTraits().has_modes;
    request.is_dry_run = options.is_dry_run;
    request.precondition = options.precondition;
    request.expected_version = options.expected_version;
    if (source_.IsTree() && command.IsKnownToMountGuard(source_.GetRoot())) {
      source_.SetMounts({command.mount_guard, command.mount_guard.GetPath()});
    }
    source_.SetLocationCheck([&command, &options](const Source& opened) -> Result<> {
      RETURN_IF_ERROR(opened.CheckPath());
      RETURN_IF_ERROR(command.CheckLocalMounts(options.local_path));
      return opened.IsTree() && options.deletes_extra_entries
                 ? CheckTreeHasNoEmptiedCopy(options.socket_path,
                                             command.ResolveLocalPath(options.local_path),
                                             ExcludeList(options.exclude_patterns))
                 : Result<>();
    });
    // After this walk, a symlink such as `latest` may move while the upload waits or hashes.
    verifier_ = TryStartThread([this, &options](const std::stop_token& stop) {
      const Result<Sha256Digest> digest =
          source_.ComputeStampDigest(ExcludeList(options.exclude_patterns), [&]() -> Result<> {
            return stop.stop_requested() ? MakeError(ErrorCode::kReset, "the walk was cancelled")
                                         : Result<>();
          });
      if (digest && source_.CheckLocation()) {
        verified_digest_ = *digest;
      }
    });
  }

  Result<> Run() {
    Result<> status = RetryLoop(command_, [this](MessageStream& messages) {
                        return ExchangeMessages(messages).or_else([&](const Error& error) {
                          // This lets the server abort the transaction. It gets no local path.
                          if (IsPermanentError(error) && !messages.HasPeerFailed()) {
                            messages.CloseWithError({error.code, "the upload's command failed"});
                          }
                        });
                      }).Run();
    if (!status && may_have_committed_ && status.error().code != ErrorCode::kOutcomeUnknown) {
      return MakeError(ErrorCode::kOutcomeUnknown, "the upload may have taken effect: {}",
                       status.error().ToString());
    }
    return status;
  }

 private:
  Result<> ExchangeMessages(MessageStream& messages) {
    ASSIGN_OR_RETURN(const Message reply, WaitForObservation(messages));
    if (reply.type == MessageType::kDone && snapshot_) {
      ASSIGN_OR_RETURN(command_.result.summary, Summary::Decode(reply.payload));
      return {};
    }
    if (reply.type != MessageType::kAccept) {
      return MakeProtocolError("unexpected answer to the request");
    }
    ASSIGN_OR_RETURN(const Accept accept, Accept::Decode(reply.payload));
    // Only the server's record tells the outcome of the earlier attempts.
    may_have_committed_ = accept.is_recovering;
    command_.request.transaction_id = accept.transaction_id;
    command_.result.commit_id = accept.transaction_id;
    if (!snapshot_) {
      const ExcludeList excludes(command_.options.exclude_patterns);
      const std::jthread early_sender =
          SendEarlyData(messages, source_, excludes, command_.progress);
      // The snapshot outlives this attempt, so a failure of the stream does not end it.
      const auto report_work = [&] {
        messages.ReportWork();
        return Result<>();
      };
      const auto get_verified_digest = [this] {
        if (verifier_.joinable()) {
          verifier_.join();
        }
        return verified_digest_;
      };
      ASSIGN_OR_RETURN(
          snapshot_,
          source_.TakeSnapshot(excludes, command_.cache, report_work, get_verified_digest)
              .and_then(SharedSnapshot::Create));
      command_.result.version = snapshot_->snapshot.header.version;
      command_.progress_time = std::chrono::steady_clock::now();
    }
    Header header = snapshot_->snapshot.header;
    header.command_age_us = command_.GetAge() / 1us;
    messages.QueueMessage(MessageType::kHeader, header.Encode());
    Sender sender(messages, source_, *snapshot_, command_.progress);
    const Result<> status = sender.Run();
    // A permanent error of this attempt has prevented its commit.
    may_have_committed_ |= sender.HasEndedManifest() && !command_.options.is_dry_run && !status &&
                           !IsPermanentError(status.error());
    return status.map([&] { command_.result.summary = sender.GetSummary(); });
  }

  // Returns the first message other than kWaiting.
  Result<Message> WaitForObservation(MessageStream& messages) {
    Result<Message> reply = messages.Receive();
    while (reply && reply->type == MessageType::kWaiting) {
      reply =
          command_.AnnounceRetry({ErrorCode::kOverloaded, MaskUnprintable(AsText(reply->payload))})
              .and_then([&] { return messages.Receive(); });
    }
    return reply;
  }

  Command& command_;
  Source source_;
  std::optional<Sha256Digest> verified_digest_;
  // Sets `verified_digest_`.
  std::jthread verifier_;
  std::shared_ptr<const SharedSnapshot> snapshot_;
  bool may_have_committed_ = false;
};

Result<> CheckOptions(const TransferOptions& options) {
  if (options.local_path.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "the local path is empty");
  }
  if (!IsValidId(options.commit_id)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not the ID of a commit",
                     QuoteText(options.commit_id));
  }
  if (options.operation == Operation::kPut || !options.commit_id.empty()) {
    RETURN_IF_ERROR(CheckNamedNode(options.remote));
  }
  return CheckUserExcludePatterns(options.exclude_patterns);
}

}  // namespace

Result<DirectoryPointer> OpenLocalBase(const std::string& local_path,
                                       const std::filesystem::path& confinement_directory) {
  FileSystem& file_system = GetNativeFileSystem();
  if (!confinement_directory.empty()) {
    return file_system.OpenRoot(confinement_directory.generic_string(),
                                confinement_directory.string(),
                                Confinement::kBeneathWithoutSymlinks);
  }
  // Under `sudo -u`, the working directory may be inaccessible.
  return file_system.OpenRoot(local_path.starts_with('/') ? "/" : ".", "", Confinement::kNone);
}

Result<TransferResult> RunTransfer(const TransferOptions& options, Progress& progress) {
  RETURN_IF_ERROR(CheckOptions(options));

  FileSystem& file_system = GetNativeFileSystem();
  ASSIGN_OR_RETURN(const DirectoryPointer directory,
                   OpenLocalBase(options.local_path, options.confinement_directory));
  ASSIGN_OR_RETURN(const std::string source_name,
                   options.operation == Operation::kGet
                       ? GetFileName(DescribeSourcePath(options))
                       : GetUploadName(*directory, options.local_path));
  if (!IsValidName(source_name)) {
    return MakeError(ErrorCode::kDenied, "the source path leaves the share or has no name");
  }
  Command command{options, file_system, directory, source_name, progress};
  if (options.remote.IsAnycast()) {
    command.rotation.emplace(options.remote);
  }
  if (const std::string& path = options.reuse_directory; !path.empty()) {
    ASSIGN_OR_RETURN(command.reuse_root,
                     file_system.OpenRoot(path, path, Confinement::kBeneathWithoutSymlinks));
  }
  if (options.operation == Operation::kGet) {
    RETURN_IF_ERROR(Download(command).Run());
  } else {
    ASSIGN_OR_RETURN(Source source, Source::Open(file_system, directory, options.local_path));
    RETURN_IF_ERROR(Upload(command, std::move(source)).Run());
  }
  return std::move(command.result);
}

}  // namespace vantage::transfer
