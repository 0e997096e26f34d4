#include "transfer/destination.h"

#include <algorithm>
#include <numeric>

#include "base/text.h"
#include "file_system/case_folding.h"
#include "transfer/file_operations.h"
#include "transfer/marker.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// Observe() hashes this many bytes of files that the transfer may not concern.
constexpr uint64_t kEarlyHashSize = uint64_t{32} << 20;
// Opening a file takes as long as hashing this many bytes.
constexpr uint64_t kMinHashCost = uint64_t{32} << 10;

struct TreeVisitor {
  // Precedes the listing of a directory.
  std::function<Result<>(const Directory& directory, const std::string& path)> enter_directory =
      [](const Directory&, const std::string&) { return Result<>(); };
  // `children` is empty unless the entry is a directory of a tree.
  std::function<Result<>(const Directory& parent, const std::string& path, const FileStatus& status,
                         const std::vector<DirectoryEntry>& children)>
      visit_entry;
};

Result<> VisitEntry(const Destination& destination, const Directory& parent,
                    const std::string& path, const TreeVisitor& visitor) {
  const std::string name = GetFileName(path);
  ASSIGN_OR_RETURN(const auto status, AllowMissing(parent.GetChildStatus(name)));
  const bool is_directory = status && status->type == FileType::kDirectory;
  if (!status || destination.IsExcluded(path, is_directory)) {
    return {};
  }
  const Result<DirectoryPointer> directory =
      is_directory && destination.options.is_tree && !IsTooDeep(path) ? parent.OpenDirectory(name)
                                                                      : nullptr;
  if (directory == nullptr || HasFileError(directory, FileError::kNoPermission) ||
      HasFileError(directory, FileError::kNotFound)) {
    return visitor.visit_entry(parent, path, *status, {});
  }
  RETURN_IF_ERROR(directory);
  RETURN_IF_ERROR(visitor.enter_directory(**directory, path));
  ASSIGN_OR_RETURN(const auto children, (*directory)->ListChildren());
  RETURN_IF_ERROR(visitor.visit_entry(parent, path, *status, children));
  for (const DirectoryEntry& child : children) {
    if (const auto result =
            IsReservedName(child.name)
                ? Result<>()
                : VisitEntry(destination, **directory, JoinPath(path, child.name), visitor);
        !HasFileError(result, FileError::kNoPermission)) {
      RETURN_IF_ERROR(result);
    }
  }
  return {};
}

bool IsHome(const std::vector<DirectoryEntry>& children) {
  return std::ranges::any_of(children, IsReservedName, &DirectoryEntry::name);
}

// In the order of ObserveContent().
enum class StampReliability : char { kHasWriter = '0', kUnreliable, kReliable };

// A store to a mapped page that is already writable sets no time. Writeback makes the next store
// fault on a native file system. Elsewhere only the content shows it, even for a later mapping.
StampReliability PrepareStamp(const Directory& parent, const std::string& name) {
  const VolumeTraits traits = parent.GetVolumeTraits();
  // NFS reports a writer for every file.
  const FilePointer file =
      traits.is_remote ? nullptr : parent.OpenFile(name, OpenMode::kRead).value_or(nullptr);
  if (!file) {
    return StampReliability::kReliable;
  }
  const WriterPresence writers = file->DetectWriters();
  if (traits.is_native) {
    return writers == WriterPresence::kAbsent || file->FlushWrites(/*evicts_cache=*/false)
               ? StampReliability::kReliable
               : StampReliability::kHasWriter;
  }
  return writers == WriterPresence::kPresent ? StampReliability::kHasWriter
                                             : StampReliability::kUnreliable;
}

// True if the first names in which `path` and `other_path` differ are two entries of one directory.
bool AreDistinctEntries(const Directory& root, std::string_view path, std::string_view other_path) {
  const std::vector<std::string_view> names = SplitPath(path);
  const std::vector<std::string_view> other_names = SplitPath(other_path);
  const auto [name, other_name] = std::ranges::mismatch(names, other_names);
  if (name == names.end() || other_name == other_names.end()) {
    return false;
  }
  const auto children =
      root.OpenDirectory(std::accumulate(names.begin(), name, std::string(), JoinPath))
          .and_then(&Directory::ListChildren);
  return children && std::ranges::count(*children, *name, &DirectoryEntry::name) != 0 &&
         std::ranges::count(*children, *other_name, &DirectoryEntry::name) != 0;
}

