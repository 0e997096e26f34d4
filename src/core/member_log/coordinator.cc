#include "member_log/coordinator.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kBatchLifetime = 5s;
// A voter that has failed or is behind is asked again at this interval.
constexpr Duration kPollInterval = 200ms;
constexpr Duration kReceiptPollInterval = 2ms;
// The mean wait after another coordinator's higher ballot doubles between these.
constexpr Duration kMinBackoff = 200ms;
constexpr Duration kMaxBackoff = 3s;
// An entry takes further batches until it has this many changes.
constexpr size_t kTargetEntrySize = Batch::kMaxSize;

static_assert(2 * LogEntry::kMaxByteCount <= LogTransport::kMaxRequestSize);

}  // namespace

Coordinator::Coordinator(const LogContext& context, LocalLog& log, LogPeers& peers)
    : context_(context),
      log_(log),
      peers_(peers),
      poll_timer_(context.runtime, [this] { Poll(); }),
      receipt_timer_(context.runtime, [this] { Advance(); }) {}

void Coordinator::AddBatch(Batch batch, const LogHead& head) {
  auto held = std::ranges::find(batches_, batch.office.name, [](const PendingBatch& pending) {
    return pending.batch.office.name;
  });
  PendingBatch& pending = held != batches_.end() ? *held : batches_.emplace_back();
  if (head >= pending.head) {
    pending = {std::move(batch), context_.GetNow() + kBatchLifetime, head};
  }
  if (!attempt_) {
    poll_timer_.ArmAfter(Duration::zero());
  }
}

void Coordinator::RemoveBatch(std::string_view office) {
  std::erase_if(batches_,
                [&](const PendingBatch& pending) { return pending.batch.office.name == office; });
}

void Coordinator::RemoveRemoteSettingChanges() {
  std::erase_if(batches_, [this](const PendingBatch& pending) {
    return pending.batch.office.GetId() != context_.GetSelf() &&
           std::ranges::any_of(pending.batch.operations, [](const Operation& operation) {
             return std::holds_alternative<ChangeGroup>(operation) ||
                    std::holds_alternative<ChangePolicy>(operation);
           });
  });
}

void Coordinator::HandleCommit(const LogState::Outcomes& outcomes) {
  std::erase_if(batches_, [&](const PendingBatch& pending) {
    return outcomes.contains(pending.batch.nonce);
  });
  attempt_.reset();
  round_ = 0;
  backoff_ = {};
  next_attempt_time_ = kDistantPast;
  if (!batches_.empty()) {
    poll_timer_.ArmAfter(Duration::zero());
  }
}

// An entry that may have been chosen is pursued for as long as its calls last.
void Coordinator::Poll() {
  const Instant now = context_.GetNow();
  std::erase_if(batches_, [&](const PendingBatch& pending) { return now >= pending.deadline; });
  if (batches_.empty() && (!attempt_ || attempt_->round.GetPhase() != Round::Phase::kAccepting ||
                           attempt_->called_voters.empty())) {
    attempt_.reset();
    return;
  }
  poll_timer_.ArmAfter(kPollInterval);
  if (!attempt_) {
    if (now < next_attempt_time_ || peers_.IsFetching()) {
      return;
    }
    attempt_ = std::make_shared<Attempt>(Round({++round_, context_.runtime.GetRandom()()}));
  }
  if (!batches_.empty()) {
    attempt_->answered_voters.clear();
  }
  Advance();
}

