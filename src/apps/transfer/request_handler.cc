#include "transfer/request_handler.h"

#include <fcntl.h>

#include <algorithm>

#include "base/text.h"
#include "client/local_protocol.h"
#include "io/system.h"
#include "transfer/activity.h"
#include "transfer/commit.h"
#include "transfer/receiver.h"
#include "transfer/result_macros.h"
#include "transfer/sender.h"
#include "transfer/share_root.h"

namespace vantage::transfer {
namespace {

constexpr Duration kMinLockRetryDelay = 10ms;
constexpr Duration kMaxLockRetryDelay = 1s;
// A slower query of an upload's age is imprecise, and is repeated.
constexpr Duration kMaxAgeQueryDuration = 1s;
constexpr int kMaxAgeQueryCount = 3;
// Exceeds the setup of a first stream to a distant peer.
constexpr Duration kMaxPromptAge = 3s;
// A lookup, a handshake, the query of the age, and one retransmission.
constexpr int kArrivalRoundTripCount = 4;
// A waiting upload whose command does not answer, as after Ctrl-Z, then counts as disconnected.
constexpr Duration kWaitingClientTimeout = 10s;

Result<Directory> OpenShare(const Request& request, const ServerContext& context) {
  const Config& config = context.config;
  return OpenShareRoot(*std::ranges::find(config.shares, request.share, &ShareConfig::name), config,
                       context.path_inspector);
}

// If a symlink changes before this call, a later attempt finds another version and fails.
std::string ResolveSymlinks(const std::filesystem::path& share_path, const std::string& path) {
  std::error_code error;
  const std::string resolved_path = std::filesystem::relative(share_path / path, share_path, error);
  return error || resolved_path.size() > kMaxPathSize ? path : resolved_path;
}

Result<Summary> HandleGet(MessageStream& messages, const AuthorizedRequest& authorized,
                          const Directory& share, TransferCache& cache, Progress& progress) {
  const Request& request = authorized.request;
  // The client may delete every entry that is not listed and that its own rules do not exclude.
  ExcludeList excludes = request.has_extensions
                             ? ExcludeList(request.exclude_patterns)
                             : ExcludeList::FromOldPeer(request.exclude_patterns);
  ASSIGN_OR_RETURN(const Source source, Source::Open(share, request.path, std::move(excludes)));
  Header header = source.GetHeader();
  if (request.is_resumed && header.version != request.version) {
    return MakeChangedFileError(source.GetDisplayPath());
  }
  header.resolved_path = ResolveSymlinks(authorized.share_path, request.path);
  header.has_extensions = true;
  std::error_code error;
  const std::filesystem::path path = authorized.share_path / request.path;
  header.matches_lexical_path = std::filesystem::equivalent(path, path.lexically_normal(), error);
  progress.SetTotals(header);
  RETURN_IF_ERROR(messages.Send(MessageType::kHeader, header.Encode()));
  RETURN_IF_ERROR(SendSource(messages, source,
                             {.is_destination_empty = request.is_destination_empty,
                              .has_extensions = request.has_extensions},
                             cache, progress));
  return messages.ReceivePayload(MessageType::kDone).and_then(Summary::Decode);
}

Sha256Digest ComputeUploadKey(const client::Stream& stream, const Request& request) {
  return ComputeSha256(
      {AsBytes("receipt "), AsBytes(request.transfer_id), AsBytes(stream.GetPeer().name)});
}

// One attempt of `put`.
class PutHandler {
 public:
  PutHandler(MessageStream& messages, const AuthorizedRequest& authorized,
             const ServerContext& context, const Header& header)
      : messages_(messages),
        request_(authorized.request),
        context_(context),
        header_(header),
        upload_key_(ComputeUploadKey(messages.GetStream(), request_)),
        options_{
            .base = share_,
            .path = request_.path,
            .source_name = request_.source_name,
            .excludes = ExcludeList(request_.exclude_patterns),
            .deletes_extra_entries = request_.deletes_extra_entries,
            .upload_id = request_.transfer_id,
            .may_disclose_content = authorized.may_read,
            .base_path = authorized.share_path,
            .origin = fmt::format("put {} {} {}", messages.GetStream().GetPeer().name,
                                  EncodeHex(request_.source_path_digest), request_.source_name),
            .command_id = EncodeHex(upload_key_),
            .commit_callback = [this](const Summary& summary) { StoreCommitRecord(summary); }} {}

