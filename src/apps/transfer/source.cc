#include "transfer/source.h"

#include "base/text.h"
#include "transfer/batch_hasher.h"
#include "transfer/marker.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// Excluded files can keep a directory changing for ever. An entry that keeps moving would have to
// escape each of this many walks.
constexpr int kMaxFinalWalkCount = 24;

// Returns `name`, or a distinct substitute if it is too long, as it can be on exFAT and NTFS.
std::string ShortenName(const std::string& name) {
  if (name.size() <= kMaxNameSize) {
    return name;
  }
  const std::string suffix = fmt::format("...{:016x}", ComputeFingerprint(AsBytes(name)));
  return name.substr(0, kMaxNameSize - suffix.size()) + suffix;
}

Entry MakeFailedEntry(std::string path, EntryType type, const Error& error) {
  return {.path = std::move(path), .type = type, .text = error.message.substr(0, kMaxPathSize)};
}

// An entry without its digest, and the status from which it was made.
struct InspectedEntry {
  Entry entry;
  FileStatus status;
};

InspectedEntry MakeEntry(std::string path, EntryType type, const FileStatus& status) {
  return {{.path = std::move(path),
           .type = type,
           .mode = static_cast<uint16_t>(status.mode & 0777),
           .time_s = status.modification_time.seconds,
           .time_ns = status.modification_time.nanoseconds,
           .size = type == EntryType::kFile ? status.size : 0},
          status};
}

Result<InspectedEntry> InspectChild(const Directory& parent, const std::string& name,
                                    const std::string& path) {
  ASSIGN_OR_RETURN(const FileStatus status, parent.GetChildStatus(name));
  if (status.type == FileType::kSpecial) {
    return InspectedEntry{{.path = path,
                           .type = EntryType::kUnsupported,
                           .text = fmt::format("{} is not a regular file, directory or symlink",
                                               QuoteText(parent.GetDisplayPath(name)))}};
  }
  if (status.type != FileType::kSymlink) {
    return MakeEntry(
        path, status.type == FileType::kFile ? EntryType::kFile : EntryType::kDirectory, status);
  }
  InspectedEntry link = MakeEntry(path, EntryType::kSymlink, status);
  ASSIGN_OR_RETURN(link.entry.text, parent.ReadSymlink(name));
  return link;
}

// One depth-first pass over the metadata of a tree. Follows no symlink.
class TreeWalk {
 public:
  using Visitor = std::function<Result<>(const InspectedEntry& item)>;

  struct Digests {
    // Of all paths and types, and of the stamps of files and symlinks.
    Sha256Digest entries{};
    // Of the directories' stamps. A walk can miss an entry that is being moved, unless the next
    // walk finds the same digest.
    Sha256Digest directories{};

    Sha256Digest Combine() const { return ComputeSha256({entries, directories}); }
  };

  TreeWalk(FileSystem& file_system, const ExcludeList& excludes, EmptinessMarkers markers,
           const TreeMounts& mounts, Visitor visit)
      : file_system_(file_system),
        excludes_(excludes),
        markers_(markers),
        mounts_(mounts),
        visit_(std::move(visit)) {}

  Result<Digests> Run(const DirectoryPointer& root) {
    has_stable_inodes_ = root->GetVolumeTraits().is_native;
    ASSIGN_OR_RETURN(const FileStatus status, root->GetStatus());
    RETURN_IF_ERROR(WalkDirectory({MakeEntry("", EntryType::kDirectory, status), root}, 1));
    return Digests{entry_hasher_.Finish(), directory_hasher_.Finish()};
  }

 private:
  struct Child {
    InspectedEntry item;
    // Set for a directory.
    DirectoryPointer directory;
  };

  // One incomplete directory fails the whole walk, because its copy would mix two versions.
  Result<> WalkDirectory(const Child& parent, size_t depth) {
    const std::string& path = parent.item.entry.path;
    const auto children = ListSourceDirectory(file_system_, *parent.directory, markers_);
    if (!children) {
      return !path.empty() && children.error().file_error != FileError::kOther
                 ? AddFailure(path, children.error())
                 : tl::unexpected(children.error());
    }
    if (!*children) {
      return path.empty() ? MakePlaceholderError(file_system_, *parent.directory) : Result<>();
    }
    RETURN_IF_ERROR(AddEntry(parent.item));
    return WalkChildren(*parent.directory, path, **children, depth);
  }

