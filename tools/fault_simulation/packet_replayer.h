#pragma once

#include <vector>

#include "base/random.h"
#include "link/link_table.h"
#include "simulator/simulator.h"

namespace vantage::testbed {

// For faults that the node's interface offers no way to inject.
LinkTable& GetLinkTable(const Node& node);

// Captures datagrams, delays some by seconds, and replays them in two ways: unchanged, as an
// attacker on the path can, and under fresh link authentication, as a member that relays them can.
// Either may come from the original sender or from another node.
class PacketReplayer {
 public:
  struct Options {
    // The probabilities, per datagram, of keeping a copy and of delaying the original.
    double capture_probability = 1;
    double delay_probability = 0;
  };

  // Takes over the simulator's packet filter, and must outlive the run.
  PacketReplayer(Simulator& simulator, const Options& options, uint64_t seed);

  // Replays each captured datagram with `probability`, in order, spread over `duration` from now.
  void ReplayPackets(double probability, Duration duration);
  // Counts the session setups that were replayed under fresh link authentication.
  size_t GetReplayedSetupCount() const { return replayed_setup_count_; }

 private:
  bool FilterPacket(const NetworkPacket& packet);
  // Sends the circuit packet in `packet`, if any, over the link from `source`.
  void ReplayAsMember(const NetworkPacket& packet, NodeIndex source);

  Simulator& simulator_;
  Options options_;
  SeededRandom random_;
  std::vector<NetworkPacket> captured_;
  size_t replayed_setup_count_ = 0;
};

}  // namespace vantage::testbed