  Result<Summary> Run(Progress& progress) {
    progress.SetTotals(header_);
    RETURN_IF_ERROR(!request_.has_extensions && request_.deletes_extra_entries
                        ? CheckPatternsForOldPeer(request_.exclude_patterns)
                        : Result<>());
    // The first access to the share may stall, or end this attempt.
    const std::optional<UploadStart> arrival =
        RecordArrival(messages_.GetStream(), request_, context_.upload_queue);
    ASSIGN_OR_RETURN(const PathSet paths, LocateDestination());
    ASSIGN_OR_RETURN(const UploadStart start, arrival ? *arrival : MeasureStart());
    UploadQueue::Attempt attempt(context_.upload_queue, upload_key_, paths, start,
                                 request_.is_resumed || request_.has_waited);
    Result<Summary> summary = WaitForDestination(attempt, progress).and_then([&] {
      return receipt_ ? Summary::Decode(*receipt_) : ReceiveUpload(progress);
    });
    if (!summary) {
      InvalidateCommitRecord(summary.error());
    }
    destination_.reset();
    // The client does not retry after these errors.
    if (summary || summary.error().code == ErrorCode::kIo ||
        summary.error().code == ErrorCode::kDenied) {
      attempt.FinishUpload();
    } else if (!HasClientExited(summary.error())) {
      attempt.ReservePosition();
    }
    return summary;
  }

 private:
  // A stopping daemon resets the stream of a command that will retry. One of 0.2.0 does not say so.
  bool HasClientExited(const Error& error) const {
    return error.code == ErrorCode::kReset && request_.has_extensions &&
           error.message.find(local_protocol::kDaemonStopReason) == std::string::npos;
  }

  // Opens the share, and returns the destination's paths.
  Result<PathSet> LocateDestination() {
    ASSIGN_OR_RETURN(share_, OpenShare(request_, context_));
    const bool is_tree = header_.root.type == EntryType::kDirectory;
    ASSIGN_OR_RETURN(const std::string target_path, ResolveTargetPath(options_, is_tree));
    // A path that leaves the share must not get a position in the queue.
    if (const auto directory =
            share_.FindDirectory(is_tree ? target_path : GetParentPath(target_path));
        !directory && directory.error().code == ErrorCode::kDenied) {
      return tl::unexpected(directory.error());
    }
    return PathSet::FromDestination(JoinPath(options_.base_path, target_path), options_.excludes);
  }

  Result<UploadAge> QueryAge(client::Timeout timeout = client::kNoTimeout) {
    if (!request_.has_extensions) {
      return UploadAge{};
    }
    RETURN_IF_ERROR(messages_.Send(MessageType::kAgeQuery));
    return messages_.ReceivePayload(MessageType::kAge, timeout).and_then(UploadAge::Decode);
  }

  // The client reads its clock between the query and the answer, which bounds the start time
  // however long the request was delayed. A delayed upload gets the lower bound, so that it never
  // counts as later than it is.
  Result<UploadStart> MeasureStart() {
    for (int query_count = 1;; ++query_count) {
      const Instant query_time = ReadMonotonicClock();
      ASSIGN_OR_RETURN(const UploadAge age, QueryAge());
      const Instant answer_time = ReadMonotonicClock();
      if (answer_time - query_time <= kMaxAgeQueryDuration || query_count == kMaxAgeQueryCount) {
        if (age.is_retry || age.elapsed_time > kMaxPromptAge) {
          return UploadStart{query_time - age.elapsed_time};
        }
        return UploadStart{
            answer_time - age.elapsed_time,
            std::min(kMaxPromptAge, UploadStart::kMinConcurrencyInterval +
                                        (kArrivalRoundTripCount * (answer_time - query_time)))};
      }
    }
  }

