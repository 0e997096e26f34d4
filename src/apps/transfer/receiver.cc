#include "transfer/receiver.h"

#include <sys/xattr.h>
#include <unistd.h>

#include <climits>

#include "base/text.h"
#include "transfer/commit.h"
#include "transfer/file_assembler.h"
#include "transfer/result_macros.h"
#include "transfer/tree_walker.h"

namespace vantage::transfer {
namespace {

std::string_view DescribeFileType(mode_t mode) {
  switch (mode & S_IFMT) {
    case S_IFREG:
      return "file";
    case S_IFDIR:
      return "directory";
    case S_IFLNK:
      return "symlink";
    default:
      return "special file";
  }
}

// True if new files in `directory` get a group or an ACL from it.
bool HasInheritedAttributes(const Directory& directory) {
  const Result<struct stat> status = directory.InspectChild(".");
  return (status && (status->st_mode & S_ISGID) != 0) ||
         fgetxattr(directory.Get(), "system.posix_acl_default", nullptr, 0) > 0;
}

// Checks the sender's entries, and decides what happens to each at the destination.
class Receiver {
 public:
  Receiver(MessageStream& messages, const Destination& destination, bool is_pushed,
           TransferCache& cache, Progress& progress)
      : messages_(messages),
        destination_(destination),
        root_(destination.GetDirectory()),
        parents_(root_),
        manifest_(destination.GetStaging().IsCaseInsensitive()),
        publisher_(destination, manifest_, summary_.failures),
        assembler_(FileAssembler::Context{messages, destination, manifest_, publisher_,
                                          summary_.failures, cache, progress, is_pushed}) {}

  Result<Summary> Run(const Entry& root_entry) {
    Result<Summary> summary = ReceiveEntries(root_entry);
    if (!summary && IsDiskFull(summary.error()) && DeleteUnlistedStagedFiles().value_or(false)) {
      return MakeError(ErrorCode::kOverloaded, "deleted unneeded partial data after: {}",
                       summary.error().message);
    }
    return summary;
  }

 private:
  struct OpenDirectory {
    std::string path;
    bool has_old_entries = false;
    bool has_failed = false;
    // See StagedFile.
    std::string creation_directory;
  };

  // An earlier transfer may have staged files that the source no longer has. Returns true if there
  // were any that this attempt has not listed.
  Result<bool> DeleteUnlistedStagedFiles() {
    Database listed_names = Database::CreateTemporary("CREATE TABLE names(name UNIQUE)");
    const auto add_name = [&](const ManifestRecord& record) {
      listed_names.RunStatement("INSERT OR IGNORE INTO names VALUES(?)",
                                StagingDirectory::GetStagedName(record.path));
      return listed_names.GetStatus();
    };
    RETURN_IF_ERROR(manifest_.VisitPendingRecords(add_name));
    // A retry would stage these again, and never end.
    RETURN_IF_ERROR(manifest_.VisitFailedRecords(add_name));
    return destination_.GetStaging().DeleteStagedFiles([&](const std::string& name) {
      return !listed_names.RunQuery("SELECT 1 FROM names WHERE name = ?", name).ReadRow() &&
             listed_names.GetStatus();
    });
  }

  Result<Summary> ReceiveEntries(const Entry& root_entry) {
    const OpenDirectory root{.has_old_entries = !destination_.WasEmpty()};
    if (destination_.IsTree()) {
      open_directories_.push_back(root);
    } else {
      RETURN_IF_ERROR(AddEntry({destination_.GetLoneFileName(), root_entry}, root));
    }
    while (!open_directories_.empty() || assembler_->ExpectsSegment() ||
           assembler_->ExpectsChunk()) {
      ASSIGN_OR_RETURN(const Message message, messages_.Receive());
      RETURN_IF_ERROR(HandleMessage(message));
    }
    RETURN_IF_ERROR(messages_.ReceivePayload(MessageType::kEnd));
    // This closes the old files. NFS and FUSE would keep an open one under a hidden name.
    assembler_.reset();
    RETURN_IF_ERROR(
        CommitTransfer(destination_, root_entry, manifest_, publisher_, summary_, omitted_count_));
    return summary_;
  }

  Result<> HandleMessage(const Message& message) {
    switch (message.type) {
      case MessageType::kEntry:
        return Entry::Decode(message.payload).and_then([this](Entry entry) {
          return HandleEntry(std::move(entry));
        });
      case MessageType::kSegment:
        return Segment::Decode(message.payload).and_then([this](const Segment& segment) {
          return assembler_->HandleSegment(segment);
        });
      case MessageType::kChunk:
      case MessageType::kDelta:
      case MessageType::kChunkError:
        return assembler_->HandleChunk(message);
      case MessageType::kFileError:
        return assembler_->HandleFileError(message.payload);
      default:
        return MakeProtocolError("unexpected message from the sender");
    }
  }