// True if resolving `path` follows a symlink whose change time `is_changed` accepts.
bool FollowsChangedSymlink(const Directory& base, const std::string& path,
                           const std::function<bool(const FileTime&)>& is_changed) {
  // The kernel's limit for one path.
  constexpr size_t kMaxSymlinkCount = 40;
  std::vector<std::string> paths = {path};
  for (size_t index = 0; index < paths.size(); ++index) {
    for (std::string prefix = paths[index]; GetParentPath(prefix) != prefix;
         prefix = GetParentPath(prefix)) {
      const Result<FileStatus> status = base.GetChildStatus(prefix);
      if (!status || status->type != FileType::kSymlink) {
        continue;
      }
      if (is_changed(status->change_time)) {
        return true;
      }
      const std::string target = base.ReadSymlink(prefix).value_or("");
      const std::string target_path =
          target.starts_with('/') ? target : JoinPath(GetParentPath(prefix), target);
      if (paths.size() <= kMaxSymlinkCount && std::ranges::count(paths, target_path) == 0) {
        paths.push_back(target_path);
      }
    }
  }
  return false;
}

}  // namespace

bool IsTooDeep(std::string_view path) {
  return static_cast<size_t>(std::ranges::count(path, '/')) >= kMaxDestinationDepth;
}

bool HasPlaceholder(const Directory& directory, const std::string& path) {
  const Result<DirectoryPointer> child = directory.OpenDirectory(path);
  return child && (*child)->GetChildStatus(kUncommittedName) &&
         (*child)->ListChildren().map(IsPlaceholder) == true;
}

Result<Destination> Destination::Open(TransactionOptions options) {
  ExcludeList folded_excludes = options.excludes.IgnoreCase();
  Destination destination{std::move(options), std::move(folded_excludes)};
  return destination.FindHome().map([&] { return std::move(destination); });
}

Result<> Destination::FindHome() {
  const std::string last_name = GetFileName(options.path);
  bool goes_inside = last_name.empty() || last_name == "." || last_name == "..";
  if (!goes_inside && !options.is_tree) {
    ASSIGN_OR_RETURN(const auto directory, AllowMissing(options.base->OpenDirectory(options.path)));
    goes_inside = directory && !HasPlaceholder(**directory, "");
  }
  target_path = goes_inside ? JoinPath(options.path, options.source_name) : options.path;
  name = options.is_tree ? "" : GetFileName(target_path);
  ASSIGN_OR_RETURN(const auto found, AllowMissing(options.base->OpenDirectory(GetHomePath())));
  home = found.value_or(nullptr);
  if (options.is_tree && home) {
    return {};
  }
  if (!IsValidName(GetFileName(target_path))) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot create {}: its name is not allowed",
                     QuoteText(GetDisplayPath()));
  }
  const auto get_status = [&](const DirectoryPointer& parent) {
    return parent->GetChildStatus(GetFileName(target_path));
  };
  if (const auto status =
          options.base->OpenDirectory(GetParentPath(target_path)).and_then(get_status);
      options.is_tree && status && status->type != FileType::kDirectory) {
    return MakeError(
        options.precondition == Precondition::kAbsent ? ErrorCode::kConflict : ErrorCode::kIo,
        "cannot replace {}, which is not a directory", QuoteText(GetDisplayPath()));
  }
  return {};
}

Result<> Destination::CreateHome(uint16_t tree_mode) {
  ASSIGN_OR_RETURN(const DirectoryPointer parent,
                   CreateDirectories(*options.base, GetParentPath(target_path)));
  RETURN_IF_ERROR(options.is_tree ? CreatePlaceholder(options.file_system, *parent,
                                                      GetFileName(target_path), tree_mode)
                                  : Result<>());
  return FindHome();
}

Result<bool> Destination::Exists() const {
  if (!home) {
    return false;
  }
  return options.is_tree ? home->ListChildren().map(std::not_fn(IsPlaceholder))
                         : AllowMissing(home->GetChildStatus(name)).map([this](const auto& status) {
                             return status && !HasPlaceholder(*home, name);
                           });
}

std::string Destination::ToEntryPath(std::string_view path) const {
  return GetRelativePath(path, name).value_or("");
}

