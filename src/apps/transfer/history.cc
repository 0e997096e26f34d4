#include "transfer/history.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/text.h"
#include "transfer/file_operations.h"
#include "transfer/record_age.h"
#include "transfer/result_macros.h"
#include "transfer/transaction_search.h"

namespace vantage::transfer {
namespace {

// Returns the path in the share of the commit's destination.
std::string GetCommitPath(const TransactionRecord& record, const PathMapping& mapping) {
  return mapping.ToSharePath(JoinPath(record.home_path, record.name)).value_or("");
}

Duration GetPeriod(const TransactionDirectory& transaction, const Retention& retention) {
  return retention.GetPeriod(transaction.GetRecord(), *transaction.GetParent()).period;
}

// Returns false if `transaction` is running, so that its stages may hold displaced entries.
Result<bool> CollectInterruptedCommit(TransactionDirectory& transaction) {
  if (!transaction.GetRecord().is_upload || !transaction.IsApplying() ||
      transaction.IsInHistory()) {
    return true;
  }
  ASSIGN_OR_RETURN(const bool has_ended, transaction.Lock());
  RETURN_IF_ERROR(has_ended ? transaction.CollectStages(*transaction.GetParent(), true) : false);
  return has_ended;
}

// Returns the paths that `path` may mean in a commit, starting with the one that follows no
// symlink. Each further one follows the symlinks in a longer prefix of `path`.
Result<std::vector<std::string>> ListPathMeanings(const Directory& share, const std::string& path) {
  const std::vector<std::string_view> names = SplitPath(path);
  std::vector<std::string> meanings;
  std::string prefix;
  for (auto rest = names.begin();; prefix = JoinPath(prefix, *rest++)) {
    Result<std::string> meaning = ResolveSharePath(share, prefix);
    if (!meaning) {
      // A symlink that has replaced a retained directory can lead anywhere.
      return meanings.empty() || meaning.error().code == ErrorCode::kOverloaded
                 ? Result<std::vector<std::string>>(tl::unexpected(meaning.error()))
                 : meanings;
    }
    if (std::find(rest, names.end(), "..") == names.end()) {
      for (auto name = rest; name != names.end(); ++name) {
        meaning = JoinPath(*meaning, *name);
      }
      if (std::ranges::count(meanings, *meaning) == 0) {
        meanings.push_back(*meaning);
      }
    }
    if (rest == names.end()) {
      return meanings;
    }
  }
}

using CommitVisitor = std::function<Result<>(TransactionDirectory& commit, const std::string& path,
                                             const PathMapping& mapping)>;

// Visits the unexpired commits at, above or below `path`, each with the meaning of `path` in it.
// One that has just moved to a history can be visited twice.
Result<> VisitCommits(FileSystem& file_system, const Directory& share, const std::string& path,
                      const Retention& retention, const CommitVisitor& visit) {
  ASSIGN_OR_RETURN(const std::vector<std::string> meanings, ListPathMeanings(share, path));
  for (const std::string& meaning : meanings) {
    const auto visit_commit = [&](TransactionDirectory& transaction, const PathMapping& mapping) {
      const TransactionRecord& record = transaction.GetRecord();
      const std::string commit_path = GetCommitPath(record, mapping);
      const auto first_related = std::ranges::find_if(meanings, [&](const std::string& other) {
        return GetRelativePath(other, commit_path) || GetRelativePath(commit_path, other);
      });
      const bool is_visited = record.is_upload && record.state != TransactionState::kOpen &&
                              first_related != meanings.end() && *first_related == meaning &&
                              retention.IsVisible(record, *transaction.GetParent()) &&
                              !transaction.IsOlderThan(GetPeriod(transaction, retention));
      return is_visited ? visit(transaction, meaning, mapping) : Result<>();
    };
    RETURN_IF_ERROR(VisitTransactions(file_system, share, meaning, visit_commit));
  }
  return {};
}

Result<bool> HasEntry(const Directory& root, const std::string& path) {
  ASSIGN_OR_RETURN(const auto parent, AllowMissing(root.OpenDirectory(GetParentPath(path))));
  ASSIGN_OR_RETURN(
      const auto status,
      parent ? AllowMissing((*parent)->GetChildStatus(GetFileName(path))) : std::nullopt);
  return status.has_value();
}

// Sorts by time, newest first. The commits of one boot then exchange their positions by their
// uptime, because the clock may have been set. `uptimes` is by ID.
std::vector<HistoryEntry> SortCommits(std::vector<HistoryEntry> entries,
                                      const std::map<std::string, UptimeReading>& uptimes) {
  std::ranges::sort(entries, std::greater(), &HistoryEntry::time);
  std::map<uint64_t, std::multimap<uint64_t, HistoryEntry, std::greater<>>> commits_by_boot;
  for (const HistoryEntry& entry : entries) {
    const auto [boot_key, milliseconds] = uptimes.at(entry.id);
    commits_by_boot[boot_key].emplace(milliseconds, entry);
  }
  for (HistoryEntry& entry : entries) {
    auto& commits = commits_by_boot[uptimes.at(entry.id).boot_key];
    entry = std::move(commits.extract(commits.begin()).mapped());
  }
  return entries;
}

// For a transaction in a history. Returns true if it has deleted displaced entries.
Result<bool> DeleteIfExpired(TransactionDirectory& transaction, const Retention& retention) {
  const Duration period = GetPeriod(transaction, retention);
  const auto is_expired = [&] {
    return (transaction.GetRecord().state != TransactionState::kOpen &&
            transaction.IsOlderThan(period)) ||
           transaction.IsOlderThan(std::max(period, kAbandonedAge));
  };
  ASSIGN_OR_RETURN(const bool has_ended, is_expired() ? transaction.Lock() : false);
  // Lock() reads the record again, which a resumed upload may have written.
  if (!has_ended || !is_expired()) {
    return false;
  }
  const bool has_entries = transaction.GetDirectory().GetChildStatus(kDisplacedName).has_value();
  // The record outlasts a short retention, so that a late retry learns its result.
  ASSIGN_OR_RETURN(const bool is_deleted, transaction.IsOlderThan(kAbandonedAge)
                                              ? transaction.Remove()
                                              : transaction.DeleteDisplacedEntries());
  if (!is_deleted) {
    return MakeError(ErrorCode::kIo,
                     "{} keeps entries that another program wrote during a commit, or that another "
                     "commit still retains; delete it once they are not needed",
                     QuoteText(transaction.GetDirectory().GetDisplayPath()));
  }
  return has_entries;
}

// For a transaction in its home, whose stages a full disk may keep from being collected. Returns
// true if it has deleted displaced entries.
Result<bool> DeleteIfInterruptedAndExpired(TransactionDirectory& transaction,
                                           const Retention& retention) {
  const auto is_expired = [&] {
    return transaction.GetRecord().is_upload && transaction.IsApplying() &&
           transaction.IsOlderThan(GetPeriod(transaction, retention));
  };
  ASSIGN_OR_RETURN(const bool has_ended, is_expired() ? transaction.Lock() : false);
  // Lock() reads the record again.
  if (!has_ended || !is_expired()) {
    return false;
  }
  return transaction.DeleteUncollectedEntries().map([] { return true; });
}

// Release 0.3.0 did not record which ancestor of the home holds the history. The inference is right
// until the share's root moves, so its first result is stored. An enclosing share could be either
// the record's or this one's former root.
Result<> RecordHistoryDepth(TransactionDirectory& transaction, const PathMapping& mapping,
                            const Retention& retention) {
  const auto lacks_depth = [&] {
    const TransactionRecord& record = transaction.GetRecord();
    return record.state == TransactionState::kCommitted && record.is_upload &&
           !record.history_depth;
  };
  if (!lacks_depth() || !mapping.history_depth ||
      !retention.list_enclosing_shares(*transaction.GetParent(), "").empty() ||
      transaction.Lock() != true || !lacks_depth()) {
    return {};
  }
  TransactionRecord record = transaction.GetRecord();
  record.history_depth = mapping.history_depth;
  return transaction.WriteRecord(std::move(record));
}

Result<> SweepTransaction(const Directory& share, TransactionDirectory& transaction,
                          const PathMapping& mapping, const Retention& retention) {
  // The next sweep repeats it.
  static_cast<void>(RecordHistoryDepth(transaction, mapping, retention));
  transaction.SaveAge();
  if (transaction.IsInHistory()) {
    return DeleteIfExpired(transaction, retention).map([](bool) {});
  }
  if (!transaction.IsAbandoned()) {
    const Result<> result = CollectInterruptedCommit(transaction).map([](bool) {});
    return HasFileError(result, FileError::kNoSpace) &&
                   DeleteIfInterruptedAndExpired(transaction, retention) == true
               ? Result<>()
               : result;
  }
  ASSIGN_OR_RETURN(const bool has_ended, transaction.Lock());
  return has_ended ? transaction.Retire(&share) : Result<>();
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
                                              const std::string& path, const Retention& retention) {
  std::vector<HistoryEntry> entries;
  std::map<std::string, UptimeReading> uptimes;
  const auto add_entry = [&](TransactionDirectory& commit, const std::string& meaning,
                             const PathMapping& mapping) -> Result<> {
    // One commit must not hide the others. OpenRetainedEntry() reports the error.
    const bool is_collected = CollectInterruptedCommit(commit) == true;
    ASSIGN_OR_RETURN(const auto tree, FindDirectory(commit.GetDirectory(), kDisplacedName));
    const std::optional<std::string> record_path = mapping.ToRecordPath(meaning);
    ASSIGN_OR_RETURN(const bool has_entry,
                     tree&& record_path ? HasEntry(**tree, *record_path) : false);
    const TransactionRecord& record = commit.GetRecord();
    const std::string commit_path = GetCommitPath(record, mapping);
    // An interrupted commit that has displaced nothing has no tree.
    const bool is_inside = (tree || commit.IsApplying()) && GetRelativePath(commit_path, meaning);
    if ((has_entry || is_inside || !is_collected) &&
        std::ranges::count(entries, commit.GetId(), &HistoryEntry::id) == 0) {
      entries.push_back({commit.GetId(), record.member, record.time, record.version, commit_path,
                         record.state == TransactionState::kCommitted});
      uptimes[commit.GetId()] = record.uptime;
    }
    return {};
  };
  RETURN_IF_ERROR(VisitCommits(file_system, share, path, retention, add_entry));
  return SortCommits(std::move(entries), uptimes);
}

Result<RetainedEntry> OpenRetainedEntry(FileSystem& file_system, const Directory& share,
                                        const std::string& path, const Retention& retention,
                                        const std::string& id) {
  bool is_known = false;
  std::optional<RetainedEntry> entry;
  const auto open_entry = [&](TransactionDirectory& commit, const std::string& meaning,
                              const PathMapping& mapping) -> Result<> {
    if (commit.GetId() != id) {
      return {};
    }
    const std::optional<std::string> record_path = mapping.ToRecordPath(meaning);
    if (!record_path) {
      return MakeError(ErrorCode::kIo,
                       "the files of commit {} have moved in the share; name {} or a path below it",
                       QuoteText(id), QuoteText(share.GetDisplayPath(mapping.share_prefix)));
    }
    ASSIGN_OR_RETURN(const bool is_collected, CollectInterruptedCommit(commit));
    if (!is_collected) {
      return MakeBusyError(share.GetDisplayPath(path));
    }
    ASSIGN_OR_RETURN(const auto tree, FindDirectory(commit.GetDirectory(), kDisplacedName));
    ASSIGN_OR_RETURN(const bool has_entry, tree ? HasEntry(**tree, *record_path) : false);
    is_known |= tree || commit.IsApplying();
    entry = has_entry ? RetainedEntry{*tree, *record_path} : entry;
    return {};
  };
  RETURN_IF_ERROR(VisitCommits(file_system, share, path, retention, open_entry));
  if (!entry) {
    return MakeError(ErrorCode::kIo, "commit {} {} {}", QuoteText(id),
                     is_known ? "replaced and deleted nothing at" : "is unknown or has expired for",
                     QuoteText(share.GetDisplayPath(path)));
  }
  return *entry;
}

Result<> SweepShare(FileSystem& file_system, const Directory& share, const Retention& retention) {
  Result<> first_error;
  const auto sweep = [&](TransactionDirectory& transaction, const PathMapping& mapping) {
    const Result<> result = SweepTransaction(share, transaction, mapping, retention);
    first_error = first_error ? result : first_error;
    return Result<>();
  };
  RETURN_IF_ERROR(VisitTransactions(file_system, share, "", sweep));
  return first_error;
}

Result<> DeleteExpiredCommits(FileSystem& file_system, const DirectoryPointer& history,
                              const Retention& retention) {
  ASSIGN_OR_RETURN(const auto children, history->ListChildren());
  // The times in the IDs only select the candidates. The sweep finds any others.
  const std::string end_id =
      GenerateTransactionId(file_system, file_system.GetTime() - retention.GetOwnPeriod());
  for (auto child = children.begin(); child != children.end() && child->name < end_id; ++child) {
    // The sweep removes the records.
    ASSIGN_OR_RETURN(auto transaction,
                     history->GetChildStatus(JoinPath(child->name, kDisplacedName))
                         ? TransactionDirectory::Open(file_system, history, child->name)
                         : std::nullopt);
    // The sweep reports an error. The commits after an unexpired one are younger.
    if (transaction && transaction->IsInHistory() &&
        DeleteIfExpired(*transaction, retention) == false) {
      break;
    }
  }
  return {};
}

Result<bool> FreeShareSpace(FileSystem& file_system, const Directory& share,
                            const Retention& retention, const Directory& home,
                            const std::string& spared_path) {
  ASSIGN_OR_RETURN(const FileStatus home_status, home.GetStatus());
  ASSIGN_OR_RETURN(const std::string resolved_path, ResolvePath(share, spared_path));
  bool has_deleted = false;
  const auto free_space = [&](TransactionDirectory& other,
                              const PathMapping& /*mapping*/) -> Result<> {
    if (other.IsInHistory()) {
      // After an error, only some of its entries remain.
      has_deleted |= DeleteIfExpired(other, retention).value_or(true);
      return {};
    }
    has_deleted |= DeleteIfInterruptedAndExpired(other, retention).value_or(true);
    ASSIGN_OR_RETURN(const FileStatus status, other.GetDirectory().GetStatus());
    ASSIGN_OR_RETURN(const std::string home_path, other.GetParent()->ResolvePath());
    if (status.device == home_status.device &&
        JoinPath(home_path, other.GetRecord().name) != resolved_path && other.Lock() == true) {
      has_deleted |= other.DeleteStagedFiles() == true;
    }
    return {};
  };
  RETURN_IF_ERROR(VisitTransactions(file_system, share, "", free_space));
  return has_deleted;
}

Result<std::set<std::string>> ListRetainingShares(FileSystem& file_system, const Directory& share,
                                                  const Retention& retention) {
  std::set<std::string> names;
  const auto add_name = [&](TransactionDirectory& transaction, const PathMapping& /*mapping*/) {
    if (transaction.GetDirectory().GetChildStatus(kDisplacedName)) {
      const auto [period, name] =
          retention.GetPeriod(transaction.GetRecord(), *transaction.GetParent());
      if (!transaction.IsOlderThan(period)) {
        names.insert(name);
      }
    }
    return Result<>();
  };
  return VisitTransactions(file_system, share, "", add_name).map([&] { return std::move(names); });
}

}  // namespace vantage::transfer