  Result<> WaitForDestination(UploadQueue::Attempt& attempt, Progress& progress) {
    for (Duration delay = kMinLockRetryDelay;; delay = std::min(2 * delay, kMaxLockRetryDelay)) {
      Result<> status = TryOpenDestination(attempt);
      if (!IsOverloaded(status)) {
        return status;
      }
      destination_.reset();
      share_ = Directory();
      attempt.SavePosition();
      progress.is_waiting_for_turn = true;
      RETURN_IF_ERROR(messages_.Send(MessageType::kWaiting, AsBytes(status.error().message)));
      RETURN_IF_ERROR(messages_.Flush());
      attempt.WaitForTurn(delay);
      RETURN_IF_ERROR(messages_.CheckStream());
      // An upload whose home has died meanwhile must not create or mark its destination.
      RETURN_IF_ERROR(QueryAge(kWaitingClientTimeout));
      progress.is_waiting_for_turn = false;
    }
  }

  // Sets `destination_` or `receipt_`, or fails with kOverloaded if the upload must wait.
  Result<> TryOpenDestination(UploadQueue::Attempt& attempt) {
    ASSIGN_OR_RETURN(const PathSet paths, LocateDestination());
    if (!attempt.HasTurn(paths)) {
      return MakeLockedError(share_.GetDisplayPath(request_.path));
    }
    receipt_ = context_.cache.FindValue(upload_key_);
    RETURN_IF_ERROR(!receipt_ && request_.is_resumed ? RecoverReceipt() : Result<>());
    if (receipt_) {
      return {};
    }
    options_.is_resumed_upload = request_.is_resumed || attempt.IsSuperseded();
    if (!options_.is_resumed_upload && attempt.HasEarlierDownload()) {
      return MakeTicketError(share_.GetDisplayPath(request_.path));
    }
    // Destination::Open() marks a new tree as incomplete, which a refused upload must not do.
    if (!options_.is_resumed_upload) {
      RETURN_IF_ERROR(context_.upload_queue.EnsureHistoryIsWritable());
    }
    ASSIGN_OR_RETURN(destination_, Destination::Open(options_, header_.root));
    // A later upload that had its turn before this one reconnected may have run meanwhile.
    if (!options_.is_resumed_upload && attempt.IsSuperseded()) {
      RETURN_IF_ERROR(destination_->GetStaging().DiscardContent());
      return MakeLockedError(share_.GetDisplayPath(request_.path));
    }
    // A download may have been unable to revoke the ownership.
    if (options_.is_resumed_upload &&
        attempt.MayHaveMissedDownload(destination_->MayMissRevocation())) {
      RETURN_IF_ERROR(RevokeStagingOwner(destination_->GetStaging().GetDirectory(), ""));
      return destination_->CheckWriteAccess();
    }
    if (options_.is_resumed_upload && destination_->CheckWriteAccess()) {
      attempt.VerifyWaitingUploads();
    }
    return attempt.SupersedeEarlierUploads();
  }

  Summary RedactSummary(Summary summary) const {
    if (!options_.may_disclose_content) {
      summary.extra_paths.items.clear();
      summary.unfinished_paths.items.clear();
    }
    return summary;
  }

  // The inode keeps the record from applying to another directory at the same path.
  Result<Sha256Digest> ComputeCommitKey(const Directory& root) const {
    ASSIGN_OR_RETURN(const struct stat status, root.InspectChild("."));
    return ComputeSha256({AsBytes(fmt::format("commit {} ", status.st_ino)), upload_key_});
  }

  void StoreCommitRecord(const Summary& summary) {
    if (const Result<Sha256Digest> key = ComputeCommitKey(destination_->GetDirectory())) {
      commit_key_ = *key;
      context_.commit_records.StoreValue(*key, RedactSummary(summary).Encode());
    }
  }

  // The kernel reports a write error once, so a retry's sync would succeed without writing.
  void InvalidateCommitRecord(const Error& error) const {
    if (commit_key_ && error.code == ErrorCode::kIo) {
      context_.commit_records.StoreValue(*commit_key_, {});
    }
  }