  Result<> WalkChildren(const Directory& directory, const std::string& directory_path,
                        const std::vector<DirectoryEntry>& children, size_t depth) {
    for (const auto& [name, is_directory] : children) {
      const std::string path = JoinPath(directory_path, name);
      if (excludes_.IsExcluded(path, is_directory)) {
        continue;
      }
      Result<Child> child = OpenChild(directory, name, path, depth);
      RETURN_IF_ERROR(child && mount_points_.contains(path)
                          ? CheckMountPoint(directory, name, *child)
                          : Result<>());
      if (!child) {
        RETURN_IF_ERROR(AddFailure(JoinPath(directory_path, ShortenName(name)), child.error()));
      } else {
        RETURN_IF_ERROR(child->directory ? WalkDirectory(*child, depth + 1)
                                         : AddEntry(child->item));
      }
    }
    return {};
  }

  Result<Child> OpenChild(const Directory& parent, const std::string& name, const std::string& path,
                          size_t depth) {
    if (name.size() > kMaxNameSize) {
      return MakeError(ErrorCode::kIo, "the name of {} exceeds max_name_size={}",
                       QuoteText(parent.GetDisplayPath(name)), kMaxNameSize);
    }
    Child child;
    ASSIGN_OR_RETURN(child.item, InspectChild(parent, name, path));
    if (path.size() > kMaxPathSize ||
        (depth > kMaxDirectoryDepth && child.item.entry.type == EntryType::kDirectory)) {
      return MakeError(ErrorCode::kIo, "path {} exceeds max_path_size={} or max_depth={}",
                       QuoteText(path), kMaxPathSize, kMaxDirectoryDepth);
    }
    if (child.item.entry.type == EntryType::kDirectory) {
      ASSIGN_OR_RETURN(child.directory, parent.OpenDirectory(name));
    } else if (child.item.entry.type == EntryType::kSymlink) {
      if (const Result<> status = CheckSymlinkTarget(path, child.item.entry.text); !status) {
        child.item.entry = MakeFailedEntry(path, EntryType::kUnsupported, status.error());
      }
    }
    return child;
  }

  // Any other look at the mount point could show a disk that `child` does not, so its status is
  // replaced by that of its handle too.
  Result<> CheckMountPoint(const Directory& parent, const std::string& name, Child& child) const {
    const std::string path = child.item.entry.path;
    const EntryType type = child.item.entry.type;
    std::shared_ptr<const FileHandle> handle = child.directory;
    if (type == EntryType::kFile) {
      handle = parent.OpenFile(name, OpenMode::kRead).value_or(nullptr);
    }
    // The snapshot has no content of such an entry.
    if (!handle) {
      return {};
    }
    ASSIGN_OR_RETURN(const FileStatus status, handle->GetStatus());
    child.item = MakeEntry(path, type, status);
    ASSIGN_OR_RETURN(
        const bool is_mounted,
        mounts_.guard.IsOnKnownStorage(JoinPath(mounts_.path, path), *handle, list_mounts_));
    return is_mounted ? Result<>()
                      : MakeError(mounts_.error_code, "the file system at {} is no longer mounted",
                                  QuoteText(parent.GetDisplayPath(name)));
  }

  // A shortage of descriptors is no property of an entry.
  Result<> AddFailure(std::string path, const Error& error) {
    return error.code == ErrorCode::kOverloaded
               ? tl::unexpected(error)
               : AddEntry({MakeFailedEntry(std::move(path), EntryType::kUnavailable, error)});
  }

  Result<> AddEntry(const InspectedEntry& item) {
    entry_hasher_.Update(AsBytes(item.entry.path));
    entry_hasher_.Update(std::array<uint8_t, 2>{0, static_cast<uint8_t>(item.entry.type)});
    FileStatus status = item.status;
    // Some file systems number an inode anew whenever the kernel has dropped it.
    status.inode = 0;
    (item.entry.type == EntryType::kDirectory ? directory_hasher_ : entry_hasher_)
        .Update(AsBytes(EncodeStamp(has_stable_inodes_ ? item.status : status)));
    // A disk that is mounted again may have lost writes.
    directory_hasher_.Update(AsBytes(std::to_string(item.status.mount_id)));
    return visit_(item);
  }

  FileSystem& file_system_;
  const ExcludeList& excludes_;
  const EmptinessMarkers markers_;
  const TreeMounts& mounts_;
  const std::set<std::string> mount_points_ = mounts_.guard.ListInnerMountPoints(mounts_.path);
  const MountLister list_mounts_ = CreateMountLister();
  const Visitor visit_;
  bool has_stable_inodes_ = false;
  Sha256Hasher entry_hasher_;
  Sha256Hasher directory_hasher_;
};

