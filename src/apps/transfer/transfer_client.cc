#include "transfer/transfer_client.h"

#include <algorithm>
#include <random>
#include <thread>

#include "base/text.h"
#include "client/client.h"
#include "io/durable_file.h"
#include "io/mount_table.h"
#include "io/system.h"
#include "membership/name.h"
#include "transfer/case_folding.h"
#include "transfer/download_record.h"
#include "transfer/download_ticket.h"
#include "transfer/receiver.h"
#include "transfer/result_macros.h"
#include "transfer/sender.h"

namespace vantage::transfer {
namespace {

constexpr Duration kInitialRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 4s;
// Even with a shorter retry timeout, an attempt outlasts a slow sync or a change of route.
constexpr Duration kMinStallTimeout = 30s;
// The ages up to which a server of 0.2.0, which does not order uploads, may let a first attempt and
// a retry replace data. They exceed the setup of a first stream, and the first retry delay.
constexpr Duration kMaxUnorderedAge = 3s;
constexpr Duration kMaxUnorderedRetryAge = 500ms;
// A server of 0.2.0 that answers a request sent this much later has also read the earlier one.
constexpr Duration kProbeDelay = 1s;
constexpr Duration kProbePollInterval = 10ms;
// `ls` sorts its entries in memory.
constexpr size_t kMaxListingSize = size_t{512} << 20;

// A retry is safe even if the peer has seen data: a download is idempotent, and the server applies
// an upload's transfer ID at most once.
bool IsTransient(ErrorCode code, bool has_peer_answered) {
  switch (code) {
    case ErrorCode::kOverloaded:
    case ErrorCode::kPeerRestarted:
    case ErrorCode::kOutcomeUnknown:
      return true;
    case ErrorCode::kDenied:
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kIo:
      return false;
    default:
      // Before any answer, the likely cause is a wrong name or a node that is off.
      return has_peer_answered;
  }
}

// True if the last component of `path` other than "." is "..".
bool EndsWithParent(const std::filesystem::path& path) {
  bool is_parent = false;
  for (const std::filesystem::path& name : path) {
    is_parent = name == ".." || (is_parent && (name.empty() || name == "."));
  }
  return is_parent;
}

// Returns the source's path without "." and "..", and without a final "/". That of a download
// starts with its share, and that of an upload is absolute.
std::string DescribeSourcePath(const TransferOptions& options) {
  std::error_code error;
  const std::filesystem::path path =
      (options.operation == Operation::kGet
           ? std::filesystem::path(JoinPath(options.remote.share, options.remote.path))
           : std::filesystem::absolute(options.local_path, error))
          .lexically_normal();
  // After a symlink, ".." is the parent of its target.
  if (options.operation == Operation::kPut && EndsWithParent(options.local_path) &&
      !std::filesystem::equivalent(path, options.local_path, error)) {
    if (std::string resolved_path = std::filesystem::canonical(options.local_path, error); !error) {
      return resolved_path;
    }
  }
  return path.has_filename() ? path : path.parent_path();
}

std::string GenerateTransferId() {
  std::random_device random;
  std::string id;
  while (id.size() < Request::kTransferIdSize) {
    id += fmt::format("{:08x}", random());
  }
  return id;
}

// Sends `request` to `node` on a new stream, on which `exchange_messages` then continues.
Result<> RunRequest(client::Client& client, const std::string& node, const Request& request,
                    client::Timeout stall_timeout,
                    const std::function<Result<>(MessageStream& messages)>& exchange_messages) {
  ASSIGN_OR_RETURN(client::Stream stream, client.Connect(fmt::format("{}.{}", kServiceName, node)));
  MessageStream messages(stream, stall_timeout);
  // Flushing now overlaps the rest of the setup with the first round trip.
  Result<> status = messages.Send(MessageType::kRequest, request.Encode())
                        .and_then([&] { return messages.Flush(); })
                        .and_then([&] { return exchange_messages(messages); });
  if (status) {
    stream.Close();
  } else if (status.error().code == ErrorCode::kUnknownService) {
    status.error().message = fmt::format("node {} offers no share", QuoteText(node));
  }
  return status;
}

// Returns an empty path if the cache is inside the local tree, which using it would change.
std::filesystem::path SelectCacheDirectory(const TransferOptions& options) {
  std::error_code error;
  std::filesystem::path tree = options.local_path;
  if (options.operation == Operation::kGet && !IsValidName(GetFileName(options.local_path))) {
    tree /= GetFileName(DescribeSourcePath(options));
  }
  std::filesystem::path ancestor;
  for (const auto& name : std::filesystem::weakly_canonical(options.cache_directory, error)) {
    ancestor /= name;
    if (std::filesystem::equivalent(ancestor, tree, error)) {
      return {};
    }
  }
  return options.cache_directory;
}

class TransferClient {
 public:
  TransferClient(const TransferOptions& options, const Directory& working_directory,
                 const std::string& source_name, Progress& progress)
      : options_(options),
        local_{.base = working_directory,
               .path = options.local_path,
               .source_name = source_name,
               .excludes = ExcludeList(options.exclude_patterns),
               .deletes_extra_entries = options.deletes_extra_entries,
               .origin = fmt::format("get {} {}", options.remote.node, DescribeSourcePath(options)),
               .command_id = GenerateTransferId()},
        progress_(progress),
        cache_(SelectCacheDirectory(options)),
        request_{.operation = options.operation,
                 .share = options.remote.share,
                 .path = options.remote.path,
                 .exclude_patterns = options.exclude_patterns,
                 .has_extensions = true} {}

