#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>

#include "network/fast_random.h"
#include "network/scenario.h"

namespace vantage::testbed {

// Returns the throughput of full-sized packets while only one direction has a backlog.
Bandwidth GetSaturationRate(const WifiSpec& spec);

// The half-duplex hop between a node and its access link. Unlike a Bottleneck it holds its frames,
// because a departure depends on later arrivals in the opposite direction.
class WifiMedium {
 public:
  struct Frame {
    uint32_t slot = 0;  // Identifies the packet for the caller.
    uint32_t size = 0;
    bool is_upstream = false;
  };

  WifiMedium(const WifiSpec& spec, FastRandom random) : spec_(spec), random_(random) {}

  // Returns false if `frame` does not fit the queue of its direction.
  bool Enqueue(Duration now, const Frame& frame);
  // Returns when the current channel access or transmission ends, or kNever while idle.
  Duration GetNextDeadline() const { return deadline_; }
  // Advances to GetNextDeadline(). Returns the frame whose transmission ends then, if any.
  std::optional<Frame> HandleDeadline();
  Duration GetAirtime(const Frame& frame) const {
    return spec_.phy_rate.GetTransferTime(frame.size);
  }

 private:
  struct Queue {
    std::deque<Frame> frames;
    uint32_t byte_count = 0;
  };
  // The interval during which one direction holds the channel.
  struct TransmitOpportunity {
    bool is_upstream = false;
    Duration start{};
    uint32_t frame_count = 0;
  };

  Queue& GetQueue(bool is_upstream) { return queues_[is_upstream ? 1 : 0]; }
  void StartChannelAccess(Duration now);

  WifiSpec spec_;
  FastRandom random_;
  std::array<Queue, 2> queues_;
  std::optional<TransmitOpportunity> opportunity_;
  Duration deadline_ = kNever;
};

}  // namespace vantage::testbed
