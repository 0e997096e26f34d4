#include "mirror/publication_tracker.h"

#include <algorithm>

#include "base/text.h"
#include "io/durable_file.h"
#include "io/system.h"
#include "mirror/publication_order.h"
#include "mirror/restore_check.h"
#include "transfer/chunk_reader.h"
#include "transfer/field_codec.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// A check of the entries makes the source send its manifest. Its result seldom changes unless the
// offer does.
constexpr int kEntryCheckIntervalFactor = 100;
constexpr Duration kMinEntryCheckInterval = 1min;
constexpr Duration kEntryCheckRetryDelay = 5s;
constexpr std::string_view kContactSuffix = ".contact";
constexpr uint64_t kContactStoreIntervalNs = 1h / 1ns;

}  // namespace

Result<> PublicationTracker::Load() {
  overtaken_update_.reset();
  if (contact_time_ns_ == 0) {
    const Bytes content =
        ReadBoundedFile(GetMirrorRecordPath(mirror_, state_directory_, kContactSuffix),
                        sizeof(uint64_t))
            .value_or(Bytes());
    contact_time_ns_ = stored_contact_time_ns_ = DecodeFields<uint64_t>(content).value_or(0);
  }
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
                                                        const Queries& queries) {
  const Version& version = offered.identity.version;
  offered_versions_[node] = version;
  is_ahead_of_offer_ = false;
  const Publication* current = record_.GetUpperBound();
  if (current == nullptr) {
    return offered;
  }
  if (overtaken_update_ && offered.identity != current->identity &&
      offered.epoch_id == current->epoch_id && offered.Follows(*overtaken_update_) &&
      !offered.Follows(*current)) {
    if (std::optional<Publication> successor = ComputeSuccessor(
            *overtaken_update_, offered, {.has_named_source = true, .now_ns = ReadWallClockNs()})) {
      is_ahead_of_offer_ = true;
      return *std::move(successor);
    }
  }
  const bool is_forwarded_by_origin = node == current->origin_node && node != offered.origin_node;
  // Release 0.3.0 took an office for the origin of a part of its mirror, and followed its changes.
  const bool has_wrong_origin = is_forwarded_by_origin && current->scan_time_ns == 0;
  const auto has_seen_reverse_order = [&](const auto& item) {
    return HasSeenInOrder(item.second, version, current->identity.version);
  };
  OrderContext context{.has_named_source = !mirror_.from.IsAnycast() || has_wrong_origin,
                       .has_origin_retired = is_forwarded_by_origin,
                       .trusts_restored_origin = mirror_.allows_empty_source,
                       .has_witness_of_reverse_order =
                           offered.origin_node != current->origin_node &&
                           std::ranges::any_of(queries.get_other_offers(), has_seen_reverse_order),
                       .origin_contact_time_ns = contact_time_ns_,
                       .now_ns = ReadWallClockNs()};
  if (std::optional<Publication> successor = ComputeSuccessor(*current, offered, context)) {
    const std::optional<uint64_t> time_ns = GetRequiredWriteTime(*current, offered, context);
    has_diverged_update_ = time_ns.has_value();
    RETURN_IF_ERROR(time_ns ? CheckEntries(node, offered, *time_ns, queries) : Result<>());
    return *std::move(successor);
  }
  const std::vector<std::string> nodes = queries.list_nodes();
  const bool is_unanimous = IsUnanimous(version, nodes);
  context.has_origin_retired = is_unanimous && !current->origin_node.empty() &&
                               offered.origin_node != current->origin_node &&
                               std::ranges::count(nodes, current->origin_node) == 0 &&
                               queries.has_retired(current->origin_node);
  if (context.has_origin_retired) {
    if (std::optional<Publication> successor = ComputeSuccessor(*current, offered, context)) {
      return *std::move(successor);
    }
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

Result<> PublicationTracker::CheckEntries(const std::string& node, const Publication& offered,
                                          uint64_t time_ns, const Queries& queries) {
  EntryCheck& check = entry_checks_[node];
  const Instant start_time = ReadMonotonicClock();
  if (start_time < check.expiry_time && check.identity == offered.identity &&
      check.changes == offered.changes && check.time_ns == time_ns) {
    return check.status;
  }
  const Version& copy_version = record_.GetUpperBound()->identity.version;
  const auto find_entry = [&]() -> Result<std::optional<std::string>> {
    ASSIGN_OR_RETURN(const DeletionGuard guard, copy_.SelectDeletionGuard(offered.GetStorage()));
    ASSIGN_OR_RETURN(const Manifest source, queries.fetch_manifest(offered.identity.version));
    ASSIGN_OR_RETURN(const SnapshotTable entries, copy_.LoadEntries(copy_version));
    // The update itself refuses the deletions of new storage.
    return FindUnpublishedEntry(
        entries, source, offered, time_ns,
        mirror_.deletes_extra_entries && guard != DeletionGuard::kNewStorage);
  };
  const Result<std::optional<std::string>> path = find_entry();
  const Result<> status = path.and_then([&](const std::optional<std::string>& found) -> Result<> {
    if (!found) {
      return {};
    }
    return MakeError(ErrorCode::kConflict,
                     "{} lags: {} has been restored to a state before the copy's, and has not "
                     "published {} since; write or touch it there, or set allow_empty_source",
                     node, MaskUnprintable(offered.origin_node),
                     QuoteText(JoinPath(offered.origin_path, *found), kMaxPathSize));
  });
  const Instant now = ReadMonotonicClock();
  const Duration lifetime =
      path ? std::max(kEntryCheckIntervalFactor * (now - start_time), kMinEntryCheckInterval)
           : kEntryCheckRetryDelay;
  check = {offered.identity, offered.changes, time_ns, status, now + lifetime};
  return status;
}

bool PublicationTracker::IsUnanimous(const Version& version,
                                     const std::vector<std::string>& nodes) const {
  return std::ranges::all_of(nodes, [&](const std::string& node) {
    const auto offer = offered_versions_.find(node);
    return offer != offered_versions_.end() && offer->second == version;
  });
}

void PublicationTracker::RecordContact() {
  contact_time_ns_ = ReadWallClockNs();
  if (contact_time_ns_ - stored_contact_time_ns_ >= kContactStoreIntervalNs) {
    StoreContactTime();
  }
}

// Only an `any:` mirror compares two origins. A lost time only trusts a retirement more.
void PublicationTracker::StoreContactTime() {
  if (std::exchange(stored_contact_time_ns_, contact_time_ns_) != contact_time_ns_ &&
      mirror_.from.IsAnycast()) {
    static_cast<void>(
        WriteDurableFile(GetMirrorRecordPath(mirror_, state_directory_, kContactSuffix),
                         EncodeFields(contact_time_ns_), ExistingFile::kReplace));
  }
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

Result<> PublicationTracker::AdvanceUpdate(const Header& header) {
  PublicationRecord record = record_;
  Publication& later = record.update.value().publication;
  const std::optional<ScanPosition>& position = header.scan_position;
  // Another epoch can be that of a restored origin.
  if (!position || position->epoch_id != later.epoch_id ||
      position->scan_time_ns < later.scan_time_ns) {
    return MakeChangedFileError(mirror_.from.ToString());
  }
  overtaken_update_ = later;
  later.scan_time_ns = position->scan_time_ns;
  if (later.identity.version != header.version) {
    later.ancestors.push_back(std::exchange(later.identity.version, header.version));
    later.DropOldestAncestors();
  }
  return StoreRecord(record);
}

Result<> PublicationTracker::RecordCopy(const Publication& next) {
  return StoreRecord({source_path_, next});
}

Result<> PublicationTracker::RecordRepetition(const Publication& next) {
  return !record_.update && record_.publication && record_.publication->identity == next.identity
             ? RecordCopy(next)
             : Result<>();
}

Result<> PublicationTracker::RecordCommit(const SourceIdentity& identity, const Manifest& manifest,
                                          bool has_failures) {
  RETURN_IF_ERROR(has_failures ? DiscardUnappliedUpdate() : Result<>());
  if (!record_.update) {
    return {};
  }
  Publication committed = record_.update->publication;
  committed.identity = identity;
  if (overtaken_update_ && !overtaken_update_->Follows(committed)) {
    RETURN_IF_ERROR(manifest.VisitEntries([&, now_ns = ReadWallClockNs()](const Entry& entry) {
      if (const uint64_t time_ns = ConvertToNs({entry.time_s, entry.time_ns});
          entry.type != EntryType::kDirectory && time_ns <= now_ns) {
        committed.change_time_ns = std::max(committed.change_time_ns, time_ns);
      }
      return Result<>();
    }));
  }
  return RecordCopy(committed).map([this] { copy_.AttachRecord(record_); });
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
