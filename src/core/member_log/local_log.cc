#include "member_log/local_log.h"

#include <algorithm>
#include <map>
#include <utility>

#include "member_log/released_ledger.h"
#include "membership/stored_items.h"

namespace vantage {
namespace {

// A save rewrites every fact, so this limits the disk to about 500 KB/s. A vote does not wait.
constexpr Duration kSaveIntervalPerFact = 1ms;
// A committed entry is already on a quorum of disks. Its save would delay that of the next vote.
constexpr Duration kCommitSaveDelay = 500ms;
constexpr Duration kSaveRetryInterval = 10s;
// An office that is further behind gets a snapshot.
constexpr size_t kMaxRecentSize = size_t{4} << 20;
// After its own confirmation, an override lasts long enough for that of the other voters.
constexpr Duration kForceTime = 30s;
// No log gets this long, so a greater index could only make the next ones overflow.
constexpr uint64_t kMaxIndex = uint64_t{1} << 48;

bool HasCertificateOf(const std::vector<Fact>& facts, std::string_view name) {
  return std::ranges::any_of(facts, [&](const Fact& fact) {
    const auto* certified = std::get_if<CertificateFact>(&fact);
    return certified != nullptr && certified->certificate.name == name;
  });
}

Result<> VerifySnapshot(const LogState& state, const Registry& verified,
                        const LogContext& context) {
  const LogHead& head = state.GetHead();
  // Bounding the epoch by the clock leaves a greater one for an override.
  if (!state.HasLog() || head.index > kMaxIndex ||
      std::cmp_greater(head.epoch, context.runtime.GetWallTime().time_since_epoch() / 1s)) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid snapshot: epoch={}, index={}",
                     head.epoch, head.index);
  }
  Result<> result = head.index > 0 ? state.signed_head.Verify(context.members) : Result<>();
  for (const Fact& fact : state.registry.ListFacts(verified)) {
    result = result.and_then([&] { return VerifyFact(fact, context.members); });
  }
  return result;
}

}  // namespace

LocalLog::LocalLog(const LogContext& context, CommitCallback commit_callback)
    : context_(context),
      commit_callback_(std::move(commit_callback)),
      save_timer_(context.runtime, [this] {
        if (has_unsaved_changes_ || !*receipt_) {
          has_unsaved_changes_ = true;
          Save();
        }
      }) {}

LocalLog::~LocalLog() { Save(); }

void LocalLog::Load(bool is_new) {
  StateStore& store = context_.state_store;
  bool ran_with_ledger = false;
  store.Load(kLogStateName, [&](ByteView value) {
    return !value.empty() && value[0] == kLastLedgerVersion
               ? LoadReleasedLedger(value).map([&](bool has_run) { ran_with_ledger = has_run; })
               : LoadValue(value);
  });
  if (store.IsCopy(kLogStateName)) {
    trust_ = DiskTrust::kLost;
    has_import_ = false;
    ScheduleSave();
  }
  if (ran_with_ledger && !is_new && trust_ != DiskTrust::kLost) {
    // Those releases did not count an expired office, so it may be long gone.
    std::vector<Certificate> offices = ListKnownOffices();
    std::erase_if(offices, [this](const Certificate& office) {
      return !office.CheckExpiry(context_.runtime.GetWallTime());
    });
    CreateGenesis(0, std::move(offices));
  }
}

void LocalLog::Found() {
  if (!state_.HasLog() && trust_ != DiskTrust::kLost) {
    ReplaceState(
        LogState::CreateGenesis(0, {Voter::FromCertificate(context_.identity.certificate)}));
  }
}

Result<> LocalLog::LoadValue(ByteView value) {
  return StoredLog::Decode(value).and_then([this](StoredLog stored) {
    return DecodeSnapshot(stored.snapshot).map([&](LogState state) {
      state_ = std::move(state);
      registry_ = state_.registry;
      for (const Fact& fact : stored.outbox) {
        std::ignore = registry_.Insert(fact);
      }
      may_have_outbox_ = !stored.outbox.empty();
      vote_ = std::move(stored.vote);
      // Release 0.3.0 could accept an entry of its own that no other voter can receive. That entry
      // was not chosen, and shows that no earlier one was.
      if (vote_.value.size() > LogTransport::kMaxRequestSize &&
          GetElectorate().valid_voters.size() > 1) {
        vote_ = {.promised = vote_.promised};
      }
      has_import_ = stored.has_import;
      is_import_unshared_ = stored.is_import_unshared;
      trust_ = stored.is_lost ? DiskTrust::kLost : DiskTrust::kRestarted;
      if (context_.state_store.IsContinuous()) {
        incarnation_ = stored.incarnation;
      }
    });
  });
}

