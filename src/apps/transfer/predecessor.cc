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

struct Announcement {
  // A SnapshotTable.
  Bytes content;
  // The absolute path to which its paths are relative.
  std::string home_path;
  // The latest start of its command, relative to that of this one, at which it is adopted.
  Duration max_start_delay = kSimultaneousStartInterval;
};

// By ID, and so in the order in which they have waited.
using Announcements = std::map<std::string, Announcement>;

// `has_mode` is true if the file system is known to store the mode.
Snapshot DescribeContent(const Entry& entry, bool has_mode) {
  if (entry.type == EntryType::kFile) {
    return {.size = entry.size,
            .digest = entry.digest,
            .mode = has_mode ? std::optional(entry.mode) : std::nullopt};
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
  const bool has_modes = destination.home->GetVolumeTraits().StoresModes();
  const auto visit_entry = [&](const Entry& entry) {
    return entry.IsTransferred()
               ? visit(destination.ToPath(entry.path), DescribeContent(entry, has_modes))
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

// Converts paths in `home_path` to those in `new_home_path`, and visits the ones at or below
// `name`. The keys of the start time and of stamps stay as they are.
Result<> VisitInOtherHome(const SnapshotTable& changes, const std::string& home_path,
                          const std::string& new_home_path, const std::string& name,
                          const SnapshotTable::Visitor& visit) {
  // The commit has changed its home, and may have created the parents of that.
  for (std::string path = GetRelativePath(home_path, new_home_path).value_or(""); !path.empty();
       path = GetParentPath(path)) {
    RETURN_IF_ERROR(visit(path, Snapshot{.type = FileType::kDirectory}));
  }
  return changes.VisitSnapshots([&](const std::string& path, const Snapshot& snapshot) {
    if (GetRelativePath(path, kTimePath)) {
      return visit(path, snapshot);
    }
    const auto found = GetRelativePath(JoinPath(home_path, path), new_home_path);
    return found && GetRelativePath(*found, name) ? visit(*found, snapshot) : Result<>();
  });
}

// Adds those of the uploads that precede `id`, and have committed since `start_time`.
Result<> ReadHistories(const Destination& destination, const std::string& id,
                       FileSystem::Time start_time, Announcements& announcements) {
  const TransactionOptions& options = destination.options;
  const auto is_recent = [&](const Directory& parent, const std::string& path) {
    const Result<FileStatus> status = parent.GetChildStatus(path);
    return status && status->change_time >= ToFileTime(start_time);
  };
  ASSIGN_OR_RETURN(const std::string share_path, options.base->ResolvePath());
  ASSIGN_OR_RETURN(const auto ancestors, ListEnclosingDirectories(destination));
  for (const DirectoryPointer& ancestor : ancestors) {
    const DirectoryPointer history = is_recent(*ancestor, kHistoryName)
                                         ? ancestor->OpenDirectory(kHistoryName).value_or(nullptr)
                                         : nullptr;
    ASSIGN_OR_RETURN(const auto children,
                     history ? history->ListChildren() : std::vector<DirectoryEntry>());
    for (const auto& [name, is_directory] : children) {
      if (name >= id || announcements.contains(name) ||
          !is_recent(*history, JoinPath(name, kChangesName))) {
        continue;
      }
      ASSIGN_OR_RETURN(const auto other,
                       TransactionDirectory::Open(options.file_system, history, name));
      if (other && other->GetRecord().share_name == options.retention->share_name) {
        announcements[name] = {ReadFile(other->GetDirectory(), kChangesName).value_or(Bytes()),
                               JoinPath(share_path, other->GetRecord().home_path), 0s};
      }
    }
  }
  return {};
}

Result<Bytes> ReadContent(const File& file) {
  ASSIGN_OR_RETURN(const FileStatus status, file.GetStatus());
  Bytes content(status.size);
  return file.Read(0, content).map([&](size_t) { return std::move(content); });
}

// Displacing a file sets the change time of its other hard links, so only a digest identifies them.
Result<> AdoptLinkedFiles(const SnapshotTable& changes, SnapshotTable& observed) {
  SnapshotTable linked_files;
  RETURN_IF_ERROR(observed.VisitSnapshots([&](const std::string& path, const Snapshot& snapshot) {
    return changes.FindSnapshot(GetStampKey(snapshot)).and_then([&](const auto& linked) {
      return linked && !snapshot.digest ? linked_files.PutSnapshot(path, linked) : Result<>();
    });
  }));
  return linked_files.VisitSnapshots(std::bind_front(&SnapshotTable::PutSnapshot, &observed));
}

Result<> AdoptCommit(Destination& destination, const std::string& home_path,
                     const Announcement& announcement, FileSystem::Time start_time) {
  // The commit may have failed before or while it wrote the announcement.
  SnapshotTable changes;
  ASSIGN_OR_RETURN(const std::optional<Snapshot> start, changes.Decode(announcement.content)
                                                            ? changes.FindSnapshot(kTimePath)
                                                            : std::nullopt);
  if (!start || FromFileTime(start->change_time) > start_time + announcement.max_start_delay) {
    return {};
  }
  bool has_linked_files = false;
  const auto adopt = [&](const std::string& path, const Snapshot& snapshot) {
    if (GetRelativePath(path, kTimePath)) {
      has_linked_files |= path != kTimePath;
      return Result<>();
    }
    return destination.observed.PutSnapshot(
        path, snapshot.type == kDeletedType ? std::nullopt : std::optional(snapshot));
  };
  RETURN_IF_ERROR(
      VisitInOtherHome(changes, announcement.home_path, home_path, destination.name, adopt));
  return has_linked_files ? AdoptLinkedFiles(changes, destination.observed) : Result<>();
}

}  // namespace

Result<> AnnounceCommit(const Destination& destination, const TransactionDirectory& transaction,
                        const Manifest& manifest, const CommitPlan& plan,
                        FileSystem::Time start_time) {
  std::optional<SnapshotTable> changes;
  const auto list_changes = [&]() -> Result<> {
    if (changes) {
      return {};
    }
    SnapshotTable table;
    const SnapshotTable::Visitor add = std::bind_front(&SnapshotTable::PutSnapshot, &table);
    RETURN_IF_ERROR(add(std::string(kTimePath), Snapshot{.change_time = ToFileTime(start_time)}));
    RETURN_IF_ERROR(plan.linked_files.VisitSnapshots(add));
    RETURN_IF_ERROR(VisitChanges(destination, transaction, manifest, plan, add));
    changes = std::move(table);
    return {};
  };
  const auto announce = [&](TransactionDirectory& other, Overlap overlap) -> Result<> {
    if (overlap == Overlap::kNone || other.GetId() < transaction.GetId() || !other.HasRecord() ||
        other.GetRecord().state != TransactionState::kOpen) {
      return {};
    }
    ASSIGN_OR_RETURN(const std::string home_path, destination.home->ResolvePath());
    ASSIGN_OR_RETURN(const std::string other_path, other.GetParent()->ResolvePath());
    RETURN_IF_ERROR(list_changes());
    SnapshotTable converted;
    RETURN_IF_ERROR(VisitInOtherHome(*changes, home_path, other_path, other.GetRecord().name,
                                     std::bind_front(&SnapshotTable::PutSnapshot, &converted)));
    ASSIGN_OR_RETURN(const Bytes content, converted.Encode());
    return WriteFile(other.GetDirectory(), std::string(kAnnouncementPrefix) + transaction.GetId(),
                     content);
  };
  // A transaction that ends meanwhile must not keep the others from learning of the commit.
  static_cast<void>(VisitNearbyTransactions(destination, transaction.GetId(),
                                            [&](TransactionDirectory& other, Overlap overlap) {
                                              static_cast<void>(announce(other, overlap));
                                              return Result<>();
                                            }));
  ASSIGN_OR_RETURN(const FilePointer file,
                   transaction.GetDirectory().OpenFile(kChangesName, OpenMode::kRead));
  // A download's directory is deleted, so only those that have opened the file can read it.
  if (!destination.options.retention && file->DetectWriters() == WriterPresence::kAbsent) {
    return {};
  }
  RETURN_IF_ERROR(list_changes());
  ASSIGN_OR_RETURN(const Bytes content, changes->Encode());
  return transaction.GetDirectory()
      .OpenFile(kChangesName, OpenMode::kReadWrite)
      .and_then([&](const FilePointer& output) {
        return output->Truncate(0).and_then([&] { return output->Write(0, content); });
      });
}

void PredecessorList::AddPredecessor(const Destination& destination,
                                     const TransactionDirectory& other) {
  Predecessor& predecessor = predecessors_[other.GetId()];
  // The open file must not prevent the deletion of its directory.
  const VolumeTraits traits = other.GetDirectory().GetVolumeTraits();
  if (!destination.options.retention && !predecessor.changes_file && !traits.is_remote &&
      !traits.defers_deletion) {
    predecessor = {
        other.GetParent()->ResolvePath().value_or(""),
        other.GetDirectory().OpenFile(kChangesName, OpenMode::kReadWrite).value_or(nullptr)};
  }
}

Result<> PredecessorList::AdoptCommits(Destination& destination,
                                       const TransactionDirectory& transaction,
                                       FileSystem::Time start_time) const {
  ASSIGN_OR_RETURN(const std::string home_path, destination.home->ResolvePath());
  Announcements announcements;
  ASSIGN_OR_RETURN(const auto children, transaction.GetDirectory().ListChildren());
  for (const auto& [name, is_directory] : children) {
    if (name.starts_with(kAnnouncementPrefix) &&
        IsTransactionId(name.substr(kAnnouncementPrefix.size()))) {
      ASSIGN_OR_RETURN(Bytes content, ReadFile(transaction.GetDirectory(), name));
      announcements[name.substr(kAnnouncementPrefix.size())] = {std::move(content), home_path};
    }
  }
  // A commit that cannot be read only remains a conflict.
  static_cast<void>(destination.options.retention
                        ? ReadHistories(destination, transaction.GetId(), start_time, announcements)
                        : Result<>());
  for (const auto& [id, predecessor] : predecessors_) {
    if (const auto found = announcements.find(id); found != announcements.end()) {
      found->second.max_start_delay = kSimultaneousStartInterval;
    } else if (predecessor.changes_file) {
      announcements[id] = {ReadContent(*predecessor.changes_file).value_or(Bytes()),
                           predecessor.home_path};
    }
  }
  for (const auto& [id, announcement] : announcements) {
    RETURN_IF_ERROR(AdoptCommit(destination, home_path, announcement, start_time));
  }
  return {};
}

}  // namespace vantage::transfer
