#include "daemon/event_logger.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace vantage {
namespace {

// Anyone can send such datagrams, so they must not fill the log.
constexpr Duration kIncompatibilityLogInterval = 1min;

}  // namespace

void EventLogger::LogChanges(const NodeStatus& status, const RoutingDiagnostics& diagnostics,
                             Instant now) {
  const auto previous_states = std::exchange(seed_states_, {});
  for (const SeedReport& seed : diagnostics.seeds) {
    seed_states_[seed.address] = seed.state;
    const auto previous = previous_states.find(seed.address);
    if (previous == previous_states.end() || previous->second != seed.state) {
      LogSeed(seed);
    }
  }
  if (status.counters.incompatible_datagrams != incompatible_datagram_count_ &&
      now >= next_incompatibility_log_time_) {
    incompatible_datagram_count_ = status.counters.incompatible_datagrams;
    next_incompatibility_log_time_ = now + kIncompatibilityLogInterval;
    spdlog::warn(
        "a node with an incompatible protocol version contacted this one (vantage {}, "
        "incompatible_datagrams={}); upgrade the older of the two",
        VANTAGE_VERSION, incompatible_datagram_count_);
  }
}

void EventLogger::LogEvictions(const StreamStatistics& statistics) {
  if (statistics.evicted_count > evicted_count_) {
    spdlog::warn(
        "streams failed: reset: their readers were too slow for the buffer limits (count={}, "
        "buffer_bytes={})",
        statistics.evicted_count - evicted_count_, statistics.buffer_bytes);
    evicted_count_ = statistics.evicted_count;
  }
}

void EventLogger::LogSeed(const SeedReport& seed) {
  switch (seed.state) {
    case SeedReport::State::kNoAnswer:
      spdlog::warn("seed {} has not answered; retrying", seed.address.ToString());
      break;
    case SeedReport::State::kMember:
      spdlog::info("seed {} is {}", seed.address.ToString(), seed.detail);
      break;
    case SeedReport::State::kThisNode:
      break;
    case SeedReport::State::kInvalidRecord:
      spdlog::error("seed {} is rejected: {}", seed.address.ToString(), seed.detail);
      break;
  }
}

}  // namespace vantage
