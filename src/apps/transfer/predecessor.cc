#include "transfer/predecessor.h"

#include <ranges>

#include "transfer/clock_offsets.h"
#include "transfer/file_operations.h"
#include "transfer/record_age.h"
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

// Displacing a file sets the change time of its other hard links. Those that were observed before
// the commit or after it get the snapshot from before it, whose digest identifies them.
Result<> AdoptLinkedFiles(const SnapshotTable& changes, const FileTime& end_time,
                          SnapshotTable& observed) {
  bool has_linked_files = false;
  RETURN_IF_ERROR(changes.VisitSnapshots([&](const std::string& path, const Snapshot&) {
    has_linked_files |= path != kTimePath && GetRelativePath(path, kTimePath);
    return Result<>();
  }));
  if (!has_linked_files) {
    return {};
  }
  SnapshotTable linked_files;
  RETURN_IF_ERROR(observed.VisitSnapshots([&](const std::string& path, const Snapshot& snapshot) {
    return changes.FindSnapshot(GetStampKey(snapshot)).and_then([&](const auto& linked) {
      const bool is_link = linked && linked->type == snapshot.type &&
                           (!snapshot.digest || snapshot.digest == linked->digest) &&
                           snapshot.change_time >= linked->change_time &&
                           snapshot.change_time <= std::max(end_time, linked->change_time);
      return is_link ? linked_files.PutSnapshot(path, linked) : Result<>();
    });
  }));
  return linked_files.VisitSnapshots(std::bind_front(&SnapshotTable::PutSnapshot, &observed));
}

// Returns the entry of an announcement at kTimePath. Its size is CommandStart::uptime, its inode
// the key of that boot, and its modification time the end of the commit.
Snapshot DescribeTimes(FileSystem& file_system, const CommandStart& start) {
  return {.size = static_cast<uint64_t>(start.uptime.count()),
          .modification_time = ToFileTime(file_system.GetTime()),
          .change_time = ToFileTime(start.time),
          .inode = ReadUptime(file_system).boot_key};
}

// True if the command that has announced `times` started at most `max_delay` after `start`.
bool HasStartedWithin(FileSystem& file_system, const Snapshot& times, const CommandStart& start,
                      Duration max_delay) {
  if (times.inode == ReadUptime(file_system).boot_key) {
    return Duration(static_cast<int64_t>(times.size)) <= start.uptime + max_delay;
  }
  // The other command may have read the clock after it was set back.
  const FileSystem::Time stepped_time(start.uptime + ReadClockOffset(file_system));
  return FromFileTime(times.change_time) <= std::min(start.time, stepped_time) + max_delay;
}

// Calls `visit` unless the command of `announcement` has started too long after `start`.
Result<> VisitAdoptableCommit(
    FileSystem& file_system, const Announcement& announcement, const CommandStart& start,
    const std::function<Result<>(const SnapshotTable& changes, const FileTime& end_time)>& visit) {
  // The commit may have failed before or while it wrote the announcement.
  SnapshotTable changes;
  ASSIGN_OR_RETURN(const std::optional<Snapshot> times, changes.Decode(announcement.content)
                                                            ? changes.FindSnapshot(kTimePath)
                                                            : std::nullopt);
  return times && HasStartedWithin(file_system, *times, start, announcement.max_start_delay)
             ? visit(changes, times->modification_time)
             : Result<>();
}

// Adds the announcements in the directory of `transaction`.
Result<> ReadAnnouncements(const TransactionDirectory& transaction, const std::string& home_path,
                           Announcements& announcements) {
  ASSIGN_OR_RETURN(const auto children, transaction.GetDirectory().ListChildren());
  for (const auto& [name, is_directory] : children) {
    if (name.starts_with(kAnnouncementPrefix) &&
        IsTransactionId(name.substr(kAnnouncementPrefix.size()))) {
      ASSIGN_OR_RETURN(Bytes content, ReadFile(transaction.GetDirectory(), name));
      announcements[name.substr(kAnnouncementPrefix.size())] = {std::move(content), home_path};
    }
  }
  return {};
}

}  // namespace

