#include "transfer/committer.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "transfer/file_operations.h"
#include "transfer/result_macros.h"
#include "transfer/task_queue.h"

namespace vantage::transfer {
namespace {

FileTime GetTime(const Entry& entry) { return {entry.time_s, entry.time_ns}; }

// Syncs everything in `directory` that `manifest` has, unless a sync of the file system of `home`
// covers it. A later commit may have changed the tree already.
Result<> FinishChildren(const Manifest& manifest, const Directory& directory, const Entry& parent,
                        const FileStatus& home) {
  ASSIGN_OR_RETURN(const FileStatus status, directory.GetStatus());
  const bool needs_syncs = status.device != home.device || !directory.GetVolumeTraits().is_native;
  const auto finish_child = [&](const Entry& entry) -> Result<> {
    const std::string name = GetFileName(entry.path);
    if (entry.type == EntryType::kFile && needs_syncs) {
      ASSIGN_OR_RETURN(const FilePointer file, directory.OpenFile(name, OpenMode::kReadOwn));
      ASSIGN_OR_RETURN(const FileStatus file_status, file->GetStatus());
      return file_status.type == FileType::kFile ? file->Sync() : Result<>();
    }
    if (entry.type != EntryType::kDirectory) {
      return {};
    }
    ASSIGN_OR_RETURN(const DirectoryPointer child, directory.OpenDirectory(name));
    // An existing directory keeps the permissions of its group and of others.
    RETURN_IF_ERROR(child->SetAttributes(0, 0, GetTime(entry)));
    return FinishChildren(manifest, *child, entry, home);
  };
  RETURN_IF_ERROR(manifest.VisitChildren(parent.path, [&](const Entry& entry) {
    const Result<> result = finish_child(entry);
    return HasFileError(result, FileError::kNotFound) ||
                   HasFileError(result, FileError::kNoPermission)
               ? Result<>()
               : result;
  }));
  // FinishRoot() sets the mode of the root.
  RETURN_IF_ERROR(parent.path.empty() ? Result<>()
                                      : directory.SetAttributes(kOwnerBits, parent.mode));
  return needs_syncs ? directory.Sync() : Result<>();
}

}  // namespace

Committer::Committer(const Destination& destination, const Manifest& manifest,
                     TransactionDirectory& transaction, const CommitPlan& plan,
                     const SnapshotTable& staged_files)
    : destination_(destination),
      file_system_(destination.options.file_system),
      manifest_(manifest),
      transaction_(transaction),
      plan_(plan),
      staged_files_(staged_files) {
  for (const auto& [path, changes] : plan.changes) {
    stages_[path] = {
        GenerateContainerName(file_system_, ContainerKind::kIdle) + "-" + transaction.GetId(),
        transaction.GetId()};
  }
}

// A commit can have more directories than a process has descriptors.
Result<> Committer::VisitStages(const StageVisitor& visit) {
  for (auto& [path, stage] : stages_) {
    ASSIGN_OR_RETURN(const DirectoryPointer directory, destination_.home->OpenDirectory(path));
    // The bare mount point can still have the lock of an earlier attempt.
    if (stage.mount_id && directory->GetMountTableId() != *stage.mount_id) {
      return tl::unexpected(Error{.code = ErrorCode::kIo,
                                  .message = fmt::format("{} was unmounted during the commit",
                                                         QuoteText(directory->GetDisplayPath())),
                                  .file_error = FileError::kNotFound});
    }
    RETURN_IF_ERROR(visit(*directory, path, stage));
  }
  return {};
}

// A lone file does not wait for the writes of other programs.
bool Committer::UsesVolumeSync(const Directory& directory) const {
  return destination_.options.is_tree && directory.GetVolumeTraits().is_native;
}

Result<> Committer::BuildStages() {
  // This handle is older than the staged data, so it learns of every write error. It does so before
  // a failing disk gets new directories, whose write errors would make it read-only.
  const Directory& directory = transaction_.GetDirectory();
  Result<> result = UsesVolumeSync(directory) && !stages_.empty()
                        ? directory.Sync(SyncScope::kVolume)
                        : Result<>();
  if (result) {
    RETURN_IF_ERROR(VisitInParallel(
        stages_, [this](auto& item) { return BuildStage(item.first, item.second); }));
    result = SyncStages(SyncStep::kContent);
  }
  if (!result && !HasFileError(result, FileError::kNotFound)) {
    // The kernel reports a write error once, and keeps the unwritten pages readable.
    static_cast<void>(transaction_.CollectStages(*destination_.home, /*keeps_markers=*/true));
    static_cast<void>(transaction_.DeleteStagedFiles());
  }
  return result;
}

Result<> Committer::BuildStage(const std::string& path, Stage& stage) {
  ASSIGN_OR_RETURN(const DirectoryPointer parent, destination_.home->OpenDirectory(path));
  const Directory& directory = *parent;
  const std::vector<Change>& changes = plan_.changes.at(path);
  // Another source may have created the placeholder, and a stage is as public as its directory.
  if (changes.front().name == kUncommittedName) {
    ASSIGN_OR_RETURN(const auto entry, manifest_.FindEntry(path));
    RETURN_IF_ERROR(directory.SetAttributes(kPermissionBits, entry.value().mode | kOwnerBits));
  }
  ASSIGN_OR_RETURN(const auto container,
                   CreateDirectory(directory, stage.container_name, kPublicDirectoryMode));
  ASSIGN_OR_RETURN(const auto content,
                   CreateDirectory(*container, stage.name, kPublicDirectoryMode));
  std::vector<std::string> names;
  std::ranges::transform(changes, std::back_inserter(names), &Change::name);
  RETURN_IF_ERROR(transaction_.SaveFile(*content, kNamesFile, EncodeNames(names), path,
                                        /*is_synced=*/!UsesVolumeSync(directory)));
  const bool copies_files = content->DescribeInheritance() != inheritance_;
  const bool has_stable_inodes = !directory.GetVolumeTraits().is_remote;
  for (const Change& change : changes) {
    std::string& name =
        stage.new_names.emplace_back(fmt::format("{}{}", stage.new_names.size(), kNewSuffix));
    if (!change.HasNewEntry()) {
      continue;
    }
    ASSIGN_OR_RETURN(const auto entry,
                     manifest_.FindEntry(destination_.ToEntryPath(JoinPath(path, change.name))));
    if (change.kind != ChangeKind::kReplace || !has_stable_inodes) {
      RETURN_IF_ERROR(BuildEntry(*content, name, entry.value(), copies_files));
      continue;
    }
    // A moved file keeps its inode, so it needs only one rename.
    const std::string entry_path = JoinPath(path, change.name);
    ASSIGN_OR_RETURN(const auto staged, staged_files_.FindSnapshot(entry_path));
    if (const std::string final_name = fmt::format("{}{}", name, staged ? staged->inode : 0);
        staged && staged->inode != 0 && !copies_files &&
        RenameEntry(transaction_.GetDirectory(), GetStagedName(entry_path), *content, final_name)) {
      name = final_name;
      continue;
    }
    RETURN_IF_ERROR(BuildEntry(*content, name, entry.value(), copies_files));
    ASSIGN_OR_RETURN(const FileStatus status, content->GetChildStatus(name));
    const std::string plain_name = std::exchange(name, fmt::format("{}{}", name, status.inode));
    RETURN_IF_ERROR(RenameEntry(*content, plain_name, *content, name));
  }
  return {};
}

Result<> Committer::BuildEntry(const Directory& parent, const std::string& name, const Entry& entry,
                               bool copies_files) {
  const std::string path = destination_.ToPath(entry.path);
  Result<> result;
  if (entry.type == EntryType::kFile) {
    const Directory& source = transaction_.GetDirectory();
    const std::string staged_name = GetStagedName(path);
    result = copies_files ? Result<>() : RenameEntry(source, staged_name, parent, name);
    if (result && !copies_files) {
      return {};
    }
    if (copies_files || HasFileError(result, FileError::kCrossVolume)) {
      result = CopyTree(source, staged_name, parent, name);
    }
  } else if (entry.type == EntryType::kSymlink) {
    result = parent.CreateSymlink(name, entry.text, GetTime(entry));
  } else if (const auto directory = CreateDirectory(parent, name, entry.mode | kOwnerBits)) {
    RETURN_IF_ERROR(BuildChildren(**directory, entry, copies_files));
  } else {
    result = tl::unexpected(directory.error());
  }
  if (!result) {
    return tl::unexpected(ExplainCreationError(parent, entry, result.error()));
  }
  ASSIGN_OR_RETURN(const FileStatus status, parent.GetChildStatus(name));
  Snapshot snapshot = Snapshot::FromStatus(status, parent.GetVolumeTraits());
  snapshot.digest = ComputeSha256(AsBytes(entry.text));
  return created_.PutSnapshot(path, snapshot);
}

Result<> Committer::BuildChildren(const Directory& directory, const Entry& entry,
                                  bool copies_files) {
  std::vector<std::string> failed_names;
  RETURN_IF_ERROR(manifest_.VisitChildren(entry.path, [&](const Entry& child) {
    if (child.type == EntryType::kUnavailable) {
      failed_names.push_back(GetFileName(child.path));
    }
    return child.IsTransferred()
               ? BuildEntry(directory, GetFileName(child.path), child, copies_files)
               : Result<>();
  }));
  RETURN_IF_ERROR(failed_names.empty() ? Result<>()
                                       : MarkFailures(file_system_, directory, failed_names));
  RETURN_IF_ERROR(directory.SetAttributes(0, 0, GetTime(entry)));
  return UsesVolumeSync(directory) ? Result<>() : directory.Sync();
}

Error Committer::ExplainCreationError(const Directory& parent, const Entry& entry,
                                      Error error) const {
  const std::string path = destination_.ToPath(entry.path);
  const std::string display_path = destination_.home->GetDisplayPath(path);
  if (error.file_error != FileError::kExists) {
    error.message = fmt::format("cannot create {}: {}", QuoteText(display_path), error.message);
    return error;
  }
  std::vector<std::string> names;
  static_cast<void>(manifest_.VisitChildren(GetParentPath(entry.path), [&](const Entry& sibling) {
    names.push_back(GetFileName(sibling.path));
    return Result<>();
  }));
  const auto other = FindEqualName(file_system_, parent, GetFileName(path), std::move(names));
  return other && *other && !entry.path.empty()
             ? MakeCollisionError(GetParentPath(display_path), **other, GetFileName(path)).value()
             : MakeConflictError(display_path).value();
}

Result<> Committer::SyncStages(SyncStep step) {
  std::set<uint64_t> synced_devices;
  return VisitStages([&](const Directory& directory, const std::string&, Stage& stage) -> Result<> {
    if (UsesVolumeSync(directory) &&
        (step == SyncStep::kContent || stages_.size() > kMaxSingleSyncCount)) {
      ASSIGN_OR_RETURN(const FileStatus status, directory.GetStatus());
      return synced_devices.insert(status.device).second ? directory.Sync(SyncScope::kVolume)
                                                         : Result<>();
    }
    // The entries have been synced one by one, and the step kMarkers follows.
    if (step == SyncStep::kContent) {
      return {};
    }
    for (const std::string& path : {stage.GetPath(), stage.container_name}) {
      // A lock may have been revoked after its last use.
      ASSIGN_OR_RETURN(const auto part, step == SyncStep::kChanges && path == stage.container_name
                                            ? std::nullopt
                                            : AllowMissing(directory.OpenDirectory(path)));
      RETURN_IF_ERROR(part ? (*part)->Sync() : Result<>());
    }
    return directory.Sync();
  });
}

// A container is never empty, so even a rename that cannot refuse to replace fails on a lock.
Result<> Committer::LockDirectories(
    const std::function<Result<>(const Directory& directory, const std::string& path)>& wait) {
  return VisitStages([&](const Directory& directory, const std::string& path,
                         Stage& stage) -> Result<> {
    ASSIGN_OR_RETURN(const std::string lock_name, GetLockName(file_system_, directory));
    ASSIGN_OR_RETURN(const auto container, directory.OpenDirectory(stage.container_name));
    while (true) {
      RETURN_IF_ERROR(container->SetAttributes(0, 0, ToFileTime(file_system_.GetTime())));
      const Result<> result = RenameEntry(directory, stage.container_name, directory, lock_name);
      if (!HasFileError(result, FileError::kExists)) {
        return result.map([&] {
          stage.container_name = lock_name;
          stage.is_locked = true;
        });
      }
      ASSIGN_OR_RETURN(const auto lock, ReadMarker(directory, lock_name));
      if (!lock || (path != stages_.begin()->first && lock->GetOwner() != stage.name)) {
        return MakeBusyError(directory.GetDisplayPath());
      }
      RETURN_IF_ERROR(wait(directory, path));
    }
  });
}

Result<> Committer::VisitLockedDirectories(const DirectoryVisitor& visit) {
  return VisitStages(
      [&](const Directory& directory, const std::string& path, Stage& stage) -> Result<> {
        if (path.empty()) {
          return {};
        }
        RETURN_IF_ERROR(directory.GetChildStatus(stage.GetPath()));
        ASSIGN_OR_RETURN(stage.mount_id, directory.GetMountTableId());
        return visit(directory, path);
      });
}

bool Committer::HoldsLock(const std::string& path) const {
  const auto stage = stages_.find(path);
  return stage != stages_.end() && stage->second.is_locked;
}

void Committer::ReportProgress() const {
  for (const auto& [path, stage] : stages_) {
    const auto container = destination_.home->OpenDirectory(JoinPath(path, stage.container_name));
    if (stage.is_locked && container && (*container)->GetChildStatus(stage.name)) {
      static_cast<void>((*container)->SetAttributes(0, 0, ToFileTime(file_system_.GetTime())));
    }
  }
}

Result<> Committer::RenameStages(std::string_view suffix) {
  const std::string name = transaction_.GetId() + std::string(suffix);
  return VisitStages([&](const Directory& directory, const std::string&, Stage& stage) {
    if (stage.name == name) {
      return Result<>();
    }
    return directory
        .Rename(stage.GetPath(), directory, JoinPath(stage.container_name, name),
                RenameMode::kNoReplace)
        .map([&] { stage.name = name; });
  });
}

Result<> Committer::ActivateMarkers() {
  const bool is_atomic = plan_.changes.size() == 1 && plan_.failed_names.empty() &&
                         plan_.changes.begin()->second.size() == 1 &&
                         plan_.changes.begin()->second.front().kind != ChangeKind::kRespell;
  return MarkStages(is_atomic ? kAtomicSuffix : kApplyingSuffix);
}

Result<> Committer::MarkStages(std::string_view suffix) {
  return RenameStages(suffix).and_then([this] { return SyncStages(SyncStep::kMarkers); });
}

Result<> Committer::DeactivateMarkers() {
  // CollectStages() removes a marker that has been revoked.
  const Result<> result = RenameStages("");
  return HasFileError(result, FileError::kNotFound) ? Result<>() : result;
}

Result<> Committer::ApplyChanges(const SnapshotTable& expected) {
  RETURN_IF_ERROR(VisitStages(
      [&](const Directory& directory, const std::string& path, Stage& stage) -> Result<> {
        while (stage.applied_count < stage.new_names.size()) {
          const std::string& name = plan_.changes.at(path)[stage.applied_count].name;
          Result<> result = ApplyChange(directory, path, stage, expected);
          if (!result && result.error().file_error != FileError::kOther) {
            result.error().message =
                fmt::format("cannot change {}: {}", QuoteText(directory.GetDisplayPath(name)),
                            result.error().message);
          }
          RETURN_IF_ERROR(result);
        }
        return {};
      }));
  return SyncStages(SyncStep::kChanges);
}

Result<> Committer::ApplyChange(const Directory& directory, const std::string& path, Stage& stage,
                                const SnapshotTable& expected) {
  const size_t index = stage.applied_count;
  const Change& change = plan_.changes.at(path)[index];
  const std::string entry_path = JoinPath(path, change.name);
  const auto check_old_entry = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const auto content, directory.OpenDirectory(stage.GetPath()));
    ASSIGN_OR_RETURN(
        const bool is_expected,
        IsExpected(*content, stage.old_names.at(index), transaction_.GetDisplacedPath(entry_path),
                   std::bind_front(&SnapshotTable::FindSnapshot, &expected)));
    return is_expected ? Result<>() : MakeConflictError(directory.GetDisplayPath(change.name));
  };
  std::string new_name = stage.new_names[index];
  if (change.kind == ChangeKind::kReplace && !new_name.ends_with(kNewSuffix)) {
    const Result<> result = RenameEntry(directory, stage.GetPath(new_name), directory, change.name,
                                        RenameMode::kExchange);
    if (!HasFileError(result, FileError::kUnsupported)) {
      RETURN_IF_ERROR(result);
      stage.old_names[stage.applied_count++] = new_name;
      return check_old_entry();
    }
  }
  if (change.kind == ChangeKind::kReplace && stage.name.ends_with(kAtomicSuffix)) {
    RETURN_IF_ERROR(MarkStages(kApplyingSuffix));
  }
  if (change.kind != ChangeKind::kCreate) {
    const bool is_respelled = change.kind == ChangeKind::kRespell;
    const std::string name = fmt::format("{}{}", index, is_respelled ? kMovedSuffix : kOldSuffix);
    RETURN_IF_ERROR(RenameEntry(directory, is_respelled ? change.old_name : change.name, directory,
                                stage.GetPath(name)));
    stage.old_names[index] = name;
    new_name = is_respelled ? name : new_name;
    RETURN_IF_ERROR(is_respelled ? Result<>() : check_old_entry());
  }
  const Result<> result = change.kind == ChangeKind::kDelete
                              ? Result<>()
                              : RenameEntry(directory, stage.GetPath(new_name), directory,
                                            change.name, RenameMode::kPublish);
  if (!result && !HasFileError(result, FileError::kNotFound)) {
    const Entry entry{.path = destination_.ToEntryPath(entry_path)};
    return tl::unexpected(ExplainCreationError(directory, entry, result.error()));
  }
  return result.map([&] { ++stage.applied_count; });
}

