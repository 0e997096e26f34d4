#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "emulator/node_namespace.h"
#include "emulator/packet_writer.h"
#include "emulator/timing_histogram.h"
#include "emulator/tunnel.h"
#include "network/network_model.h"
#include "network/raw_results.h"

namespace vantage::testbed {

// Which nodes this machine runs. The default is a single machine that runs all of them.
struct MachineOptions {
  std::vector<std::string> hosts;
  uint32_t host_index = 0;
  uint16_t port = 0;                // The tunnel's UDP port on every host.
  std::vector<uint32_t> placement;  // Per node, an index into `hosts`.
};

// Moves IP packets between the TUN devices of this machine's nodes, and the tunnel, through the
// network model in real time. Not thread-safe. Failures throw std::exception.
class Emulator {
 public:
  // `scenario` must outlive the emulator.
  Emulator(const Scenario& scenario, MachineOptions machine);
  Emulator(const Emulator&) = delete;
  Emulator& operator=(const Emulator&) = delete;
  ~Emulator();

  // Forwards packets until `descriptor` is readable or closed.
  void RunUntilReadable(int descriptor);
  // Forwards packets until this machine knows the clock of machine 0; throws after `timeout`.
  void RunUntilSynchronized(Duration timeout);

  // Restarts the model with the scenario's time zero at `origin`, which is the time of construction
  // at first. Discards packets in flight, faults and statistics.
  void SetOrigin(Instant origin);
  // Applies `event` now, whatever its `time`.
  void ApplyEvent(EventSpec event);

  const std::map<NodeIndex, NodeNamespace>& GetNamespaces() const { return namespaces_; }
  const NodeCounters& GetCounters(NodeIndex node) const { return model_->GetCounters(node); }
  // How late packets were delivered, from the end of the warm-up on.
  const TimingHistogram& GetTimingError() const { return timing_error_; }
  // The part of that error with which packets arrived from other machines.
  const TimingHistogram& GetTransitLateness() const { return transit_lateness_; }
  // Packets that were lost although the model did not drop them.
  uint64_t ReadUnintendedDropCount() const;
  const RawResults& GetResults() const { return results_; }
  // Empty on a single machine.
  const std::optional<Tunnel>& GetTunnel() const { return tunnel_; }

 private:
  Duration ReadScenarioTime() const { return ReadMachineClock() - origin_; }
  void WatchDescriptor(int descriptor, uint32_t token);
  // Waits for input or the next deadline and handles it. Returns true if the descriptor of
  // RunUntilReadable() is readable.
  bool RunIteration();
  void ReadFromNode(NodeIndex source);
  void ReadFromTunnel();
  void DeliverDuePackets();
  void SampleStatistics();

  const Scenario& scenario_;
  MachineOptions machine_;
  Descriptor epoll_;
  std::map<NodeIndex, NodeNamespace> namespaces_;
  std::optional<Tunnel> tunnel_;
  Instant last_tunnel_poll_time_;
  Instant origin_;
  std::unique_ptr<NetworkModel> model_;

  TimingHistogram timing_error_;
  TimingHistogram transit_lateness_;
  std::deque<PacketWriter> writers_;
  std::vector<PacketWriter*> node_writers_;  // One per node keeps its packets in order.
  RawResults results_;
  Duration next_sample_time_{};
  std::map<NodeIndex, uint64_t> sampled_byte_counts_;
};

}  // namespace vantage::testbed
