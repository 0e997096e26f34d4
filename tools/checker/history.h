#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/units.h"

// A history records what applications sent and received, and which faults hit their nodes. Its text
// form is kHistoryHeader, then one line per event, in any order:
//
//   TIME_NS NODE TYPE STREAM SIDE VALUE CHECKSUM ERROR
//   1250000 3 read 7341 acceptor 1200 2914061372 -
//
// All recorders share one clock. An action (open, write, shutdown, commit, reset) takes the time
// before its call and an observation the time after it, so an effect never precedes its cause.
namespace vantage::checker {

inline constexpr std::string_view kHistoryHeader = "vantage-history 1";

// The destination of a stream to SERVICE.any.
inline constexpr uint32_t kAnyNode = UINT32_MAX;

enum class Side : uint8_t { kOpener, kAcceptor };

std::string_view GetSideName(Side side);

enum class EventType : uint8_t {
  kOpen,       // `value` is the destination node, or kAnyNode.
  kAccept,     // The accepting application received the stream's first bytes.
  kWrite,      // `value` bytes.
  kShutdown,   // The sending direction ended.
  kRead,       // `value` bytes with `checksum`.
  kEnd,        // A read returned a clean end of stream.
  kCommit,     // The acceptor committed offset `value`.
  kCommitted,  // The opener learned that offset `value` is committed.
  kIdle,       // The application ignores the stream for `value` nanoseconds.
  // Each of these ends one side of a stream.
  kClose,
  kReset,
  kError,  // `error` is its name; `value` is 1 if the peer may have seen data, else 0.
  // Faults of `node` that last `value` nanoseconds. A fault of a relay that leaves another route is
  // not recorded, because it excuses nothing.
  kCrash,  // Until the restarted node is due to be ready.
  kPause,
  // No route for data-sized packets, in at least one direction. An address change is a cut of zero
  // duration.
  kCut,
  kCutLarge,  // A cut that small packets pass.
  kOverload,
  kOffer,  // No fault: `node` is an office that serves SERVICE.any.
  // No office can be ready, so the lease of the home `node` may end.
  kNoReadyOffice,
};

struct Event {
  Duration time{};
  uint32_t node = 0;
  EventType type = EventType::kOpen;
  uint64_t stream = 0;
  Side side = Side::kOpener;
  uint64_t value = 0;
  uint32_t checksum = 0;
  std::string error;

  bool IsNodeEvent() const { return type >= EventType::kCrash; }
  // For kIdle and faults.
  Duration GetEndTime() const { return time + Duration(value); }
  bool operator==(const Event&) const = default;
};

using History = std::vector<Event>;

// Returns one line, without a newline.
std::string FormatEvent(const Event& event);
std::string FormatHistory(const History& history);
// Errors name the line.
Result<History> ParseHistory(std::string_view text);

}  // namespace vantage::checker
