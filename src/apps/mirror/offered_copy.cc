#include "mirror/offered_copy.h"

#include <algorithm>

#include "io/mount_table.h"
#include "mirror/local_copy.h"
#include "mirror/path_trace.h"
#include "mirror/restore_check.h"
#include "transfer/mount_record.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

bool IsFileExcluded(const ExcludeList& excludes, const std::string& path) {
  return !path.empty() && (excludes.IsExcluded(path, /*is_directory=*/false) ||
                           excludes.IsBelowExcludedPath(GetParentPath(path)));
}

// Returns the path of the share in the copy of `mirror`. It is empty unless the copy contains it.
Result<std::string> FindShareInCopy(const Directory& share_root, const OfferedMirror& mirror) {
  if (mirror.path.empty()) {
    ASSIGN_OR_RETURN(const std::string root_path, share_root.ResolvePath());
    for (const std::filesystem::path& alias : ListPathAliases(mirror.config.path)) {
      if (std::optional<std::string> path = GetRelativePath(root_path, alias.generic_string())) {
        return *std::move(path);
      }
    }
  }
  return "";
}

// Compares a snapshot with the entries that an update has committed to the copy of `mirror`.
struct CopyComparison {
  Result<> Run() {
    for (const Entry& entry : trace.entries) {
      RETURN_IF_ERROR(entry.type == EntryType::kFile ? Result<>()
                                                     : CompareEntry(entry.path, entry));
    }
    RETURN_IF_ERROR(manifest.VisitEntries([this](const Entry& entry) {
      return CompareEntry(JoinPath(trace.resolved_path, entry.path), entry);
    }));
    // A reader deletes nothing if a part of its source is unreadable.
    return manifest.GetUnavailablePath()
               ? Result<>()
               : committed.VisitSnapshots([this](const std::string& path, const Snapshot&) {
                   return FindCommittedEntry(path);
                 });
  }

  // `path` is relative to the share.
  Result<> CompareEntry(const std::string& path, const Entry& entry) {
    const std::optional<std::string> inner_path = GetRelativePath(path, mirror.path);
    const std::string copy_path = JoinPath(share_path, inner_path.value_or(""));
    if (!inner_path || !entry.IsTransferred() || IsFileExcluded(mirror_excludes, copy_path)) {
      return {};
    }
    ASSIGN_OR_RETURN(const std::optional<Snapshot> expected, committed.FindSnapshot(copy_path));
    const std::optional<Snapshot> actual = DescribeEntry(entry, /*has_mode=*/false);
    if (expected) {
      has_lost_entry |=
          !actual || actual->type != expected->type || actual->digest != expected->digest;
    } else if (actual) {
      has_old_extra_entry |= ConvertToNs({entry.time_s, entry.time_ns}) < discovery_time_ns;
    }
    return {};
  }

  Result<> FindCommittedEntry(const std::string& copy_path) {
    const std::optional<std::string> inner_path = GetRelativePath(copy_path, share_path);
    const std::optional<std::string> path =
        inner_path ? GetRelativePath(JoinPath(mirror.path, *inner_path), trace.resolved_path)
                   : std::nullopt;
    if (!path || IsFileExcluded(mirror_excludes, copy_path) ||
        IsFileExcluded(reader_excludes, *path)) {
      return {};
    }
    return manifest.FindEntry(*path).map(
        [this](const std::optional<Entry>& entry) { has_lost_entry |= !entry; });
  }

  const OfferedMirror& mirror;
  // As FindShareInCopy() returns it.
  const std::string& share_path;
  const SnapshotTable& committed;
  uint64_t discovery_time_ns;
  const PathTrace& trace;
  const Manifest& manifest;
  const ExcludeList& reader_excludes;
  ExcludeList mirror_excludes{mirror.config.exclude_patterns};
  bool has_lost_entry = false;
  bool has_old_extra_entry = false;
};

}  // namespace

std::optional<OfferedMirror> FindEnclosingMirror(const ShareLayout& layout,
                                                 const std::string& path) {
  std::optional<OfferedMirror> found;
  for (const OfferedMirror& mirror : layout.mirrors) {
    if (GetRelativePath(NormalizePath(path), mirror.path)) {
      found = mirror;
    }
  }
  return found;
}

Result<bool> HasRevertedCopy(const ShareRoot& root, const Request& request,
                             const Manifest& manifest,
                             const std::filesystem::path& state_directory) {
  if (root.layout.mirrors.empty()) {
    return false;
  }
  ASSIGN_OR_RETURN(const PathTrace trace, PathTrace::Resolve(*root.directory, request.path));
  ASSIGN_OR_RETURN(const Version version, manifest.ComputeVersion());
  const ExcludeList excludes(request.exclude_patterns);
  for (const OfferedMirror& mirror : root.layout.mirrors) {
    const auto is_in_copy = [&](const Entry& entry) {
      return GetRelativePath(entry.path, mirror.path).has_value();
    };
    if (!OverlapsTree(mirror.path, trace.resolved_path, excludes) &&
        std::ranges::none_of(trace.entries, is_in_copy)) {
      continue;
    }
    const auto record =
        PublicationRecord::Load(mirror.config, state_directory).value_or(PublicationRecord());
    LocalCopy copy(mirror.config, state_directory, /*stop=*/{});
    // An unfinished update has committed all of its version, or nothing since the table was stored.
    const auto is_recorded = [&](const Version& other) {
      return other == record.publication->identity.version ||
             (record.update && other == record.update->publication.identity.version);
    };
    if (!record.publication || is_recorded(version)) {
      continue;
    }
    const Publication* publication = &*record.publication;
    const std::optional<SnapshotTable> committed = copy.LoadCommittedEntries(
        record.update ? std::nullopt : std::optional(publication->identity.version));
    // A copy from release 0.3.0 gets its table when it first reaches its source.
    if (!committed) {
      continue;
    }
    ASSIGN_OR_RETURN(const std::string share_path, FindShareInCopy(*root.directory, mirror));
    CopyComparison comparison{mirror, share_path, *committed, publication->discovery_time_ns,
                              trace,  manifest,   excludes};
    RETURN_IF_ERROR(comparison.Run());
    // The mirror's own check may know that its update has had to leave an extra entry.
    const bool differs = comparison.has_lost_entry ||
                         (comparison.has_old_extra_entry && mirror.config.deletes_extra_entries &&
                          !copy.MayMatch(publication->identity));
    if (differs &&
        !(record.update &&
          is_recorded(copy.DescribeContent().value_or(Publication()).identity.version))) {
      return true;
    }
  }
  return false;
}

tl::unexpected<Error> MakeRevertedCopyError(const std::string& share) {
  return MakeError(ErrorCode::kOverloaded,
                   "the copy of a mirror in share {} has been restored or edited since its last "
                   "update, and is not repaired yet",
                   share);
}

}  // namespace vantage::transfer