  Result<Summary> Run() {
    if (options_.operation == Operation::kPut) {
      request_.source_name = local_.source_name;
      request_.transfer_id = local_.command_id;
      request_.deletes_extra_entries = options_.deletes_extra_entries;
      request_.source_path_digest = ComputeSha256(AsBytes(DescribeSourcePath(options_)));
    }
    return RunAttempts().map([this] { return summary_; });
  }

 private:
  Result<> RunAttempts() {
    std::random_device random;
    Duration retry_delay = kInitialRetryDelay;
    uint64_t max_compared_byte_count = 0;
    while (true) {
      const uint64_t previous_byte_count = progress_.transferred_byte_count;
      Result<> status = RunAttempt();
      if (status || has_stalled_ ||
          !IsTransient(status.error().code, has_peer_answered_ || is_daemon_restarting_)) {
        return status;
      }
      // Each attempt compares the same data again, which is progress only beyond the earlier ones.
      const uint64_t compared_byte_count =
          progress_.listed_byte_count + progress_.finished_byte_count;
      if (progress_.transferred_byte_count != previous_byte_count ||
          compared_byte_count > max_compared_byte_count) {
        max_compared_byte_count = std::max(max_compared_byte_count, compared_byte_count);
        progress_time_ = std::chrono::steady_clock::now();
        retry_delay = kInitialRetryDelay;
      }
      RETURN_IF_ERROR(AnnounceRetry(status.error()));
      // Jitter keeps the clients of a restarted office from returning together.
      std::this_thread::sleep_for(Scale(retry_delay, std::uniform_real_distribution(0.5)(random)));
      retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
    }
  }

  // Fails with `error` if the retry timeout has expired.
  Result<> AnnounceRetry(const Error& error) const {
    if (std::chrono::steady_clock::now() - progress_time_ >= options_.retry_timeout) {
      return tl::unexpected(error);
    }
    options_.retry_callback(error);
    return {};
  }

  Result<> RunAttempt() {
    is_retry_ = source_.has_value();
    has_answered_age_query_ = false;
    if (options_.operation == Operation::kPut && !source_) {
      ASSIGN_OR_RETURN(source_, Source::Open(local_.base, local_.path, local_.excludes));
      progress_.SetTotals(source_->GetHeader());
      progress_time_ = std::chrono::steady_clock::now();
      first_attempt_time_ = ReadMonotonicClock();
    }
    // The source's type is unknown, and a tree's path covers that of a file.
    if (options_.operation == Operation::kGet && !has_received_header_ && !is_source_file_) {
      RETURN_IF_ERROR(RenewTicket(/*is_tree=*/true));
    }
    progress_.listed_byte_count = 0;
    progress_.finished_byte_count = 0;
    request_.is_destination_empty = !source_ && IsDestinationEmpty(local_);
    Result<client::Client> client = client::Client::Open(options_.socket_path);
    is_daemon_restarting_ = !client && has_reached_daemon_;
    RETURN_IF_ERROR(client);
    has_reached_daemon_ = true;
    RETURN_IF_ERROR(RestoreTicketFile(*client));
    bool is_locked_at_old_server = false;
    Result<> result = RunRequest(
        *client, options_.remote.node, request_, std::max(options_.retry_timeout, kMinStallTimeout),
        [&](MessageStream& messages) {
          Result<> status = source_ ? RunUpload(*client, messages) : RunDownload(*client, messages);
          has_peer_answered_ |= messages.HasReceivedMessage();
          has_stalled_ = messages.HasStalled();
          is_locked_at_old_server = source_ && !has_answered_age_query_ && !request_.is_resumed &&
                                    !status && IsLockedError(status.error());
          return status;
        });
    // Waiting would end in the same error, after kAccept has cancelled any interrupted upload.
    if (is_locked_at_old_server) {
      if (Result<> status = CheckUnorderedUploadAge(ReadMonotonicClock());
          !status && HasRemoteData(*client)) {
        return status;
      }
    }
    return result;
  }

