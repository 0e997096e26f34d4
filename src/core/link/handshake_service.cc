#include "link/handshake_service.h"

#include <utility>

namespace vantage {
namespace {

// The budget's unit is a handshake that fails, so a flood costs at most a third of a core.
constexpr double kBudgetPerSecond = 1000;
constexpr double kBudgetBurst = 300;
// The part of the rate limit that remains while the event loop is late.
constexpr double kOverloadedFraction = 0.5;
// Allows 10,000 a second, which is about what three background threads compute.
constexpr double kAcceptedHandshakeCost = 0.1;
// In proportion to their 70 and 18 us.
constexpr double kVerificationCost = 0.2;
constexpr double kSigningCost = 0.05;

// A handshake takes up to 0.4 ms, so these use 2% of the event loop, and 3 ms of one turn.
constexpr Duration kForegroundInterval = 20ms;
constexpr int kForegroundBurstCount = 8;

// A link's handshake is refused behind this wait or the maximum count, and a session's behind twice
// as much. Fewer than the minimum count cannot be the cause of a wait.
constexpr Duration kMaxLinkWait = 100ms;
// These replace it if a rejection would fail streams, and for an opener that has been deferred.
constexpr Duration kMaxUndeferredLinkWait = 200ms;
constexpr Duration kMaxReturningLinkWait = 300ms;
// The opener hears nothing meanwhile, and a link and its session together must not take the time
// after which its streams fail as unreachable.
constexpr Duration kMaxQueueTime = 2 * kMaxReturningLinkWait;
constexpr size_t kMaxLinkBacklogCount = 1024;
constexpr size_t kMinBacklogCount = 32;
// The time per handshake is the mean of about 256.
constexpr double kServiceTimeDecay = 1 - (1.0 / 256);
// Keeps three threads busy between two iterations of a batching event loop.
constexpr size_t kMaxSubmittedCount = 16;
constexpr Duration kMinServiceTime = 100us;
constexpr Duration kMaxServiceTime = 200ms;
// The measured time includes that of the rejections, which have mostly ended when the retries come.
constexpr double kReservedFraction = 0.5;
// Within the time for which a stream waits for a retry.
constexpr Duration kMaxRetryDelay = 2s;
constexpr double kMinDeferringOpenFraction = 0.5;
// At most 12 MB.
constexpr size_t kMaxDeferredPacketCount = 8192;

tl::unexpected<Error> MakeUnusableKeyError() {
  return MakeError(ErrorCode::kPeerRestarted, "the setup key is not usable");
}

}  // namespace

// The public-key operations of one incoming handshake, which any thread may run.
struct HandshakeService::Computation {
  void Run(const MemberStore& members, StaticSecretCache& secrets) {
    noise = NoiseResponder::ReadMessage1(static_key, request.prologue, request.message, &secrets);
    if (!noise) {
      return;
    }
    certificate = members.AuthenticateCredential(
        noise->GetPayload(), {noise->GetInitiatorKey(), static_key.GetPublicKey()});
    if (certificate && request.needs_reply) {
      reply = noise->WriteMessage2({}, DhKeyPair(ephemeral_private_key));
    }
    EraseSecret(ephemeral_private_key);
  }

  Request request;
  DhKeyPair static_key;
  Instant start_time;
  Secret ephemeral_private_key{};

