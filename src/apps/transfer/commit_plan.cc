#include "transfer/commit_plan.h"

#include <algorithm>

#include "base/text.h"
#include "transfer/field_codec.h"
#include "transfer/file_operations.h"
#include "transfer/result_macros.h"
#include "transfer/snapshot_match.h"

namespace vantage::transfer {
namespace {

constexpr std::array<std::string_view, 4> kTypeNames = {"file", "directory", "symlink",
                                                        "special file"};

// `entry` is null for a deletion. A small file can have the digest of a large one, so a file's
// content is identified by its digest together with its size.
bool HasContent(const std::optional<Snapshot>& snapshot, const Entry* entry) {
  if (!snapshot || entry == nullptr) {
    return !snapshot && entry == nullptr;
  }
  if (entry->type == EntryType::kDirectory) {
    return snapshot->type == FileType::kDirectory;
  }
  return entry->type == EntryType::kFile
             ? snapshot->type == FileType::kFile && snapshot->digest == entry->digest &&
                   snapshot->size == entry->size
             : snapshot->type == FileType::kSymlink &&
                   snapshot->digest == ComputeSha256(AsBytes(entry->text));
}

bool IsSameContent(const std::optional<Snapshot>& left, const std::optional<Snapshot>& right) {
  if (!left || !right || left->type != right->type) {
    return !left && !right;
  }
  return left->digest && right->digest
             ? left->digest == right->digest &&
                   (left->type != FileType::kFile || left->size == right->size)
             : left->HasEqualStamp(*right);
}

class Planner {
 public:
  Planner(Destination& destination, const Manifest& manifest, const PlanOptions& options)
      : destination_(destination), manifest_(manifest), options_(options) {}

  Result<CommitPlan> Run() {
    ASSIGN_OR_RETURN(const std::optional<Entry> root, manifest_.FindEntry(""));
    CheckInvariant(root.has_value(), "a manifest has a root");
    const std::string& name = destination_.name;
    if (!root->IsTransferred()) {
      return MakeError(ErrorCode::kIo, "{}", root->text);
    }
    if (!destination_.home) {
      RETURN_IF_ERROR(AddNewEntry({}, *root, ChangeKind::kCreate));
    } else if (name.empty()) {
      RETURN_IF_ERROR(PlanDirectory({destination_.home}, DirectoryRole::kTransferred));
    } else {
      Parent home{destination_.home};
      RETURN_IF_ERROR(EnterDirectory(home));
      ASSIGN_OR_RETURN(const auto status, AllowMissing(home.directory->GetChildStatus(name)));
      RETURN_IF_ERROR(PlanEntry(home, *root, name, status));
    }
    RETURN_IF_ERROR(CheckDeletionGuard());
    return ClassifyMarkers().map([this] { return std::move(plan_); });
  }

 private:
  enum class DirectoryRole : uint8_t {
    // The manifest has the directory.
    kTransferred,
    // The manifest lacks it, but it contains an entry that stays.
    kKept,
    // The manifest lacks it, and it is deleted once it is empty.
    kEmptied,
  };

  // An existing directory. `old_path` has the present spelling, and `path` that of the manifest.
  struct Parent {
    DirectoryPointer directory;
    std::string path;
    std::string old_path;
    VolumeTraits traits;
    // Sorted, and without the reserved ones.
    std::vector<std::string> names;
    bool is_uncommitted = false;

    Result<Parent> OpenChild(const std::string& name, const std::string& old_name) const {
      if (IsTooDeep(JoinPath(old_path, old_name))) {
        return MakeError(ErrorCode::kIo,
                         "cannot delete {}, which is deeper than max_depth={}; exclude it",
                         QuoteText(directory->GetDisplayPath(old_name)), kMaxDestinationDepth);
      }
      return directory->OpenDirectory(old_name).map([&](DirectoryPointer child) {
        return Parent{std::move(child), JoinPath(path, name), JoinPath(old_path, old_name)};
      });
    }
  };

  struct FoundMarker {
    std::string directory_path;
    Marker marker;
    std::optional<std::vector<std::string>> paths;
  };

  bool IsInScope(const std::string& path) const {
    return GetRelativePath(path, destination_.name).has_value();
  }

