#include "anycast/office_selector.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

// Each node adds a fixed random part of this to each office's cost. Equally near offices then get
// equal numbers of nodes, and each node keeps to one office.
constexpr double kPerturbationFraction = 0.05;
constexpr Duration kMinPerturbation = 1ms;
// Delayed acknowledgments and single losses explain a shorter silence.
constexpr Duration kNormalSilence = 50ms;
// After this much silence only a health check is sent to the office.
constexpr Duration kMaxSilence = 1s;
// Gives a health check time to disprove a report.
constexpr Duration kMinReplacedOutage = 300ms;
// After an outage of this node, its sessions resume within this time.
constexpr Duration kMaxResumeTime = 2500ms;
// A stream that is reset sooner after its arrival says nothing about the office's server.
constexpr Duration kMinAbandonedWait = 300ms;
// A refused stream waits for a health check for two round trips and this long.
constexpr Duration kRefreshMargin = 100ms;

// A hold-down doubles with each refusal that follows it. An overload ends soon once streams leave.
constexpr Duration kMinHoldDown = 1s;
constexpr Duration kMinOverloadHoldDown = 50ms;
// Each attempt at a UDP server that is down loses datagrams.
constexpr Duration kMinDatagramHoldDown = 10s;
constexpr int kMaxHoldDownFactor = 32;
// Exceeds the 5 s for which an office tries to connect to its server.
constexpr Duration kMaxTrialTime = 6s;
constexpr size_t kMaxHoldDownCount = 4096;
// For this long after a stream opened, a new record outdates an office's `unknown_service`.
constexpr Duration kMaxRelistingTime = 2s;
// As long as the StreamDispatcher lets a stream wait. Its own error would not name the cause.
constexpr Duration kMaxCatchUpWait = 2500ms;
// As long as a caller of RankOffices() polls before it reports that no office has the service.
constexpr Duration kMaxConfirmationAge = 3s;

// False if the only refusals came from offices that lack the service.
bool IsRefused(const DispatchRequest& request) {
  return std::ranges::any_of(request.refusals, [](const Refusal& refusal) {
    return refusal.code != ErrorCode::kUnknownService;
  });
}

tl::unexpected<Error> MakeUnknownServiceError(std::string_view name) {
  return MakeError(ErrorCode::kUnknownService, "no office offers service \"{}\"", name);
}

}  // namespace

double ComputePerturbation(NodeId opener, NodeId office) {
  // Without the mixing, two offices whose IDs share a prefix would together get the share of one.
  constexpr uint64_t kMixingFactor = 0x9e3779b97f4a7c15;
  const uint64_t distance = static_cast<uint64_t>(office) ^ static_cast<uint64_t>(opener);
  return std::ldexp(static_cast<double>(distance * kMixingFactor), -64);
}

OfficeSelector::OfficeSelector(const ControlContext& context, Directory& directory,
                               PeerHealth& health, ServiceCatalog& catalog,
                               std::function<OfficeEstimate(NodeId)> estimate_office,
                               std::function<Duration(NodeId)> get_silence)
    : context_(context),
      directory_(directory),
      health_(health),
      catalog_(catalog),
      estimate_office_(std::move(estimate_office)),
      get_silence_(std::move(get_silence)) {}

bool OfficeSelector::NeedsSelection(NodeId destination) const {
  return destination == anycast_id_ || directory_.MayBeRevoked(destination) ||
         health_.IsRestarting(destination);
}

Result<std::optional<NodeId>> OfficeSelector::SelectPeer(const DispatchRequest& request,
                                                         const std::string& service) {
  const NodeId destination = request.destination;
  if (destination == anycast_id_) {
    return SelectOffice(request, service);
  }
  if (!request.refusals.empty()) {
    return MakeError(ErrorCode::kConnectionRefused, "{} refused the stream",
                     context_.GetName(destination));
  }
  if (directory_.MayBeRevoked(destination)) {
    if (context_.GetNow() < request.open_time + kMaxCatchUpWait) {
      return std::nullopt;
    }
    return tl::unexpected(directory_.GetCatchUpMonitor().CheckRequester(destination).error());
  }
  if (health_.GetState(destination) < ServingState::kStopping) {
    return destination;
  }
  health_.RequestCheck(destination, /*is_urgent=*/true);
  return std::nullopt;
}

