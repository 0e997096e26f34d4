#include "transfer/predecessor.h"

#include "transfer/file_operations.h"
#include "transfer/result_macros.h"
#include "transfer/staging_area.h"

namespace vantage::transfer {
namespace {

// With the predecessor's ID, the name of a SnapshotTable in a transaction's directory.
constexpr std::string_view kAnnouncementPrefix = "predecessor-";
// Commands that start together arrive in any order, and their starts are only estimated.
constexpr Duration kSimultaneousStartInterval = 1s;
// No commit creates a special file.
constexpr FileType kDeletedType = FileType::kSpecial;

Snapshot DescribeContent(const Entry& entry) {
  if (entry.type == EntryType::kFile) {
    return {.size = entry.size, .digest = entry.digest};
  }
  return entry.type == EntryType::kSymlink
             ? Snapshot{.type = FileType::kSymlink, .digest = ComputeSha256(AsBytes(entry.text))}
             : Snapshot{.type = FileType::kDirectory};
}

// Visits, by their paths in the home, the entries whose change time the commit may have set. A
// later visit of a path overrides an earlier one.
Result<> VisitChanges(const Destination& destination, const TransactionDirectory& transaction,
                      const Manifest& manifest, const CommitPlan& plan,
                      const SnapshotTable::Visitor& visit) {
  const auto visit_entry = [&](const Entry& entry) {
    return entry.IsTransferred() ? visit(destination.ToPath(entry.path), DescribeContent(entry))
                                 : Result<>();
  };
  RETURN_IF_ERROR(manifest.VisitEntries([&](const Entry& entry) {
    return entry.type == EntryType::kDirectory ? visit_entry(entry) : Result<>();
  }));
  RETURN_IF_ERROR(plan.displaced.VisitSnapshots([&](const std::string& path, const Snapshot&) {
    const auto own_path = GetRelativePath(path, transaction.GetRecord().home_path);
    return own_path ? visit(*own_path, {.type = kDeletedType}) : Result<>();
  }));
  for (const std::string& path : plan.attribute_changes) {
    ASSIGN_OR_RETURN(const auto entry, manifest.FindEntry(destination.ToEntryPath(path)));
    RETURN_IF_ERROR(entry ? visit_entry(*entry) : Result<>());
  }
  return VisitNewEntries(destination, manifest, plan, visit_entry);
}

}  // namespace

Result<> AnnounceCommit(const Destination& destination, const TransactionDirectory& transaction,
                        const Manifest& manifest, const CommitPlan& plan,
                        FileSystem::Time start_time) {
  const auto announce = [&](TransactionDirectory& other, Overlap overlap) -> Result<> {
    if (overlap == Overlap::kNone || other.GetId() < transaction.GetId() || !other.HasRecord() ||
        other.GetRecord().state != TransactionState::kOpen) {
      return {};
    }
    ASSIGN_OR_RETURN(const std::string home_path, destination.home->ResolvePath());
    ASSIGN_OR_RETURN(const std::string other_path, other.GetParent()->ResolvePath());
    SnapshotTable changes;
    RETURN_IF_ERROR(
        changes.PutSnapshot(kTimePath, Snapshot{.change_time = ToFileTime(start_time)}));
    const auto add_change = [&](const std::string& path, const Snapshot& snapshot) {
      const auto found = GetRelativePath(JoinPath(home_path, path), other_path);
      return found && GetRelativePath(*found, other.GetRecord().name)
                 ? changes.PutSnapshot(*found, snapshot)
                 : Result<>();
    };
    // The commit has changed its home, and may have created the parents of that.
    for (std::string path = GetRelativePath(home_path, other_path).value_or(""); !path.empty();
         path = GetParentPath(path)) {
      RETURN_IF_ERROR(changes.PutSnapshot(path, Snapshot{.type = FileType::kDirectory}));
    }
    RETURN_IF_ERROR(VisitChanges(destination, transaction, manifest, plan, add_change));
    ASSIGN_OR_RETURN(const Bytes content, changes.Encode());
    return WriteFile(other.GetDirectory(), std::string(kAnnouncementPrefix) + transaction.GetId(),
                     content);
  };
  // A transaction that ends meanwhile must not keep the others from learning of the commit.
  return VisitNearbyTransactions(destination, transaction.GetId(),
                                 [&](TransactionDirectory& other, Overlap overlap) {
                                   static_cast<void>(announce(other, overlap));
                                   return Result<>();
                                 });
}

Result<> AdoptAnnouncedCommits(Destination& destination, const TransactionDirectory& transaction,
                               FileSystem::Time start_time) {
  const auto adopt = [&](const std::string& path, const Snapshot& snapshot) {
    return path == kTimePath
               ? Result<>()
               : destination.observed.PutSnapshot(
                     path, snapshot.type == kDeletedType ? std::nullopt : std::optional(snapshot));
  };
  // The names are sorted, so the commits come in the order in which they have waited.
  ASSIGN_OR_RETURN(const auto children, transaction.GetDirectory().ListChildren());
  for (const auto& [name, is_directory] : children) {
    if (!name.starts_with(kAnnouncementPrefix) ||
        !IsTransactionId(name.substr(kAnnouncementPrefix.size()))) {
      continue;
    }
    ASSIGN_OR_RETURN(const Bytes content, ReadFile(transaction.GetDirectory(), name));
    SnapshotTable changes;
    RETURN_IF_ERROR(changes.Decode(content));
    ASSIGN_OR_RETURN(const std::optional<Snapshot> start, changes.FindSnapshot(kTimePath));
    if (start && FromFileTime(start->change_time) <= start_time + kSimultaneousStartInterval) {
      RETURN_IF_ERROR(changes.VisitSnapshots(adopt));
    }
  }
  return {};
}

}  // namespace vantage::transfer