  // True if a listing shows an entry at or below the upload's destination.
  bool HasRemoteData(client::Client& client) const {
    const bool is_tree = source_->GetHeader().root.type == EntryType::kDirectory;
    const std::string& path = options_.remote.path;
    const auto has_entry = [&](const std::string& listed_path) {
      bool is_entry = false;
      return RunRequest(client, options_.remote.node,
                        {Operation::kList, options_.remote.share, listed_path}, kMinStallTimeout,
                        [&](MessageStream& messages) {
                          return messages.Receive().map([&](const Message& message) {
                            is_entry = message.type == MessageType::kEntry;
                          });
                        })
          .map([&] { return is_entry; });
    };
    // Only a directory has the child ".".
    const bool goes_inside =
        !IsValidName(GetFileName(path)) || (!is_tree && has_entry(JoinPath(path, ".")).has_value());
    return has_entry(goes_inside ? JoinPath(path, local_.source_name) : path).value_or(false);
  }

  // Later transfers to the target of a new or changed symlink have not waited for this one's
  // ticket.
  Result<> CheckDestinationHasNotMoved() {
    ASSIGN_OR_RETURN(const std::string path, ResolveTargetPath(local_, /*is_tree=*/true));
    std::error_code error;
    const std::filesystem::path resolved_path =
        std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
    if (first_resolved_path_.empty()) {
      first_resolved_path_ = resolved_path;
    }
    if (resolved_path.empty() || resolved_path == first_resolved_path_) {
      return {};
    }
    return MakeError(ErrorCode::kIo, "{} was moved while the transfer waited: it was {} and is {}",
                     QuoteText(path), QuoteText(first_resolved_path_.string(), kMaxPathSize),
                     QuoteText(resolved_path.string(), kMaxPathSize));
  }

  // Takes a ticket for the path that the source would become, and returns that path.
  Result<std::string> RenewTicket(bool is_tree) {
    ASSIGN_OR_RETURN(std::string path, ResolveTargetPath(local_, is_tree));
    std::vector<std::filesystem::path> file_paths = {GetSharedTicketPath(options_.socket_path)};
    if (ticket_ && ticket_->HasDeletedFile()) {
      return MakeError(ErrorCode::kIo,
                       "{} was deleted while the transfer waited, so it could overwrite a later "
                       "one; nothing was written; check the destination before repeating it",
                       QuoteText(file_paths.front().string(), kMaxPathSize));
    }
    // This file also orders a user's downloads through different daemons.
    if (const std::filesystem::path directory = SelectCacheDirectory(options_);
        !directory.empty()) {
      std::error_code error;
      std::filesystem::create_directories(directory, error);
      CreateTicketFile(file_paths.emplace_back(directory / "download-order"));
    }
    std::error_code path_error;
    const std::filesystem::path absolute_path = std::filesystem::absolute(path, path_error);
    const std::string alias = ListPathAliases(absolute_path).front();
    unsent_record_ =
        DownloadRecord{NormalizeOverlapPath(alias), first_attempt_time_, GetDevicePath(alias)};
    const PathSet paths = PathSet::FromDestination(absolute_path, local_.excludes);
    has_aliases_ = paths.roots.size() > 1;
    ticket_ =
        DownloadTicket(file_paths, paths, first_attempt_time_, DownloadTicket::Holder::kDownload);
    unsent_record_->has_ticket = ticket_->HasOpenFile();
    RETURN_IF_ERROR(CheckDestinationHasNotMoved());
    return path;
  }

  Result<> RestoreTicketFile(client::Client& client) {
    if (!ticket_ || destination_ || ticket_->HasOpenFile()) {
      return {};
    }
    // A daemon of 0.2.0 has neither the file nor the command.
    static_cast<void>(client.Call(kCreateTicketFileCommand, "{}", kMinStallTimeout));
    return RenewTicket(!is_source_file_).map([](const std::string&) {});
  }