  Result<> HandleEntry(Entry entry) {
    if (open_directories_.empty() || assembler_->ExpectsSegment()) {
      return MakeProtocolError("entry beyond the tree or inside a file");
    }
    if (entry.type == EntryType::kDirectoryEnd) {
      open_directories_.pop_back();
      return {};
    }
    std::string path = JoinPath(open_directories_.back().path, entry.name);
    const bool is_within_limits =
        path.size() <= kMaxPathSize && open_directories_.size() <= kMaxDirectoryDepth;
    if (!IsValidName(entry.name) || (!is_within_limits && entry.type != EntryType::kUnavailable) ||
        (entry.type < EntryType::kSymlink && !entry.content.empty()) ||
        destination_.GetOptions().excludes.IsExcluded(path, entry.type == EntryType::kDirectory)) {
      return MakeProtocolError(fmt::format("illegal entry {}", QuoteText(path)));
    }
    if (entry.type == EntryType::kSymlink) {
      RETURN_IF_ERROR(CheckSymlinkTarget(path, entry.content));
    }
    return AddEntry({std::move(path), std::move(entry)}, open_directories_.back());
  }

  Result<> AddEntry(ManifestRecord record, const OpenDirectory& parent) {
    std::optional<struct stat> old_status;
    if (parent.has_failed) {
      record.state = RecordState::kFailed;
    } else {
      const Result<std::optional<struct stat>> inspected =
          parent.has_old_entries ? InspectOldEntry(record.path) : std::nullopt;
      RETURN_IF_ERROR(RegisterEntry(record, inspected));
      old_status = inspected.value_or(std::nullopt);
    }
    const bool has_failed = record.state == RecordState::kFailed;
    const bool has_old_entry = old_status && !has_failed && !record.replaces_other_type;
    if (record.entry.type == EntryType::kFile) {
      const bool may_keep_old_file = has_old_entry && CanApplyAttributes(*old_status, record.entry);
      return assembler_->BeginFile(std::move(record), may_keep_old_file, parent.creation_directory);
    }
    // Replacing an equal symlink would change the tree's version, and fail its readers.
    if (has_old_entry && IsEqualSymlink(record, *old_status)) {
      record.state = RecordState::kUnchanged;
      return manifest_.UpdateRecord(record);
    }
    if (record.entry.type == EntryType::kDirectory) {
      record.has_old_directory = has_old_entry;
      bool has_own_inheritance =
          has_old_entry && (!parent.creation_directory.empty() || HasInheritedAttributes(root_));
      if (has_old_entry && !has_own_inheritance) {
        ASSIGN_OR_RETURN(has_own_inheritance,
                         root_.OpenDirectory(record.path).map(HasInheritedAttributes));
      }
      open_directories_.push_back({record.path, has_old_entry, has_failed,
                                   has_own_inheritance ? record.path : parent.creation_directory});
    }
    return has_failed ? Result<>() : publisher_.AddEntry(std::move(record));
  }

  bool IsEqualSymlink(const ManifestRecord& record, const struct stat& old_status) const {
    const Entry& entry = record.entry;
    if (entry.type != EntryType::kSymlink ||
        ToFileTime(old_status.st_mtim) != entry.modification_time) {
      return false;
    }
    return ReadOldSymlink(record.path) == entry.content;
  }

  std::optional<std::string> ReadOldSymlink(const std::string& path) const {
    std::string target(PATH_MAX, '\0');
    const ssize_t size = readlinkat(root_.Get(), path.c_str(), target.data(), target.size());
    return size >= 0 ? std::optional(target.substr(0, size)) : std::nullopt;
  }

  // True if a transfer from the destination would carry its entry at `path`.
  bool HasSupportedEntry(const std::string& path, const std::optional<struct stat>& status) const {
    if (status && S_ISLNK(status->st_mode)) {
      const std::optional<std::string> target = ReadOldSymlink(path);
      return !target || CheckSymlinkTarget(path, *target);
    }
    return status && (S_ISREG(status->st_mode) || S_ISDIR(status->st_mode));
  }

  // Fails if deleting the directory at `path` would leave an excluded entry in it.
  Result<> CheckNothingIsExcluded(const std::string& path) const {
    const ExcludeList no_excludes;
    for (TreeWalker walker(root_, no_excludes, path); !walker.IsFinished();) {
      ASSIGN_OR_RETURN(const TreeEntry item, walker.ReadEntry());
      if (item.IsStaging()) {
        walker.SkipChildren(item);
      } else if (!item.entry.name.empty() &&
                 destination_.GetExcludes().IsExcluded(item.path,
                                                       item.entry.type == EntryType::kDirectory)) {
        return MakeError(ErrorCode::kIo, "cannot replace {}, which contains an excluded entry",
                         QuoteText(root_.GetDisplayPath(path)));
      }
    }
    return {};
  }

  // Fails for a directory that cannot be listed, because it may hide another transfer's lock.
  Result<std::optional<struct stat>> InspectOldEntry(const std::string& path) {
    ASSIGN_OR_RETURN(const Directory* parent, parents_.OpenParent(path));
    ASSIGN_OR_RETURN(const std::optional<struct stat> status, parent->FindChild(GetFileName(path)));
    if (status && S_ISDIR(status->st_mode)) {
      RETURN_IF_ERROR(parent->OpenDirectory(GetFileName(path)));
    }
    return status;
  }