Result<TreeWalk::Digests> WalkSource(FileSystem& file_system, const FileHandle& root,
                                     const DirectoryPointer& tree, const ExcludeList& excludes,
                                     EmptinessMarkers markers, const TreeMounts& mounts,
                                     const TreeWalk::Visitor& visit) {
  if (!tree) {
    ASSIGN_OR_RETURN(const FileStatus status, root.GetStatus());
    RETURN_IF_ERROR(visit(MakeEntry("", EntryType::kFile, status)));
    return TreeWalk::Digests{ComputeSha256(AsBytes(EncodeStamp(status)))};
  }
  RETURN_IF_ERROR(CheckEnclosingTrees(file_system, *tree));
  return TreeWalk(file_system, excludes, markers, mounts, visit).Run(tree);
}

}  // namespace

// Hashes each file during a first walk. If every entry is unchanged between that and a later check,
// the manifest describes the source as it was when the first walk ended. The check of its location
// lies between the two, so the path led to exactly these entries at that instant.
class Source::Scanner {
 public:
  Scanner(const Source& source, const ExcludeList& excludes, TransferCache& cache,
          const std::function<Result<>()>& check_cancellation)
      : source_(source),
        excludes_(excludes),
        cache_(cache),
        check_cancellation_(check_cancellation) {}

  Result<SourceSnapshot> Run(const VerifiedDigestGetter& get_verified_digest) {
    const auto add_entry = [this](const InspectedEntry& item) {
      return item.entry.type == EntryType::kFile ? hasher_.AddFile(item.entry)
                                                 : snapshot_.manifest.PutEntry(item.entry);
    };
    ASSIGN_OR_RETURN(TreeWalk::Digests digests, Walk(add_entry));
    RETURN_IF_ERROR(hasher_.Flush());
    is_rehashing_ = true;
    for (Database::Cursor row = unreliable_files_.RunQuery("SELECT path, entry FROM files");
         row.ReadRow();) {
      ASSIGN_OR_RETURN(const Entry file, Entry::Decode(row.GetText(0), row.GetBlob(1)));
      RETURN_IF_ERROR(hasher_.AddFile(file));
    }
    RETURN_IF_ERROR(unreliable_files_.GetStatus());
    RETURN_IF_ERROR(hasher_.Flush());
    RETURN_IF_ERROR(digests.Combine() == get_verified_digest() ? Result<>()
                                                               : source_.CheckLocation());
    for (int walk_count = 0; walk_count < kMaxFinalWalkCount; ++walk_count) {
      ASSIGN_OR_RETURN(const TreeWalk::Digests next,
                       Walk([](const InspectedEntry&) { return Result<>(); }));
      if (next.entries != digests.entries) {
        return MakeChangedFileError(source_.GetRoot().GetDisplayPath());
      }
      if (std::exchange(digests, next).directories == next.directories) {
        snapshot_.stamp_digest =
            has_reliable_stamps_ ? std::optional(next.Combine()) : std::nullopt;
        break;
      }
    }
    ASSIGN_OR_RETURN(snapshot_.header.version, snapshot_.manifest.ComputeVersion());
    return std::move(snapshot_);
  }

 private:
  Result<TreeWalk::Digests> Walk(const TreeWalk::Visitor& visit) const {
    return WalkSource(*source_.file_system_, source_.GetRoot(), source_.tree_, excludes_,
                      source_.markers_, source_.mounts_, [&](const InspectedEntry& item) {
                        return check_cancellation_().and_then([&] { return visit(item); });
                      });
  }

  Result<ChunkReader> OpenReader(const Entry& file) const {
    ASSIGN_OR_RETURN(FilePointer handle, source_.ReopenFile(file.path));
    return ChunkReader::Open(*source_.file_system_, std::move(handle), cache_);
  }

  Result<> AddSegment(const LocatedSegment& located) {
    RETURN_IF_ERROR(check_cancellation_());
    return is_rehashing_
               ? Result<>()
               : snapshot_.segments.AddSegment(located.path, located.offset, located.segment);
  }

  Result<> FinishFile(HashedFile& file) {
    Entry& entry = file.entry;
    has_reliable_stamps_ &= file.digest && file.reliable_status;
    if (!file.digest) {
      const Error& error = file.digest.error();
      if (is_rehashing_ || entry.path.empty() || error.code != ErrorCode::kIo ||
          error.file_error == FileError::kNotFound) {
        return tl::unexpected(error);
      }
      return snapshot_.manifest.PutEntry(
          MakeFailedEntry(entry.path, EntryType::kUnavailable, error));
    }
    if (is_rehashing_) {
      return entry.digest == *file.digest
                 ? Result<>()
                 : MakeChangedFileError(source_.GetRoot().GetDisplayPath(entry.path));
    }
    entry.digest = *file.digest;
    ++snapshot_.header.file_count;
    snapshot_.header.byte_count += entry.size;
    if (!file.reliable_status) {
      unreliable_files_.RunStatement("INSERT INTO files VALUES(?, ?)", entry.path, entry.Encode());
    }
    return snapshot_.manifest.PutEntry(entry);
  }

