#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "checker/history.h"

namespace vantage::checker {

enum class Property : uint8_t {
  kIntegrity,     // P1: the bytes read are a prefix of the bytes written.
  kCleanEnd,      // P1: a clean end follows the peer's shutdown and all of its bytes.
  kCommit,        // P1: the sender never sees a commit that the receiver has not made.
  kAtMostOnce,    // P3: an application accepts a stream at most once.
  kSafeRetry,     // P3: an error that permits a retry means that no data was or will be delivered.
  kTermination,   // P2: both sides end, in data or in an error with a documented name.
  kAvailability,  // P2: no stream fails while a route exists.
  kResumeTime,    // P2: no stream stalls while a route exists.
  kFailureTime,   // P2: without a route, streams fail on time.
  kRefusalTime,   // P5: `overloaded` arrives on time.
  kBestRoute,     // P2: requests return to the best route. Only a simulation can see this.
};
std::string_view GetPropertyName(Property property);

struct Limits {
  Duration resume_time = 3s;
  Duration stall_timeout = 10s;
  // Streams to SERVICE.any avoid an office this long after their opener could learn of its failure.
  Duration anycast_notice_time = 1s;
  // R + 100 ms on a network without loss or faults.
  Duration refusal_time = 3s;
  // The acceptor registers its service after each start of its node, which lacks it until then.
  bool registers_service_late = false;
  // False skips kAvailability to kRefusalTime, which a machine that is short of CPU can violate.
  bool checks_liveness = true;
};

struct Violation {
  Property property = Property::kIntegrity;
  uint64_t stream = 0;
  Duration time{};
  std::string message;

  std::string ToString() const;
};

struct Verdict {
  std::vector<Violation> violations;

  // Evidence that the history exercised the system.
  uint64_t stream_count = 0;
  uint64_t completed_count = 0;
  uint64_t verified_bytes = 0;
  uint64_t committed_count = 0;
  std::map<std::string, uint64_t> opener_error_counts;
  // Among the streams that had a route.
  Duration longest_stall{};
  // The stream of that stall, and when the stall began.
  uint64_t longest_stall_stream = 0;
  Duration longest_stall_time{};
  // The longest that an opener waited for data or an error, with or without a route.
  Duration longest_wait{};

  void Merge(const Verdict& other);
  std::string FormatSummary() const;
};

// The history must continue until every stream has had time to end.
Verdict CheckHistory(History history, const Limits& limits = {});

}  // namespace vantage::checker