  // Sets `receipt_` if an earlier attempt ended in the last steps of a tree's commit.
  Result<> RecoverReceipt() {
    if (header_.root.type != EntryType::kDirectory) {
      return {};
    }
    ASSIGN_OR_RETURN(const std::string path, ResolveTargetPath(options_, /*is_tree=*/true));
    ASSIGN_OR_RETURN(const std::optional<Directory> root, share_.FindDirectory(path));
    if (!root) {
      return {};
    }
    ASSIGN_OR_RETURN(const Sha256Digest key, ComputeCommitKey(*root));
    const std::optional<Bytes> record = context_.commit_records.FindValue(key);
    if (!record || record->empty()) {
      return {};
    }
    commit_key_ = key;
    ASSIGN_OR_RETURN(const bool is_finished, FinishInterruptedCommit(*root, header_.root));
    if (is_finished) {
      receipt_ = record;
      context_.cache.StoreValue(upload_key_, *record);
    }
    return {};
  }

  Result<Summary> ReceiveUpload(Progress& progress) {
    const bool is_empty = destination_->WasEmpty();
    RETURN_IF_ERROR(
        messages_.Send(MessageType::kAccept, std::array{static_cast<uint8_t>(is_empty)}));
    const auto release_ownership = [this](const Error& error) {
      if (error.code == ErrorCode::kIo) {
        static_cast<void>(RevokeStagingOwner(destination_->GetStaging().GetDirectory(), ""));
      }
    };
    ASSIGN_OR_RETURN(Summary summary, ReceiveSource(messages_, header_, *destination_, is_empty,
                                                    context_.cache, progress)
                                          .or_else(release_ownership));
    summary = RedactSummary(std::move(summary));
    context_.cache.StoreValue(upload_key_, summary.Encode());
    return summary;
  }

  MessageStream& messages_;
  const Request& request_;
  const ServerContext& context_;
  const Header& header_;
  // Identifies the upload in the queue, and its receipt in the cache.
  const Sha256Digest upload_key_;
  Directory share_;
  DestinationOptions options_;
  std::unique_ptr<Destination> destination_;
  // Repeats a lost kDone. Without it, Destination::Open() refuses a finished upload.
  std::optional<Bytes> receipt_;
  // Of the commit record that this attempt has stored or found.
  std::optional<Sha256Digest> commit_key_;
};

}  // namespace

std::optional<UploadStart> RecordArrival(const client::Stream& stream, const Request& request,
                                         UploadQueue& upload_queue) {
  if (request.operation == Operation::kPut && !request.has_extensions) {
    return upload_queue.RecordArrival(ComputeUploadKey(stream, request));
  }
  return std::nullopt;
}

void ReportSourceType(MessageStream& messages, const Request& request,
                      const ServerContext& context) {
  if (request.operation != Operation::kGet || !request.has_extensions || request.is_resumed) {
    return;
  }
  const Result<struct stat> status =
      OpenShare(request, context)
          .and_then([&](const Directory& share) { return share.OpenFile(request.path, O_RDONLY); })
          .and_then([&](const Descriptor& file) { return InspectFile(file.Get(), request.path); });
  if (status && S_ISREG(status->st_mode)) {
    static_cast<void>(messages.Send(MessageType::kSourceIsFile));
  }
}

Result<Summary> HandleRequest(MessageStream& messages, const AuthorizedRequest& authorized,
                              const ServerContext& context, Progress& progress) {
  const Request& request = authorized.request;
  const ActivityObserver observer([&] { messages.ReportWork(); });
  if (request.operation == Operation::kPut) {
    ASSIGN_OR_RETURN(const Header header,
                     messages.ReceivePayload(MessageType::kHeader).and_then(Header::Decode));
    ASSIGN_OR_RETURN(Summary summary,
                     PutHandler(messages, authorized, context, header).Run(progress));
    RETURN_IF_ERROR(AcknowledgeTransfer(messages, summary));
    return summary;
  }
  ASSIGN_OR_RETURN(const Directory share, OpenShare(request, context));
  if (request.operation == Operation::kList) {
    return SendListing(messages, share, request.path).map([] { return Summary{}; });
  }
  return HandleGet(messages, authorized, share, context.cache, progress);
}

}  // namespace vantage::transfer
