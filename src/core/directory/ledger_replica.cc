#include "directory/ledger_replica.h"

#include <algorithm>
#include <utility>

#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr uint8_t kFormatVersion = 2;
// A save rewrites every entry, so this limits the disk to about 300 KB/s.
constexpr Duration kSaveIntervalPerEntry = 1ms;
constexpr Duration kSaveRetryInterval = 10s;
constexpr size_t kMaxReportedUseCount = 64;

}  // namespace

Bytes EncodeStoredLedger(const EnrolmentLedger& ledger, bool is_intact) {
  Bytes body = {static_cast<uint8_t>(is_intact)};
  ByteWriter writer(body);
  for (const auto& [fingerprint, encoded] : ledger.GetEntries()) {
    writer.WriteBlob(encoded);
  }
  return EncodeStoredValue(kFormatVersion, body);
}

Result<bool> MergeStoredLedger(ByteView saved, EnrolmentLedger& ledger) {
  bool is_intact = false;
  const auto parse = [&](ByteReader& reader) {
    is_intact = reader.ReadBoundedU8(1) != 0;
    while (!reader.IsEmpty()) {
      const Result<LedgerEntry> entry = DecodeLedgerEntry(reader.ReadBlob());
      if (!entry || !ledger.Insert(*entry, WallTime())) {
        reader.Invalidate();
      }
    }
  };
  return DecodeStoredValue(saved, kFormatVersion, parse).map([&] { return is_intact; });
}

LedgerReplica::LedgerReplica(const ControlContext& context, StateStore& state_store)
    : context_(context),
      state_store_(state_store),
      save_timer_(context.runtime, [this] { Save(); }) {}

LedgerReplica::~LedgerReplica() { Save(); }

// `vantage ca issue` writes plain certificates, which release 0.2.0 can read. A daemon adds its own
// certificate before its first save.
void LedgerReplica::ConvertIssuedCertificates() {
  if (!ledger_.ListNameFingerprints(context_.self).empty() ||
      !state_store_.IsAbsent(kRecordsStateName)) {
    return;
  }
  EnrolmentLedger reservations;
  for (const auto& [fingerprint, encoded] : ledger_.GetEntries()) {
    const LedgerEntry entry = DecodeLedgerEntry(encoded).value();
    const auto* certificate = std::get_if<Certificate>(&entry);
    if (certificate == nullptr || certificate->intermediate) {
      return;
    }
    std::ignore = reservations.Insert(NameReservation{*certificate}, WallTime());
  }
  ledger_ = std::move(reservations);
}

void LedgerReplica::Load() {
  state_store_.Load(kLedgerStateName, [this](ByteView saved) {
    return MergeStoredLedger(saved, ledger_).map([this](bool is_intact) {
      is_intact_ = is_intact && !state_store_.IsCopy(kLedgerStateName);
    });
  });
  ConvertIssuedCertificates();
  state_store_.Load(kReservationsStateName, [this](ByteView saved) {
    return MergeStoredLedger(saved, ledger_).map([](bool) {});
  });
  context_.members.AddRecordCallback([this](const MemberRecordPtr& previous,
                                            const MemberRecordPtr& current) {
    if (current && (!previous ||
                    previous->GetCertificate().signature != current->GetCertificate().signature)) {
      std::ignore = Insert(current->GetCertificate());
    }
    // A signer of release 0.2.0 ignores reservations, and would give their names away.
    if (current && current->HasFeature(Feature::kSignsCertificates) &&
        !current->HasFeature(Feature::kSupportsWithdrawals)) {
      // Each insertion changes the index.
      for (const auto& [fingerprint, certificate] : std::map(ledger_.GetUnusedCertificates())) {
        std::ignore = Insert(certificate);
      }
    }
  });
}

Result<> LedgerReplica::CheckWritable() const {
  return state_store_.CheckWritable(kLedgerStateName);
}

// Saves even an unchanged ledger, because the copies of one from `vantage ca issue` go undetected.
void LedgerReplica::MarkIntact() {
  is_intact_ = true;
  ScheduleSave();
}

Result<> LedgerReplica::AddEntry(ByteView encoded) {
  if (ledger_.GetEntries().contains(ComputeFingerprint(encoded))) {
    return {};
  }
  const MemberStore& members = context_.members;
  const auto verify_chain = [&](const auto& value) {
    return value.VerifyChain(members.GetCaKey(), members.GetCache());
  };
  return DecodeLedgerEntry(encoded).and_then([&](const LedgerEntry& entry) {
    return std::visit(verify_chain, entry).and_then([&] { return Insert(entry); });
  });
}

void LedgerReplica::RemoveExpiredInvitations() {
  ledger_.RemoveExpiredInvitations(context_.runtime.GetWallTime());
}

