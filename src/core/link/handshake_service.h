#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "base/action_budget.h"
#include "base/background_executor.h"
#include "base/timer.h"
#include "base/token_bucket.h"
#include "crypto/noise.h"
#include "link/link_context.h"
#include "membership/member_store.h"
#include "membership/setup_key_ring.h"
#include "overload/retry_schedule.h"

namespace vantage {

// Runs this node's side of the Noise handshakes of links and sessions, and bounds the rate of
// incoming ones. When many arrive, their public-key operations run in the background. Everything
// that depends on the node's state is decided afterwards, as if the packet had arrived that late.
class HandshakeService {
 public:
  // Of a link, or the digest of a session's message 1.
  using HandshakeId = std::variant<LinkId, Sha256Digest>;

  struct Request {
    HandshakeId id;
    SetupKeyHint hint{};
    Bytes prologue;
    Bytes message;
    bool needs_reply = false;
  };
  struct Acceptance {
    NoiseResponder noise;
    std::shared_ptr<const Certificate> certificate;
    // Message 2, if the request needs a reply.
    std::optional<NoiseCompletion> reply;
  };
  using AcceptCallback = std::function<void(const Result<Acceptance>& acceptance)>;

  HandshakeService(LinkContext& context, BackgroundExecutor& executor, SetupKeyRing& setup_keys,
                   const MemberStore& members);

  // Builds message 1, with this node's credential as its payload.
  Result<NoiseInitiator> Initiate(const DhPublicKey& responder_key, ByteView prologue);

  // Authenticates message 1 and the member that sent it, and calls `callback`, now or later.
  // `request.id` must not be pending. Fails with kPeerRestarted if `hint` names no usable key,
  // kOverloaded if the budget is spent, kTimeout if it has waited too long for a thread,
  // kDenied if the member's certificate is not acceptable, and
  // kInvalidArgument if the message is not authentic.
  void Accept(Request request, AcceptCallback callback);
  // Call before Accept(), with the source of a link's hello or the node that opens a session.
  // Returns false if the handshake must be refused for lack of CPU time. A session may wait longer
  // than a link, which is wasted without it, and a deferred opener longer than a new one.
  bool AdmitHandshake(const RetrySchedule::Opener& opener);
  // Returns the delay after which `opener`, whose session was not admitted, should try again. Zero
  // if it should refuse its streams instead. `hello_source` is set if it needs a link too. Only the
  // first copy of a setup reserves time.
  Duration ScheduleRetry(NodeId opener, const std::optional<SocketAddress>& hello_source,
                         bool is_first_copy);
  Error MakeBacklogError() const;
  // True from Accept() until just before its callback.
  bool IsPending(const HandshakeId& id) const { return deferred_packets_.contains(id); }
  // Runs `handle_packet` after the callback of the pending `id`, unless too many packets wait.
  void DeferPacket(const HandshakeId& id, std::function<void()> handle_packet);

  // Charges the budget for a signature that an unauthenticated datagram causes.
  enum class SignatureOperation : uint8_t { kVerify, kSign };
  [[nodiscard]] bool TryConsumeBudget(SignatureOperation operation = SignatureOperation::kVerify);

  // False once the certificate is revoked, or has expired and is not renewable. The member of a
  // live link or session may have renewed any other meanwhile.
  bool IsStillAuthorized(const Certificate& certificate) const;
  // Fails with kDenied unless this node IsStillAuthorized().
  Result<> CheckOwnCertificate() const;

  SetupKeyRing& GetSetupKeys() { return setup_keys_; }

 private:
  struct Computation;

  Result<Acceptance> Authorize(Computation& computation);
  bool IsLoopFull() const;
  void SubmitComputations();
  void ExpireComputations();
  void RecordServiceTime();
  void FinishPending(const Computation& computation, const Result<Acceptance>& acceptance,
                     const AcceptCallback& callback);
  Duration PredictWait() const;
  bool TryConsume(double cost);
  Bandwidth GetRateLimit() const;

  LinkContext& context_;
  BackgroundExecutor& executor_;
  SetupKeyRing& setup_keys_;
  const MemberStore& members_;
  StaticSecretCache static_secrets_;
  // Counts operations instead of bytes.
  TokenBucket budget_;
  // Handshakes that run at once, which saves them two wake-ups.
  ActionBudget foreground_budget_;
  // Has an entry for each pending handshake.
  std::map<HandshakeId, std::vector<std::function<void()>>> deferred_packets_;
  size_t deferred_packet_count_ = 0;
  // The pending handshakes that the executor does not have yet.
  std::deque<std::pair<std::shared_ptr<Computation>, AcceptCallback>> unsubmitted_;
  // Exponential moving sums of the background handshakes and of the time during which any was
  // pending, up to `busy_until_`.
  double finished_count_ = 1;
  Duration busy_time_{};
  Instant busy_until_;
  RetrySchedule retry_schedule_;
};

}  // namespace vantage