bool Destination::IsExcluded(const std::string& path, bool is_directory) const {
  std::string entry_path = ToEntryPath(path);
  if (entry_path.empty() || !folded_excludes.IsExcluded(entry_path, is_directory)) {
    return false;
  }
  if (options.excludes.IsExcluded(entry_path, is_directory)) {
    return true;
  }
  const std::string folded_path = FoldCase(entry_path);
  for (char& byte : entry_path) {
    byte = static_cast<char>(byte >= 'a' && byte <= 'z' ? byte - 'a' + 'A' : byte);
  }
  const Result<FileStatus> upper = home->GetChildStatus(ToPath(entry_path));
  const Result<FileStatus> folded = home->GetChildStatus(ToPath(folded_path));
  if (HasFileError(upper, FileError::kNotFound) || HasFileError(folded, FileError::kNotFound)) {
    return false;
  }
  // An error must not expose the entry to deletion. FUSE can give each spelling an inode number.
  return !upper || !folded || upper->IsSameInode(*folded) ||
         !AreDistinctEntries(*home, ToPath(entry_path), ToPath(folded_path));
}

Result<> Destination::Observe() {
  observed = SnapshotTable();
  unreliable_files = SnapshotTable();
  const auto add_snapshot = [&](const Directory& parent, const std::string& path,
                                const FileStatus& status, const auto& children) -> Result<> {
    Snapshot snapshot = Snapshot::FromStatus(status, parent.GetVolumeTraits());
    if (IsHome(children)) {
      nested_homes.insert(path);
    } else {
      // A directory that is moved here keeps the change times of its content.
      snapshot.change_time = status.change_time;
    }
    if (const StampReliability reliability =
            status.type == FileType::kFile && options.precondition == Precondition::kUnchanged
                ? PrepareStamp(parent, GetFileName(path))
                : StampReliability::kReliable;
        reliability != StampReliability::kReliable) {
      RETURN_IF_ERROR(unreliable_files.PutSnapshot(
          fmt::format("{}{:016x}/{}", static_cast<char>(reliability), status.size, path),
          snapshot));
    }
    return observed.PutSnapshot(path, snapshot);
  };
  RETURN_IF_ERROR(home ? VisitEntry(*this, *home, name, {.visit_entry = add_snapshot})
                       : Result<>());
  const bool affects_all_files = !options.is_tree || options.deletes_extra_entries;
  ObserveContent(
      [&, remaining_size = kEarlyHashSize](uint64_t size, bool has_writer) mutable {
        const uint64_t cost = std::max(size, kMinHashCost);
        if (cost > remaining_size) {
          return has_writer && affects_all_files;
        }
        remaining_size -= cost;
        return true;
      },
      [] { return true; });
  // An upload need not store an empty observation.
  ASSIGN_OR_RETURN(const std::optional<Snapshot> root, observed.FindSnapshot(name));
  if (!root) {
    return {};
  }
  return observed.PutSnapshot(kTimePath,
                              Snapshot{.change_time = ToFileTime(options.file_system.GetTime())});
}

void Destination::ObserveContent(const std::function<bool(uint64_t, bool)>& is_selected,
                                 const std::function<bool()>& may_continue) {
  const auto add_digest = [&](const std::string& key, const Snapshot& stamp) -> Result<> {
    const std::string path = key.substr(key.find('/') + 1);
    if (!is_selected(stamp.size, key.front() == static_cast<char>(StampReliability::kHasWriter)) ||
        observed.FindSnapshot(path) != stamp) {
      return {};
    }
    if (!may_continue()) {
      return MakeError(ErrorCode::kReset, "the observation was cancelled");
    }
    const auto has_stamp = [&] {
      const Result<FileStatus> status = home->GetChildStatus(path);
      return status && status->change_time == stamp.change_time && status->size == stamp.size &&
             status->modification_time == stamp.modification_time;
    };
    if (!has_stamp()) {
      return {};
    }
    // A stamp that changes meanwhile shows the write.
    const Result<Sha256Digest> digest = options.hash_file(*home, path, may_continue);
    if (!digest || !has_stamp()) {
      return {};
    }
    Snapshot snapshot = stamp;
    snapshot.digest = *digest;
    return observed.PutSnapshot(path, snapshot);
  };
  // `observed` reports its errors again at the next use.
  static_cast<void>(home ? unreliable_files.VisitSnapshots(add_digest) : Result<>());
}

Result<> Destination::FindNestedHomes() {
  const auto add_home = [this](const Directory&, const std::string& path, const FileStatus&,
                               const auto& children) {
    if (IsHome(children)) {
      nested_homes.insert(path);
    }
    return Result<>();
  };
  return home ? VisitEntry(*this, *home, name, {.visit_entry = add_home}) : Result<>();
}

