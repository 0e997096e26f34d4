#include "transfer/request_handler.h"

#include <algorithm>

#include "base/text.h"
#include "file_system/activity.h"
#include "transfer/file_operations.h"
#include "transfer/mount_record.h"
#include "transfer/receiver.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr Duration kWaitingReportInterval = 1s;
constexpr int kMaxOpenAttemptCount = 3;

Result<> CheckNoReservedName(std::string_view path, std::string_view display_path) {
  if (std::ranges::any_of(SplitPath(path), IsReservedName)) {
    return MakeError(ErrorCode::kDenied, "path {} names partial data", QuoteText(display_path));
  }
  return {};
}

// Fails if `path`, which has no symlink, or with `is_tree` an entry below it that `request` does
// not exclude, belongs to a file system that is not mounted.
Result<> CheckIsMounted(const OpenShare& share, const Request& request, std::string_view path,
                        bool is_tree) {
  for (const std::string& mount_point : share.layout.unmounted_paths) {
    if (is_tree ? OverlapsTree(mount_point, path, ExcludeList(request.exclude_patterns))
                : GetRelativePath(path, mount_point).has_value()) {
      return MakeError(ErrorCode::kIo, "the file system at {} is not mounted",
                       QuoteText(share.root->GetDisplayPath(mount_point)));
    }
  }
  return {};
}

// Fails unless `handle`, which was opened at `path`, is on the disk that `share` has found there.
// The repeated request tells whether that disk is still missing.
Result<> CheckHandleStorage(const OpenShare& share, const FileHandle& handle, std::string_view path,
                            const MountLister& list_mounts = CreateMountLister()) {
  const MountGuard& guard = share.layout.inner_mounts;
  ASSIGN_OR_RETURN(const FileStatus status, handle.GetStatus());
  // A deleted file has no path, and keeps its content.
  ASSIGN_OR_RETURN(
      const bool is_mounted,
      status.type == FileType::kFile && status.link_count == 0
          ? true
          : guard.IsOnKnownStorage(JoinPath(guard.GetPath(), path), handle, list_mounts));
  return is_mounted
             ? Result<>()
             : MakeError(ErrorCode::kOverloaded, "the file system of {} is no longer mounted",
                         QuoteText(share.root->GetDisplayPath(path)));
}

// Fails if the tree at `path`, which has no symlink, overlaps a mirror that is not filled.
Result<> CheckMirrorsAreFilled(const OpenShare& share, const Request& request,
                               std::string_view path) {
  for (const OfferedMirror& mirror : share.layout.mirrors) {
    if (OverlapsTree(mirror.path, path, ExcludeList(request.exclude_patterns))) {
      RETURN_IF_ERROR(mirror.check_is_filled());
    }
  }
  return {};
}

// Fails if an upload to `path`, which has no symlink, could change a mirror's copy or a directory
// that leads to it. The mirror would undo that. One that contains the share, or that a policy has
// put into a writable share, does not run.
Result<> CheckAvoidsMirrors(const OpenShare& share, const Request& request, std::string_view path) {
  const ExcludeList excludes(request.is_tree ? request.exclude_patterns
                                             : std::vector<std::string>());
  for (const OfferedMirror& mirror : share.layout.mirrors) {
    // A pattern for directories would let a file of the mirror's name pass.
    const std::optional<std::string> inner_path = GetRelativePath(mirror.path, path);
    const bool admits_file = inner_path &&
                             !excludes.IsExcluded(*inner_path, /*is_directory=*/false) &&
                             !excludes.IsBelowExcludedPath(GetParentPath(*inner_path));
    if (!mirror.path.empty() && mirror.config.confinement_directory.empty() &&
        (admits_file || OverlapsTree(mirror.path, path, excludes))) {
      return MakeError(ErrorCode::kDenied,
                       "{} is the copy of a mirror, which would undo this upload; name another "
                       "destination, or exclude that path by a pattern without a final slash",
                       QuoteText(share.root->GetDisplayPath(mirror.path)));
    }
  }
  return {};
}