Result<std::optional<NodeId>> OfficeSelector::SelectOffice(const DispatchRequest& request,
                                                           const std::string& service) {
  const std::string_view name = ServiceRequest::Parse(service).service;
  if (const MemberRecordPtr member = context_.members.FindRecord(anycast_id_);
      member && Contains(member->services, name)) {
    return MakeError(ErrorCode::kUnknownNode,
                     "{0}.{1} is ambiguous, because a member named {1} offers that service; revoke "
                     "the member and enrol it under another name",
                     name, kAnycastName);
  }
  std::vector<Candidate> candidates = ListCandidates(request, service);
  const bool is_refused = IsRefused(request);
  if (is_refused) {
    AvoidRefusingOffices(request, service, candidates);
  }
  if (candidates.empty()) {
    return is_refused ? MakeUnknownServiceError(name) : ConfirmAbsence(request, name);
  }
  // A refused stream is safe to retry, which it would no longer be after a move to a dead office.
  const Candidate& best = candidates.front();
  const bool is_usable = best.rank < (is_refused ? Rank::kUnverified : Rank::kUnavailable);
  bool is_waiting =
      !is_usable && (!is_refused || request.is_closed || best.rank == Rank::kUnverified ||
                     MayReturnSoon(request, candidates));
  for (const Candidate& candidate : candidates) {
    if (best.rank == Rank::kServing && candidate.cost > best.cost) {
      continue;
    }
    if (candidate.rank < Rank::kUnverified) {
      catalog_.RequestList(candidate.office);
    }
    if (candidate.rank == Rank::kInTransition || candidate.rank >= Rank::kUnverified) {
      health_.RequestCheck(candidate.office, /*is_urgent=*/!is_usable);
      // A report can be false, and nobody announces a recovery. So a refusal is not final until the
      // report has been checked.
      is_waiting = is_waiting ||
                   health_.IsRefreshing(candidate.office, (2 * candidate.cost) + kRefreshMargin);
    }
  }
  if (!is_usable && !is_waiting) {
    return MakeError(ErrorCode::kUnreachable, "no other office serves \"{}\"", name);
  }
  if (!is_usable) {
    // Another office may have just begun to offer the service.
    if (!directory_.HasPublicRecords(request.open_time)) {
      directory_.RequestRecordComparison();
    }
    return std::nullopt;
  }
  StartTrial(best.office, service);
  return best.office;
}

// The record of an office that has just begun to offer the service may be on its way, or may be
// unable to leave that office.
Result<std::optional<NodeId>> OfficeSelector::ConfirmAbsence(const DispatchRequest& request,
                                                             std::string_view name) {
  RecordConfirmer& confirmer = catalog_.GetConfirmer();
  confirmer.RequestConfirmations(request.open_time);
  if (catalog_.IsSettling() || !directory_.HasPublicRecords(request.open_time)) {
    directory_.RequestRecordComparison();
    return std::nullopt;
  }
  const Result<> status = confirmer.CheckRecords(request.open_time);
  if (status) {
    return MakeUnknownServiceError(name);
  }
  if (context_.GetNow() < request.open_time + kMaxCatchUpWait) {
    directory_.RequestRecordComparison();
    return std::nullopt;
  }
  return MakeError(ErrorCode::kUnreachable, "no office is known to offer service \"{}\", but {}",
                   name, status.error().message);
}