Result<> Committer::RevertChanges() {
  for (auto& [path, stage] : std::views::reverse(stages_)) {
    if (stage.applied_count == 0 && stage.old_names.empty()) {
      continue;
    }
    ASSIGN_OR_RETURN(const DirectoryPointer directory, destination_.home->OpenDirectory(path));
    for (size_t end = std::min(stage.applied_count + 1, stage.new_names.size()); end > 0; --end) {
      RETURN_IF_ERROR(RevertChange(*directory, path, stage, end - 1));
    }
    RETURN_IF_ERROR(directory->Sync());
  }
  return {};
}

Result<> Committer::RevertChange(const Directory& directory, const std::string& path, Stage& stage,
                                 size_t index) {
  const Change& change = plan_.changes.at(path)[index];
  const auto old_name = stage.old_names.find(index);
  const bool is_respelled = change.kind == ChangeKind::kRespell;
  const bool is_applied = index < stage.applied_count && change.kind != ChangeKind::kDelete;
  if (is_applied && change.kind == ChangeKind::kReplace && stage.name.ends_with(kAtomicSuffix)) {
    RETURN_IF_ERROR(MarkStages(kApplyingSuffix));
  }
  const std::string name =
      is_respelled && is_applied ? old_name->second : fmt::format("{}{}", index, kRevertedSuffix);
  // Nothing may need a descriptor while neither entry is in the destination.
  ASSIGN_OR_RETURN(const DirectoryPointer content, is_applied && !is_respelled
                                                       ? directory.OpenDirectory(stage.GetPath())
                                                       : nullptr);
  RETURN_IF_ERROR(is_applied ? RenameEntry(directory, change.name, directory, stage.GetPath(name))
                             : Result<>());
  if (content) {
    // What another program has written to the new entry stays in the destination.
    const auto find_snapshot = [this](const std::string& new_path) {
      const auto created = created_.FindSnapshot(new_path);
      return created && !*created ? staged_files_.FindSnapshot(new_path) : created;
    };
    if (IsExpected(*content, name, JoinPath(path, change.name), find_snapshot) != true) {
      RETURN_IF_ERROR(RenameEntry(directory, stage.GetPath(name), directory, change.name,
                                  RenameMode::kPublish));
      return MakeConflictError(directory.GetDisplayPath(change.name));
    }
    RETURN_IF_ERROR(RenameEntry(*content, name, *content, fmt::format("{}{}", index, kNewSuffix)));
  }
  return old_name == stage.old_names.end()
             ? Result<>()
             : RenameEntry(directory, stage.GetPath(old_name->second), directory,
                           is_respelled ? change.old_name : change.name, RenameMode::kPublish);
}

