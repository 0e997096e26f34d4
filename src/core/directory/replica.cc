#include "directory/replica.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Saved records only have to lead back into the mesh, and saving blocks the node.
constexpr size_t kMaxSavedRecordCount = 128;
// Records are saved this long after a change, and at most once per interval.
constexpr Duration kRecordSaveDelay = 3s;
constexpr Duration kRecordSaveInterval = 5min;
constexpr Duration kSaveRetryInterval = 10s;
// A save that has not succeeded after this long may have failed.
constexpr Duration kMinSaveRetryInterval = 1s;
// The wall clock may step.
constexpr std::chrono::seconds kMaxExpiryCheckInterval = 1min;

}  // namespace

uint64_t ComputeOfficeDigest(const OfficeSet& offices) {
  uint64_t digest = 0;
  for (const auto& [id, certificate] : offices) {
    digest ^= static_cast<uint64_t>(id);
  }
  return digest;
}

Replica::Replica(const ControlContext& context, StateStore& state_store)
    : context_(context),
      state_store_(state_store),
      ledger_(context, state_store),
      revocation_save_timer_(context.runtime, [this] { std::ignore = SaveRevocations(); }),
      record_save_timer_(context.runtime, [this] { SaveRecords(); }),
      record_retry_timer_(context.runtime,
                          [this] {
                            if (!*record_receipt_) {
                              SaveRecords();
                            }
                          }),
      expiry_timer_(context.runtime, [this] { RemoveExpiredRecords(); }) {
  context.members.AddRecordCallback(
      [this](const MemberRecordPtr& previous, const MemberRecordPtr& current) {
        HandleRecordChange(previous, current);
      });
  context.members.AddRevocationCallback([this](const Revocation&) {
    revocation_save_timer_.ArmNoLaterThan(context_.GetNow() + 100ms);
  });
}

Replica::~Replica() {
  if (record_save_timer_.IsArmed() || (record_receipt_ && !*record_receipt_)) {
    SaveRecords();
  }
}

void Replica::Load() {
  uncompared_offices_.Load();
  if (context_.is_office) {
    ledger_.Load();
  }
  bool is_incomplete = false;
  const auto parse = [&](ByteView saved) {
    return StoredItems::Decode(saved).and_then([&](const StoredItems& items) {
      is_incomplete = items.is_incomplete;
      return AddStoredItems(items);
    });
  };
  const LoadOutcome outcome = state_store_.Load(kRevocationsStateName, parse);
  has_lost_revocations_ = context_.is_office && (outcome == LoadOutcome::kAbsent || is_incomplete ||
                                                 state_store_.IsCopy(kRevocationsStateName));
  state_store_.Load(kRecordsStateName, parse);
}

void Replica::MarkRevocationsComplete() {
  if (std::exchange(has_lost_revocations_, false)) {
    revocation_receipt_ = nullptr;
  }
}

// Adds the valid items, and fails if another has an invalid signature.
Result<> Replica::AddStoredItems(const StoredItems& items) {
  MemberStore& members = context_.members;
  Result<> result;
  const auto record_error = [&](const Error& error) { result = tl::unexpected(error); };
  for (const Bytes& revocation : items.revocations) {
    members.AddRevocation(revocation).or_else(record_error);
  }
  for (const Bytes& encoded : items.records) {
    MemberRecord::Verify(encoded, members.GetCaKey(), members.GetCache())
        .map([&](const MemberRecordPtr& record) {
          if (members.CheckCertificate(record->GetCertificate(), context_.runtime.GetWallTime())) {
            std::ignore = members.InsertRecord(record);
          }
        })
        .or_else(record_error);
  }
  return result;
}

Result<SaveReceipt> Replica::SaveRevocations() {
  return state_store_.CheckWritable(kRevocationsStateName).map([this] {
    const uint64_t digest = context_.members.GetRevocations().GetDigest();
    const Instant now = context_.GetNow();
    if (!revocation_receipt_ || digest != saved_revocation_digest_ ||
        (!*revocation_receipt_ && now >= revocation_save_time_ + kMinSaveRetryInterval)) {
      const DirectoryItems items =
          CollectItems(DirectoryScope::kRevocations, [](uint64_t) { return true; }, SIZE_MAX);
      revocation_receipt_ = state_store_.SaveInBackground(
          kRevocationsStateName,
          StoredItems{.revocations = items.revocations, .is_incomplete = has_lost_revocations_}
              .Encode());
      saved_revocation_digest_ = digest;
      revocation_save_time_ = now;
    }
    if (!*revocation_receipt_) {
      revocation_save_timer_.ArmNoLaterThan(now + kSaveRetryInterval);
    }
    return revocation_receipt_;
  });
}

