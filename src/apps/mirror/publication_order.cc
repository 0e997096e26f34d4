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

bool IsInFuture(const Publication& publication, uint64_t now_ns) {
  return publication.scan_time_ns > now_ns + kMaxClockError.count();
}

// True if the origin of both has lost one of them, and a write can have a time after `current`.
bool HaveDiverged(const Publication& current, const Publication& offered, uint64_t now_ns) {
  return HasSameOrigin(current, offered) && !current.Follows(offered) &&
         !offered.Follows(current) && (!IsInFuture(current, now_ns) || IsInFuture(offered, now_ns));
}

// What `offered` has from before this time can be from a backup that is older than `current`.
uint64_t GetDivergenceTime(const Publication& current, const Publication& offered) {
  // A reinstalled origin finds an old build anew, possibly with the times of its restoration.
  const bool is_old_build = CountAlternations(current, offered.identity.version) > 1 &&
                            (offered.storage_id ^ current.storage_id) > SourceStorage::kVerifiedBit;
  return std::max({current.scan_time_ns, offered.reset_time_ns,
                   is_old_build ? offered.history_start_time_ns : 0});
}

// True if anything in `offered`, whose origin has lost `current`, is more recent than that.
bool HasLaterWrite(const Publication& current, const Publication& offered,
                   const OrderContext& context) {
  const uint64_t time_ns = GetDivergenceTime(current, offered);
  const auto is_later = [&](const PathChange& change) { return change.time_ns > time_ns; };
  // Whatever its times say, the origin had this publication before the copy's.
  const bool is_old_publication =
      offered.discovery_epoch.id != 0 && current.FollowsEpoch(offered.discovery_epoch);
  // A deletion leaves no time but that of its discovery.
  return !is_old_publication &&
         (offered.change_time_ns > time_ns || std::ranges::any_of(offered.changes, is_later) ||
          (context.trusts_restored_origin && offered.discovery_time_ns > time_ns));
}

// A process that is resumed from a snapshot of its memory continues its epoch if no clock shows
// that. True if the history that has made `current` now lacks it.
bool HasForgotten(const Publication& current, const Publication& offered) {
  const size_t current_count = CountAlternations(current, offered.identity.version);
  return offered.history_id != 0 && offered.history_id == current.history_id && current_count > 1 &&
         CountAlternations(offered, current.identity.version) <= current_count &&
         offered.discovery_time_ns < current.discovery_time_ns;
}

bool IsAtLeastAsRecent(const Publication& current, const Publication& offered,
                       const OrderContext& context) {
  const size_t current_count = CountAlternations(current, offered.identity.version);
  const size_t offered_count = CountAlternations(offered, current.identity.version);
  const bool may_be_later = offered_count > current_count || current_count == 1;
  if (HaveDiverged(current, offered, context.now_ns)) {
    // A clock that is ahead also makes the writes of a lost state look recent.
    return HasLaterWrite(current, offered, context) &&
           (may_be_later ||
            IsInFuture(offered, context.now_ns) == IsInFuture(current, context.now_ns));
  }
  if (HasSameOrigin(current, offered) && (current.epoch_id != 0 || offered.epoch_id != 0) &&
      (offered.Follows(current) || current.Follows(offered))) {
    return offered.Follows(current) && !HasForgotten(current, offered);
  }
  if (context.has_named_source) {
    return !HasSameOrigin(current, offered) || may_be_later;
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
  if (offered.change_time_ns <= current.change_time_ns) {
    return false;
  }
  // Only what was published after the origin had left can be a rollback, and no late upload.
  if (context.has_origin_retired && offered.change_time_ns > context.origin_contact_time_ns) {
    return true;
  }
  // If neither origin has had the other's version, only the files can tell.
  return current_count == 1 && !context.has_witness_of_reverse_order &&
         (offered.file_time_ns > current.file_time_ns ||
          (offered.file_time_ns == current.file_time_ns && context.has_origin_retired));
}

// Adds the versions and the epochs of `current` that the origin of `successor` has missed or
// forgotten.
Publication InheritAncestors(Publication successor, const Publication& current) {
  const std::vector<Version> known_versions = ListVersions(successor);
  std::vector<Version> ancestors = ListVersions(current);
  std::erase_if(ancestors, [&](const Version& version) {
    return std::ranges::count(known_versions, version) != 0;
  });
  successor.ancestors.insert(successor.ancestors.begin(), ancestors.begin(), ancestors.end());
  successor.DropOldestAncestors();
  if (HasSameOrigin(successor, current)) {
    std::vector<Epoch> epochs = current.earlier_epochs;
    epochs.push_back({current.epoch_id, current.scan_time_ns});
    std::erase_if(epochs, [&](const Epoch& epoch) { return epoch.id == successor.epoch_id; });
    successor.earlier_epochs = MergeEpochs(std::move(epochs), successor.earlier_epochs);
  }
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
    const bool is_later = !current.Follows(offered) &&
                          (offered.Follows(current) || offered.scan_time_ns > current.scan_time_ns);
    // A state that was fetched ahead of its scan has the discovery and the changes of an older one.
    const bool is_described_later =
        offered.Follows(current) && offered.discovery_time_ns > current.discovery_time_ns;
    return is_later || is_described_later ? InheritAncestors(offered, current) : current;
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

std::optional<uint64_t> GetRequiredWriteTime(const Publication& current, const Publication& offered,
                                             const OrderContext& context) {
  const uint64_t time_ns = GetDivergenceTime(current, offered);
  return offered.identity != current.identity && HaveDiverged(current, offered, context.now_ns) &&
                 !context.trusts_restored_origin &&
                 FindChangeTime(offered.changes, "", ChangeScope::kTree) <= time_ns
             ? std::optional(time_ns)
             : std::nullopt;
}

bool HasSeenInOrder(const Publication& witness, const Version& earlier, const Version& later) {
  std::vector<Version> versions = ListVersions(witness);
  std::erase_if(versions,
                [&](const Version& version) { return version != earlier && version != later; });
  return std::ranges::count(versions, earlier) != 0 && versions.back() != earlier;
}

bool IsStrictlyLater(const Publication& offered, const Publication& current, uint64_t now_ns) {
  return ComputeSuccessor(current, offered, {.now_ns = now_ns}) &&
         !ComputeSuccessor(offered, current, {.now_ns = now_ns});
}

}  // namespace vantage::transfer