  // The lock is kept between attempts, so that a retry cannot undo a later transfer.
  Result<> OpenDestination(const Entry& root_entry) {
    if (destination_) {
      destination_->BeginRetry();
      return destination_->CheckIdentity();
    }
    ASSIGN_OR_RETURN(const std::string path, RenewTicket(root_entry.type == EntryType::kDirectory));
    if (ticket_->HasPredecessor()) {
      return MakeTicketError(path);
    }
    ASSIGN_OR_RETURN(destination_, Destination::Open(local_, root_entry));
    // A user who reaches the destination through a bind mount may be unable to see its lock.
    if (!has_aliases_) {
      ticket_.reset();
    }
    return CheckDestinationHasNotMoved();
  }

  Result<> CheckOptionsForOldServer() const {
    return options_.deletes_extra_entries ? CheckPatternsForOldPeer(options_.exclude_patterns)
                                          : Result<>();
  }

  // The copy must not get the name of another directory, which ".." after a symlink can suggest.
  Result<> CheckSourceName(const Header& header) const {
    const std::string name =
        header.resolved_path == "." ? options_.remote.share : GetFileName(header.resolved_path);
    if (header.matches_lexical_path || !EndsWithParent(options_.remote.path) ||
        IsValidName(GetFileName(local_.path)) || name == local_.source_name) {
      return {};
    }
    return MakeError(
        ErrorCode::kIo,
        "the source is {} and not {}, because \"..\" follows a symlink; name the destination",
        QuoteText(name), QuoteText(local_.source_name));
  }

  Result<Header> ReceiveHeader(MessageStream& messages) {
    ASSIGN_OR_RETURN(Message message, messages.Receive());
    if (message.type == MessageType::kSourceIsFile) {
      if (!has_received_header_) {
        is_source_file_ = true;
        RETURN_IF_ERROR(RenewTicket(/*is_tree=*/false));
      }
      ASSIGN_OR_RETURN(message, messages.Receive());
    }
    if (message.type != MessageType::kHeader) {
      return MakeProtocolError("unexpected message before the header");
    }
    ASSIGN_OR_RETURN(Header header, Header::Decode(message.payload));
    RETURN_IF_ERROR(CheckSourceName(header));
    RETURN_IF_ERROR(header.has_extensions ? Result<>() : CheckOptionsForOldServer());
    // Later transfers to the rest of the tree have not waited for the ticket of a file.
    if (is_source_file_ && header.root.type == EntryType::kDirectory) {
      return MakeChangedFileError(DescribeSourcePath(options_));
    }
    is_source_file_ = header.root.type != EntryType::kDirectory;
    has_received_header_ = true;
    return header;
  }

  Result<> RunDownload(client::Client& client, MessageStream& messages) {
    ASSIGN_OR_RETURN(const Header header, ReceiveHeader(messages));
    // OpenDestination() marks a new tree as incomplete, which a refused download must not do.
    if (unsent_record_ && !destination_ && !is_source_file_ && request_.is_destination_empty) {
      const DownloadRecord probe{unsent_record_->path, DownloadRecord::kProbeTime};
      RETURN_IF_ERROR(probe.SendToDaemon(client, kMinStallTimeout));
    }
    RETURN_IF_ERROR(OpenDestination(header.root));
    if (unsent_record_) {
      RETURN_IF_ERROR(unsent_record_->SendToDaemon(client, kMinStallTimeout));
      unsent_record_.reset();
    }
    request_.is_resumed = true;
    request_.path = header.resolved_path;
    request_.version = header.version;
    progress_.SetTotals(header);
    ASSIGN_OR_RETURN(summary_, ReceiveSource(messages, header, *destination_,
                                             request_.is_destination_empty, cache_, progress_));
    // The server only logs the result, so it gets no local path and need not receive it.
    static_cast<void>(AcknowledgeTransfer(messages, {.failures = {summary_.failures.total_count}}));
    return {};
  }