  // What the source could not read may be an extra entry under a new name.
  bool MayDelete() const {
    return destination_.options.deletes_extra_entries && !manifest_.GetUnavailablePath();
  }

  Result<> CheckDeletionGuard() const {
    const DeletionGuard guard = destination_.options.deletion_guard;
    const bool is_empty = !manifest_.HasFileOrSymlink();
    if (!deletes_file_ || guard == DeletionGuard::kNone ||
        (guard == DeletionGuard::kEmptySource && !is_empty)) {
      return {};
    }
    return MakeError(
        ErrorCode::kIo,
        "the source {}, so nothing in {} was deleted or changed; restore the source, or "
        "confirm the deletion with --allow-empty-source or a mirror's allow_empty_source",
        is_empty ? "has no file" : "is on new storage", QuoteText(destination_.GetDisplayPath()));
  }

  std::string DescribeBlockedDeletion(const Parent& parent, const std::string& name) const {
    return fmt::format("{} was not deleted, because {} of the source could not be read",
                       QuoteText(parent.directory->GetDisplayPath(name)),
                       QuoteText(manifest_.GetUnavailablePath().value_or("")));
  }

  // True for the directory in which fsck stores files, unless this user could delete it.
  static bool IsRecoveryDirectory(const Parent& parent, const std::string& name) {
    return name == kRecoveryDirectoryName &&
           HasFileError(parent.OpenChild(name, name), FileError::kNoPermission);
  }

  Result<> EnterDirectory(Parent& parent, bool reads_markers = true) {
    RETURN_IF_ERROR(options_.check_lock(*parent.directory, parent.path));
    parent.traits = parent.directory->GetVolumeTraits();
    // The other names in the home of a lone file are out of scope.
    ASSIGN_OR_RETURN(auto children, IsInScope(parent.path)
                                        ? parent.directory->ListChildren()
                                        : parent.directory->ListHiddenChildren());
    for (DirectoryEntry& child : children) {
      parent.is_uncommitted |= child.name == kUncommittedName && child.is_directory;
      if (!IsReservedName(child.name)) {
        parent.names.push_back(std::move(child.name));
      } else if (reads_markers) {
        RETURN_IF_ERROR(InspectReservedEntry(parent, child.name));
      } else {
        plan_.displaced_homes.insert(parent.path);
        destination_.nested_homes.insert(parent.path);
      }
    }
    return {};
  }

  Result<> InspectReservedEntry(const Parent& parent, const std::string& name) {
    destination_.nested_homes.insert(parent.path);
    ASSIGN_OR_RETURN(const auto marker, ReadMarker(*parent.directory, name));
    const bool is_in_scope = IsInScope(parent.path);
    if (!marker) {
      const bool is_old_staging = name.size() == kReservedPrefix.size() + kStagedNameSize;
      if (is_old_staging && (is_in_scope ? destination_.options.deletes_extra_entries
                                         : name == GetOldStagingName(destination_.name))) {
        plan_.garbage.emplace(parent.path, name);
      }
    } else if (marker->kind != ContainerKind::kLock && marker->IsActive()) {
      ASSIGN_OR_RETURN(auto paths, ReadMarkedPaths(*parent.directory, *marker));
      markers_.push_back({parent.path, *marker, std::move(paths)});
    } else if (marker->stage_name.empty() &&
               (marker->kind == ContainerKind::kRevoked ||
                (marker->kind == ContainerKind::kOld && is_in_scope))) {
      plan_.garbage.emplace(parent.path, name);
    }
    return {};
  }

