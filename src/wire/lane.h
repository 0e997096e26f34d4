#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace vantage {

// Packets of this size show whether a route carries data; some routes pass only smaller ones.
inline constexpr size_t kLargePacketSize = 600;
// A route that drops large packets may also drop those of this size, once their headers are added.
inline constexpr size_t kDataPacketSize = 400;

// The traffic class of a packet, in descending priority. Packets of one circuit and lane stay in
// order at relays; lanes overtake each other, so each has its own packet numbers.
enum class Lane : uint8_t {
  // Acknowledgments, control frames and small messages. Protected by duplication.
  kUrgent = 0,
  // Larger interactive messages. Protected by an erasure code.
  kInteractive = 1,
  // Large replies, and streams that their application limits, such as a display. Protected by an
  // erasure code, and paced like bulk.
  kLargeMessage = 2,
  kBulk = 3,
};

inline constexpr size_t kLaneCount = 4;
inline constexpr std::array<Lane, kLaneCount> kLanes = {Lane::kUrgent, Lane::kInteractive,
                                                        Lane::kLargeMessage, Lane::kBulk};

constexpr size_t GetIndex(Lane lane) { return static_cast<size_t>(lane); }

// The paced lanes share a link's rate and may wait in relays. Their headers carry a weight and a
// queueing delay, and their backlog is no overload.
constexpr bool IsPaced(Lane lane) { return lane >= Lane::kLargeMessage; }
// Congestion control counts the packets of both paced lanes as bulk.
constexpr Lane GetAccountingLane(Lane lane) { return IsPaced(lane) ? Lane::kBulk : lane; }
constexpr bool IsErasureCoded(Lane lane) {
  return lane == Lane::kInteractive || lane == Lane::kLargeMessage;
}

}  // namespace vantage