void Replica::SaveRecords() {
  std::vector<MemberRecordPtr> records;
  for (const auto& [id, record] : context_.members.GetRecords()) {
    records.push_back(record);
  }
  std::ranges::stable_partition(records, [this](const MemberRecordPtr& record) {
    return record->IsOffice() || record->GetId() == context_.self;
  });
  records.resize(std::min(records.size(), kMaxSavedRecordCount));
  StoredItems items;
  for (const MemberRecordPtr& record : records) {
    items.records.push_back(CopyBytes(record->GetEncoded()));
  }
  // Without the file, the next start depends on the seeds alone.
  record_receipt_ = state_store_.SaveInBackground(kRecordsStateName, items.Encode());
  if (!*record_receipt_) {
    record_retry_timer_.ArmAfter(kSaveRetryInterval);
  }
  if (records.size() > 1) {
    next_record_save_time_ = context_.GetNow() + context_.DrawInterval(kRecordSaveInterval);
  }
}

uint64_t Replica::GetDigest(DirectoryScope scope) const {
  if (scope == DirectoryScope::kLedger) {
    return ledger_.Get().GetDigest();
  }
  if (scope == DirectoryScope::kRevocations) {
    return 0;
  }
  return scope == DirectoryScope::kPublicRecords ? public_digest_ : full_digest_;
}

OfficeSet Replica::ListMeshOffices(bool includes_reserved) const {
  OfficeSet offices;
  // Neither the CA nor an office that has not compared its ledger knows of a renewal.
  const auto add_office = [&](NodeId id, const Certificate& certificate,
                              bool may_lack_renewal = false) {
    const bool ignores_expiry = may_lack_renewal && certificate.is_renewable;
    if (context_.members.CheckCertificate(
            certificate, ignores_expiry ? WallTime() : context_.runtime.GetWallTime())) {
      offices.try_emplace(id, certificate);
    }
  };
  for (const auto& [key, certificate] : ledger_.Get().GetOfficeCertificates()) {
    add_office(key.first, certificate,
               uncompared_offices_.ContainsOffice(key.first) && !context_.IsOffice(key.first));
  }
  if (includes_reserved) {
    for (const auto& [key, certificate] : ledger_.Get().GetReservedOffices()) {
      add_office(key.first, certificate, !context_.IsOffice(key.first));
    }
  }
  for (const NodeId id : public_members_) {
    if (const MemberRecordPtr record = context_.members.FindRecord(id); record->IsOffice()) {
      add_office(id, record->GetCertificate());
    }
  }
  return offices;
}

std::vector<NodeId> Replica::ListLinkedOffices() const {
  std::vector<NodeId> offices;
  std::ranges::copy_if(offices_, std::back_inserter(offices),
                       [this](NodeId office) { return context_.FindLink(office).has_value(); });
  return offices;
}

bool Replica::IsSigner(NodeId member) const {
  const MemberRecordPtr record = context_.members.FindRecord(member);
  // An intermediate has the `issued_at` of its office.
  return record && record->IsOffice() && record->HasFeature(Feature::kSignsCertificates) &&
         !context_.members.GetRevocations().IsRetired(
             FormerSigner{member, record->GetCertificate().issued_at});
}

bool Replica::HasOtherSigner(NodeId excluded) const {
  return std::ranges::any_of(public_members_,
                             [&](NodeId id) { return id != excluded && IsSigner(id); });
}

bool Replica::HasOfficeOfRelease020() const {
  return std::ranges::any_of(offices_, [this](NodeId office) {
    return context_.members.FindRecord(office)->IsRelease020();
  });
}

bool Replica::HasSignerOfRelease020() const {
  return std::ranges::any_of(offices_, [this](NodeId office) {
    const MemberRecordPtr record = context_.members.FindRecord(office);
    return record->HasFeature(Feature::kSignsCertificates) &&
           !record->HasFeature(Feature::kSupportsWithdrawals);
  });
}

