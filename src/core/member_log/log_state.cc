#include "member_log/log_state.h"

#include <algorithm>
#include <utility>

#include "member_log/log_format.h"

namespace vantage {
namespace {

// Applies the changes of one entry.
class EntryApplier {
 public:
  EntryApplier(LogState& state, WallTime time, std::vector<Fact>& added_facts)
      : state_(state), registry_(state.registry), time_(time), added_facts_(added_facts) {}

  Result<> AddFact(Fact fact) {
    return registry_.Insert(added_facts_.emplace_back(std::move(fact)));
  }

  void AddOffice(const Certificate& certificate, uint64_t incarnation) {
    std::ignore = AddFact(CertificateFact{certificate});
    std::vector<Voter>& offices = state_.offices;
    const auto held = std::ranges::find(offices, certificate.name, &Voter::name);
    if (held == offices.end() && offices.size() < LogState::kMaxOfficeCount) {
      offices.push_back(Voter::FromCertificate(certificate));
      state_.incarnations.push_back(incarnation);
    } else if (held != offices.end() && held->issued_at <= certificate.issued_at) {
      *held = Voter::FromCertificate(certificate);
      state_.incarnations[held - offices.begin()] = incarnation;
    }
  }

  Result<> operator()(const AddInvitation& operation) {
    return registry_.CheckInvitationCapacity(time_).and_then(
        [&] { return AddFact(InvitationFact{operation.invitation}); });
  }

  Result<> operator()(const ClaimName& operation) {
    const Certificate& certificate = operation.certificate;
    if (!state_.importing_founders.empty()) {
      return MakeError(ErrorCode::kUnreachable, "office {} has yet to import its members",
                       state_.importing_founders.front());
    }
    if (!certificate.invitation_use) {
      return CheckName(operation).and_then(
          [&] { return AddFact(CertificateFact{certificate, /*is_unused=*/true}); });
    }
    const uint64_t id = certificate.invitation_use->invitation_id;
    const std::optional<Invitation> invitation = registry_.FindInvitation(id);
    const uint32_t use_count =
        registry_.GetUseCount(id) + (registry_.HasUser(id, certificate) ? 0 : 1);
    return CheckInvitation(invitation, certificate)
        .and_then([&] { return CheckName(operation); })
        .and_then([&] { return AddFact(CertificateFact{certificate}); })
        .and_then([&] { return AddFact(InvitationFact{*invitation, use_count}); });
  }

  Result<> operator()(const FinishImport& operation) {
    std::erase(state_.importing_founders, operation.office);
    if (2 * state_.importing_founders.size() <= state_.founder_count) {
      state_.importing_founders.clear();
    }
    return {};
  }

  Result<> operator()(const ChangeGroup& operation) {
    const Revocation& entry = operation.fact.change;
    const GroupChange& change = *entry.group_change;
    if (registry_.GetGroupChanges().size() >= RevocationSet::kMaxGroupChangeCount) {
      return MakeError(ErrorCode::kOverloaded, "too many changes of groups: max_count={}",
                       RevocationSet::kMaxGroupChangeCount);
    }
    if (registry_.IsNew(operation.fact) &&
        change.version <= registry_.GetGroupVersion(entry.name, change.group)) {
      return MakeError(ErrorCode::kDenied,
                       "another command has changed the group {} of {} meanwhile; check it with "
                       "\"vantage group list\"",
                       change.group, entry.name);
    }
    return AddFact(operation.fact);
  }

  Result<> operator()(const ChangePolicy& operation) {
    const SignedPolicy& policy = *operation.fact.policy;
    if (const SignedPolicy* held = registry_.FindPolicy();
        held != nullptr && policy.version <= held->version && policy != *held) {
      return MakeError(ErrorCode::kDenied,
                       "office {} has applied policy {} meanwhile; check it with \"vantage policy "
                       "show\"",
                       held->signer.name, held->version);
    }
    return AddFact(operation.fact);
  }

 private:
  Result<> CheckInvitation(const std::optional<Invitation>& invitation,
                           const Certificate& certificate) const {
    if (!invitation) {
      return MakeError(ErrorCode::kDenied, "the token is unknown; ask for a new one");
    }
    if (invitation->is_cancelled) {
      return MakeError(ErrorCode::kDenied, "the token has been cancelled; ask for a new one");
    }
    if (const uint32_t max_count = invitation->terms.max_use_count;
        !registry_.HasUser(invitation->id, certificate) &&
        registry_.GetUseCount(invitation->id) >= max_count) {
      return MakeError(ErrorCode::kDenied, "the token has been used up: uses={}", max_count);
    }
    return {};
  }

  // A token must not give other groups to a key that the root has certified.
  Result<> CheckName(const ClaimName& operation) const {
    const Certificate& claim = operation.certificate;
    if (std::ranges::any_of(registry_.ListCertificates(claim.name), [&](const Certificate& holder) {
          return holder.issued_at >= operation.replaces_before &&
                 (holder.key != claim.key ||
                  holder.invitation_use.has_value() != claim.invitation_use.has_value());
        })) {
      return MakeError(ErrorCode::kDenied,
                       "the name {} is taken; choose another with --name, or have it revoked",
                       claim.name);
    }
    return {};
  }

  LogState& state_;
  Registry& registry_;
  WallTime time_;
  std::vector<Fact>& added_facts_;
};

}  // namespace

LogState LogState::CreateGenesis(uint64_t epoch, std::vector<Voter> founders) {
  std::ranges::sort(founders, {}, &Voter::name);
  founders.resize(std::min(founders.size(), kMaxOfficeCount));
  LogState state{.voters = founders, .founder_count = static_cast<uint32_t>(founders.size())};
  state.voters.resize(std::min(founders.size(), kMaxVoterCount));
  for (const Voter& founder : founders) {
    state.importing_founders.push_back(founder.name);
  }
  state.signed_head.head = {.epoch = epoch, .hash = ComputeSha256(EncodeSnapshot(state))};
  return state;
}

bool LogState::HasIncarnation(std::string_view office, uint64_t incarnation) const {
  const auto held = std::ranges::find(offices, office, &Voter::name);
  return held != offices.end() && incarnations[held - offices.begin()] == incarnation;
}

Electorate LogState::GetElectorate(const RevocationSet& revocations, WallTime now) const {
  Electorate electorate{.voter_count = voters.size()};
  for (const Voter& voter : voters) {
    if (voter.IsValid(revocations, now)) {
      electorate.valid_voters.insert(voter.GetId());
    }
  }
  return electorate;
}

LogState::Outcomes LogState::ApplyEntry(const LogEntry& entry, std::vector<Fact>& added_facts) {
  CheckInvariant(entry.body.previous == GetHead(), "an entry follows the head");
  EntryApplier applier(*this, entry.body.time, added_facts);
  Outcomes outcomes;
  for (const Batch& batch : entry.body.batches) {
    applier.AddOffice(batch.office, batch.incarnation);
    for (const Fact& fact : batch.facts) {
      std::ignore = applier.AddFact(fact);
    }
    std::vector<Result<>> results;
    results.reserve(batch.operations.size());
    for (const Operation& operation : batch.operations) {
      results.push_back(std::visit(applier, operation));
    }
    outcomes.try_emplace(batch.nonce, std::move(results));
  }
  if (!entry.body.voters.empty()) {
    voters = entry.body.voters;
  }
  signed_head = entry.signed_head;
  return outcomes;
}

}  // namespace vantage