// If an office that refused has itself only just answered again, the outage may have been this
// node's, and the others' failed checks say nothing. An overload must be reported at once.
bool OfficeSelector::MayReturnSoon(const DispatchRequest& request,
                                   const std::vector<Candidate>& candidates) const {
  const auto has_just_returned = [this](const Refusal& refusal) {
    return health_.GetState(refusal.peer) == ServingState::kUnreachable ||
           context_.GetNow() < health_.GetReturnTime(refusal.peer) + kMaxResumeTime;
  };
  const auto is_restarting = [this](const Candidate& candidate) {
    return health_.IsRestarting(candidate.office);
  };
  return std::ranges::count(request.refusals, ErrorCode::kOverloaded, &Refusal::code) == 0 &&
         (std::ranges::any_of(request.refusals, has_just_returned) ||
          std::ranges::any_of(candidates, is_restarting));
}

void OfficeSelector::AvoidRefusingOffices(const DispatchRequest& request,
                                          const std::string& service,
                                          std::vector<Candidate>& candidates) {
  // A stream has few moves, which the same nearest offices must not use up every time.
  if (request.refusals.size() > 1) {
    const auto serving_end =
        std::ranges::upper_bound(candidates, Rank::kUnlisted, {}, &Candidate::rank);
    std::stable_partition(candidates.begin(), serving_end, [&](const Candidate& candidate) {
      return !hold_downs_.contains({candidate.office, service});
    });
  }
  const auto is_overloaded = [&](const Candidate& candidate) {
    const HoldDown* hold_down = FindHoldDown(candidate.office, service);
    return hold_down != nullptr && hold_down->code == ErrorCode::kOverloaded;
  };
  if (candidates.empty() || !is_overloaded(candidates.front()) ||
      !overload_move_budget_.TryConsume(context_.GetNow())) {
    std::erase_if(candidates, is_overloaded);
  }
}

bool OfficeSelector::HasRefused(NodeId office, const DispatchRequest& request) const {
  return std::ranges::any_of(request.refusals, [&](const Refusal& refusal) {
    const bool is_outdated = refusal.code == ErrorCode::kUnknownService &&
                             refusal.time < std::min(catalog_.GetRecordTime(refusal.peer),
                                                     request.open_time + kMaxRelistingTime);
    return refusal.peer == office && !is_outdated;
  });
}

OfficeRanking OfficeSelector::RankOffices(const std::string& service) {
  std::vector<NodeId> offices;
  for (const Candidate& candidate : ListCandidates({}, service)) {
    offices.push_back(candidate.office);
    if (candidate.rank < Rank::kUnverified) {
      catalog_.RequestList(candidate.office);
    } else {
      health_.RequestCheck(candidate.office, /*is_urgent=*/false);
    }
  }
  if (!offices.empty()) {
    return {std::move(offices)};
  }
  directory_.RequestRecordComparison();
  RecordConfirmer& confirmer = catalog_.GetConfirmer();
  confirmer.RequestConfirmations(context_.GetNow() - (kMaxConfirmationAge / 3));
  return {.absence_status = confirmer.CheckRecords(context_.GetNow() - kMaxConfirmationAge)};
}

std::vector<OfficeSelector::Candidate> OfficeSelector::ListCandidates(
    const DispatchRequest& request, const std::string& service) {
  std::vector<Candidate> candidates;
  const auto add_candidate = [&](const MemberRecord& record) {
    const NodeId office = record.GetId();
    const ServiceCatalog::Offer offer = catalog_.GetOffer(record, service);
    if (!record.IsOffice() || offer == ServiceCatalog::Offer::kAbsent ||
        HasRefused(office, request)) {
      return;
    }
    Candidate& candidate = candidates.emplace_back(CreateCandidate(office, service));
    if (offer == ServiceCatalog::Offer::kUnknown) {
      candidate.rank = std::max(candidate.rank, Rank::kUnlisted);
    }
  };
  add_candidate(*directory_.GetOwnRecord().Get());
  for (const NodeId office : directory_.GetReplica().GetOffices()) {
    add_candidate(*context_.members.FindRecord(office));
  }
  std::ranges::sort(candidates);
  return candidates;
}