  // True if the server shows within kMaxUnorderedAge that it has read the request just sent on
  // `messages`. One of 0.2.0 then locks a tree and walks it silently, for any time, so any answer
  // to a later `ls` counts too.
  bool WaitForServerResponse(client::Client& client, MessageStream& messages) const {
    const Instant deadline = ReadMonotonicClock() + kMaxUnorderedAge;
    const auto is_pending = [&] {
      return ReadMonotonicClock() <= deadline && !messages.PollInput(kProbePollInterval);
    };
    bool has_response = messages.PollInput(kProbeDelay);
    if (!has_response) {
      static_cast<void>(RunRequest(client, options_.remote.node,
                                   {Operation::kList, request_.share, request_.path},
                                   kMaxUnorderedAge, [&](MessageStream& probe) {
                                     while (!has_response && is_pending()) {
                                       static_cast<void>(probe.Receive(0s));
                                       has_response = probe.HasReceivedMessage();
                                     }
                                     return Result<>();
                                   }));
    }
    while (!has_response && is_pending()) {
    }
    return ReadMonotonicClock() <= deadline;
  }

  // For a server of 0.2.0, which may have run a later upload before this one got its lock at
  // `lock_time`.
  Result<> CheckUnorderedUploadAge(Instant lock_time) const {
    const Duration age = lock_time - first_attempt_time_;
    if (age <= (is_retry_ ? kMaxUnorderedRetryAge : kMaxUnorderedAge)) {
      return {};
    }
    return MakeError(ErrorCode::kIo,
                     "the upload was delayed by {} ms and could overwrite a later one, because "
                     "node {} runs release 0.2.0; nothing was written; check the destination "
                     "before repeating it, or upgrade that node",
                     age / 1ms, QuoteText(options_.remote.node));
  }

  // No data precedes kAccept, so an attempt that did not receive it cannot have taken effect.
  Result<> RunUpload(client::Client& client, MessageStream& messages) {
    RETURN_IF_ERROR(messages.Send(MessageType::kHeader, source_->GetHeader().Encode()));
    RETURN_IF_ERROR(messages.Flush());
    const Instant request_time = ReadMonotonicClock();
    const bool is_tree_locked_promptly = source_->GetHeader().root.type == EntryType::kDirectory &&
                                         !request_.is_resumed &&
                                         WaitForServerResponse(client, messages);
    ASSIGN_OR_RETURN(Message reply, messages.Receive());
    while (reply.type == MessageType::kWaiting || reply.type == MessageType::kAgeQuery) {
      if (reply.type == MessageType::kAgeQuery) {
        has_answered_age_query_ = true;
        RETURN_IF_ERROR(messages.Send(
            MessageType::kAge,
            UploadAge{ReadMonotonicClock() - first_attempt_time_, is_retry_}.Encode()));
      } else {
        request_.has_waited = true;
        RETURN_IF_ERROR(
            AnnounceRetry({ErrorCode::kOverloaded, MaskUnprintable(AsText(reply.payload))}));
      }
      ASSIGN_OR_RETURN(reply, messages.Receive());
    }
    if (reply.type == MessageType::kAccept && !reply.payload.empty()) {
      const bool is_destination_empty = reply.payload[0] != 0;
      if (!has_answered_age_query_ && !request_.is_resumed && !is_destination_empty) {
        // The error makes the server delete the upload's staging directory.
        RETURN_IF_ERROR(
            CheckUnorderedUploadAge(is_tree_locked_promptly ? request_time : ReadMonotonicClock())
                .and_then([this] { return CheckOptionsForOldServer(); })
                .or_else([&](const Error& error) { messages.CloseWithError(error); }));
      }
      if (std::exchange(request_.is_resumed, true)) {
        RETURN_IF_ERROR(source_->VisitEntries([](const TreeEntry&) { return Result<>(); }));
      }
      RETURN_IF_ERROR(SendSource(
          messages, *source_,
          {.is_destination_empty = is_destination_empty, .has_extensions = has_answered_age_query_},
          cache_, progress_));
      ASSIGN_OR_RETURN(reply, messages.Receive());
    }
    if (reply.type != MessageType::kDone) {
      return MakeProtocolError("unexpected message from the receiver");
    }
    ASSIGN_OR_RETURN(summary_, Summary::Decode(reply.payload));
    client::Stream& stream = messages.GetStream();
    return stream.WaitCommitted(stream.GetWriteOffset(), kMinStallTimeout);
  }