Result<> AnnounceCommit(const Destination& destination, const TransactionDirectory& transaction,
                        const Manifest& manifest, const CommitPlan& plan,
                        const CommandStart& start) {
  std::optional<SnapshotTable> changes;
  const auto list_changes = [&]() -> Result<> {
    if (changes) {
      return {};
    }
    SnapshotTable table;
    const SnapshotTable::Visitor add = std::bind_front(&SnapshotTable::PutSnapshot, &table);
    RETURN_IF_ERROR(
        add(std::string(kTimePath), DescribeTimes(destination.options.file_system, start)));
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

void PredecessorList::AddPredecessor(const Destination& destination, const std::string& id,
                                     const TransactionDirectory& other) {
  Predecessor& predecessor = predecessors_[other.GetId()];
  if (destination.options.retention || predecessor.changes_file) {
    return;
  }
  predecessor.home_path = other.GetParent()->ResolvePath().value_or("");
  // An open file would prevent the deletion of its directory.
  if (const VolumeTraits traits = other.GetDirectory().GetVolumeTraits();
      traits.is_remote || traits.defers_deletion) {
    // Without it, the predecessor's changes only remain conflicts.
    static_cast<void>(OpenInbox(destination, id, other.GetParent(), predecessor.home_path));
  } else {
    predecessor.changes_file =
        other.GetDirectory().OpenFile(kChangesName, OpenMode::kReadWrite).value_or(nullptr);
  }
}

Result<> PredecessorList::OpenInbox(const Destination& destination, const std::string& id,
                                    const DirectoryPointer& home, const std::string& home_path) {
  if (const auto inbox = inboxes_.find(home_path); inbox != inboxes_.end()) {
    if (inbox->second.IsStalled(kProgressInterval)) {
      inbox->second.ReportProgress();
    }
    return {};
  }
  ASSIGN_OR_RETURN(const std::string own_home_path,
                   ResolvePath(*destination.options.base, destination.GetHomePath()));
  // A commit finds the transactions in and above its home by itself.
  const std::string inner_path = GetRelativePath(own_home_path, home_path).value_or("");
  if (home_path.empty() || inner_path.empty()) {
    return {};
  }
  const TransactionRecord record{.name = std::string(SplitPath(inner_path).front()),
                                 .member = destination.options.member};
  return TransactionDirectory::Create(destination.options.file_system, home, id, record,
                                      /*is_disk_full=*/false)
      .map([&](TransactionDirectory inbox) { inboxes_.emplace(home_path, std::move(inbox)); });
}

bool PredecessorList::CloseInboxes() {
  const bool has_inbox = !inboxes_.empty();
  while (!inboxes_.empty()) {
    auto item = inboxes_.extract(inboxes_.begin());
    Announcements announcements;
    static_cast<void>(ReadAnnouncements(item.mapped(), item.key(), announcements));
    for (auto& [id, announcement] : announcements) {
      predecessors_[id] = {item.key(), nullptr, std::move(announcement.content)};
    }
    static_cast<void>(item.mapped().Retire(/*share=*/nullptr));
  }
  return has_inbox;
}

Result<> PredecessorList::BackdateObservation(Destination& destination,
                                              const TransactionDirectory& transaction,
                                              const CommandStart& start,
                                              const std::vector<Duration>& clock_leads) const {
  FileSystem& file_system = destination.options.file_system;
  ASSIGN_OR_RETURN(const std::string home_path, destination.home->ResolvePath());
  Announcements announcements;
  RETURN_IF_ERROR(ReadAnnouncements(transaction, home_path, announcements));
  // A commit that cannot be read only remains a conflict.
  static_cast<void>(destination.options.retention
                        ? ReadHistories(destination, transaction.GetId(), start.time, announcements)
                        : Result<>());
  for (const auto& [id, predecessor] : predecessors_) {
    if (const auto found = announcements.find(id); found != announcements.end()) {
      found->second.max_start_delay = kSimultaneousStartInterval;
    } else {
      announcements[id] = {predecessor.changes_file
                               ? ReadContent(*predecessor.changes_file).value_or(Bytes())
                               : predecessor.changes,
                           predecessor.home_path};
    }
  }
  // Each commit can have displaced another link of one file.
  for (const auto& [id, announcement] : std::views::reverse(announcements)) {
    RETURN_IF_ERROR(VisitAdoptableCommit(
        file_system, announcement, start,
        [&](const SnapshotTable& changes, const FileTime& end_time) {
          return AdoptLinkedFiles(changes, ToFileTime(FromFileTime(end_time) + clock_leads.front()),
                                  destination.observed);
        }));
  }
  for (const Duration clock_lead : clock_leads) {
    RETURN_IF_ERROR(destination.DistrustChangesSince(start.time, clock_lead));
  }
  const auto adopt = [&](const std::string& path, const Snapshot& snapshot) {
    return GetRelativePath(path, kTimePath)
               ? Result<>()
               : destination.observed.PutSnapshot(
                     path, snapshot.type == kDeletedType ? std::nullopt : std::optional(snapshot));
  };
  for (const auto& [id, announcement] : announcements) {
    RETURN_IF_ERROR(VisitAdoptableCommit(
        file_system, announcement, start,
        [&, &old_home_path = announcement.home_path](const SnapshotTable& changes,
                                                     const FileTime&) {
          return VisitInOtherHome(changes, old_home_path, home_path, destination.name, adopt);
        }));
  }
  return {};
}

}  // namespace vantage::transfer
