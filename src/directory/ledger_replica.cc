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
constexpr size_t kMaxReportedCertificateCount = 32;

}  // namespace

Bytes EncodeStoredLedger(const EnrolmentLedger& ledger, bool is_intact) {
  Bytes body = {static_cast<uint8_t>(is_intact)};
  ByteWriter writer(body);
  for (const auto& [fingerprint, encoded] : ledger.GetEntries()) {
    writer.WriteBlob(encoded);
  }
  return EncodeStoredValue(kFormatVersion, body);
}

LedgerReplica::LedgerReplica(const ControlContext& context, StateStore& state_store)
    : context_(context),
      state_store_(state_store),
      save_timer_(context.runtime, [this] { Save(); }) {}

LedgerReplica::~LedgerReplica() { Save(); }

void LedgerReplica::Load() {
  state_store_.Load(kLedgerStateName, [this](ByteView saved) {
    bool is_intact = false;
    const auto parse = [&](ByteReader& reader) {
      is_intact = reader.ReadBoundedU8(1) != 0;
      while (!reader.IsEmpty()) {
        const Result<LedgerEntry> entry = DecodeLedgerEntry(reader.ReadBlob());
        if (!entry || !ledger_.Insert(*entry, WallTime())) {
          reader.Invalidate();
        }
      }
    };
    return DecodeStoredValue(saved, kFormatVersion, parse).map([&] { is_intact_ = is_intact; });
  });
  context_.members.AddRecordCallback([this](const MemberRecordPtr& previous,
                                            const MemberRecordPtr& current) {
    if (current && (!previous ||
                    previous->GetCertificate().signature != current->GetCertificate().signature)) {
      std::ignore = Insert(current->GetCertificate());
    }
  });
}

Result<> LedgerReplica::CheckWritable() const {
  return state_store_.CheckWritable(kLedgerStateName);
}

void LedgerReplica::MarkIntact() {
  if (!std::exchange(is_intact_, true)) {
    ScheduleSave();
  }
}

Result<> LedgerReplica::AddEntry(ByteView encoded) {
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

Result<LedgerResponse> LedgerReplica::Respond(const LedgerRequest& request) {
  LedgerResponse response{.is_saved = true};
  if (!request.entry.empty()) {
    if (const Result<> added = CheckWritable().and_then([&] { return AddEntry(request.entry); });
        !added) {
      return tl::unexpected(added.error());
    }
    if (has_unsaved_changes_) {
      Save();
    }
    response.is_saved = !receipt_ || *receipt_;
  }
  if (const std::optional<Invitation> invitation = ledger_.FindInvitation(request.invitation_id)) {
    response.entries.push_back(EncodeLedgerEntry(*invitation));
  }
  std::vector<Certificate> uses = ledger_.ListUses(request.invitation_id, request.min_use_index);
  if (uses.size() > kMaxReportedUseCount) {
    uses.erase(uses.begin() + kMaxReportedUseCount - 1, uses.end() - 1);
  }
  // A name that is enrolled again and again has many certificates.
  std::vector<Certificate> certificates = ledger_.ListCertificates(request.name);
  std::erase_if(certificates, [this](const Certificate& certificate) {
    return context_.members.GetRevocations().IsRevoked(certificate);
  });
  std::ranges::stable_sort(certificates, std::greater(), &Certificate::expires_at);
  certificates.resize(std::min(certificates.size(), kMaxReportedCertificateCount));
  std::ranges::transform(uses, std::back_inserter(response.entries), EncodeLedgerEntry);
  std::ranges::transform(certificates, std::back_inserter(response.entries), EncodeLedgerEntry);
  return response;
}

Result<> LedgerReplica::Insert(const LedgerEntry& entry) {
  return ledger_.Insert(entry, context_.runtime.GetWallTime()).map([this](bool is_changed) {
    if (is_changed) {
      ScheduleSave();
    }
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