  Result<NoiseResponder> noise = tl::unexpected(Error());
  Result<Certificate> certificate;
  std::optional<NoiseCompletion> reply;
};

HandshakeService::HandshakeService(LinkContext& context, BackgroundExecutor& executor,
                                   SetupKeyRing& setup_keys, const MemberStore& members)
    : context_(context),
      executor_(executor),
      setup_keys_(setup_keys),
      members_(members),
      foreground_budget_(kForegroundInterval, kForegroundBurstCount) {}

Result<NoiseInitiator> HandshakeService::Initiate(const DhPublicKey& responder_key,
                                                  ByteView prologue) {
  return NoiseInitiator::Create(setup_keys_.GetCurrentKey(), responder_key, prologue,
                                setup_keys_.SignCredential(responder_key),
                                context_.runtime.GetRandom());
}

void HandshakeService::Accept(Request request, AcceptCallback callback) {
  const DhKeyPair* key = setup_keys_.FindKey(request.hint);
  if (key == nullptr) {
    callback(MakeUnusableKeyError());
    return;
  }
  if (!TryConsume(kAcceptedHandshakeCost)) {
    ++context_.counters.handshakes_refused;
    callback(tl::unexpected(MakeBacklogError()));
    return;
  }
  const auto computation =
      std::make_shared<Computation>(std::move(request), *key, context_.runtime.GetNow());
  if (computation->request.needs_reply) {
    context_.runtime.GetRandom().Fill(computation->ephemeral_private_key);
  }
  if (!IsLoopFull() && foreground_budget_.TryConsume(context_.runtime.GetNow())) {
    computation->Run(members_, static_secrets_);
    callback(Authorize(*computation));
    return;
  }
  busy_until_ = deferred_packets_.empty() ? context_.runtime.GetNow() : busy_until_;
  deferred_packets_.try_emplace(computation->request.id);
  context_.load.HandleBackgroundWait(context_.runtime.GetNow(), PredictWait());
  unsubmitted_.emplace_back(computation, std::move(callback));
  SubmitComputations();
}

bool HandshakeService::IsLoopFull() const {
  return context_.tuning.defer_sessions && context_.load.HasManyLinks() &&
         context_.load.GetLatestDelay() >= LoadMonitor::kMinLateness;
}

// Each finished handshake brings a session's first packets and streams. So while events wait for
// the event loop of a large office, the threads get one handshake per iteration, and new sessions
// use only the CPU time that established ones leave.
void HandshakeService::SubmitComputations() {
  const size_t max_count = IsLoopFull() ? 1 : kMaxSubmittedCount;
  while (!unsubmitted_.empty() && deferred_packets_.size() - unsubmitted_.size() < max_count) {
    auto [computation, callback] = std::move(unsubmitted_.front());
    unsubmitted_.pop_front();
    executor_.Submit([computation, &members = members_,
                      &secrets = static_secrets_] { computation->Run(members, secrets); },
                     [this, computation, callback = std::move(callback)] {
                       RecordServiceTime();
                       FinishPending(*computation, Authorize(*computation), callback);
                       ExpireComputations();
                       SubmitComputations();
                     });
  }
}

void HandshakeService::ExpireComputations() {
  while (!unsubmitted_.empty() &&
         context_.runtime.GetNow() - unsubmitted_.front().first->start_time > kMaxQueueTime) {
    const auto [computation, callback] = std::move(unsubmitted_.front());
    unsubmitted_.pop_front();
    EraseSecret(computation->ephemeral_private_key);
    ++context_.counters.handshakes_refused;
    FinishPending(*computation, MakeError(ErrorCode::kTimeout, "the handshake has expired"),
                  callback);
  }
}

Duration HandshakeService::PredictWait() const {
  const size_t count = deferred_packets_.size();
  return count < kMinBacklogCount ? Duration()
                                  : Scale(busy_time_, static_cast<double>(count) / finished_count_);
}

bool HandshakeService::AdmitHandshake(const RetrySchedule::Opener& opener) {
  const int factor = std::holds_alternative<SocketAddress>(opener) ? 1 : 2;
  context_.shedder.CountHandshake();
  Duration max_wait = context_.tuning.defer_sessions ? kMaxLinkWait : kMaxUndeferredLinkWait;
  if (retry_schedule_.HasOpener(context_.runtime.GetNow(), opener)) {
    max_wait = kMaxReturningLinkWait;
  }
  const bool is_admitted = deferred_packets_.size() < factor * kMaxLinkBacklogCount &&
                           PredictWait() <= factor * max_wait;
  context_.counters.handshakes_refused += is_admitted ? 0 : 1;
  return is_admitted;
}

Duration HandshakeService::ScheduleRetry(NodeId opener,
                                         const std::optional<SocketAddress>& hello_source,
                                         bool is_first_copy) {
  const Instant now = context_.runtime.GetNow();
  // Below that fraction, the session's streams would only be refused later.
  if (!context_.tuning.defer_sessions ||
      context_.shedder.GetOpenFraction(now) < kMinDeferringOpenFraction) {
    return {};
  }
  const Duration service_time = std::max(Scale(busy_time_, 1 / finished_count_), kMinServiceTime);
  const int handshake_count = hello_source ? 2 : 1;
  const Duration reserved_time = Scale(service_time, handshake_count * kReservedFraction);
  const Duration delay = retry_schedule_.Reserve(
      now, is_first_copy ? reserved_time : Duration(),
      context_.tuning.long_deferral ? RetrySchedule::kMaxDelay : kMaxRetryDelay);
  if (delay > Duration::zero()) {
    retry_schedule_.AddOpener(now, opener);
    if (hello_source) {
      retry_schedule_.AddOpener(now, *hello_source);
    }
  }
  return delay;
}

Error HandshakeService::MakeBacklogError() const {
  return {ErrorCode::kOverloaded,
          fmt::format("handshake refused: pending_count={}", deferred_packets_.size())};
}

void HandshakeService::DeferPacket(const HandshakeId& id, std::function<void()> handle_packet) {
  if (deferred_packet_count_ < kMaxDeferredPacketCount) {
    ++deferred_packet_count_;
    deferred_packets_.at(id).push_back(std::move(handle_packet));
  }
}

void HandshakeService::RecordServiceTime() {
  const Instant now = context_.runtime.GetNow();
  // The bound keeps a pause of the process out of the mean.
  busy_time_ = Scale(busy_time_, kServiceTimeDecay) +
               std::min(now - std::exchange(busy_until_, now), kMaxServiceTime);
  finished_count_ = (finished_count_ * kServiceTimeDecay) + 1;
}

void HandshakeService::FinishPending(const Computation& computation,
                                     const Result<Acceptance>& acceptance,
                                     const AcceptCallback& callback) {
  const auto entry = deferred_packets_.extract(computation.request.id);
  deferred_packet_count_ -= entry.mapped().size();
  callback(acceptance);
  for (const std::function<void()>& handle_packet : entry.mapped()) {
    handle_packet();
  }
}

Result<HandshakeService::Acceptance> HandshakeService::Authorize(Computation& computation) {
  if (setup_keys_.FindKey(computation.request.hint) == nullptr) {
    return MakeUnusableKeyError();
  }
  if (!computation.noise) {
    budget_.Consume(1 - kAcceptedHandshakeCost);
    return MakeError(ErrorCode::kInvalidArgument, "{}", computation.noise.error().message);
  }
  const Result<> validity = computation.certificate.and_then([this](const Certificate& claimed) {
    return members_.CheckCertificate(claimed, context_.runtime.GetWallTime());
  });
  if (!validity) {
    budget_.Consume(1 - kAcceptedHandshakeCost);
    ++context_.counters.handshakes_refused;
    return MakeError(ErrorCode::kDenied, "{}", validity.error().message);
  }
  return Acceptance{std::move(*computation.noise),
                    std::make_shared<const Certificate>(std::move(*computation.certificate)),
                    std::move(computation.reply)};
}

// Established sessions come first.
Bandwidth HandshakeService::GetRateLimit() const {
  const double fraction = context_.load.IsLate(context_.runtime.GetNow()) ? kOverloadedFraction : 1;
  return Bandwidth::FromBytesPerSecond(kBudgetPerSecond * fraction);
}

bool HandshakeService::TryConsumeBudget(SignatureOperation operation) {
  const bool is_allowed =
      TryConsume(operation == SignatureOperation::kSign ? kSigningCost : kVerificationCost);
  context_.counters.handshakes_refused += is_allowed ? 0 : 1;
  return is_allowed;
}

bool HandshakeService::TryConsume(double cost) {
  budget_.Refill(context_.runtime.GetNow(), GetRateLimit(), kBudgetBurst);
  if (budget_.GetTokens() < cost) {
    return false;
  }
  budget_.Consume(cost);
  return true;
}

bool HandshakeService::IsStillAuthorized(const Certificate& certificate) const {
  return members_.IsStillAuthorized(certificate, context_.runtime.GetWallTime());
}

Result<> HandshakeService::CheckOwnCertificate() const {
  if (!IsStillAuthorized(setup_keys_.GetIdentity().certificate)) {
    return MakeError(ErrorCode::kDenied, "this node's certificate has been revoked or has expired");
  }
  return {};
}

}  // namespace vantage
