#include "enrolment/policy_editor.h"

#include <algorithm>
#include <utility>

#include "enrolment/signer_check.h"

namespace vantage {
namespace {

// True if the revocation of the office that `policy` was adopted from ends it, or is yet to come.
bool DependsOnFormerSigner(const SignedPolicy& policy, const RevocationSet& revocations) {
  return policy.former_signer && (!revocations.IsRevoked(*policy.former_signer) ||
                                  revocations.IsAdoptionEnded(policy.former_signer));
}

}  // namespace

PolicyEditor::PolicyEditor(Runtime& runtime, const Identity& identity, MemberStore& members,
                           Directory& directory)
    : runtime_(runtime),
      identity_(identity),
      revocations_(members.GetRevocations()),
      directory_(directory),
      adoption_timer_(runtime, members, [this] { AdoptRetiredPolicy(); }) {}

void PolicyEditor::CommitDocument(std::string document, ClientCheck has_client, Callback callback) {
  auto decide = [this, document = std::move(document), has_client,
                 callback = std::move(callback)](const Result<>& current) {
    MemberLog& log = directory_.GetLog();
    const SignedPolicy* latest = log.GetRegistry().FindPolicy();
    // A concurrent command with the same document is no conflict, nor is an adoption.
    const Callback finish = [this, &log, head = log.GetHead(), document, has_client, callback,
                             version = latest != nullptr ? latest->version
                                                         : 0](const Result<SignedPolicy>& policy) {
      if (const SignedPolicy* held = log.GetRegistry().FindPolicy();
          !policy && policy.error().code == ErrorCode::kDenied && log.GetHead() != head &&
          held != nullptr &&
          (held->document == document || (held->former_signer && held->version > version))) {
        CommitDocument(document, has_client, callback);
      } else {
        callback(policy);
      }
    };
    if (!current) {
      callback(tl::unexpected(current.error()));
    } else if (latest != nullptr && latest->document == document &&
               latest->version >= directory_.GetMinChangeVersion() &&
               latest->signer == identity_.issuer.value().intermediate &&
               !DependsOnFormerSigner(*latest, revocations_)) {
      log.Submit(ConfirmSetting{.version = latest->version},
                 [policy = *latest, finish](const Result<>& confirmed) {
                   finish(confirmed.map([&] { return policy; }));
                 });
    } else {
      CommitSuccessor(document, finish);
    }
  };
  AwaitCommandBarrier(directory_.GetLog(), identity_, revocations_, std::move(has_client),
                      std::move(decide));
}

// The policy leaves the log only once it is committed, so no node sees one that was refused.
void PolicyEditor::CommitSuccessor(std::string document, const Callback& callback,
                                   std::optional<FormerSigner> former_signer,
                                   MemberLog::Precondition precondition) {
  MemberLog& log = directory_.GetLog();
  const SignedPolicy* latest = log.GetRegistry().FindPolicy();
  const uint64_t version = std::max<uint64_t>(latest != nullptr ? latest->version + 1 : 1,
                                              directory_.GetMinChangeVersion());
  const Result<SignedPolicy> policy =
      SignedPolicy::Sign(identity_.issuer.value(), version, runtime_.GetWallTime(),
                         std::move(document), former_signer);
  if (!policy) {
    callback(policy);
    return;
  }
  log.Submit(
      ChangePolicy{{std::make_shared<const SignedPolicy>(*policy)}, log.GetHead().index},
      [policy, callback](const Result<>& committed) {
        callback(committed.map([&] { return *policy; }));
      },
      std::move(precondition));
}

// The revocation that follows a retirement suspends the policy that the office signed. The log
// refuses an adoption that races a new document.
void PolicyEditor::AdoptRetiredPolicy() {
  const SignedPolicy* latest = directory_.GetLog().GetRegistry().FindPolicy();
  if (latest == nullptr || is_adopting_ || !directory_.IsLogCurrent() ||
      !CheckSigner(identity_, revocations_)) {
    return;
  }
  if (revocations_.IsAdoptable(latest->signer) &&
      !revocations_.IsAdoptionEnded(latest->former_signer)) {
    is_adopting_ = true;
    CommitSuccessor(
        latest->document, [this](const Result<SignedPolicy>&) { is_adopting_ = false; },
        FormerSigner::FromIntermediate(latest->signer),
        [this, signer = latest->signer] { return revocations_.IsAdoptable(signer); });
  }
}

}  // namespace vantage
