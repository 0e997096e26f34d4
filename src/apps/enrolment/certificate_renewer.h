#pragma once

#include <functional>

#include "base/timer.h"
#include "enrolment/messages.h"
#include "membership/member_store.h"

namespace vantage {

// Asks for a new certificate from a random time 60 to 120 days before the expiry, or from the
// retirement of its office, until it has one. Performs no I/O.
class CertificateRenewer {
 public:
  // Sends the request to every office that might sign.
  using RequestSender = std::function<void(const RenewalRequest& request)>;
  // Gets a verified certificate, which it must install in the identity for the requests to stop, or
  // an office's refusal.
  using ResultHandler = std::function<void(const Result<Certificate>& certificate)>;

  // All references must outlive the renewer.
  CertificateRenewer(Runtime& runtime, const Identity& identity, const MemberStore& members,
                     RequestSender sender, ResultHandler handler);

  void HandleReply(const CertificateReply& reply);

 private:
  bool NeedsOtherSigner(const Certificate& certificate) const;
  bool IsDue() const;
  Duration GetMaxRetryInterval() const;
  void HandleTimer();

  Runtime& runtime_;
  const Identity& identity_;
  const MemberStore& members_;
  RequestSender sender_;
  ResultHandler handler_;
  Duration lead_time_;
  Duration retry_interval_;
  // Since the certificate became due.
  size_t request_count_ = 0;
  // Bounds the work and the log lines that unauthenticated replies cause, per request.
  int remaining_verification_count_ = 0;
  bool has_reported_refusal_ = true;
  Timer timer_;
};

}  // namespace vantage
