#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace vantage {

// Packets of this size show whether a route carries data; some routes pass only smaller ones.
inline constexpr size_t kLargePacketSize = 600;

// The traffic class of a packet, in descending priority. Packets of one circuit and lane stay in
// order at relays; lanes overtake each other, so each has its own packet numbers.
enum class Lane : uint8_t {
  // Acknowledgments, control frames and small messages. Protected by duplication.
  kUrgent = 0,
  // Larger interactive messages. Protected by an erasure code.
  kInteractive = 1,
  kBulk = 2,
};

inline constexpr size_t kLaneCount = 3;
inline constexpr std::array<Lane, kLaneCount> kLanes = {Lane::kUrgent, Lane::kInteractive,
                                                        Lane::kBulk};

constexpr size_t GetIndex(Lane lane) { return static_cast<size_t>(lane); }

}  // namespace vantage