std::vector<uint64_t> Replica::ListFingerprints(DirectoryScope scope) const {
  std::vector<uint64_t> fingerprints;
  for (const auto& [fingerprint, revocation] : context_.members.GetRevocations().GetEntries()) {
    fingerprints.push_back(fingerprint);
  }
  VisitRecords(
      scope, [&](const MemberRecord& record) { fingerprints.push_back(record.GetFingerprint()); });
  if (scope == DirectoryScope::kLedger) {
    for (const auto& [fingerprint, entry] : ledger_.Get().GetEntries()) {
      fingerprints.push_back(fingerprint);
    }
  }
  return fingerprints;
}

DirectoryItems Replica::CollectItems(DirectoryScope scope,
                                     const std::function<bool(uint64_t)>& filter,
                                     size_t max_count) const {
  DirectoryItems items;
  for (const auto& [fingerprint, revocation] : context_.members.GetRevocations().GetEntries()) {
    if (items.GetCount() < max_count && filter(fingerprint)) {
      items.revocations.push_back(revocation.Encode());
    }
  }
  VisitRecords(scope, [&](const MemberRecord& record) {
    if (items.GetCount() < max_count && filter(record.GetFingerprint())) {
      items.records.push_back(CopyBytes(record.GetEncoded()));
    }
  });
  if (scope == DirectoryScope::kLedger) {
    for (const auto& [fingerprint, entry] : ledger_.Get().GetEntries()) {
      if (items.GetCount() < max_count && filter(fingerprint)) {
        items.ledger_entries.push_back(entry);
      }
    }
  }
  return items;
}

// Public records come first, because routing needs them first.
void Replica::VisitRecords(DirectoryScope scope,
                           const std::function<void(const MemberRecord&)>& visit) const {
  if (scope == DirectoryScope::kRevocations || scope == DirectoryScope::kLedger) {
    return;
  }
  for (const NodeId id : public_members_) {
    visit(*context_.members.FindRecord(id));
  }
  if (scope == DirectoryScope::kAllRecords) {
    for (const auto& [id, record] : context_.members.GetRecords()) {
      if (!IsPublic(*record)) {
        visit(*record);
      }
    }
  }
}

void Replica::HandleRecordChange(const MemberRecordPtr& previous, const MemberRecordPtr& current) {
  if (previous) {
    IndexRecord(*previous, false);
  }
  if (!current) {
    return;
  }
  IndexRecord(*current, true);
  ScheduleExpiry(current->GetCertificate());
  // After a restart, the node must find the offices without its seeds.
  if (!previous && current->IsOffice()) {
    next_record_save_time_ = kDistantPast;
  }
  // The services tell the next process which listeners to await.
  const bool needs_save = !previous || previous->addresses != current->addresses ||
                          previous->services != current->services;
  if (needs_save && (context_.is_office || IsPublic(*current))) {
    record_save_timer_.ArmNoLaterThan(
        std::max(context_.GetNow() + kRecordSaveDelay, next_record_save_time_));
  }
}

// The periodic cleanup is soon enough for a renewable certificate.
void Replica::ScheduleExpiry(const Certificate& certificate) {
  if (!certificate.is_renewable) {
    expiry_timer_.ArmNoLaterThan(
        context_.GetNow() +
        std::min(certificate.expires_at - context_.runtime.GetWallTime(), kMaxExpiryCheckInterval));
  }
}

void Replica::RemoveExpiredRecords() {
  context_.members.RemoveExpiredRecords(context_.runtime.GetWallTime());
  for (const auto& [id, record] : context_.members.GetRecords()) {
    ScheduleExpiry(record->GetCertificate());
  }
}

void Replica::IndexRecord(const MemberRecord& record, bool is_present) {
  const auto update_index = [&](std::set<NodeId>& index) {
    if (is_present) {
      index.insert(record.GetId());
    } else {
      index.erase(record.GetId());
    }
  };
  full_digest_ ^= record.GetFingerprint();
  if (IsPublic(record)) {
    public_digest_ ^= record.GetFingerprint();
    update_index(public_members_);
  }
  if (record.IsOffice() && record.GetId() != context_.self) {
    update_index(offices_);
  }
}

}  // namespace vantage