// Fails unless `target_path` and the directories of its commit are in the share as that is now.
Result<> CheckUploadLocation(const OpenShare& share, const Request& request,
                             const std::string& target_path,
                             const DirectoryLister& list_directories) {
  ASSIGN_OR_RETURN(const OpenShare current, share.Reopen());
  ASSIGN_OR_RETURN(const FileStatus status, share.root->GetStatus());
  ASSIGN_OR_RETURN(const FileStatus current_status, current.root->GetStatus());
  if (!status.IsSameInode(current_status)) {
    return MakeError(ErrorCode::kConflict,
                     "the directory of share {} was replaced during the transfer",
                     QuoteText(request.share));
  }
  // The root of a detached mount shows none of the disks below it.
  if (status.mount_id != current_status.mount_id) {
    return MakeError(ErrorCode::kConflict, "share {} was mounted again during the transfer",
                     QuoteText(request.share));
  }
  ASSIGN_OR_RETURN(const std::string path, ResolveSharePath(*current.root, target_path));
  RETURN_IF_ERROR(CheckAvoidsMirrors(current, request, path));
  RETURN_IF_ERROR(CheckIsMounted(current, request, path, request.is_tree));
  ASSIGN_OR_RETURN(
      const std::string home_path,
      request.is_tree ? path : ResolveSharePath(*current.root, GetParentPath(target_path)));
  const MountLister list_mounts = CreateMountLister();
  return list_directories([&](const Directory& directory, const std::string& inner_path) {
    return CheckHandleStorage(current, directory, JoinPath(home_path, inner_path), list_mounts);
  });
}

// The commits on a disk that is not mounted are neither expired nor unknown.
Result<> CheckHistoryIsMounted(const OpenShare& share, const Request& request) {
  return CheckIsMounted(
      share, request,
      ResolveSharePath(*share.root, request.path).value_or(NormalizePath(request.path)),
      /*is_tree=*/true);
}

// Returns the source at `path`, and that path without symlinks.
Result<std::pair<Source, std::string>> OpenInShare(const OpenShare& share,
                                                   const std::string& path) {
  for (int attempt_count = 1;; ++attempt_count) {
    ASSIGN_OR_RETURN(Source source, Source::Open(share.file_system, share.root, path));
    Result<std::string> resolved_path =
        source.GetRoot().ResolvePath().and_then([&](const std::string& absolute_path) {
          return GetSharePath(*share.root, absolute_path, path);
        });
    // A commit may have displaced the entry between the two calls.
    if (resolved_path || attempt_count == kMaxOpenAttemptCount) {
      RETURN_IF_ERROR(resolved_path);
      return std::pair(std::move(source), std::move(*resolved_path));
    }
  }
}

// Sets the fields of `accept` that describe the source.
Result<Source> OpenSource(const Request& request, const OpenShare& share, Accept& accept) {
  accept.resolved_path = request.path;
  if (!request.transaction_id.empty()) {
    const Result<RetainedEntry> retained = OpenRetainedEntry(
        share.file_system, *share.root, request.path, share.retention, request.transaction_id);
    RETURN_IF_ERROR(retained ? Result<>() : CheckHistoryIsMounted(share, request));
    RETURN_IF_ERROR(retained);
    return Source::Open(share.file_system, retained->root, retained->path);
  }
  ASSIGN_OR_RETURN(auto opened, OpenInShare(share, request.path));
  const std::string& resolved_path = opened.second;
  RETURN_IF_ERROR(CheckIsMounted(share, request, resolved_path, opened.first.IsTree()));
  RETURN_IF_ERROR(CheckHandleStorage(share, opened.first.GetRoot(), resolved_path));
  const MountGuard& guard = share.layout.inner_mounts;
  opened.first.SetMounts({guard, JoinPath(guard.GetPath(), resolved_path), ErrorCode::kOverloaded});
  RETURN_IF_ERROR(opened.first.IsTree() ? CheckMirrorsAreFilled(share, request, resolved_path)
                                        : Result<>());
  if (resolved_path.size() <= kMaxPathSize) {
    accept.resolved_path = resolved_path.empty() ? "." : resolved_path;
  }
  if (const std::string lexical_path = NormalizePath(request.path); lexical_path != request.path) {
    const auto other = OpenInShare(share, lexical_path);
    accept.matches_lexical_path = other && other->second == resolved_path;
  }
  return std::move(opened.first);
}