Result<> ApplyAttributes(const Destination& destination, const Manifest& manifest,
                         const CommitPlan& plan) {
  const Directory& home = *destination.home;
  for (const std::string& path : plan.attribute_changes) {
    ASSIGN_OR_RETURN(const auto entry, manifest.FindEntry(destination.ToEntryPath(path)));
    ASSIGN_OR_RETURN(const auto file, AllowMissing(home.OpenFile(path, OpenMode::kReadOwn)));
    ASSIGN_OR_RETURN(const FileStatus status, file ? (*file)->GetStatus() : FileStatus{});
    ASSIGN_OR_RETURN(const auto observed, destination.observed.FindSnapshot(path));
    // A later commit may have replaced it. A new spelling has no observation.
    if (file && (!observed || (observed->modification_time == status.modification_time &&
                               (observed->inode == 0 || observed->inode == status.inode)))) {
      RETURN_IF_ERROR((*file)->SetAttributes(kAllModeBits, entry->mode, GetTime(*entry)));
    }
  }
  ASSIGN_OR_RETURN(const auto root, AllowMissing(home.OpenDirectory(destination.name)));
  ASSIGN_OR_RETURN(const FileStatus home_status, home.GetStatus());
  return root && destination.options.is_tree
             ? FinishChildren(manifest, **root, Entry{}, home_status)
             : Result<>();
}

Result<> FinishRoot(const Destination& destination, const Manifest& manifest) {
  const Directory& home = *destination.home;
  ASSIGN_OR_RETURN(const std::optional<Entry> entry, manifest.FindEntry(""));
  if (!destination.options.is_tree) {
    ASSIGN_OR_RETURN(const auto file,
                     AllowMissing(home.OpenFile(destination.name, OpenMode::kReadOwn)));
    RETURN_IF_ERROR(file ? (*file)->Sync() : Result<>());
    return home.Sync(SyncScope::kPath);
  }
  ASSIGN_OR_RETURN(const auto root, AllowMissing(home.OpenDirectory(destination.name)));
  if (root) {
    RETURN_IF_ERROR((*root)->SetAttributes(kOwnerBits, entry->mode, GetTime(*entry)));
    RETURN_IF_ERROR((*root)->Sync());
  }
  return home.Sync(home.GetVolumeTraits().is_native ? SyncScope::kVolume : SyncScope::kPath);
}

}  // namespace vantage::transfer