// A daemon added its own certificate before it first saved the ledger or its records. Until then
// the ledger is that of `vantage ca issue`, which does not know which certificates have run.
Result<bool> LocalLog::LoadReleasedLedger(ByteView value) {
  StateStore& store = context_.state_store;
  return ReleasedLedger::Decode(value).map([&](ReleasedLedger ledger) {
    const bool has_run = HasCertificateOf(ledger.facts, context_.identity.certificate.name) ||
                         !store.IsAbsent(kRecordsStateName);
    store.Load(kReleasedReservationsName, [&](ByteView reservations) {
      return ReleasedLedger::Decode(reservations).map([&](const ReleasedLedger& reserved) {
        ledger.facts.insert(ledger.facts.end(), reserved.facts.begin(), reserved.facts.end());
      });
    });
    for (Fact& fact : ledger.facts) {
      if (auto* certified = std::get_if<CertificateFact>(&fact); certified != nullptr && !has_run) {
        certified->is_unused = !certified->certificate.intermediate;
      }
      std::ignore = Record(fact);
    }
    has_import_ = ledger.origin != LedgerOrigin::kLost;
    is_import_unshared_ = ledger.origin == LedgerOrigin::kUnshared;
    trust_ = has_import_ ? DiskTrust::kRestarted : DiskTrust::kLost;
    ScheduleSave();
    return has_run;
  });
}

// A receipt is reused only while the value is unchanged.
SaveReceipt LocalLog::Save() {
  if (std::exchange(has_unsaved_changes_, false) || !*receipt_) {
    const StoredLog stored{GetSnapshot(),
                           vote_,
                           ListOutbox(),
                           has_import_,
                           trust_ == DiskTrust::kLost,
                           incarnation_,
                           is_import_unshared_};
    receipt_ = context_.state_store.SaveInBackground(kLogStateName, stored.Encode());
    next_save_time_ =
        context_.GetNow() + kSaveIntervalPerFact * static_cast<int64_t>(registry_.GetSize());
    save_timer_.ArmAt(CheckWritable() ? context_.GetNow() + kSaveRetryInterval : kDistantFuture);
  }
  return receipt_;
}

void LocalLog::ScheduleSave(Duration delay) {
  has_unsaved_changes_ = true;
  save_timer_.ArmNoLaterThan(std::max(context_.GetNow() + delay, next_save_time_));
}

Electorate LocalLog::GetElectorate() const {
  return state_.GetElectorate(context_.members.GetRevocations(), context_.runtime.GetWallTime());
}

bool LocalLog::IsVoter() const {
  const Certificate& own = context_.identity.certificate;
  return std::ranges::any_of(state_.voters, [&](const Voter& voter) {
    return voter.name == own.name && voter.key == own.key;
  });
}

bool LocalLog::OwesImport() const {
  return has_import_ &&
         std::ranges::count(state_.importing_founders, context_.identity.certificate.name) > 0;
}

Result<> LocalLog::Record(const Fact& fact) {
  if (registry_.IsNew(fact)) {
    may_have_outbox_ = true;
    ScheduleSave();
  }
  return registry_.Insert(fact);
}

std::vector<Fact> LocalLog::ListOutbox() {
  std::vector<Fact> facts;
  if (may_have_outbox_) {
    facts = registry_.ListFacts(state_.registry);
    may_have_outbox_ = !facts.empty();
  }
  return facts;
}

DiskTrust LocalLog::GetTrust() const {
  if (context_.GetNow() < force_end_time_) {
    return DiskTrust::kForced;
  }
  return trust_ == DiskTrust::kRestarted && HasIncarnationInLog() ? DiskTrust::kConfirmed : trust_;
}

uint64_t LocalLog::AcquireIncarnation(uint64_t nonce) {
  incarnation_ = incarnation_ != 0 ? incarnation_ : nonce;
  return incarnation_;
}

bool LocalLog::HasIncarnationInLog() const {
  return incarnation_ != 0 &&
         state_.HasIncarnation(context_.identity.certificate.name, incarnation_);
}

void LocalLog::Confirm() {
  force_end_time_ = std::min(force_end_time_, context_.GetNow() + kForceTime);
  if (std::exchange(trust_, DiskTrust::kConfirmed) == DiskTrust::kLost) {
    ScheduleSave();
  }
}

void LocalLog::Force() {
  force_end_time_ = IsConfirmed() ? context_.GetNow() + kForceTime : kDistantFuture;
  if (trust_ == DiskTrust::kLost) {
    trust_ = DiskTrust::kRestarted;
    ScheduleSave();
  }
  if (GetElectorate().valid_voters.empty()) {
    CreateGenesis(state_.HasLog() ? GetHead().epoch + 1 : 0, ListKnownOffices());
  }
}

std::vector<Certificate> LocalLog::ListKnownOffices() const {
  std::vector<Certificate> offices = registry_.ListOffices();
  for (const auto& [id, record] : context_.members.GetRecords()) {
    if (record->IsOffice()) {
      offices.push_back(record->GetCertificate());
    }
  }
  return offices;
}

