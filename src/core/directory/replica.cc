#include "directory/replica.h"

#include <algorithm>
#include <utility>

#include "directory/office_state.h"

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

// Such a record was saved by an earlier release, which did not log whether its home stored a later
// certificate.
bool PredatesStoredExpiry(const MemberRecord& record) {
  const std::string& version = record.software_version;
  return version.starts_with("0.1.") || version.starts_with("0.2.") || version.starts_with("0.3.");
}

}  // namespace

Replica::Replica(const ControlContext& context, StateStore& state_store, MemberLog& log)
    : context_(context),
      state_store_(state_store),
      log_(log),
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
  if (!context_.is_office) {
    return;
  }
  const OfficeState::Stage stage = ReadOfficeStage(state_store_);
  log_.Load(/*is_new=*/stage == OfficeState::Stage::kFirst || stage == OfficeState::Stage::kIssued);
  const auto record_certificate = [this](const MemberRecordPtr& previous,
                                         const MemberRecordPtr& current) {
    if (current &&
        (!previous || previous->GetCertificate().signature != current->GetCertificate().signature ||
         (PredatesStoredExpiry(*previous) && !PredatesStoredExpiry(*current)))) {
      RecordCertificate(*current);
    }
  };
  for (const auto& [id, record] : context_.members.GetRecords()) {
    record_certificate(nullptr, record);
  }
  context_.members.AddRecordCallback(record_certificate);
}

// A use of a token that the log lacks shows that the earlier uses have happened too.
void Replica::RecordCertificate(const MemberRecord& record) {
  const Certificate& certificate = record.GetCertificate();
  const Registry& registry = log_.GetRegistry();
  if (const std::optional<InvitationUse>& use = certificate.invitation_use;
      use && !registry.HasUser(use->invitation_id, certificate)) {
    if (const std::optional<Invitation> invitation = registry.FindInvitation(use->invitation_id)) {
      std::ignore = log_.Record(InvitationFact{*invitation, use->index + 1U});
    }
  }
  std::ignore = log_.Record(PredatesStoredExpiry(record) ? CertificateFact{certificate}
                                                         : registry.CreateStoredFact(certificate));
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
    members.AddRevocation(revocation, RevocationSet::Source::kOfficeOrDisk).or_else(record_error);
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
  if (scope == DirectoryScope::kRevocations) {
    return 0;
  }
  return scope == DirectoryScope::kPublicRecords ? public_digest_ : full_digest_;
}

OfficeSet Replica::ListMeshOffices(bool includes_unused) const {
  OfficeSet offices;
  const auto add_office = [&](const Certificate& certificate, bool ignores_expiry = false) {
    if (context_.members.CheckCertificate(
            certificate, ignores_expiry ? WallTime() : context_.runtime.GetWallTime())) {
      offices.try_emplace(certificate.GetId(), certificate);
    }
  };
  // The log has the renewals of only those offices that have written to it.
  for (const Certificate& office : log_.GetRegistry().ListOffices(includes_unused)) {
    add_office(office, office.is_renewable && std::ranges::count(log_.GetState().offices,
                                                                 office.name, &Voter::name) == 0);
  }
  for (const NodeId id : public_members_) {
    if (const MemberRecordPtr record = context_.members.FindRecord(id); record->IsOffice()) {
      add_office(record->GetCertificate());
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

// An intermediate has the `issued_at` of its office.
bool Replica::PredatesLog(const IntermediateCertificate& signer) const {
  const auto is_later = [&](const Voter& office) {
    return office.issued_at > signer.issued_at ||
           (office.issued_at == signer.issued_at && office.name != signer.name);
  };
  const LogState& state = log_.GetState();
  return state.HasLog() && std::ranges::all_of(state.voters, is_later) &&
         std::ranges::all_of(state.offices, is_later);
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

std::vector<uint64_t> Replica::ListFingerprints(DirectoryScope scope) const {
  std::vector<uint64_t> fingerprints;
  for (const auto& [fingerprint, revocation] : context_.members.GetRevocations().GetEntries()) {
    fingerprints.push_back(fingerprint);
  }
  VisitRecords(
      scope, [&](const MemberRecord& record) { fingerprints.push_back(record.GetFingerprint()); });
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
  return items;
}

// Public records come first, because routing needs them first.
void Replica::VisitRecords(DirectoryScope scope,
                           const std::function<void(const MemberRecord&)>& visit) const {
  if (scope == DirectoryScope::kRevocations) {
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
