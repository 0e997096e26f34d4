#include "enrolment/certificate_renewer.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Renewal begins 60 to 120 days before the expiry, so homes that joined together do not renew
// together.
constexpr Duration kMeanLeadTime = std::chrono::days(90);
constexpr double kLeadTimeSpread = 1.0 / 3;
// The expiry is a wall time, and the wall clock may step, so it is polled, as is a retirement.
constexpr Duration kCheckInterval = 10s;
constexpr Duration kMinRetryInterval = 1s;
constexpr Duration kMaxRetryInterval = 1h;
// This long before the expiry, and after it, requests repeat at the shorter interval.
constexpr std::chrono::hours kNearExpiryPeriod{2};
constexpr Duration kMaxRetryIntervalNearExpiry = 30s;
// All homes of a retired office ask at once, and the signers drop the excess. The interval starts
// to grow only after this many requests.
constexpr size_t kUnthrottledRequestCount = 8;
// A certificate from another office depends on both. The current signer gets this many requests to
// answer first.
constexpr size_t kExclusiveRequestCount = 2;
// Any member can forge a reply, and each costs signature verifications.
constexpr int kMaxVerificationsPerRequest = 64;

}  // namespace

CertificateRenewer::CertificateRenewer(Runtime& runtime, const Identity& identity,
                                       const MemberStore& members, RequestSender sender,
                                       ResultHandler handler)
    : runtime_(runtime),
      identity_(identity),
      members_(members),
      sender_(std::move(sender)),
      handler_(std::move(handler)),
      lead_time_(runtime.GetRandom().DrawInterval(kMeanLeadTime, kLeadTimeSpread)),
      retry_interval_(kMinRetryInterval),
      timer_(runtime, [this] { HandleTimer(); }) {
  timer_.ArmAfter(runtime.GetRandom().DrawInterval(kMinRetryInterval));
}

bool CertificateRenewer::NeedsOtherSigner(const Certificate& certificate) const {
  const Revocation* revocation = members_.GetRevocations().FindRevocation(certificate);
  return members_.GetRevocations().HasRetiredSigner(certificate) ||
         (revocation != nullptr && revocation->name != certificate.name);
}

bool CertificateRenewer::IsDue() const {
  const Certificate& certificate = identity_.certificate;
  return certificate.is_renewable && (certificate.expires_at - runtime_.GetWallTime() <
                                          std::chrono::floor<std::chrono::seconds>(lead_time_) ||
                                      NeedsOtherSigner(certificate));
}

Duration CertificateRenewer::GetMaxRetryInterval() const {
  const Certificate& certificate = identity_.certificate;
  // The revocation of a retired office waits for its homes to move.
  if (const RevocationSet& revocations = members_.GetRevocations();
      revocations.HasRetiredSigner(certificate) && !revocations.IsRevoked(certificate)) {
    return kCheckInterval;
  }
  return certificate.expires_at < runtime_.GetWallTime() + kNearExpiryPeriod
             ? kMaxRetryIntervalNearExpiry
             : kMaxRetryInterval;
}

void CertificateRenewer::HandleTimer() {
  if (!IsDue()) {
    retry_interval_ = kMinRetryInterval;
    request_count_ = 0;
    timer_.ArmAfter(runtime_.GetRandom().DrawInterval(kCheckInterval));
    return;
  }
  if (++request_count_ <= kUnthrottledRequestCount) {
    retry_interval_ = kMinRetryInterval;
  }
  retry_interval_ = std::min(2 * retry_interval_, GetMaxRetryInterval());
  timer_.ArmAfter(runtime_.GetRandom().DrawInterval(retry_interval_));
  remaining_verification_count_ = kMaxVerificationsPerRequest;
  has_reported_refusal_ = false;
  sender_(RenewalRequest::Sign(identity_));
}

void CertificateRenewer::HandleReply(const CertificateReply& reply) {
  const Certificate& current = identity_.certificate;
  if (reply.key != current.key || !IsDue()) {
    return;
  }
  if (!reply.certificate) {
    if (!std::exchange(has_reported_refusal_, true)) {
      handler_(reply.certificate);
    }
    return;
  }
  const Certificate& renewed = *reply.certificate;
  // The new signer's intermediate may expire before the current certificate does.
  const bool is_progress = NeedsOtherSigner(current) ? !NeedsOtherSigner(renewed)
                                                     : renewed.expires_at > current.expires_at;
  const bool adds_signer = renewed.former_signers.size() > current.former_signers.size();
  if (!renewed.IsSameEnrolment(current) || !renewed.is_renewable ||
      renewed.unknown_extensions != current.unknown_extensions || !is_progress ||
      (adds_signer && request_count_ <= kExclusiveRequestCount) ||
      remaining_verification_count_ == 0) {
    return;
  }
  --remaining_verification_count_;
  if (reply.certificate->VerifyChain(identity_.ca_key, members_.GetCache()) &&
      members_.CheckCertificate(*reply.certificate, runtime_.GetWallTime())) {
    handler_(reply.certificate);
  }
}

}  // namespace vantage
