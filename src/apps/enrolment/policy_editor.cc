#include "enrolment/policy_editor.h"

#include <utility>

#include "enrolment/signer_check.h"

namespace vantage {
namespace {

constexpr Duration kAdoptionInterval = 5s;
// After a retirement. The signers draw different delays, so few of them compete.
constexpr Duration kMeanAdoptionDelay = 200ms;

}  // namespace

PolicyEditor::PolicyEditor(Runtime& runtime, const Identity& identity, MemberStore& members,
                           Directory& directory)
    : runtime_(runtime),
      identity_(identity),
      revocations_(members.GetRevocations()),
      directory_(directory),
      adoption_timer_(runtime, [this] { AdoptRetiredPolicy(); }) {
  adoption_timer_.ArmCoarselyAfter(kAdoptionInterval);
  members.AddRevocationCallback([this](const Revocation& revocation) {
    if (revocation.is_retirement) {
      adoption_timer_.ArmAfter(runtime_.GetRandom().DrawInterval(kMeanAdoptionDelay));
    }
  });
}

void PolicyEditor::CommitDocument(std::string document, Callback callback) {
  directory_.GetLog().Submit(std::nullopt, [this, document = std::move(document),
                                            callback = std::move(callback)](Result<> current) {
    current = current.and_then([this] { return CheckSigner(identity_, revocations_); });
    const SignedPolicy* latest = directory_.GetLog().GetRegistry().FindPolicy();
    if (!current) {
      callback(tl::unexpected(current.error()));
    } else if (latest != nullptr && latest->document == document &&
               CheckIntermediate(latest->signer, revocations_)) {
      callback(*latest);
    } else {
      CommitSuccessor(document, callback);
    }
  });
}

// The policy leaves the log only once it is committed, so no node sees one that was refused.
void PolicyEditor::CommitSuccessor(std::string document, const Callback& callback) {
  MemberLog& log = directory_.GetLog();
  const SignedPolicy* latest = log.GetRegistry().FindPolicy();
  const Result<SignedPolicy> policy =
      SignedPolicy::Sign(identity_.issuer.value(), latest != nullptr ? latest->version + 1 : 1,
                         runtime_.GetWallTime(), std::move(document));
  if (!policy) {
    callback(policy);
    return;
  }
  log.Submit(ChangePolicy{{std::make_shared<const SignedPolicy>(*policy)}},
             [policy, callback](const Result<>& committed) {
               callback(committed.map([&] { return *policy; }));
             });
}

// The revocation that follows a retirement suspends the policy that the office signed. The log
// refuses an adoption that races a new document.
void PolicyEditor::AdoptRetiredPolicy() {
  adoption_timer_.ArmCoarselyAfter(kAdoptionInterval);
  const SignedPolicy* latest = directory_.GetLog().GetRegistry().FindPolicy();
  if (latest == nullptr || is_adopting_ || !directory_.IsLogCurrent() ||
      !CheckSigner(identity_, revocations_)) {
    return;
  }
  if (const std::optional signer = latest->signer;
      revocations_.IsRetired(signer) && !revocations_.IsRevoked(signer)) {
    is_adopting_ = true;
    CommitSuccessor(latest->document,
                    [this](const Result<SignedPolicy>&) { is_adopting_ = false; });
  }
}

}  // namespace vantage