void LocalLog::CreateGenesis(uint64_t epoch, std::vector<Certificate> offices) {
  std::ranges::stable_sort(offices, {}, &Certificate::issued_at);
  offices.push_back(context_.identity.certificate);
  std::map<std::string, Voter> founders_by_name;
  for (const Certificate& office : offices) {
    if (const Voter voter = Voter::FromCertificate(office);
        voter.IsValid(context_.members.GetRevocations(), context_.runtime.GetWallTime())) {
      founders_by_name[voter.name] = voter;
    }
  }
  std::vector<Voter> founders;
  founders.reserve(founders_by_name.size());
  for (const auto& [name, voter] : founders_by_name) {
    founders.push_back(voter);
  }
  if (!founders.empty()) {
    ReplaceState(LogState::CreateGenesis(epoch, std::move(founders)));
  }
}

Result<Vote> LocalLog::CastVote(const VoteRequest& request) {
  if (!request.value.empty() && request.value != vote_.value) {
    const Result<LogEntry> entry = LogEntry::Verify(request.value, context_.members);
    if (!entry) {
      return tl::unexpected(entry.error());
    }
    if (entry->body.previous != GetHead()) {
      return MakeError(ErrorCode::kInvalidArgument, "the entry does not follow index={}",
                       GetHead().index);
    }
  }
  has_unsaved_changes_ |=
      request.ballot > (request.value.empty() ? vote_.promised : vote_.accepted);
  return vote_.HandleRequest(request);
}

std::optional<Invitation> LocalLog::FindProposedInvitation(uint64_t id) const {
  if (std::optional<Invitation> invitation = registry_.FindInvitation(id)) {
    return invitation;
  }
  const Result<LogEntry> entry = LogEntry::Verify(vote_.value, context_.members);
  if (!entry) {
    return std::nullopt;
  }
  for (const Batch& batch : entry->body.batches) {
    for (const Operation& operation : batch.operations) {
      if (const auto* addition = std::get_if<AddInvitation>(&operation);
          addition != nullptr && addition->invitation.id == id) {
        return addition->invitation;
      }
    }
  }
  return std::nullopt;
}

void LocalLog::CommitAcceptedEntry(const LogHead& head) {
  if (head.index != GetHead().index + 1 || vote_.value.empty()) {
    return;
  }
  if (const Result<EncodedEntry> entry = DecodeLogMessage<EncodedEntry>(vote_.value);
      entry && entry->signed_head.head == head) {
    std::ignore = CommitEntry(Bytes(vote_.value));
  }
}

Result<> LocalLog::CommitEntry(ByteView encoded) {
  return LogEntry::Verify(encoded, context_.members).map([&](const LogEntry& entry) {
    if (entry.body.previous != GetHead() || !state_.HasLog()) {
      return;
    }
    recent_entries_.push_back({GetHead(), CopyBytes(encoded)});
    recent_size_ += encoded.size();
    while (recent_size_ > kMaxRecentSize) {
      recent_size_ -= recent_entries_.front().encoded.size();
      recent_entries_.pop_front();
    }
    std::vector<Fact> added_facts;
    const LogState::Outcomes outcomes = state_.ApplyEntry(entry, added_facts);
    for (const Fact& fact : added_facts) {
      std::ignore = registry_.Insert(fact);
    }
    HandleHeadChange();
    commit_callback_(outcomes);
  });
}

Result<> LocalLog::AdoptSnapshot(ByteView encoded) {
  return DecodeSnapshot(encoded).and_then([&](LogState state) -> Result<> {
    if (state.GetHead() <= GetHead()) {
      return {};
    }
    return VerifySnapshot(state, registry_, context_).map([&] { ReplaceState(std::move(state)); });
  });
}

// The entry that confirmed this process may not be an ancestor of `state`.
void LocalLog::ReplaceState(LogState state) {
  state_ = std::move(state);
  for (const Fact& fact : state_.registry.ListFacts(registry_)) {
    std::ignore = registry_.Insert(fact);
  }
  may_have_outbox_ = true;
  trust_ = std::min(trust_, DiskTrust::kRestarted);
  recent_entries_.clear();
  recent_size_ = 0;
  HandleHeadChange();
  commit_callback_({});
}

void LocalLog::HandleHeadChange() {
  snapshot_.clear();
  vote_ = {};
  ScheduleSave(kCommitSaveDelay);
}

void LocalLog::DescribeChanges(const LogHead& head, LogResponse& response) {
  auto entry = std::ranges::find(recent_entries_, head, &RecentEntry::previous);
  if (entry == recent_entries_.end()) {
    response.snapshot = GetSnapshot();
  }
  for (; entry != recent_entries_.end(); ++entry) {
    response.entries.push_back(entry->encoded);
  }
}

const Bytes& LocalLog::GetSnapshot() {
  if (snapshot_.empty()) {
    snapshot_ = EncodeSnapshot(state_);
  }
  return snapshot_;
}

}  // namespace vantage
