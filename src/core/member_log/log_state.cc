#include "member_log/log_state.h"

#include <algorithm>
#include <utility>

#include "member_log/log_format.h"

namespace vantage {
namespace {

tl::unexpected<Error> MakeConflictError(const Setting& setting) {
  if (setting.member.empty()) {
    return MakeError(ErrorCode::kDenied,
                     "another command has applied a policy meanwhile; check it with \"vantage "
                     "policy show\"");
  }
  return MakeError(ErrorCode::kDenied,
                   "another command has changed the group {} of {} meanwhile; check it with "
                   "\"vantage group list\"",
                   setting.group, setting.member);
}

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
        .and_then([&] { return CheckNameDigest(operation); })
        .and_then([&] { return AddFact(CertificateFact{certificate}); })
        .and_then([&] { return AddFact(InvitationFact{*invitation, use_count}); });
  }

  Result<> operator()(const FinishImport& operation) {
    std::erase(state_.importing_founders, operation.office);
    if (operation.is_unshared) {
      state_.founder_count = 0;
    }
    if (2 * state_.importing_founders.size() <= state_.founder_count) {
      state_.importing_founders.clear();
    }
    return {};
  }

  Result<> operator()(const ChangeGroup& operation) {
    const Revocation& entry = operation.fact.change;
    const GroupChange& change = *entry.group_change;
    if (registry_.HasGroupChange(operation.fact)) {
      return {};
    }
    if (!registry_.IsNew(operation.fact)) {
      return MakeError(ErrorCode::kOverloaded, "too many changes of groups: max_count={}",
                       RevocationSet::kMaxGroupChangeCount);
    }
    return CheckSuccessor({entry.name, change.group}, change.version, operation.base_index)
        .and_then([&] { return CheckChangeCount(operation); })
        .and_then([&] { return AddFact(operation.fact); });
  }

  Result<> operator()(const ChangePolicy& operation) {
    const SignedPolicy& policy = *operation.fact.policy;
    if (const SignedPolicy* held = registry_.FindPolicy(); held != nullptr && policy == *held) {
      return {};
    }
    return CheckSuccessor({}, policy.version, operation.base_index).and_then([&] {
      return AddFact(operation.fact);
    });
  }

  Result<> operator()(const ConfirmSetting& operation) {
    if (operation.version != GetVersion(operation.setting)) {
      return MakeConflictError(operation.setting);
    }
    const uint64_t setting = operation.setting.GetFingerprint();
    std::vector<Confirmation>& confirmations = state_.confirmations;
    std::erase_if(confirmations, [&](const Confirmation& held) { return held.setting == setting; });
    if (confirmations.size() >= LogState::kMaxConfirmationCount) {
      confirmations.erase(confirmations.begin());
    }
    confirmations.push_back({setting, state_.GetHead().index + 1});
    return {};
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

  Result<> CheckNameDigest(const ClaimName& operation) const {
    const Certificate& claim = operation.certificate;
    if (operation.name_digest != 0 && registry_.IsNew(CertificateFact{claim}) &&
        operation.name_digest != registry_.GetNameDigest(claim.name)) {
      return MakeError(ErrorCode::kDenied, "the certificates of {} have changed meanwhile",
                       claim.name);
    }
    return {};
  }

  Result<> CheckChangeCount(const ChangeGroup& operation) const {
    const std::string& member = operation.fact.change.name;
    if (operation.max_change_count > 0 &&
        registry_.CountGroupChanges(member) >= operation.max_change_count) {
      return MakeError(ErrorCode::kInvalidArgument, "the groups of {} have changed meanwhile",
                       member);
    }
    return {};
  }

  uint64_t GetVersion(const Setting& setting) const {
    if (!setting.member.empty()) {
      return registry_.GetGroupVersion(setting.member, setting.group);
    }
    const SignedPolicy* policy = registry_.FindPolicy();
    return policy != nullptr ? policy->version : 0;
  }

  Result<> CheckSuccessor(const Setting& setting, uint64_t version, uint64_t base_index) const {
    const std::vector<Confirmation>& confirmations = state_.confirmations;
    auto latest =
        std::ranges::find(confirmations, setting.GetFingerprint(), &Confirmation::setting);
    if (latest == confirmations.end() && confirmations.size() >= LogState::kMaxConfirmationCount) {
      latest = confirmations.begin();
    }
    if (version <= GetVersion(setting) ||
        (latest != confirmations.end() && latest->index > base_index)) {
      return MakeConflictError(setting);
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