  // Adds `record` to the manifest. If it cannot be received, reports that and makes it kFailed.
  Result<> RegisterEntry(ManifestRecord& record,
                         const Result<std::optional<struct stat>>& old_status) {
    Result<> status;
    if (record.entry.type == EntryType::kUnavailable) {
      status = MakeError(ErrorCode::kIo, "{}", record.entry.content);
    } else if (destination_.IsTree() &&
               destination_.GetExcludes().IsExcluded(record.path,
                                                     record.entry.type == EntryType::kDirectory)) {
      status = MakeError(ErrorCode::kIo, "{} is excluded, because its file system ignores case",
                         QuoteText(root_.GetDisplayPath(record.path)));
    } else {
      status = old_status.and_then([&](const std::optional<struct stat>& old) {
        return old ? CheckReplacement(record, old->st_mode) : Result<>();
      });
    }
    if (IsOverloaded(status)) {
      return status;
    }
    record.state = status ? RecordState::kPending : RecordState::kFailed;
    ASSIGN_OR_RETURN(const bool is_unique, manifest_.AddRecord(record));
    if (!is_unique) {
      ASSIGN_OR_RETURN(const auto other, manifest_.FindRecord(record.path));
      record.state = RecordState::kFailed;
      status = MakeError(ErrorCode::kIo, "{} and {} are one name in the file system of {}",
                         QuoteText(record.entry.name), QuoteText(other.value_or(record).entry.name),
                         QuoteText(root_.GetDisplayPath(GetParentPath(record.path))));
    }
    if (!status && destination_.IsTree()) {
      summary_.failures.AddItem(status.error().message);
      if (record.entry.is_unsupported && old_status &&
          !HasSupportedEntry(record.path, *old_status)) {
        ++omitted_count_;
      }
      return {};
    }
    return status;
  }

  // Decides whether `record` may replace an existing entry with `old_mode`.
  Result<> CheckReplacement(ManifestRecord& record, mode_t old_mode) const {
    // A lone file must not replace a device such as /dev/null, or a symlink such as /dev/stdout.
    // Only in a tree is a symlink a copy of an earlier source.
    const bool is_tree = destination_.IsTree();
    if (record.entry.type == EntryType::kDirectory
            ? S_ISDIR(old_mode)
            : S_ISREG(old_mode) || (is_tree && S_ISLNK(old_mode))) {
      return {};
    }
    const std::string quoted_path = QuoteText(root_.GetDisplayPath(record.path));
    if (!is_tree) {
      return MakeError(ErrorCode::kIo, "cannot replace {}, which is not a regular file",
                       quoted_path);
    }
    // A pattern that ends with "/" matches the old directory, but not the source's entry.
    if (destination_.GetExcludes().IsExcluded(record.path, S_ISDIR(old_mode))) {
      return MakeError(ErrorCode::kIo, "{} is an excluded directory, unlike its source",
                       quoted_path);
    }
    if (!destination_.GetOptions().deletes_extra_entries) {
      return MakeError(ErrorCode::kIo, "{} is a {}, unlike its source; --delete replaces it",
                       quoted_path, DescribeFileType(old_mode));
    }
    RETURN_IF_ERROR(S_ISDIR(old_mode) ? CheckNothingIsExcluded(record.path) : Result<>());
    record.replaces_other_type = true;
    return {};
  }

  // A file with hard links can get new attributes only by being replaced, and so can another user's
  // file a new mode. The staging directory shows which owner the file system reports for this user.
  bool CanApplyAttributes(const struct stat& old_status, const Entry& entry) const {
    const bool has_mode = (old_status.st_mode & ACCESSPERMS) == entry.mode;
    if (old_status.st_nlink > 1) {
      return has_mode && ToFileTime(old_status.st_mtim) == entry.modification_time;
    }
    if (has_mode) {
      return true;
    }
    const Result<struct stat> staging = destination_.GetStaging().GetDirectory().InspectChild(".");
    return staging && staging->st_uid == old_status.st_uid;
  }

  MessageStream& messages_;
  const Destination& destination_;
  const Directory& root_;
  ParentCache parents_;
  Summary summary_;
  // The failures of entries that no copy of the source has, and for which no old version remains.
  uint64_t omitted_count_ = 0;
  Manifest manifest_;
  Publisher publisher_;
  std::optional<FileAssembler> assembler_;
  std::vector<OpenDirectory> open_directories_;
};

}  // namespace

Result<Summary> ReceiveSource(MessageStream& messages, const Header& header,
                              const Destination& destination, bool is_destination_empty,
                              TransferCache& cache, Progress& progress) {
  return Receiver(messages, destination, header.IsPushed(is_destination_empty), cache, progress)
      .Run(header.root);
}

Result<> AcknowledgeTransfer(MessageStream& messages, const Summary& summary) {
  client::Stream& stream = messages.GetStream();
  RETURN_IF_ERROR(stream.Commit(stream.GetReadOffset()));
  RETURN_IF_ERROR(messages.Send(MessageType::kDone, summary.Encode()));
  return messages.Flush();
}

}  // namespace vantage::transfer
