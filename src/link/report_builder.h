#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "wire/link_packet.h"

namespace vantage {

// Collects the delays of received packets until they are reported.
class ReportBuilder {
 public:
  // A packet that arrives after it was reported missing is not reported again.
  void AddPacket(uint64_t sequence, Duration delay);

  // Includes the missing ones.
  size_t GetPacketCount() const { return delays_.size(); }
  // There must be a packet to report. Leaves `ceiling` at its default.
  DelayReport TakeReport();

 private:
  static constexpr Duration kMissing = Duration::max();

  std::optional<uint64_t> first_sequence_;
  std::vector<Duration> delays_;
};

}  // namespace vantage
