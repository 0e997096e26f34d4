#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "emulator/node_namespace.h"
#include "emulator/packet_capture.h"
#include "emulator/packet_writer.h"
#include "emulator/timing_histogram.h"
#include "emulator/tunnel.h"
#include "network/network_model.h"
#include "network/raw_results.h"

namespace vantage::testbed {

// Moves IP packets between the TUN devices of this machine's nodes, and the tunnel, through the
// network model in real time. Not thread-safe. Failures throw std::exception.
class Emulator {
 public:
  // `scenario` must outlive the emulator. A wake-up costs as much as ten packets (up to 60 us in a
  // virtual machine), so the emulator wakes at most about once per `tick`.
  Emulator(const Scenario& scenario, MachineOptions machine, Duration tick);
  Emulator(const Emulator&) = delete;
  Emulator& operator=(const Emulator&) = delete;
  ~Emulator();

  // Forwards packets until `descriptor` is readable or closed.
  void RunUntilReadable(int descriptor);
  // Forwards packets until this machine knows the reference clock; throws after `timeout`.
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
  // Sleeps until the next deadline and does the work that is due. Returns true, without sleeping
  // on, if `descriptor` is readable; a negative one is ignored.
  bool RunIteration(int descriptor);
  bool SleepUntilNextDeadline(int descriptor) const;
  // Makes the emulator read each packet before it can be due over a path with this `rtt`.
  void LimitPollInterval(Duration rtt);
  // Returns the packets that the nodes have sent, each with its `time` of transmission.
  std::vector<NetworkPacket> ReadFromNodes();
  void ReadFromTunnel();
  // Runs the model up to `time`, unless it is past that, and delivers the packets that leave it.
  void AdvanceModel(Duration time);
  void SampleStatistics();

  const Scenario& scenario_;
  MachineOptions machine_;
  Duration tick_;
  Duration poll_interval_;
  Descriptor epoll_;  // Watches the captures; a token is a node index.
  std::map<NodeIndex, NodeNamespace> namespaces_;
  std::map<NodeIndex, PacketCapture> captures_;
  std::optional<Tunnel> tunnel_;
  Instant origin_;
  std::unique_ptr<NetworkModel> model_;
  Duration model_time_{};

  TimingHistogram timing_error_;
  TimingHistogram transit_lateness_;
  std::deque<PacketWriter> writers_;
  std::vector<PacketWriter*> node_writers_;  // One per node keeps its packets in order.
  RawResults results_;
  Duration next_sample_time_{};
  std::map<NodeIndex, uint64_t> sampled_byte_counts_;
};

}  // namespace vantage::testbed