  const Source& source_;
  const ExcludeList& excludes_;
  TransferCache& cache_;
  const std::function<Result<>()>& check_cancellation_;
  SourceSnapshot snapshot_;
  // The files that can change without a change of their status. They are hashed twice.
  Database unreliable_files_ = Database::CreateTemporary("CREATE TABLE files(path, entry)");
  bool has_reliable_stamps_ = true;
  bool is_rehashing_ = false;
  BatchHasher hasher_{{std::bind_front(&Scanner::OpenReader, this),
                       std::bind_front(&Scanner::AddSegment, this),
                       std::bind_front(&Scanner::FinishFile, this)}};
};

Result<Source> Source::Open(FileSystem& file_system, DirectoryPointer base,
                            const std::string& path) {
  Source source(file_system, std::move(base), path);
  ASSIGN_OR_RETURN(source.file_, source.base_->OpenFile(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const FileStatus status, source.file_->GetStatus());
  if (status.type == FileType::kDirectory) {
    source.file_ = nullptr;
    ASSIGN_OR_RETURN(source.tree_, source.base_->OpenDirectory(path));
  } else if (status.type != FileType::kFile) {
    return MakeError(ErrorCode::kIo, "{} is not a regular file or directory",
                     QuoteText(source.file_->GetDisplayPath()));
  }
  return source;
}

Result<> Source::CheckPath() const { return CheckIsSame(Open(*file_system_, base_, path_)); }

Result<> Source::CheckIsSame(const Result<Source>& current) const {
  ASSIGN_OR_RETURN(const FileStatus status, GetRoot().GetStatus());
  // Unlike a tree, a deleted file keeps its content.
  if (!IsTree() && status.link_count == 0) {
    return {};
  }
  RETURN_IF_ERROR(current);
  ASSIGN_OR_RETURN(const FileStatus current_status, current->GetRoot().GetStatus());
  return status.IsSameInode(current_status) ? Result<>()
                                            : MakeChangedFileError(GetRoot().GetDisplayPath());
}

Result<FilePointer> Source::OpenFile(const std::string& path) const {
  return IsTree() ? tree_->OpenFile(path, OpenMode::kRead) : file_;
}

// A remote file system revalidates its caches at most when a file is opened.
Result<FilePointer> Source::ReopenFile(const std::string& path) const {
  if (!IsTree() && file_->GetVolumeTraits().is_remote) {
    static_cast<void>(base_->OpenFile(path_, OpenMode::kRead));
  }
  return OpenFile(path);
}

Result<SourceSnapshot> Source::TakeSnapshot(const ExcludeList& excludes, TransferCache& cache,
                                            const std::function<Result<>()>& check_cancellation,
                                            const VerifiedDigestGetter& get_verified_digest) const {
  return Scanner(*this, excludes, cache, check_cancellation).Run(get_verified_digest);
}

Result<Sha256Digest> Source::ComputeStampDigest(
    const ExcludeList& excludes, const std::function<Result<>()>& check_cancellation) const {
  return WalkSource(*file_system_, GetRoot(), tree_, excludes, markers_, mounts_,
                    [&](const InspectedEntry&) { return check_cancellation(); })
      .map(&TreeWalk::Digests::Combine);
}

Result<> Source::VisitMetadata(const ExcludeList& excludes, const MetadataVisitor& visit) const {
  return WalkSource(*file_system_, GetRoot(), tree_, excludes, markers_, mounts_,
                    [&](const InspectedEntry& item) { return visit(item.entry, item.status); })
      .map([](const TreeWalk::Digests&) {});
}

Result<> Source::VisitListing(const Manifest::Visitor& visit) const {
  if (!IsTree()) {
    ASSIGN_OR_RETURN(const FileStatus status, file_->GetStatus());
    return visit(MakeEntry(ShortenName(GetFileName(path_)), EntryType::kFile, status).entry);
  }
  ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> children, tree_->ListChildren());
  for (const DirectoryEntry& child : children) {
    if (!IsReservedName(child.name)) {
      const std::string name = ShortenName(child.name);
      const Result<InspectedEntry> item = InspectChild(*tree_, child.name, name);
      // Another program has deleted or renamed it since the directory was read.
      if (HasFileError(item, FileError::kNotFound)) {
        continue;
      }
      RETURN_IF_ERROR(
          visit(item ? item->entry : MakeFailedEntry(name, EntryType::kUnavailable, item.error())));
    }
  }
  return {};
}

}  // namespace vantage::transfer