void Coordinator::Advance() {
  if (!attempt_) {
    return;
  }
  Attempt& attempt = *attempt_;
  Round& round = attempt.round;
  const Electorate electorate = log_.GetElectorate();
  const Round::Phase previous_phase = round.GetPhase();
  if (attempt.receipt && *attempt.receipt) {
    attempt.receipt = nullptr;
    attempt.answered_voters.insert(context_.GetSelf());
    round.HandleVote(context_.GetSelf(), attempt.own_vote, log_.GetTrust());
  }
  round.CountVotes(electorate);
  if (round.GetPhase() == Round::Phase::kChosen) {
    CommitEntry(Bytes(round.GetRequest().value));
    return;
  }
  if (round.GetPhase() == Round::Phase::kPreempted) {
    attempt_.reset();
    backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
    next_attempt_time_ = context_.GetNow() + context_.runtime.GetRandom().DrawInterval(backoff_, 1);
    return;
  }
  if (round.GetPhase() == Round::Phase::kNeedsValue) {
    round.ProposeValue(CreateEntry());
  }
  if (round.GetPhase() != previous_phase) {
    attempt = {round};
  }
  // Phase 1 is repeated even after a vote, because an override changes the voter's DiskTrust.
  const bool is_preparing = round.GetPhase() == Round::Phase::kPreparing;
  for (const NodeId voter : electorate.valid_voters) {
    if ((is_preparing || !round.HasVoted(voter)) && !attempt.called_voters.contains(voter) &&
        !attempt.answered_voters.contains(voter)) {
      RequestVote(voter);
    }
  }
  if (attempt.receipt) {
    receipt_timer_.ArmAfter(*attempt.receipt ? Duration::zero() : kReceiptPollInterval);
  }
}

void Coordinator::RequestVote(NodeId voter) {
  if (voter == context_.GetSelf()) {
    CastOwnVote();
    return;
  }
  attempt_->called_voters.insert(voter);
  peers_.Call(voter, {.body = attempt_->round.GetRequest()},
              [this, voter, weak_attempt = std::weak_ptr(attempt_),
               phase = attempt_->round.GetPhase()](const Result<LogResponse>& response) {
                if (weak_attempt.expired() || attempt_->round.GetPhase() != phase) {
                  return;
                }
                attempt_->called_voters.erase(voter);
                attempt_->answered_voters.insert(voter);
                if (response && response->head == log_.GetHead()) {
                  round_ = std::max(round_, response->vote.promised.round);
                  attempt_->round.HandleVote(voter, response->vote, response->trust);
                  Advance();
                }
              });
}

void Coordinator::CastOwnVote() {
  if (attempt_->receipt || !log_.IsVoter()) {
    return;
  }
  if (const Result<Vote> vote = log_.CastVote(attempt_->round.GetRequest())) {
    round_ = std::max(round_, vote->promised.round);
    attempt_->own_vote = *vote;
    attempt_->receipt = log_.Save();
  }
}

// Many offices record the same facts, so those that are no longer new are left out.
Bytes Coordinator::CreateEntry() {
  EntryBody body{.previous = log_.GetHead(), .time = context_.runtime.GetWallTime()};
  Registry included;
  size_t size = 0;
  size_t byte_count = 0;
  for (const PendingBatch& pending : batches_) {
    byte_count += EncodeLogMessage(pending.batch).size();
    if (size >= kTargetEntrySize || (size > 0 && byte_count > LogEntry::kMaxByteCount)) {
      break;
    }
    Batch& batch = body.batches.emplace_back(pending.batch);
    std::erase_if(batch.facts, [&](const Fact& fact) {
      return !log_.GetState().registry.IsNew(fact) || !included.IsNew(fact) ||
             !included.Insert(fact);
    });
    size += batch.GetSize() + 1;
  }
  body.voters = voter_selector_.SelectVoters(body.batches);
  return LogEntry::Sign(context_.identity, body);
}

// The other offices learn of the entry from the digests that they exchange anyway.
void Coordinator::CommitEntry(const Bytes& encoded) {
  std::set<NodeId> offices = log_.GetElectorate().valid_voters;
  for (const PendingBatch& pending : batches_) {
    offices.insert(pending.batch.office.GetId());
  }
  attempt_.reset();
  std::ignore = log_.CommitEntry(encoded);
  offices.merge(log_.GetElectorate().valid_voters);
  for (const NodeId office : offices) {
    if (peers_.IsUp(office)) {
      peers_.SendHead(office);
    }
  }
}

}  // namespace vantage