  Result<> PlanDirectory(Parent parent, DirectoryRole role) {
    const bool has_entry = role == DirectoryRole::kTransferred;
    RETURN_IF_ERROR(EnterDirectory(parent));
    if (parent.is_uncommitted && has_entry) {
      plan_.changes[parent.path].push_back({ChangeKind::kDelete, kUncommittedName});
      RETURN_IF_ERROR(plan_.displaced.PutSnapshot(
          JoinPath(options_.home_path, JoinPath(parent.path, kUncommittedName)),
          Snapshot{.type = FileType::kDirectory}));
    }
    // The name in the manifest of each listed name that has one.
    std::map<std::string_view, std::string> new_names;
    const auto plan_child = [&](const Entry& entry) -> Result<> {
      const std::string name = GetFileName(entry.path);
      ASSIGN_OR_RETURN(const auto status, AllowMissing(parent.directory->GetChildStatus(name)));
      std::optional<std::string> old_name;
      if (status && !std::ranges::binary_search(parent.names, name)) {
        ASSIGN_OR_RETURN(old_name, FindEqualName(destination_.options.file_system,
                                                 *parent.directory, name, parent.names));
      }
      const auto listed = std::ranges::lower_bound(parent.names, old_name.value_or(name));
      if (listed != parent.names.end() && *listed == old_name.value_or(name)) {
        if (const auto [other, is_new] = new_names.emplace(*listed, name); !is_new) {
          return MakeCollisionError(parent.directory->GetDisplayPath(), other->second, name);
        }
      }
      return PlanEntry(parent, entry, old_name.value_or(name), status);
    };
    RETURN_IF_ERROR(has_entry
                        ? manifest_.VisitChildren(destination_.ToEntryPath(parent.path), plan_child)
                        : Result<>());
    for (const std::string& name : parent.names) {
      // No manifest can have a longer name, although its source may.
      if (!new_names.contains(name) && name.size() <= kMaxNameSize) {
        RETURN_IF_ERROR(
            PlanExtraEntry(parent, name, /*is_reported=*/role != DirectoryRole::kEmptied));
      }
    }
    return {};
  }

  Result<> PlanEntry(const Parent& parent, const Entry& entry, const std::string& old_name,
                     const std::optional<FileStatus>& status) {
    const std::string name = GetFileName(destination_.ToPath(entry.path));
    ASSIGN_OR_RETURN(const auto obstacle, FindObstacle(parent, entry, old_name, status));
    if (obstacle) {
      // Only a copy that lacks an unsupported entry is equal to every other copy.
      const bool is_omission =
          entry.type == EntryType::kUnsupported && (!status || status->type == FileType::kSpecial);
      return AddFailure(parent, entry, *obstacle, !is_omission);
    }
    ASSIGN_OR_RETURN(const auto snapshot, ValidateEntry(parent, old_name, status, &entry));
    if (!status) {
      return AddNewEntry(parent.path, entry, ChangeKind::kCreate);
    }
    if (old_name != name) {
      plan_.changes[parent.path].push_back({ChangeKind::kRespell, name, old_name});
    }
    if (HasContent(snapshot, &entry) && entry.type == EntryType::kDirectory) {
      ASSIGN_OR_RETURN(Parent child, parent.OpenChild(name, old_name));
      return PlanDirectory(std::move(child), DirectoryRole::kTransferred);
    }
    if (HasContent(snapshot, &entry) && PlanAttributes(parent, entry, *status)) {
      return {};
    }
    if (!destination_.moves_directories && status->type == FileType::kDirectory) {
      RETURN_IF_ERROR(PlanExtraEntry(parent, old_name, /*is_reported=*/false));
      return AddFailure(parent, entry,
                        fmt::format("the directory {} had to be deleted first; repeat the transfer",
                                    QuoteText(parent.directory->GetDisplayPath(name))),
                        /*is_marked=*/true);
    }
    RETURN_IF_ERROR(AddDisplacedEntry(parent, name, old_name, *snapshot));
    return AddNewEntry(parent.path, entry, ChangeKind::kReplace);
  }

