#include "mirror/source_state.h"

#include <algorithm>

#include "file_system/native_file_system.h"
#include "transfer/field_codec.h"

namespace vantage::transfer {

Result<SourceIdentity> SourceIdentity::FromManifest(const Version& version,
                                                    const Manifest& manifest) {
  Sha256Hasher hasher;
  const auto add_entry = [&](const Entry& entry) {
    const uint16_t mode = entry.type == EntryType::kFile ? entry.mode : 0;
    hasher.Update(AsBytes(fmt::format("{} {:o};", static_cast<int>(entry.type), mode)));
    return Result<>();
  };
  return manifest.VisitEntries(add_entry).map(
      [&] { return SourceIdentity{version, hasher.Finish()}; });
}

std::vector<Epoch> MergeEpochs(std::vector<Epoch> first, const std::vector<Epoch>& second) {
  first.insert(first.end(), second.begin(), second.end());
  std::ranges::stable_sort(first, std::greater(), &Epoch::last_scan_time_ns);
  std::vector<Epoch> merged;
  for (const Epoch& epoch : first) {
    if (epoch.last_scan_time_ns != 0 && merged.size() < Epoch::kMaxCount &&
        std::ranges::count(merged, epoch.id, &Epoch::id) == 0) {
      merged.insert(merged.begin(), epoch);
    }
  }
  return merged;
}

bool Publication::IsValid() const {
  return origin_node.size() <= kMaxNameSize && origin_path.size() <= 2 * kMaxPathSize &&
         ancestors.size() <= kMaxAncestorCount && earlier_epochs.size() <= Epoch::kMaxCount &&
         changes.size() <= PathChange::kMaxCount &&
         std::ranges::all_of(changes, [](const PathChange& change) {
           return change.path.size() <= PathChange::kMaxPathSize &&
                  change.scope <= ChangeScope::kTree;
         });
}

SourceStorage Publication::GetStorage() const {
  return {fmt::format("{}:{}", origin_node, origin_path.substr(0, origin_path.find('/'))),
          storage_id, accumulating_copy_id};
}

bool Publication::Follows(const Publication& other) const {
  const bool has_dropped_epoch =
      earlier_epochs.size() == Epoch::kMaxCount && other.epoch_id != epoch_id &&
      other.scan_time_ns < earlier_epochs.front().last_scan_time_ns &&
      std::ranges::count(earlier_epochs, other.epoch_id, &Epoch::id) == 0;
  return has_dropped_epoch ? other.scan_time_ns < discovery_time_ns
                           : FollowsEpoch({other.epoch_id, other.scan_time_ns});
}

bool Publication::FollowsEpoch(const Epoch& epoch) const {
  if (epoch.id == epoch_id || epoch.id == 0) {
    return epoch.last_scan_time_ns <= scan_time_ns;
  }
  const auto known = std::ranges::find(earlier_epochs, epoch.id, &Epoch::id);
  return known != earlier_epochs.end() && epoch.last_scan_time_ns <= known->last_scan_time_ns;
}

void Publication::IncludeTimes(const FileStatus& status) {
  // A directory's time changes as soon as a transfer into it begins.
  if (status.type == FileType::kFile) {
    file_time_ns = std::max(file_time_ns, GetModificationTimeNs(status));
  }
  if (status.type == FileType::kFile || status.type == FileType::kSymlink) {
    change_time_ns = std::max(change_time_ns, GetModificationTimeNs(status));
  }
}

void Publication::DropOldestAncestors() {
  if (ancestors.size() > kMaxAncestorCount) {
    ancestors.erase(ancestors.begin(), ancestors.end() - kMaxAncestorCount);
  }
}

uint64_t ConvertToNs(const FileTime& time) {
  return time.seconds < 0 ? 0 : (time.seconds * uint64_t{std::nano::den}) + time.nanoseconds;
}

uint64_t GetModificationTimeNs(const FileStatus& status) {
  return ConvertToNs(std::min(status.modification_time, status.change_time));
}

uint64_t ReadWallClockNs() { return GetNativeFileSystem().GetTime().time_since_epoch().count(); }

Result<SourceState> SourceState::Decode(ByteView payload) {
  std::optional<SourceState> state = DecodeFields<SourceState>(payload);
  if (!state || state->problem.size() > kMaxPathSize ||
      (state->publication && !state->publication->IsValid())) {
    return MakeProtocolError("malformed source state");
  }
  return *std::move(state);
}

Bytes SourceState::Encode() const {
  return EncodeFields(publication, problem.substr(0, kMaxPathSize), is_stale);
}

}  // namespace vantage::transfer
