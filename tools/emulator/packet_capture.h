#pragma once

#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "emulator/node_namespace.h"

namespace vantage::testbed {

// Receives the packets that a node sends, each with the kernel's time of transmission. A read from
// the TUN device has no timestamp, so its reader must wake for every packet, and any latency of
// that wake-up becomes delay in the emulated network. Failures throw std::system_error.
class PacketCapture {
 public:
  using PacketHandler = std::function<void(MutableByteView packet, Instant send_time)>;

  // Nothing needs to read the namespace's TUN descriptor afterwards.
  explicit PacketCapture(const NodeNamespace& node_namespace);

  // Readable while packets are waiting.
  int GetDescriptor() const { return socket_.Get(); }
  // Reads a bounded batch of packets.
  void ReadPackets(const PacketHandler& handle_packet) const;
  // Counts packets that the kernel dropped because they were not read in time.
  uint64_t ReadDropCount() const;

 private:
  Descriptor socket_;
};

}  // namespace vantage::testbed
