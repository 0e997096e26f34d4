#include "mirror/publication_tracker.h"

#include <algorithm>

#include "base/text.h"
#include "mirror/publication_order.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {

Result<> PublicationTracker::Load() {
  ASSIGN_OR_RETURN(const PublicationRecord stored,
                   PublicationRecord::Load(mirror_, state_directory_));
  if (stored == record_ && stored.source_path == source_path_ && !stored.is_restored) {
    return {};
  }
  // The record must not describe the directory beneath an unmounted disk.
  ASSIGN_OR_RETURN(const DirectoryPointer volume, copy_.PinVolume());
  record_ = stored;
  // The owner has chosen another source, whose versions have no order with the copy's.
  if (!stored.source_path.empty() && stored.source_path != source_path_) {
    return StoreRecord({source_path_});
  }
  const Publication* bound = stored.GetUpperBound();
  PublicationRecord record{source_path_, stored.publication, stored.update};
  if (mirror_.from.IsAnycast() &&
      (stored.source_path.empty() ||
       (stored.is_restored && (bound == nullptr || !copy_.MayMatch(bound->identity))))) {
    std::optional<Publication> content = copy_.DescribeContent();
    if (content && (bound == nullptr || content->identity.version != bound->identity.version)) {
      record = {source_path_, std::move(content)};
    }
  } else if (const PublicationRecord attached = copy_.LoadAttachedRecord();
             bound != nullptr && attached.source_path == source_path_ && attached.publication &&
             attached.publication->identity.version != bound->identity.version &&
             IsStrictlyLater(*attached.publication, *bound, ReadWallClockNs())) {
    // The stored record has been rolled back with its file system.
    record = {source_path_, attached.publication};
  }
  return StoreRecord(record).and_then([&] { return DiscardUnappliedUpdate(); });
}

Result<Publication> PublicationTracker::SelectSuccessor(const std::string& node,
                                                        const Publication& offered,
                                                        const NodeLister& list_nodes) {
  offered_versions_[node] = offered.identity.version;
  const Publication* current = record_.GetUpperBound();
  if (current == nullptr) {
    return offered;
  }
  const bool is_forwarded_by_origin = node == current->origin_node && node != offered.origin_node;
  // Release 0.3.0 took an office for the origin of a part of its mirror, and followed its changes.
  const bool has_wrong_origin = is_forwarded_by_origin && current->scan_time_ns == 0;
  OrderContext context{.has_named_source = !mirror_.from.IsAnycast() || has_wrong_origin,
                       .has_origin_retired = is_forwarded_by_origin,
                       .trusts_new_storage = mirror_.allows_empty_source,
                       .now_ns = ReadWallClockNs()};
  if (std::optional<Publication> successor = ComputeSuccessor(*current, offered, context)) {
    return *std::move(successor);
  }
  const std::vector<std::string> nodes = list_nodes();
  const bool is_unanimous = IsUnanimous(offered.identity.version, nodes);
  context.has_origin_retired = is_unanimous && std::ranges::count(nodes, current->origin_node) == 0;
  if (std::optional<Publication> successor = ComputeSuccessor(*current, offered, context)) {
    return *std::move(successor);
  }
  if (!current->origin_node.empty()) {
    return MakeError(ErrorCode::kConflict,
                     "{} lags: its version is not known to follow the one that {} published", node,
                     MaskUnprintable(current->origin_node));
  }
  // No office has anything newer, so the later changes of the copy are its owner's.
  if (is_unanimous) {
    return offered;
  }
  return MakeError(
      ErrorCode::kConflict,
      "{} lags, or the copy has been edited: the copy has no record, and may be newer; "
      "wait for every office, or name one in `from`",
      node);
}

bool PublicationTracker::IsUnanimous(const Version& version,
                                     const std::vector<std::string>& nodes) const {
  return std::ranges::all_of(nodes, [&](const std::string& node) {
    const auto offer = offered_versions_.find(node);
    return offer != offered_versions_.end() && offer->second == version;
  });
}

Result<> PublicationTracker::BeginUpdate(const Publication& next) {
  // An earlier update that has changed the copy has left it without a known publication.
  if (record_.update) {
    return StoreRecord({source_path_, record_.update->publication,
                        PublicationRecord::Update{next, Sha256Digest{}}});
  }
  return StoreRecord({source_path_, record_.publication,
                      PublicationRecord::Update{next, copy_.ComputeMetadataDigest()}});
}

Result<> PublicationTracker::RecordCopy(const Publication& next) {
  return StoreRecord({source_path_, next});
}

Result<> PublicationTracker::RecordRepetition(const Publication& next) {
  return !record_.update && record_.publication && record_.publication->identity == next.identity
             ? RecordCopy(next)
             : Result<>();
}

Result<> PublicationTracker::RecordCommit(bool has_failures) {
  RETURN_IF_ERROR(has_failures ? DiscardUnappliedUpdate() : Result<>());
  return record_.update
             ? RecordCopy(record_.update->publication).map([this] { copy_.AttachRecord(record_); })
             : Result<>();
}

Result<> PublicationTracker::DiscardUnappliedUpdate() {
  if (!record_.update) {
    return {};
  }
  // A copy that had a publication and cannot be read may have been changed.
  const std::optional<Sha256Digest> digest = copy_.ComputeMetadataDigest();
  return digest == record_.update->old_metadata_digest &&
                 (digest || !record_.publication || IsCopyEmpty(mirror_) != false)
             ? StoreRecord({source_path_, record_.publication})
             : Result<>();
}

Result<> PublicationTracker::StoreRecord(const PublicationRecord& record) {
  return record == record_ ? Result<>()
                           : record.Store(mirror_, state_directory_).map([&] { record_ = record; });
}

}  // namespace vantage::transfer
