#include "transfer/history.h"

#include <algorithm>

#include "base/text.h"
#include "transfer/file_operations.h"
#include "transfer/result_macros.h"
#include "transfer/transaction_directory.h"

namespace vantage::transfer {
namespace {

using TransactionVisitor = std::function<Result<>(TransactionDirectory& transaction)>;

// Returns nothing for an entry that this user cannot open as a directory.
Result<std::optional<DirectoryPointer>> FindDirectory(const Directory& parent,
                                                      const std::string& path) {
  Result<DirectoryPointer> directory = parent.OpenDirectory(path);
  return HasFileError(directory, FileError::kNoPermission) ? std::nullopt
                                                           : AllowMissing(std::move(directory));
}

// Visits the transactions for which `directory` is the home, and then those in its history.
Result<> VisitTransactions(FileSystem& file_system, const DirectoryPointer& directory,
                           const TransactionVisitor& visit) {
  RETURN_IF_ERROR(TransactionDirectory::VisitAll(file_system, directory, visit));
  ASSIGN_OR_RETURN(const auto history, FindDirectory(*directory, kHistoryName));
  return history ? TransactionDirectory::VisitAll(file_system, *history, visit, /*is_history=*/true)
                 : Result<>();
}

Result<> VisitDescendants(FileSystem& file_system, const DirectoryPointer& directory,
                          const TransactionVisitor& visit, size_t depth = 0) {
  ASSIGN_OR_RETURN(const auto children, directory->ListChildren());
  for (const DirectoryEntry& child : children) {
    if (child.is_directory && !IsReservedName(child.name) && depth < 2 * kMaxDirectoryDepth) {
      ASSIGN_OR_RETURN(const auto found, FindDirectory(*directory, child.name));
      RETURN_IF_ERROR(found ? VisitDescendants(file_system, *found, visit, depth + 1) : Result<>());
    }
  }
  return VisitTransactions(file_system, directory, visit);
}

// Visits every transaction that may have changed something at or below the resolved `path`.
Result<> VisitRelatedTransactions(FileSystem& file_system, const Directory& share,
                                  const std::string& path, const TransactionVisitor& visit) {
  ASSIGN_OR_RETURN(const auto root, FindDirectory(share, path));
  RETURN_IF_ERROR(root ? VisitDescendants(file_system, *root, visit) : Result<>());
  ASSIGN_OR_RETURN(const auto start, OpenNearestDirectory(share, path));
  ASSIGN_OR_RETURN(const auto ancestors, ListAncestors(*start, &share));
  for (size_t index = root ? 1 : 0; index < ancestors.size(); ++index) {
    RETURN_IF_ERROR(VisitTransactions(file_system, ancestors[index], visit));
  }
  return {};
}

bool IsExpired(FileSystem& file_system, const TransactionRecord& record, Duration retention) {
  return file_system.GetTime() - record.time >= retention;
}

// Returns the tree of the entries that `transaction` displaced, if its share retains them.
Result<std::optional<DirectoryPointer>> OpenDisplacedTree(FileSystem& file_system,
                                                          TransactionDirectory& transaction,
                                                          Duration retention) {
  const TransactionRecord& record = transaction.GetRecord();
  if (!record.is_upload || record.state == TransactionState::kOpen ||
      IsExpired(file_system, record, retention)) {
    return std::nullopt;
  }
  if (record.state == TransactionState::kApplying && !transaction.IsInHistory()) {
    ASSIGN_OR_RETURN(const bool has_ended, transaction.Lock());
    RETURN_IF_ERROR(has_ended ? transaction.CollectStages(*transaction.GetParent(), true) : false);
  }
  return FindDirectory(transaction.GetDirectory(), kDisplacedName);
}

Result<bool> HasEntry(const Directory& root, const std::string& path) {
  ASSIGN_OR_RETURN(const auto parent, AllowMissing(root.OpenDirectory(GetParentPath(path))));
  ASSIGN_OR_RETURN(
      const auto status,
      parent ? AllowMissing((*parent)->GetChildStatus(GetFileName(path))) : std::nullopt);
  return status.has_value();
}

Result<> DeleteIfExpired(FileSystem& file_system, TransactionDirectory& transaction,
                         Duration retention) {
  const TransactionRecord& record = transaction.GetRecord();
  const bool is_abandoned = transaction.IsStalled(std::max(retention, kAbandonedAge));
  const bool is_expired =
      record.state != TransactionState::kOpen && IsExpired(file_system, record, retention);
  ASSIGN_OR_RETURN(const bool has_ended, is_abandoned || is_expired ? transaction.Lock() : false);
  if (!has_ended) {
    return {};
  }
  // The record outlasts a short retention, so that a late retry learns its result.
  ASSIGN_OR_RETURN(const bool is_deleted,
                   is_abandoned ? transaction.Remove() : transaction.DeleteDisplacedEntries());
  return is_deleted ? Result<>()
                    : MakeError(ErrorCode::kIo,
                                "{} keeps entries that another program wrote during a commit; "
                                "delete it once they are not needed",
                                QuoteText(transaction.GetDirectory().GetDisplayPath()));
}

uint64_t ComputeSize(const Directory& parent, const std::string& name) {
  const Result<DirectoryPointer> directory = parent.OpenDirectory(name);
  if (!directory) {
    return parent.GetChildStatus(name).value_or(FileStatus{}).size;
  }
  uint64_t size = 0;
  for (const auto& child : (*directory)->ListChildren().value_or(std::vector<DirectoryEntry>())) {
    size += ComputeSize(**directory, child.name);
  }
  return size;
}

}  // namespace

Result<std::string> GetSharePath(const Directory& share, const std::string& absolute_path,
                                 const std::string& requested_path) {
  ASSIGN_OR_RETURN(const std::string share_path, share.ResolvePath());
  const std::optional<std::string> path = GetRelativePath(absolute_path, share_path);
  if (!path || std::ranges::any_of(SplitPath(*path), IsReservedName)) {
    return MakeError(ErrorCode::kDenied, "path {} leaves {}", QuoteText(requested_path),
                     QuoteText(share.GetDisplayPath()));
  }
  return *path;
}

Result<std::string> ResolveSharePath(const Directory& share, const std::string& path) {
  ASSIGN_OR_RETURN(const std::string absolute_path, ResolvePath(share, path));
  return GetSharePath(share, absolute_path, path);
}

Result<std::vector<HistoryEntry>> ListHistory(FileSystem& file_system, const Directory& share,
                                              const std::string& path, Duration retention) {
  ASSIGN_OR_RETURN(const std::string resolved_path, ResolveSharePath(share, path));
  std::vector<HistoryEntry> entries;
  const auto add_entry = [&](TransactionDirectory& transaction) -> Result<> {
    ASSIGN_OR_RETURN(const auto tree, OpenDisplacedTree(file_system, transaction, retention));
    ASSIGN_OR_RETURN(const bool has_entry, tree ? HasEntry(**tree, resolved_path) : false);
    const TransactionRecord& record = transaction.GetRecord();
    const std::string commit_path = JoinPath(record.home_path, record.name);
    // One that has just moved to a history can be visited twice.
    if ((has_entry || (tree && GetRelativePath(commit_path, resolved_path))) &&
        std::ranges::count(entries, transaction.GetId(), &HistoryEntry::id) == 0) {
      entries.push_back({transaction.GetId(), record.member, record.time, record.version,
                         commit_path, record.state == TransactionState::kCommitted});
    }
    return {};
  };
  RETURN_IF_ERROR(VisitRelatedTransactions(file_system, share, resolved_path, add_entry));
  std::ranges::sort(entries, std::greater(), &HistoryEntry::time);
  return entries;
}

Result<RetainedEntry> OpenRetainedEntry(FileSystem& file_system, const Directory& share,
                                        const std::string& path, Duration retention,
                                        const std::string& id) {
  ASSIGN_OR_RETURN(const std::string resolved_path, ResolveSharePath(share, path));
  std::optional<DirectoryPointer> tree;
  const auto open_tree = [&](TransactionDirectory& transaction) -> Result<> {
    if (transaction.GetId() == id) {
      ASSIGN_OR_RETURN(tree, OpenDisplacedTree(file_system, transaction, retention));
    }
    return {};
  };
  RETURN_IF_ERROR(VisitRelatedTransactions(file_system, share, resolved_path, open_tree));
  ASSIGN_OR_RETURN(const bool has_entry, tree ? HasEntry(**tree, resolved_path) : false);
  if (!has_entry) {
    return MakeError(ErrorCode::kIo, "commit {} {} {}", QuoteText(id),
                     tree ? "replaced and deleted nothing at" : "is unknown or has expired for",
                     QuoteText(share.GetDisplayPath(path)));
  }
  return RetainedEntry{*tree, resolved_path};
}

Result<> SweepShare(FileSystem& file_system, const Directory& share, Duration retention) {
  Result<> first_error;
  const auto sweep = [&](TransactionDirectory& transaction) -> Result<> {
    if (transaction.IsInHistory()) {
      return DeleteIfExpired(file_system, transaction, retention);
    }
    ASSIGN_OR_RETURN(const bool has_ended,
                     transaction.IsStalled(kAbandonedAge) ? transaction.Lock() : false);
    return has_ended ? transaction.Retire(&share) : Result<>();
  };
  RETURN_IF_ERROR(VisitRelatedTransactions(file_system, share, "", [&](auto& transaction) {
    const Result<> result = sweep(transaction);
    first_error = first_error ? result : first_error;
    return Result<>();
  }));
  return first_error;
}

Result<> DeleteExpiredCommits(FileSystem& file_system, const DirectoryPointer& history,
                              Duration retention) {
  ASSIGN_OR_RETURN(const auto children, history->ListChildren());
  // A commit is later than the generation of its ID.
  const std::string end_id = GenerateTransactionId(file_system, file_system.GetTime() - retention);
  for (auto child = children.begin(); child != children.end() && child->name < end_id; ++child) {
    // The sweep removes the records.
    ASSIGN_OR_RETURN(auto transaction,
                     history->GetChildStatus(JoinPath(child->name, kDisplacedName))
                         ? TransactionDirectory::Open(file_system, history, child->name)
                         : std::nullopt);
    if (transaction && transaction->IsInHistory()) {
      // The sweep reports the error.
      static_cast<void>(DeleteIfExpired(file_system, *transaction, retention));
    }
  }
  return {};
}

Result<bool> EvictPartialData(FileSystem& file_system, const Directory& share,
                              const Directory& home, const std::string& spared_path) {
  ASSIGN_OR_RETURN(const FileStatus home_status, home.GetStatus());
  ASSIGN_OR_RETURN(const std::string resolved_path, ResolvePath(share, spared_path));
  bool has_deleted = false;
  RETURN_IF_ERROR(VisitRelatedTransactions(file_system, share, "", [&](auto& other) -> Result<> {
    ASSIGN_OR_RETURN(const FileStatus status, other.GetDirectory().GetStatus());
    ASSIGN_OR_RETURN(const std::string home_path, other.GetParent()->ResolvePath());
    if (!other.IsInHistory() && status.device == home_status.device &&
        JoinPath(home_path, other.GetRecord().name) != resolved_path && other.Lock() == true) {
      has_deleted |= other.DeleteStagedFiles() == true;
    }
    return {};
  }));
  return has_deleted;
}

Result<bool> EvictOldestCommit(FileSystem& file_system, const Directory& share,
                               const Directory& home, uint64_t needed_size) {
  ASSIGN_OR_RETURN(const FileStatus home_status, home.GetStatus());
  constexpr uint64_t kMaxAvailableSizeDrift = uint64_t{64} << 20;
  ASSIGN_OR_RETURN(const uint64_t available_size, home.GetAvailableSize());
  uint64_t attainable_size = available_size;
  ASSIGN_OR_RETURN(const auto ancestors, ListAncestors(home, &share));
  std::multimap<FileSystem::Time, std::pair<DirectoryPointer, std::string>> commits;
  const auto add_commit = [&](TransactionDirectory& transaction) -> Result<> {
    const Directory& directory = transaction.GetDirectory();
    const Result<FileStatus> status = directory.GetChildStatus(kDisplacedName);
    // Much more space there means that another quota applies.
    if (transaction.IsInHistory() && status && status->device == home_status.device &&
        directory.GetAvailableSize().value_or(0) <= available_size + kMaxAvailableSizeDrift) {
      commits.insert(
          {transaction.GetRecord().time, {transaction.GetParent(), transaction.GetId()}});
      attainable_size += attainable_size < needed_size ? ComputeSize(directory, kDisplacedName) : 0;
    }
    return {};
  };
  for (const DirectoryPointer& ancestor : ancestors) {
    RETURN_IF_ERROR(VisitTransactions(file_system, ancestor, add_commit));
  }
  for (auto commit = commits.begin(); attainable_size >= needed_size && commit != commits.end();
       ++commit) {
    const auto& [history, id] = commit->second;
    ASSIGN_OR_RETURN(auto transaction, TransactionDirectory::Open(file_system, history, id));
    // What remains of a commit is unobserved.
    if (transaction && transaction->Lock().value_or(false)) {
      const uint64_t size = ComputeSize(transaction->GetDirectory(), kDisplacedName);
      if (transaction->DeleteDisplacedEntries().value_or(false) ||
          ComputeSize(transaction->GetDirectory(), kDisplacedName) < size) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace vantage::transfer