bool LedgerReplica::HasPendingClaim(uint64_t invitation_id, std::string_view name) const {
  return std::ranges::any_of(pending_claims_, [&](const Certificate& claim) {
    return claim.name == name || claim.invitation_use.value().invitation_id == invitation_id;
  });
}

Result<LedgerResponse> LedgerReplica::Respond(const LedgerRequest& request) {
  if (const size_t size =
          1 + std::max(request.further_names.size(), request.further_entries.size());
      size > kMaxBatchSize) {
    return MakeError(ErrorCode::kInvalidArgument, "batch_size={}: expected at most {}", size,
                     kMaxBatchSize);
  }
  LedgerResponse response{
      .is_saved = true,
      .wall_time = context_.runtime.GetWallTime(),
      .further_name_count = static_cast<uint32_t>(request.further_names.size())};
  std::vector<ByteView> entries(request.further_entries.begin(), request.further_entries.end());
  if (!request.entry.empty()) {
    entries.emplace_back(request.entry);
  }
  for (const ByteView entry : entries) {
    if (const Result<> added = CheckWritable().and_then([&] { return AddEntry(entry); }); !added) {
      return tl::unexpected(added.error());
    }
  }
  if (!entries.empty()) {
    if (has_unsaved_changes_) {
      Save();
    }
    response.is_saved = !receipt_ || *receipt_;
  }
  if (const std::optional<Invitation> invitation = ledger_.FindInvitation(request.invitation_id)) {
    response.entries.push_back(EncodeLedgerEntry(*invitation));
  }
  if (response.is_saved) {
    ReportUses(request, response);
  }
  std::set<std::string_view> names(request.further_names.begin(), request.further_names.end());
  names.insert(request.name);
  for (const std::string_view name : names) {
    response.has_pending_claim |= HasPendingClaim(request.invitation_id, name);
    if (response.is_saved) {
      ReportName(name, response);
    }
  }
  return response;
}

void LedgerReplica::ReportUses(const LedgerRequest& request, LedgerResponse& response) const {
  const std::set<uint64_t> known(request.use_fingerprints.begin(), request.use_fingerprints.end());
  std::vector<uint64_t> uses =
      ledger_.ListUseFingerprints(request.invitation_id, request.min_use_index);
  std::erase_if(uses, [&](uint64_t fingerprint) { return known.contains(fingerprint); });
  response.has_more_uses = request.earlier_use_digest !=
                           ledger_.GetUseDigest(request.invitation_id, request.min_use_index);
  if (uses.size() > kMaxReportedUseCount) {
    uses.erase(uses.begin() + kMaxReportedUseCount - 1, uses.end() - 1);
    response.has_more_uses = true;
  }
  for (const uint64_t fingerprint : uses) {
    response.entries.push_back(ledger_.GetEntries().at(fingerprint));
  }
}

// A name that is enrolled again and again has many entries. Those that reserve it come first.
void LedgerReplica::ReportName(std::string_view name, LedgerResponse& response) const {
  std::vector<LedgerEntry> entries;
  for (const uint64_t fingerprint : ledger_.ListNameFingerprints(GetNodeId(name))) {
    entries.push_back(DecodeLedgerEntry(ledger_.GetEntries().at(fingerprint)).value());
  }
  std::ranges::stable_sort(entries, std::greater(), [this](const LedgerEntry& entry) {
    const Certificate& certificate = GetCertificate(entry);
    return std::tuple(!std::holds_alternative<Withdrawal>(entry) &&
                          !context_.members.GetRevocations().IsRevoked(certificate),
                      certificate.expires_at);
  });
  entries.resize(std::min(entries.size(), kMaxReportedCertificateCount));
  std::ranges::transform(entries, std::back_inserter(response.entries), EncodeLedgerEntry);
}

Result<> LedgerReplica::Insert(const LedgerEntry& entry) {
  return ledger_.Insert(entry, context_.runtime.GetWallTime()).map([this](bool is_changed) {
    if (is_changed) {
      ScheduleSave();
    }
  });
}

Result<SaveReceipt> LedgerReplica::InsertAndSave(const LedgerEntry& entry) {
  return CheckWritable().and_then([&] { return Insert(entry); }).map([this] {
    if (has_unsaved_changes_) {
      Save();
    }
    return receipt_;
  });
}

void LedgerReplica::ScheduleSave() {
  has_unsaved_changes_ = true;
  save_timer_.ArmNoLaterThan(std::max(context_.GetNow(), next_save_time_));
}

void LedgerReplica::Save() {
  if (!std::exchange(has_unsaved_changes_, false) && (!receipt_ || *receipt_)) {
    return;
  }
  receipt_ =
      state_store_.SaveInBackground(kLedgerStateName, EncodeStoredLedger(ledger_, is_intact_));
  next_save_time_ = context_.GetNow() + kSaveIntervalPerEntry * std::ssize(ledger_.GetEntries());
  save_timer_.ArmAt(next_save_time_ + kSaveRetryInterval);
}

}  // namespace vantage