// A later change time is one that a validation has accepted, or that of a clock which has been set
// back. No repetition of the command could get past that.
Result<> Destination::DistrustChangesSince(FileSystem::Time start_time, Duration clock_lead) {
  ASSIGN_OR_RETURN(const auto end, observed.FindSnapshot(kTimePath));
  if (!end) {
    return {};
  }
  const FileTime min_time = ToFileTime(start_time + clock_lead);
  const FileTime max_time = ToFileTime(FromFileTime(end->change_time) + clock_lead);
  const auto is_changed = [&](const FileTime& time) { return time > min_time && time <= max_time; };
  const bool has_moved = FollowsChangedSymlink(*options.base, GetHomePath(), is_changed);
  SnapshotTable changed;
  RETURN_IF_ERROR(observed.VisitSnapshots([&](const std::string& path, const Snapshot& snapshot) {
    return path != kTimePath && (has_moved || is_changed(snapshot.change_time))
               ? changed.PutSnapshot(path, kUnmatchedSnapshot)
               : Result<>();
  }));
  return changed.VisitSnapshots(std::bind_front(&SnapshotTable::PutSnapshot, &observed));
}

Result<std::optional<Version>> Destination::ComputeVersion(
    const std::function<Result<>(const Directory&, const std::string& path)>& check_lock) const {
  Manifest manifest;
  const auto add_entry = [&](const Directory& parent, const std::string& path,
                             const FileStatus& status, const auto& children) -> Result<> {
    Entry entry{.path = ToEntryPath(path), .type = EntryType::kDirectory};
    if (status.type == FileType::kFile) {
      entry.type = EntryType::kFile;
      entry.size = status.size;
      const std::optional<Sha256Digest> digest = options.find_digest(status);
      ASSIGN_OR_RETURN(entry.digest, digest ? *digest : options.hash_file(*home, path, nullptr));
    } else if (status.type == FileType::kSymlink) {
      entry.type = EntryType::kSymlink;
      ASSIGN_OR_RETURN(entry.text, parent.ReadSymlink(GetFileName(path)));
    }
    const bool is_supported =
        status.type != FileType::kSpecial && !IsPlaceholder(children) &&
        (status.type != FileType::kSymlink || CheckSymlinkTarget(entry.path, entry.text));
    return is_supported ? manifest.PutEntry(entry) : Result<>();
  };
  RETURN_IF_ERROR(home ? VisitEntry(*this, *home, name, {check_lock, add_entry}) : Result<>());
  ASSIGN_OR_RETURN(const std::optional<Entry> root, manifest.FindEntry(""));
  return root ? manifest.ComputeVersion().map([](Version value) { return std::optional(value); })
              : std::nullopt;
}

Result<std::optional<std::string>> FindEqualName(FileSystem& file_system,
                                                 const Directory& directory,
                                                 const std::string& name,
                                                 std::vector<std::string> candidates) {
  // The folding table only orders the search.
  std::ranges::partition(candidates, [folded_name = FoldCase(name)](const std::string& candidate) {
    return FoldCase(candidate) == folded_name;
  });
  const auto search = [&](const DirectoryPointer& probe) -> Result<std::optional<std::string>> {
    RETURN_IF_ERROR(probe->OpenFile(name, OpenMode::kCreate));
    for (const std::string& candidate : candidates) {
      ASSIGN_OR_RETURN(const auto status, AllowMissing(probe->GetChildStatus(candidate)));
      if (status && candidate != name) {
        return candidate;
      }
    }
    return std::nullopt;
  };
  const std::string probe_name = GenerateContainerName(file_system, ContainerKind::kIdle);
  auto result = CreateDirectory(directory, probe_name, kOwnerBits).and_then(search);
  RETURN_IF_ERROR(RemoveTree(directory, probe_name));
  return result;
}

tl::unexpected<Error> MakeCollisionError(std::string_view display_path, std::string_view name,
                                         std::string_view other_name) {
  return MakeError(ErrorCode::kIo,
                   "{} and {} are one name in the file system of {}; exclude or rename one",
                   QuoteText(name), QuoteText(other_name), QuoteText(display_path));
}

tl::unexpected<Error> MakeConflictError(std::string_view display_path) {
  return MakeError(ErrorCode::kConflict,
                   "{} changed during the transfer; check it, and repeat the command to replace it",
                   QuoteText(display_path));
}

}  // namespace vantage::transfer