OfficeSelector::Candidate OfficeSelector::CreateCandidate(NodeId office,
                                                          const std::string& service) {
  const OfficeEstimate estimate =
      office == context_.self ? OfficeEstimate{.is_reachable = true} : estimate_office_(office);
  const Duration silence = get_silence_(office);
  if (silence > kMaxSilence) {
    health_.SetState(office, ServingState::kUnreachable);
  }
  Candidate candidate{.office = office};
  if (const ServingState state = health_.GetState(office);
      state >= ServingState::kStopping || directory_.MayBeRevoked(office)) {
    candidate.rank = Rank::kUnavailable;
  } else if (!estimate.is_reachable && !health_.HasAnsweredRecently(office)) {
    candidate.rank = Rank::kUnverified;
  } else if (const HoldDown* hold_down = FindHoldDown(office, service)) {
    candidate.rank = hold_down->code == ErrorCode::kUnknownService ? Rank::kLackedService
                                                                   : Rank::kRefusedRecently;
    candidate.reset_time = hold_down->reset_time;
  } else if (state != ServingState::kServing || health_.IsRecovering(office)) {
    candidate.rank = Rank::kInTransition;
  }
  const double perturbation = ComputePerturbation(context_.self, office);
  // Load does not enter: the session refuses exactly the office's excess, which then takes the next
  // candidate. A second reaction to the same load makes the streams oscillate (journal/anycast.md).
  candidate.cost =
      estimate.path_cost +
      Scale(Scale(estimate.path_cost, kPerturbationFraction) + kMinPerturbation, perturbation) +
      std::max(silence - kNormalSilence, Duration());
  return candidate;
}

RestartPhase OfficeSelector::GetRestartPhase(const DispatchRequest& request,
                                             const std::string& service) {
  const auto get_phase = [&](NodeId peer) {
    if (health_.HasSuccessorAfterAnswer(peer, request.open_time)) {
      return RestartPhase::kConnecting;
    }
    return health_.IsRestarting(peer) ? RestartPhase::kStopped : RestartPhase::kNone;
  };
  if (request.destination != anycast_id_) {
    return get_phase(request.destination);
  }
  RestartPhase phase = RestartPhase::kNone;
  for (const Candidate& candidate : ListCandidates(request, service)) {
    phase = std::max(phase, get_phase(candidate.office));
  }
  return phase;
}

bool OfficeSelector::HasReplacement(NodeId destination, const std::string& service, NodeId peer,
                                    bool has_failed) {
  if (destination != anycast_id_) {
    return false;
  }
  if (health_.GetState(peer) != ServingState::kServing) {
    health_.RequestCheck(peer, /*is_urgent=*/false);
  }
  if (!has_failed && health_.GetOutageDuration(peer) < kMinReplacedOutage && !IsSilentAlone(peer)) {
    return false;
  }
  const std::vector<Candidate> candidates = ListCandidates({}, service);
  // An office that has refused recently is still better than one that is down.
  const Rank max_rank = health_.GetOutageDuration(peer) >= kMinReplacedOutage &&
                                health_.GetState(peer) >= ServingState::kStopping
                            ? Rank::kLackedService
                            : Rank::kUnlisted;
  return !candidates.empty() && candidates.front().rank <= max_rank &&
         candidates.front().office != peer;
}

