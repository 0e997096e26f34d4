#include "mirror/publication_order.h"

#include <algorithm>

#include "base/units.h"
#include "transfer/fill_record.h"

namespace vantage::transfer {
namespace {

// A scan time that is further in the future is from a wrong clock.
constexpr Duration kMaxClockError = 5min;

std::vector<Version> ListVersions(const Publication& publication) {
  std::vector<Version> versions = publication.ancestors;
  versions.push_back(publication.identity.version);
  return versions;
}

// The length of the history of `publication` if that has only its own version and `other`, and
// neither twice in a row: 1 without `other`, 2 after it, 3 after a rollback from it, and so on.
size_t CountAlternations(const Publication& publication, const Version& other) {
  std::vector<Version> versions = ListVersions(publication);
  std::erase_if(versions, [&](const Version& version) {
    return version != other && version != publication.identity.version;
  });
  return std::ranges::unique(versions).begin() - versions.begin();
}

// True if the origin has published the same version again, as with other modes or a new symlink.
bool IsRepeated(const Publication& publication) {
  return !publication.ancestors.empty() &&
         publication.ancestors.back() == publication.identity.version;
}

bool IsRollback(const Publication& publication) {
  return std::ranges::any_of(publication.ancestors, [&](const Version& ancestor) {
    return CountAlternations(publication, ancestor) > 2;
  });
}

bool HasSameOrigin(const Publication& first, const Publication& second) {
  return first.origin_node == second.origin_node && first.origin_path == second.origin_path;
}

// True if one clock has set both scan times.
bool HasComparableScanTimes(const Publication& first, const Publication& second, uint64_t now_ns) {
  const uint64_t limit_ns = now_ns + kMaxClockError.count();
  return HasSameOrigin(first, second) && (first.scan_time_ns != 0 || second.scan_time_ns != 0) &&
         (first.scan_time_ns > limit_ns) == (second.scan_time_ns > limit_ns);
}

// A restored or reinstalled origin gives new scan times to states that nobody has published again.
// True if `offered`, from the origin of `current`, may be such a state.
bool MayBeRestoredState(const Publication& current, const Publication& offered,
                        const OrderContext& context) {
  const size_t current_count = CountAlternations(current, offered.identity.version);
  const bool is_ancestor = current_count > 1;
  // The history that has made `current` has lost it, as in a rollback to a snapshot.
  if (offered.history_id != 0 && offered.history_id == current.history_id && is_ancestor &&
      CountAlternations(offered, current.identity.version) <= current_count &&
      offered.discovery_time_ns < current.discovery_time_ns) {
    return true;
  }
  // The backup is at least as recent as `current`, as after a move of the state directory.
  if (offered.backup_time_ns != 0 && current.scan_time_ns <= offered.backup_time_ns) {
    return false;
  }
  // On new storage, only the origin's own history of the path can show a change since the restore.
  const bool is_new_storage =
      current.storage_id != 0 && offered.storage_id != 0 &&
      (offered.storage_id ^ current.storage_id) > SourceStorage::kVerifiedBit;
  const bool is_first = offered.ancestors.empty();
  const bool lacks_history = is_first || offered.history_id == 0;
  return is_new_storage &&
         ((is_first && is_ancestor) || (lacks_history && !context.trusts_new_storage &&
                                        offered.change_time_ns < current.change_time_ns));
}

bool IsAtLeastAsRecent(const Publication& current, const Publication& offered,
                       const OrderContext& context) {
  const size_t current_count = CountAlternations(current, offered.identity.version);
  const size_t offered_count = CountAlternations(offered, current.identity.version);
  if (HasComparableScanTimes(current, offered, context.now_ns)) {
    return offered.scan_time_ns >= current.scan_time_ns &&
           !MayBeRestoredState(current, offered, context);
  }
  if (context.has_named_source) {
    return !HasSameOrigin(current, offered) || offered_count > current_count || current_count == 1;
  }
  if (offered.identity.version == current.identity.version) {
    return !IsRepeated(current) || IsRepeated(offered);
  }
  if (offered_count > current_count) {
    // Unless its origin has seen it replace another version, `current` can be a rollback from
    // `offered` while nobody was watching.
    return (!current.ancestors.empty() && !IsRepeated(current)) ||
           std::max(offered.discovery_time_ns, offered.change_time_ns) > current.change_time_ns;
  }
  // If neither origin has had the other's version, only the files can tell.
  return current_count == 1 && offered.change_time_ns > current.change_time_ns &&
         (offered.file_time_ns > current.file_time_ns ||
          (offered.file_time_ns == current.file_time_ns && context.has_origin_retired));
}

// Adds the versions of `current` that the origin of `successor` has missed or forgotten.
Publication InheritAncestors(Publication successor, const Publication& current) {
  const std::vector<Version> known_versions = ListVersions(successor);
  std::vector<Version> ancestors = ListVersions(current);
  std::erase_if(ancestors, [&](const Version& version) {
    return std::ranges::count(known_versions, version) != 0;
  });
  successor.ancestors.insert(successor.ancestors.begin(), ancestors.begin(), ancestors.end());
  successor.DropOldestAncestors();
  return successor;
}

}  // namespace

std::optional<Publication> ComputeSuccessor(const Publication& current, const Publication& offered,
                                            const OrderContext& context) {
  if (offered.identity != current.identity) {
    return IsAtLeastAsRecent(current, offered, context)
               ? std::optional(InheritAncestors(offered, current))
               : std::nullopt;
  }
  if (HasSameOrigin(current, offered)) {
    return offered.scan_time_ns > current.scan_time_ns ? InheritAncestors(offered, current)
                                                       : current;
  }
  // That origin may have yet to get the build that was rolled back.
  if (!context.has_named_source && IsRollback(current) && !IsRollback(offered)) {
    return current;
  }
  // A version does not become more recent by reaching another origin late.
  Publication successor = InheritAncestors(offered, current);
  successor.file_time_ns = std::min(current.file_time_ns, offered.file_time_ns);
  successor.change_time_ns =
      current.origin_node.empty() ? offered.change_time_ns : current.change_time_ns;
  return successor;
}

bool IsStrictlyLater(const Publication& offered, const Publication& current, uint64_t now_ns) {
  return ComputeSuccessor(current, offered, {.now_ns = now_ns}) &&
         !ComputeSuccessor(offered, current, {.now_ns = now_ns});
}

}  // namespace vantage::transfer