  // Returns why `entry` cannot be transferred, if there is a reason.
  Result<std::optional<std::string>> FindObstacle(const Parent& parent, const Entry& entry,
                                                  const std::string& old_name,
                                                  const std::optional<FileStatus>& status) {
    if (!entry.IsTransferred() || !status) {
      return entry.IsTransferred() ? std::nullopt : std::optional(entry.text);
    }
    const std::string quoted_path = QuoteText(parent.directory->GetDisplayPath(old_name));
    const bool is_directory = status->type == FileType::kDirectory;
    if (destination_.IsExcluded(JoinPath(parent.old_path, old_name), is_directory)) {
      return fmt::format("{} is excluded, unlike its source", quoted_path);
    }
    if (is_directory && entry.type == EntryType::kDirectory) {
      const auto directory = parent.directory->OpenDirectory(old_name);
      return HasFileError(directory, FileError::kNoPermission)
                 ? std::optional(directory.error().message)
                 : std::nullopt;
    }
    // A lone file must not replace a device such as /dev/null, or a symlink such as /dev/stdout.
    if (entry.type != EntryType::kDirectory &&
        (status->type == FileType::kFile ||
         (status->type == FileType::kSymlink && !entry.path.empty()))) {
      return std::nullopt;
    }
    if (entry.path.empty() && HasPlaceholder(*parent.directory, old_name)) {
      return fmt::format(
          "{} holds an unfinished transfer of a directory; complete that, or delete it",
          quoted_path);
    }
    if (entry.path.empty()) {
      return fmt::format("cannot replace {}, which is not a regular file", quoted_path);
    }
    if (!destination_.options.deletes_extra_entries) {
      return fmt::format("{} is a {}, unlike its source; --delete replaces it", quoted_path,
                         kTypeNames[static_cast<size_t>(status->type)]);
    }
    if (!MayDelete()) {
      return DescribeBlockedDeletion(parent, old_name);
    }
    ASSIGN_OR_RETURN(const bool is_removable, IsRemovable(parent, old_name, *status));
    if (!is_removable) {
      return fmt::format("cannot replace {}, which contains an excluded entry", quoted_path);
    }
    return std::nullopt;
  }

  Result<> AddFailure(const Parent& parent, const Entry& entry, const std::string& message,
                      bool is_marked) {
    if (entry.path.empty()) {
      return MakeError(ErrorCode::kIo, "{}", message);
    }
    plan_.summary.failures.AddItem(message);
    if (is_marked) {
      plan_.failed_names[parent.path].push_back(GetFileName(entry.path));
    }
    return {};
  }

  Result<> AddNewEntry(const std::string& parent_path, const Entry& entry, ChangeKind kind) {
    plan_.changes[parent_path].push_back({kind, GetFileName(destination_.ToPath(entry.path))});
    return manifest_.VisitSubtree(entry, [this](const Entry& descendant) {
      if (!descendant.IsTransferred()) {
        plan_.summary.failures.AddItem(descendant.text);
      }
      return Result<>();
    });
  }

  static bool HasTime(const FileStatus& status, const Entry& entry) {
    return status.modification_time == FileTime{entry.time_s, entry.time_ns};
  }
  static bool HasMode(const FileStatus& status, const Entry& entry) {
    return (status.mode & kPermissionBits) == entry.mode;
  }

  // Returns false if only a new entry can have the attributes: a change would spread through hard
  // links, and another user's mode cannot be changed.
  bool PlanAttributes(const Parent& parent, const Entry& entry, const FileStatus& status) {
    const bool has_time = HasTime(status, entry);
    const bool has_mode = HasMode(status, entry);
    if (entry.type == EntryType::kSymlink) {
      return has_time || parent.traits.is_remote;
    }
    if (!has_time || !has_mode) {
      if (status.link_count > 1 || (!has_mode && status.owner_id != options_.owner_id)) {
        return false;
      }
      plan_.attribute_changes.push_back(destination_.ToPath(entry.path));
    }
    ++plan_.summary.unchanged_file_count;
    return true;
  }

  Result<> PlanExtraEntry(const Parent& parent, const std::string& name, bool is_reported) {
    ASSIGN_OR_RETURN(const auto status, AllowMissing(parent.directory->GetChildStatus(name)));
    const bool is_directory = status && status->type == FileType::kDirectory;
    if (!status || destination_.IsExcluded(JoinPath(parent.old_path, name), is_directory) ||
        (is_reported && IsRecoveryDirectory(parent, name))) {
      return {};
    }
    if (destination_.options.deletes_extra_entries && !MayDelete()) {
      plan_.summary.failures.AddItem(DescribeBlockedDeletion(parent, name));
      plan_.failed_names[parent.path].push_back(name);
      return {};
    }
    const bool is_deleting = destination_.options.deletes_extra_entries;
    ASSIGN_OR_RETURN(const bool is_removable,
                     is_deleting ? IsRemovable(parent, name, *status) : false);
    if (is_reported && (is_removable || !is_deleting)) {
      plan_.summary.extra_paths.AddItem(destination_.ToEntryPath(JoinPath(parent.path, name)) +
                                        (is_directory ? "/" : ""));
    }
    if (!is_deleting) {
      return {};
    }
    if (is_removable && (destination_.moves_directories || !is_directory)) {
      ASSIGN_OR_RETURN(const auto snapshot, ValidateEntry(parent, name, status, nullptr));
      plan_.changes[parent.path].push_back({ChangeKind::kDelete, name});
      return AddDisplacedEntry(parent, name, name, *snapshot);
    }
    Result<Parent> child = parent.OpenChild(name, name);
    if (HasFileError(child, FileError::kNoPermission)) {
      plan_.summary.failures.AddItem(child.error().message);
      return {};
    }
    RETURN_IF_ERROR(child);
    RETURN_IF_ERROR(
        PlanDirectory(*child, is_removable ? DirectoryRole::kEmptied : DirectoryRole::kKept));
    if (is_removable) {
      plan_.emptied_directories.push_back(child->path);
    }
    return {};
  }

