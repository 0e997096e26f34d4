#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace vantage {

// Packets of this size show whether a route carries data; some routes pass only smaller ones.
inline constexpr size_t kLargePacketSize = 600;
// A route that drops large packets may also drop those of this size, once their headers are added.
inline constexpr size_t kDataPacketSize = 400;

// The traffic class of a packet, highest first. Packets of one circuit and priority stay in
// order at relays; priorities overtake each other, so each has its own packet numbers.
enum class Priority : uint8_t {
  // Acknowledgments, control frames and small messages. Protected by duplication.
  kUrgent = 0,
  // Larger interactive messages. Protected by an erasure code.
  kInteractive = 1,
  // Large replies, and streams that their application limits, such as a display. Protected by an
  // erasure code, and paced like bulk.
  kLargeMessage = 2,
  kBulk = 3,
};

inline constexpr size_t kPriorityCount = 4;
inline constexpr std::array<Priority, kPriorityCount> kPriorities = {
    Priority::kUrgent, Priority::kInteractive, Priority::kLargeMessage, Priority::kBulk};

constexpr size_t GetIndex(Priority priority) { return static_cast<size_t>(priority); }

// The paced priorities share a link's rate and may wait in relays. Their headers carry a weight and
// a queueing delay, and their backlog is no overload.
constexpr bool IsPaced(Priority priority) { return priority >= Priority::kLargeMessage; }
// Congestion control counts the packets of both paced priorities as bulk.
constexpr Priority GetAccountingPriority(Priority priority) {
  return IsPaced(priority) ? Priority::kBulk : priority;
}
constexpr bool IsErasureCoded(Priority priority) {
  return priority == Priority::kInteractive || priority == Priority::kLargeMessage;
}

}  // namespace vantage
