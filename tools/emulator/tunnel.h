#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "emulator/clock_estimator.h"
#include "emulator/forwarding_table.h"
#include "emulator/packet_batcher.h"
#include "emulator/system.h"
#include "network/network_model.h"
#include "wire/byte_io.h"

namespace vantage::testbed {

// Which nodes this machine runs. The default is a single machine that runs all of them.
struct MachineOptions {
  std::vector<std::string> hosts;  // Names or IPv4 addresses, the same list on every machine.
  uint32_t host_index = 0;
  uint16_t port = 0;                // The tunnel's UDP port on every host.
  std::vector<uint32_t> placement;  // Per node, an index into `hosts`.
  bool uses_forwarding = true;      // See ForwardingTable.
};

// Carries packets between the emulators of several machines over UDP. Packet times travel in the
// reference clock, so real transit time is absorbed into the emulated delay. That is the last
// machine's clock, because the first one runs the busiest office and has no time for clock
// requests.
class Tunnel {
 public:
  // Binds the port on this machine's address; throws std::runtime_error if that or name resolution
  // fails. `machine` must outlive the tunnel.
  Tunnel(const Scenario& scenario, const MachineOptions& machine);
  Tunnel(const Tunnel&) = delete;
  Tunnel& operator=(const Tunnel&) = delete;

  using PacketHandler = std::function<void(NetworkPacket)>;

  // Here a packet's `time` counts from the epoch of this machine's clock.
  void QueuePacket(const NetworkPacket& packet, Instant now);
  // Reads a bounded batch of datagrams, and queues the packets that are for other machines.
  void ReceivePackets(const PacketHandler& handle_packet);
  // Sends the packets, clock requests and keepalives that are due.
  void SendDueDatagrams(Instant now);
  // See ForwardingTable.
  void RecordLateness(Instant now, Duration lateness) {
    forwarding_table_.RecordLateness(now, lateness);
  }

  bool IsSynchronized() const;
  const ClockEstimator& GetClock() const { return clock_; }
  // Summed over all machines, the difference of these is the number of packets lost in transit.
  uint64_t GetSentCount() const { return sent_count_; }
  uint64_t GetReceivedCount() const { return received_count_; }
  uint64_t GetForwardedCount() const { return forwarded_count_; }
  // The datagrams that carried the sent and the forwarded packets.
  uint64_t GetBatchCount() const { return batch_count_; }

 private:
  // A datagram is a version, a type, the sender's host index in 2 bytes, 1 if it can forward and
  // otherwise 0, and a body. Times are nanoseconds in 8 bytes.
  enum class DatagramType : uint8_t {
    kBatch,         // Per packet: reference time, corruption, source, destination, IP packet blob.
    kClockRequest,  // Sender's time.
    kClockReply,    // The request's time plus its wait in the socket, reference time.
    kKeepalive,
  };

  bool IsReference() const { return machine_.host_index + 1 == hosts_.size(); }
  // How long the datagram that was read last had waited in the socket.
  Duration ReadSocketDelay() const;
  void QueueRecord(ByteView record, NodeIndex destination, Instant due, Instant now);
  void SendMaintenance(Instant now);
  void SendDatagram(const sockaddr_in& address, DatagramType type, ByteView body);
  void HandleBatch(ByteReader& reader, const PacketHandler& handle_packet);
  void HandleDatagram(const sockaddr_in& sender, ByteReader& reader,
                      const PacketHandler& handle_packet);

  const MachineOptions& machine_;
  std::vector<sockaddr_in> hosts_;
  ForwardingTable forwarding_table_;
  Descriptor socket_;
  ClockEstimator clock_;
  PacketBatcher batcher_;
  Bytes receive_buffer_;
  Instant next_maintenance_ = kDistantPast;
  size_t next_keepalive_host_;
  Instant next_clock_request_ = kDistantPast;
  uint64_t clock_reply_count_ = 0;
  uint64_t sent_count_ = 0;
  uint64_t received_count_ = 0;
  uint64_t forwarded_count_ = 0;
  uint64_t batch_count_ = 0;
};

}  // namespace vantage::testbed