  // False for a directory with an excluded or unreadable entry anywhere in it.
  Result<bool> IsRemovable(const Parent& parent, const std::string& name,
                           const FileStatus& status) {
    if (status.type != FileType::kDirectory) {
      return true;
    }
    ASSIGN_OR_RETURN(const FileStatus parent_status, parent.directory->GetStatus());
    if (status.mount_id != parent_status.mount_id) {
      return MakeError(ErrorCode::kIo, "cannot delete the mount point {}; exclude or unmount it",
                       QuoteText(parent.directory->GetDisplayPath(name)));
    }
    const Result<Parent> child = parent.OpenChild(name, name);
    if (HasFileError(child, FileError::kNoPermission)) {
      return false;
    }
    RETURN_IF_ERROR(child);
    ASSIGN_OR_RETURN(const auto children, child->directory->ListChildren());
    bool is_removable = true;
    for (auto item = children.begin(); is_removable && item != children.end(); ++item) {
      if (!IsReservedName(item->name)) {
        ASSIGN_OR_RETURN(const auto item_status, child->directory->GetChildStatus(item->name));
        ASSIGN_OR_RETURN(
            is_removable,
            destination_.IsExcluded(JoinPath(child->old_path, item->name), item->is_directory)
                ? false
                : IsRemovable(*child, item->name, item_status));
      }
    }
    return is_removable;
  }

  // Validates the entries in a displaced directory too.
  Result<> AddDisplacedEntry(const Parent& parent, const std::string& name,
                             const std::string& old_name, Snapshot snapshot) {
    if (options_.precondition == Precondition::kNone && snapshot.type == FileType::kFile) {
      snapshot.change_time = kAnyWriteTime;
    }
    if (snapshot.type != FileType::kDirectory && !deletes_file_) {
      ASSIGN_OR_RETURN(const std::optional<Entry> successor,
                       manifest_.FindEntry(destination_.ToEntryPath(JoinPath(parent.path, name))));
      deletes_file_ = !successor || successor->type == EntryType::kDirectory;
    }
    RETURN_IF_ERROR(plan_.displaced.PutSnapshot(
        JoinPath(options_.home_path, JoinPath(parent.path, name)), snapshot));
    if (snapshot.type != FileType::kDirectory) {
      return {};
    }
    ASSIGN_OR_RETURN(Parent child, parent.OpenChild(name, old_name));
    RETURN_IF_ERROR(EnterDirectory(child, /*reads_markers=*/false));
    for (const std::string& child_name : child.names) {
      ASSIGN_OR_RETURN(const FileStatus status, child.directory->GetChildStatus(child_name));
      ASSIGN_OR_RETURN(const auto current, ValidateEntry(child, child_name, status, nullptr));
      RETURN_IF_ERROR(AddDisplacedEntry(child, child_name, child_name, *current));
    }
    return {};
  }