bool OfficeSelector::IsSilentAlone(NodeId office) {
  const Duration silence = get_silence_(office);
  if (silence <= kNormalSilence) {
    return false;
  }
  const Instant now = context_.GetNow();
  const std::set<NodeId>& offices = directory_.GetReplica().GetOffices();
  Instant first_answer_time = kDistantFuture;
  for (const NodeId other : offices) {
    if (const Instant time = health_.GetCheckAnswerTime(other);
        other != office && time > now - silence) {
      first_answer_time = std::min(first_answer_time, time);
    }
  }
  for (const NodeId other : offices) {
    if (first_answer_time == kDistantFuture && other != office &&
        (context_.is_office || Contains(directory_.GetRendezvousOffices(), other))) {
      health_.RequestCheck(other, /*is_urgent=*/false);
    }
  }
  return now >= first_answer_time + kMaxResumeTime;
}

std::optional<Instant> OfficeSelector::GetSessionRetryTime(NodeId peer) const {
  return context_.neighbors.GetSessionRetryTime(peer);
}

void OfficeSelector::HandleAccept(NodeId peer, const std::string& service) {
  health_.RecordAnswer(peer);
  // An accept does not show that a UDP server is up.
  if (const auto entry = hold_downs_.find({peer, service});
      entry != hold_downs_.end() && !entry->second.reset_time) {
    hold_downs_.erase(entry);
  }
}

void OfficeSelector::HandleFailure(NodeId peer, const std::string& service, ErrorCode code,
                                   bool is_refusal) {
  if (!is_refusal) {
    if (code == ErrorCode::kUnreachable || code == ErrorCode::kTimeout) {
      health_.SetState(peer, ServingState::kUnreachable);
    }
  } else if (code == ErrorCode::kPeerRestarted) {
    health_.SetState(peer, ServingState::kStopping);
  } else if (const HoldDown* hold_down = FindHoldDown(peer, service);
             context_.IsOffice(peer) && (hold_down == nullptr || hold_down->is_trial)) {
    StartHoldDown(peer, service, code,
                  code == ErrorCode::kOverloaded ? kMinOverloadHoldDown : kMinHoldDown);
  }
}

// A client with a short timeout never sees the refusal of an office whose server is unreachable.
void OfficeSelector::HandleAbandonment(NodeId peer, const std::string& service,
                                       Duration wait_time) {
  if (wait_time >= kMinAbandonedWait) {
    HandleFailure(peer, service, ErrorCode::kUnreachable, /*is_refusal=*/true);
  }
}

void OfficeSelector::HandleDatagramReset(NodeId peer, const std::string& service) {
  if (const HoldDown* hold_down = FindHoldDown(peer, service);
      hold_down == nullptr || !hold_down->reset_time) {
    StartHoldDown(peer, service, ErrorCode::kConnectionRefused, kMinDatagramHoldDown);
  }
  hold_downs_.at({peer, service}).reset_time = context_.GetNow();
}

void OfficeSelector::StartTrial(NodeId office, const std::string& service) {
  if (const auto entry = hold_downs_.find({office, service});
      entry != hold_downs_.end() && entry->second.code == ErrorCode::kUnreachable &&
      FindHoldDown(office, service) == nullptr) {
    entry->second.expiry = context_.GetNow() + kMaxTrialTime;
    entry->second.is_trial = true;
  }
}

void OfficeSelector::StartHoldDown(NodeId office, const std::string& service, ErrorCode code,
                                   Duration minimum) {
  if (hold_downs_.size() == kMaxHoldDownCount) {
    hold_downs_.clear();
  }
  HoldDown& hold_down = hold_downs_[{office, service}];
  const Instant now = context_.GetNow();
  const Duration maximum = kMaxHoldDownFactor * minimum;
  const Duration duration = now > hold_down.expiry + maximum
                                ? minimum
                                : std::clamp(2 * hold_down.duration, minimum, maximum);
  hold_down = {.expiry = now + duration, .duration = duration, .code = code};
}

const OfficeSelector::HoldDown* OfficeSelector::FindHoldDown(NodeId office,
                                                             const std::string& service) const {
  const auto entry = hold_downs_.find({office, service});
  return entry != hold_downs_.end() && context_.GetNow() < entry->second.expiry ? &entry->second
                                                                                : nullptr;
}

}  // namespace vantage