// As OpenSource(), but the source's location is the whole request. A reader whose source has lost
// that repeats the request, and so gets the present source or the reason why there is none.
Result<Source> OpenCheckedSource(const Request& request, const OpenShare& share, Accept& accept) {
  RETURN_IF_ERROR(CheckNoReservedName(request.path, request.path));
  ASSIGN_OR_RETURN(Source source, OpenSource(request, share, accept));
  source.SetLocationCheck([request, share](const Source& opened) -> Result<> {
    Accept unused;
    const Result<> status = opened.CheckIsSame(share.Reopen().and_then(
        [&](const OpenShare& current) { return OpenSource(request, current, unused); }));
    return status ? status : MakeError(ErrorCode::kOverloaded, "{}", status.error().message);
  });
  return source;
}

Result<Summary> ReceiveUpload(MessageStream& messages, const Request& request, Receiver& receiver) {
  Transaction& transaction = receiver.GetTransaction();
  if (const std::optional<Summary>& result = transaction.GetResult()) {
    return *result;
  }
  transaction.ReportCommandAge(std::chrono::microseconds(request.command_age_us));
  std::chrono::steady_clock::time_point report_time;
  RETURN_IF_ERROR(receiver.Register(request.source_mode, [&](const std::string& reason) {
    if (const auto now = std::chrono::steady_clock::now(); now >= report_time) {
      report_time = now + kWaitingReportInterval;
      return messages.Send(MessageType::kWaiting, AsBytes(reason)).and_then([&] {
        return messages.Flush();
      });
    }
    return messages.CheckStream();
  }));
  RETURN_IF_ERROR(messages.Send(
      MessageType::kAccept, Accept{.transaction_id = request.is_dry_run ? "" : transaction.GetId(),
                                   .is_recovering = transaction.IsRecovering()}
                                .Encode()));
  ASSIGN_OR_RETURN(const Header header, receiver.ReceiveHeader(messages));
  // Each age is too low by its message's delay, so the transaction uses the earlier start.
  transaction.ReportCommandAge(std::chrono::microseconds(header.command_age_us));
  return receiver.Receive(messages, header);
}

Result<Summary> RunUpload(MessageStream& messages, const AuthorizedRequest& authorized,
                          const OpenShare& share, Progress& progress) {
  const Request& request = authorized.request;
  const std::string& member = messages.GetStream().GetPeer().name;
  Receiver receiver(
      {.transaction =
           {
               .file_system = share.file_system,
               .base = share.root,
               .path = request.path,
               .source_name = request.source_name,
               .is_tree = request.is_tree,
               .excludes = ExcludeList(request.exclude_patterns),
               .deletes_extra_entries = request.deletes_extra_entries,
               .precondition = request.precondition,
               .expected_version = request.expected_version,
               .retention = share.retention,
               .member = member,
               .deletion_guard =
                   request.allows_empty_source ? DeletionGuard::kNone : DeletionGuard::kEmptySource,
               .check_location =
                   std::bind_front(CheckUploadLocation, std::cref(share), std::cref(request)),
               .registry = share.upload_registry,
           },
       .cache = share.cache,
       .progress = progress,
       .may_disclose_content = authorized.may_read,
       .is_dry_run = request.is_dry_run,
       .source_has_modes = request.source_has_modes});
  RETURN_IF_ERROR(receiver.OpenTransaction(request.is_dry_run ? "" : request.transaction_id));
  // No transfer creates a symlink to a reserved name, so a member cannot change this outcome.
  if (!receiver.GetTransaction().GetResult()) {
    ASSIGN_OR_RETURN(const std::string path,
                     ResolveSharePath(*share.root, receiver.GetTransaction().GetTargetPath()));
    RETURN_IF_ERROR(CheckAvoidsMirrors(share, request, path));
    RETURN_IF_ERROR(CheckIsMounted(share, request, path, request.is_tree));
  }
  return ReceiveUpload(messages, request, receiver).or_else([&](const Error& error) {
    // A client that has only lost its stream, as by a reload, never learns of this error and
    // resumes.
    if (IsPermanentError(error) && (messages.HasPeerFailed() || !messages.GetStream().GetError())) {
      receiver.GetTransaction().Abort();
    }
  });
}

// Returns the advice for a full disk, or nothing if the share retains no data.
std::string DescribeRetainedData(const OpenShare& share) {
  std::set<std::string> names = ListRetainingShares(share.file_system, *share.root, share.retention)
                                    .value_or(std::set<std::string>());
  if (share.retention.GetOwnPeriod() > 0s) {
    names.insert(share.retention.share_name);
  }
  std::string list;
  for (const std::string& name : names) {
    list += (list.empty() ? "" : ", ") + QuoteText(name);
  }
  return list.empty()
             ? ""
             : fmt::format(
                   "; replaced and deleted files stay until they expire, so free other space on "
                   "the disk, or lower retention_days of share {} and reload its node{}",
                   list,
                   names.size() == names.count(share.retention.share_name)
                       ? ""
                       : "; a renamed or removed share needs a table with that name again");
}