  // Checks the precondition for one entry, and returns its snapshot. `entry` is its new content.
  Result<std::optional<Snapshot>> ValidateEntry(const Parent& parent, const std::string& name,
                                                const std::optional<FileStatus>& status,
                                                const Entry* entry) {
    const std::string path = JoinPath(parent.old_path, name);
    ASSIGN_OR_RETURN(const auto observed, destination_.observed.FindSnapshot(path));
    std::optional<Snapshot> current;
    if (status) {
      current = Snapshot::FromStatus(*status, parent.traits);
      const bool is_rehashed =
          options_.rehash_scope == RehashScope::kAll ||
          (options_.rehash_scope == RehashScope::kDisplaced && !HasContent(observed, entry));
      const bool has_digest = observed && observed->digest && observed->HasEqualStamp(*current);
      ASSIGN_OR_RETURN(current->digest, has_digest && !is_rehashed
                                            ? observed->digest
                                            : ComputeDigest(parent, name, *status));
    }
    // The caller compares the whole destination with a version, or with nothing.
    if (options_.precondition == Precondition::kUnchanged &&
        ((!IsSameContent(observed, current) && !HasContent(current, entry) &&
          !(options_.accepts_missing_entries && !current)) ||
         DestroysNewMode(parent, observed, current, entry))) {
      return MakeConflictError(parent.directory->GetDisplayPath(name));
    }
    if (current && current->digest && status->link_count > 1 &&
        !(HasContent(current, entry) && HasTime(*status, *entry) && HasMode(*status, *entry))) {
      RETURN_IF_ERROR(plan_.linked_files.PutSnapshot(GetStampKey(*current), current));
    }
    if (options_.precondition == Precondition::kVersion && current && !HasContent(current, entry)) {
      RETURN_IF_ERROR(CheckIsInVersion(parent, name, *current));
    }
    RETURN_IF_ERROR(current != observed ? destination_.observed.PutSnapshot(path, current)
                                        : Result<>());
    return current;
  }

  // True if the file's mode is neither the observed one nor that of `entry`. Not every file
  // system stores the mode that another transfer, or an earlier attempt, has set.
  bool DestroysNewMode(const Parent& parent, const std::optional<Snapshot>& observed,
                       const std::optional<Snapshot>& current, const Entry* entry) const {
    if (!current || !current->mode || options_.accepts_missing_entries ||
        (entry != nullptr && entry->type == EntryType::kFile && entry->mode == current->mode)) {
      return false;
    }
    return observed && observed->mode ? observed->mode != current->mode
                                      : parent.traits.StoresModes();
  }

  // An equal version says nothing about an entry that Destination::ComputeVersion() omits.
  Result<> CheckIsInVersion(const Parent& parent, const std::string& name,
                            const Snapshot& snapshot) const {
    bool is_in_version = snapshot.type == FileType::kDirectory || snapshot.digest.has_value();
    if (snapshot.type == FileType::kSymlink) {
      ASSIGN_OR_RETURN(const std::string target, parent.directory->ReadSymlink(name));
      is_in_version =
          CheckSymlinkTarget(destination_.ToEntryPath(JoinPath(parent.old_path, name)), target)
              .has_value();
    }
    return is_in_version
               ? Result<>()
               : MakeError(ErrorCode::kConflict,
                           "{} is no part of expected_version, because it is unreadable, a special "
                           "file or a symlink that can leave the tree; exclude it to keep it",
                           QuoteText(parent.directory->GetDisplayPath(name)));
  }

  // A file that cannot be read is identified by its stamp, and is replaced.
  Result<std::optional<Sha256Digest>> ComputeDigest(const Parent& parent, const std::string& name,
                                                    const FileStatus& status) const {
    if (status.type != FileType::kFile && status.type != FileType::kSymlink) {
      return std::nullopt;
    }
    if (const std::optional<Sha256Digest> digest = destination_.options.find_digest(status)) {
      return digest;
    }
    const Result<Sha256Digest> digest =
        status.type == FileType::kFile
            ? destination_.options.hash_file(*destination_.home, JoinPath(parent.old_path, name),
                                             nullptr)
            : parent.directory->ReadSymlink(name).map(
                  [](const std::string& target) { return ComputeSha256(AsBytes(target)); });
    if (!digest) {
      const bool is_final =
          digest.error().code != ErrorCode::kOverloaded && status.type == FileType::kFile;
      return is_final ? Result<std::optional<Sha256Digest>>() : tl::unexpected(digest.error());
    }
    // The digest must be that of the inspected entry. OpenMode::kReadOwn can set the change time.
    ASSIGN_OR_RETURN(FileStatus later_status, parent.directory->GetChildStatus(name));
    later_status.change_time =
        (status.mode & 0400) == 0 ? status.change_time : later_status.change_time;
    if (Snapshot::FromStatus(later_status, parent.traits) !=
        Snapshot::FromStatus(status, parent.traits)) {
      if (options_.precondition == Precondition::kNone && status.type == FileType::kFile) {
        return std::nullopt;
      }
      return MakeBusyError(parent.directory->GetDisplayPath(name));
    }
    return *digest;
  }