  const TransferOptions& options_;
  // The local path, which for an upload is the source.
  const DestinationOptions local_;
  Progress& progress_;
  TransferCache cache_;
  // The request of the next attempt.
  Request request_;
  // Present for an upload.
  std::optional<Source> source_;
  bool has_received_header_ = false;
  // A header or a refusal has said so.
  bool is_source_file_ = false;
  // The path of a downloaded tree at the first attempt, without symlinks.
  std::filesystem::path first_resolved_path_;
  // Present until a download has locked its destination, or to its end if `has_aliases_`.
  std::optional<DownloadTicket> ticket_;
  bool has_aliases_ = false;
  // Present until the local daemon has confirmed it.
  std::optional<DownloadRecord> unsent_record_;
  // Present for a download, once it has received a header.
  std::unique_ptr<Destination> destination_;
  Summary summary_;
  std::chrono::steady_clock::time_point progress_time_ = std::chrono::steady_clock::now();
  Instant first_attempt_time_ = ReadMonotonicClock();
  // Of an upload.
  bool is_retry_ = false;
  // In this attempt. A server of 0.2.0 does not ask.
  bool has_answered_age_query_ = false;
  bool has_peer_answered_ = false;
  // These two describe the local daemon.
  bool has_reached_daemon_ = false;
  bool is_daemon_restarting_ = false;
  bool has_stalled_ = false;
};

}  // namespace

Result<RemotePath> RemotePath::Parse(std::string_view text) {
  const size_t colon = text.find(':');
  if (colon == std::string_view::npos || text.size() > kMaxPathSize) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not NODE:SHARE/PATH of at most {} bytes",
                     QuoteText(text), kMaxPathSize);
  }
  const size_t separator = std::min(text.find('/', colon), text.size());
  const Result<std::string> node = ParseNodeName(text.substr(0, colon));
  const Result<std::string> share = NormalizeName(text.substr(colon + 1, separator - colon - 1));
  if (!node || !share) {
    return MakeError(ErrorCode::kInvalidArgument, "NODE and SHARE must be DNS labels in {}",
                     QuoteText(text));
  }
  // A retry must reach the node that holds the transfer's version, or the outcome of its put.
  if (*node == kAnycastName) {
    return MakeError(ErrorCode::kInvalidArgument, "a transfer needs the name of one node, not {}",
                     QuoteText(kAnycastName));
  }
  const size_t path_start = std::min(text.find_first_not_of('/', separator), text.size());
  return RemotePath{*node, *share, std::string(text.substr(path_start))};
}

Result<Summary> RunTransfer(const TransferOptions& options, Progress& progress) {
  if (options.local_path.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "the local path is empty");
  }
  RETURN_IF_ERROR(CheckExcludePatterns(options.exclude_patterns));
  for (const std::string& pattern : options.exclude_patterns) {
    if (pattern.starts_with("+ ")) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "--exclude does not support the include rule {}; the prefix \"- \" makes it literal",
          QuoteText(pattern));
    }
  }
  const std::string source_name = GetFileName(DescribeSourcePath(options));
  if (!IsValidName(source_name)) {
    return MakeError(ErrorCode::kDenied, "the source path leaves the share or has no name");
  }
  // Under `sudo -u`, the working directory may be inaccessible.
  return Directory::OpenRoot(options.local_path.starts_with('/') ? "/" : ".", "",
                             Confinement::kNone)
      .and_then([&](const Directory& directory) {
        return TransferClient(options, directory, source_name, progress).Run();
      });
}

Result<std::vector<Entry>> ListRemotePath(const std::filesystem::path& socket_path,
                                          const RemotePath& remote) {
  std::vector<Entry> entries;
  const auto receive_entries = [&](MessageStream& messages) -> Result<> {
    for (size_t listing_size = 0; listing_size <= kMaxListingSize;) {
      ASSIGN_OR_RETURN(const Message message, messages.Receive());
      if (message.type != MessageType::kEntry) {
        return message.type == MessageType::kEnd
                   ? Result<>()
                   : MakeProtocolError("unexpected message in a listing");
      }
      ASSIGN_OR_RETURN(entries.emplace_back(), Entry::Decode(message.payload));
      listing_size += sizeof(Entry) + message.payload.size();
    }
    return MakeError(ErrorCode::kIo, "the listing exceeds max_size={}", kMaxListingSize);
  };
  ASSIGN_OR_RETURN(client::Client client, client::Client::Open(socket_path));
  RETURN_IF_ERROR(RunRequest(client, remote.node, {Operation::kList, remote.share, remote.path},
                             kMinStallTimeout, receive_entries));
  std::ranges::sort(entries, {}, &Entry::name);
  return entries;
}

}  // namespace vantage::transfer