// A member that may only write learns no name of the destination.
Result<Summary> HandlePut(MessageStream& messages, const AuthorizedRequest& authorized,
                          const OpenShare& share, Progress& progress) {
  Result<Summary> summary = RunUpload(messages, authorized, share, progress);
  if (!authorized.may_read && summary) {
    summary->extra_paths.items.clear();
    summary->unfinished_paths.items.clear();
  } else if (!authorized.may_read && summary.error().code == ErrorCode::kConflict) {
    summary.error().message = fmt::format("the precondition does not hold for {}; nothing changed",
                                          QuoteText(authorized.request.path));
  }
  if (HasFileError(summary, FileError::kNoSpace)) {
    summary.error().message += DescribeRetainedData(share);
  }
  RETURN_IF_ERROR(summary);
  RETURN_IF_ERROR(messages.Send(MessageType::kDone, summary->Encode()));
  return messages.Flush().and_then([&] { return summary; });
}

Result<> SendListing(MessageStream& messages, const Request& request, const OpenShare& share) {
  ASSIGN_OR_RETURN(const auto opened, OpenInShare(share, request.path));
  RETURN_IF_ERROR(CheckIsMounted(share, request, opened.second, /*is_tree=*/false));
  RETURN_IF_ERROR(CheckHandleStorage(share, opened.first.GetRoot(), opened.second));
  return opened.first.VisitListing([&](const Entry& entry) {
    return messages.Send(MessageType::kEntry, ListedEntry::FromEntry(entry).Encode());
  });
}

Result<> SendHistory(MessageStream& messages, const Request& request, const OpenShare& share) {
  RETURN_IF_ERROR(CheckHistoryIsMounted(share, request));
  ASSIGN_OR_RETURN(const std::vector<HistoryEntry> commits,
                   ListHistory(share.file_system, *share.root, request.path, share.retention));
  for (const HistoryEntry& commit : commits) {
    RETURN_IF_ERROR(messages.Send(MessageType::kCommit, EncodeHistoryEntry(commit)));
  }
  return {};
}

}  // namespace

Result<OpenShare> OpenShare::Reopen() const {
  ASSIGN_OR_RETURN(ShareRoot current, reopen_root());
  OpenShare share = *this;
  share.root = std::move(current.directory);
  share.layout = std::move(current.layout);
  return share;
}

Result<Source> OpenCurrentSource(const Request& request, const OpenShare& share) {
  Accept accept;
  return OpenCheckedSource(request, share, accept);
}

Result<DownloadSource> OpenDownloadSource(const Request& request, const OpenShare& share) {
  Accept accept;
  ASSIGN_OR_RETURN(Source source, OpenCheckedSource(request, share, accept));
  ASSIGN_OR_RETURN(const FileStatus status, source.GetRoot().GetStatus());
  accept.is_tree = source.IsTree();
  accept.source_mode = status.mode & kPermissionBits;
  // A snapshot is valid only for the path whose location has been checked.
  const Request key{Operation::kGet, request.share, request.path, request.exclude_patterns,
                    request.transaction_id};
  return DownloadSource{std::move(source),
                        ExcludeList(request.exclude_patterns),
                        fmt::format("{} {} {} {}", status.device, status.inode, status.mount_id,
                                    AsText(key.Encode())),
                        {request.share, status.device},
                        std::move(accept)};
}

Result<Summary> HandleRequest(MessageStream& messages, const AuthorizedRequest& authorized,
                              const OpenShare& share, Progress& progress) {
  const Request& request = authorized.request;
  RETURN_IF_ERROR(CheckNoReservedName(request.path, request.path));
  const ActivityObserver observer([&] { messages.ReportWork(); });
  if (request.operation == Operation::kPut) {
    return HandlePut(messages, authorized, share, progress);
  }
  RETURN_IF_ERROR(request.operation == Operation::kList ? SendListing(messages, request, share)
                                                        : SendHistory(messages, request, share));
  RETURN_IF_ERROR(messages.Send(MessageType::kEnd));
  return messages.Flush().map([] { return Summary{}; });
}

}  // namespace vantage::transfer
