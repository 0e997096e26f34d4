#include "routing/hop_table.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// About the restart of a relay.
constexpr Duration kMinBackoff = 3s;
// Long enough that the sessions which leave an overloaded hop do not bring the overload back.
constexpr Duration kBulkBackoff = 2min;
// A penalty decays to zero in this time, which is also the lifetime of a state.
constexpr Duration kMemory = 10min;
// About a dozen for each session of a home.
constexpr size_t kMaxStateCount = 512;

}  // namespace

RouteHops ListHops(NodeId self, const Route& route, NodeId peer) {
  RouteHops hops;
  for (const NodeId relay : route) {
    hops.push_back({std::exchange(self, relay), relay});
  }
  hops.push_back({self, peer});
  return hops;
}

Duration HopState::GetPenalty(Instant now) const {
  return now < penalty_time + kMemory
             ? Scale(penalty, 1 - (ToSeconds(now - penalty_time) / ToSeconds(kMemory)))
             : Duration();
}

const HopState& HopTable::GetState(const Hop& hop) const {
  static constexpr HopState kDefaultState;
  const auto found = states_.find(hop);
  return found == states_.end() ? kDefaultState : found->second;
}

HopState& HopTable::AcquireState(Instant now, const Hop& hop) {
  if (!states_.contains(hop)) {
    const auto get_time = [](const auto& entry) {
      return std::max(entry.second.fault_time, entry.second.bulk_retry_time);
    };
    std::erase_if(states_, [&](const auto& entry) { return now > get_time(entry) + kMemory; });
    if (states_.size() == kMaxStateCount) {
      states_.erase(std::ranges::min_element(states_, {}, get_time));
    }
  }
  return states_[hop];
}

void HopTable::RecordBulkLimit(Instant now, const Hop& hop) {
  AcquireState(now, hop).bulk_retry_time = now + random_.DrawInterval(kBulkBackoff);
}

void HopTable::RecordFault(Instant now, const Hop& hop, HopFault fault, Duration max_backoff) {
  HopState& state = AcquireState(now, hop);
  state.first_fault_time =
      now > state.retry_time + kMaxBackoff ? now : std::min(state.first_fault_time, now);
  const Duration backoff = std::clamp((now - state.first_fault_time) / 3, kMinBackoff, max_backoff);
  state.fault = fault;
  state.fault_time = now;
  state.retry_time = now + random_.DrawInterval(backoff);
  ++version_;
}

void HopTable::ChargePenalty(Instant now, const Hop& hop, Duration delay) {
  RecordFault(now, hop, HopFault::kDelay);
  HopState& state = states_.at(hop);
  state.penalty = std::max(state.GetPenalty(now), delay);
  state.penalty_time = now;
  state.max_wait = random_.DrawInterval(kMaxBackoff);
}

void HopTable::ClearPenalty(const Hop& hop) {
  if (const auto found = states_.find(hop); found != states_.end()) {
    found->second.fault = HopFault::kNone;
    found->second.penalty = {};
    found->second.penalty_time = kDistantPast;
    ++version_;
  }
}

// Small probes do not show that a hop with a penalty is good, so its backoff continues.
void HopTable::ClearFailure(const Hop& hop) {
  if (GetState(hop).fault != HopFault::kFailure) {
    return;
  }
  HopState& state = states_.at(hop);
  if (state.penalty > Duration::zero()) {
    state.fault = HopFault::kDelay;
  } else {
    state = {.fault_time = state.fault_time, .bulk_retry_time = state.bulk_retry_time};
  }
  ++version_;
}

void HopTable::ClearFailures(NodeId self, NodeId neighbor) {
  ClearFailure({self, neighbor});
  for (auto entry = states_.lower_bound({neighbor, NodeId{}});
       entry != states_.end() && entry->first.from == neighbor; ++entry) {
    ClearFailure(entry->first);
  }
}

void HopTable::ResetFailureBackoff(Instant now) {
  for (auto& [hop, state] : states_) {
    if (state.fault == HopFault::kFailure && state.penalty == Duration::zero()) {
      state.first_fault_time = now;
      state.retry_time = std::min(state.retry_time, now + kMinBackoff);
    }
  }
  ++version_;
}

}  // namespace vantage
