#pragma once

#include "emulator/node_namespace.h"
#include "emulator/timing_histogram.h"
#include "office_load/packet_exchange.h"
#include "simulator/simulator.h"

namespace vantage::testbed {

// The office's access link, between its TUN device and the simulated homes.
class OfficeLink {
 public:
  // `addresses` is any shard's simulator. All arguments must outlive the link.
  OfficeLink(const Simulator& addresses, PacketExchange& exchange, TimingHistogram& timing_error);

  const NodeNamespace& GetNamespace() const { return namespace_; }
  const NodeCounters& GetCounters() const { return model_.GetCounters(exchange_.GetOffice()); }
  // Moves the packets that are due at the scenario time `now`, in both directions.
  void ForwardPackets(Duration now);

 private:
  const Simulator& addresses_;
  PacketExchange& exchange_;
  TimingHistogram& timing_error_;
  size_t shard_index_;
  NodeNamespace namespace_;
  NetworkModel model_;
};

}  // namespace vantage::testbed
