#pragma once

#include <cstdint>

namespace vantage {

// Totals of one node since its start.
struct NodeCounters {
  // Datagrams, and their IP bytes.
  uint64_t datagrams_sent = 0;
  uint64_t datagrams_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  // Dropped because they were malformed, forged, replayed or of an unknown link.
  uint64_t invalid_datagrams = 0;
  // Dropped because they had waited too long for the CPU.
  uint64_t stale_datagrams = 0;
  // Handshakes of another protocol version.
  uint64_t incompatible_datagrams = 0;
  uint64_t handshakes_refused = 0;
  uint64_t relayed_bytes = 0;
  uint64_t relay_drops = 0;
  // Circuit packets that this node sent and declared lost, and that it recovered from repair
  // symbols.
  uint64_t packets_lost = 0;
  uint64_t packets_repaired = 0;
  // Circuits that stopped working while they had a role.
  uint64_t failovers = 0;
};

}  // namespace vantage