  // True if this commit determines the entry at `path`, whatever the marker's owner did to it.
  Result<bool> IsCovered(const std::string& path, const Marker& marker) const {
    if (!IsInScope(path)) {
      return false;
    }
    const TransactionOptions& options = destination_.options;
    const std::string entry_path =
        destination_.ToEntryPath(path.ends_with(kUncommittedName) ? GetParentPath(path) : path);
    ASSIGN_OR_RETURN(const std::optional<Entry> entry, manifest_.FindEntry(entry_path));
    // An entry that fails again gets a new marker.
    return entry || (options.excludes.IsBelowExcludedPath(entry_path) ||
                             options.excludes.IsExcluded(entry_path, /*is_directory=*/false)
                         ? marker.GetOwner() == kFailureOwner
                         : options.deletes_extra_entries);
  }

  Result<> ClassifyMarkers() {
    const Summary& summary = plan_.summary;
    const bool equals_source =
        destination_.options.excludes.IsEmpty() && plan_.failed_names.empty() &&
        (destination_.options.deletes_extra_entries || summary.extra_paths.total_count == 0);
    for (const auto& [directory_path, marker, paths] : markers_) {
      if (paths && marker.GetOwner() == options_.transaction_id) {
        plan_.marked_directories.insert(directory_path);
      }
      std::optional<std::string> remaining_path;
      if (!paths) {
        remaining_path = directory_path;
      }
      for (size_t index = 0; !remaining_path && index < paths->size(); ++index) {
        const std::string path = JoinPath(directory_path, (*paths)[index]);
        ASSIGN_OR_RETURN(const bool is_covered, IsCovered(path, marker));
        remaining_path = is_covered ? std::nullopt : std::optional(path);
      }
      if (!remaining_path || (equals_source && IsInScope(directory_path))) {
        plan_.covered_markers.emplace(directory_path, marker);
      } else if (marker.IsIncomplete() && IsInScope(directory_path)) {
        const std::string entry_path = destination_.ToEntryPath(*remaining_path);
        plan_.summary.unfinished_paths.AddItem(entry_path.empty() ? "." : entry_path);
      }
    }
    return {};
  }

  Destination& destination_;
  const Manifest& manifest_;
  const PlanOptions& options_;
  CommitPlan plan_;
  std::vector<FoundMarker> markers_;
  // The plan displaces a file or symlink without putting another at its path.
  bool deletes_file_ = false;
};

}  // namespace

std::string GetStampKey(const Snapshot& snapshot) {
  return JoinPath(kTimePath, EncodeHex(EncodeFields(snapshot.inode, snapshot.size,
                                                    snapshot.modification_time)));
}

Result<CommitPlan> ComputePlan(Destination& destination, const Manifest& manifest,
                               const PlanOptions& options) {
  Result<CommitPlan> plan = Planner(destination, manifest, options).Run();
  // An entry has vanished during the walk. The next one tells whether that is a conflict.
  if (HasFileError(plan, FileError::kNotFound)) {
    plan.error().code = ErrorCode::kOverloaded;
  }
  return plan;
}

Result<> VisitNewEntries(const Destination& destination, const Manifest& manifest,
                         const CommitPlan& plan, const Manifest::Visitor& visit) {
  for (const auto& [path, changes] : plan.changes) {
    for (const Change& change : changes) {
      if (change.HasNewEntry()) {
        ASSIGN_OR_RETURN(const auto entry,
                         manifest.FindEntry(destination.ToEntryPath(JoinPath(path, change.name))));
        RETURN_IF_ERROR(entry ? manifest.VisitSubtree(*entry, visit) : Result<>());
      }
    }
  }
  return {};
}

}  // namespace vantage::transfer
