#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "emulator/clock_estimator.h"
#include "emulator/packet_batcher.h"
#include "emulator/system.h"
#include "network/network_model.h"
#include "wire/byte_io.h"

namespace vantage::testbed {

// Carries packets between the emulators of several machines over UDP. Packet times travel in the
// clock of machine 0, so real transit time is absorbed into the emulated delay.
class Tunnel {
 public:
  // `hosts` are names or IPv4 addresses, the same list on every machine. Binds `port` on
  // hosts[host_index]; throws std::runtime_error if that or name resolution fails.
  Tunnel(const std::vector<std::string>& hosts, size_t host_index, uint16_t port);
  Tunnel(const Tunnel&) = delete;
  Tunnel& operator=(const Tunnel&) = delete;

  using PacketHandler = std::function<void(NetworkPacket)>;

  // Here a packet's `time` counts from the epoch of this machine's clock.
  void QueuePacket(size_t host_index, const NetworkPacket& packet, Instant now);
  // Reads a bounded batch of datagrams.
  void ReceivePackets(const PacketHandler& handle_packet);
  // Sends the packets, clock requests and keepalives that are due.
  void SendDueDatagrams(Instant now);

  bool IsSynchronized() const;
  const ClockEstimator& GetClock() const { return clock_; }
  // Summed over all machines, the difference of these is the number of packets lost in transit.
  uint64_t GetSentCount() const { return sent_count_; }
  uint64_t GetReceivedCount() const { return received_count_; }
  // The datagrams that carried the sent packets.
  uint64_t GetBatchCount() const { return batch_count_; }

 private:
  // A datagram is a version, a type and a body. Times are nanoseconds in 8 bytes.
  enum class DatagramType : uint8_t {
    kBatch,         // Per packet: reference time, corruption, source, destination, IP packet blob.
    kClockRequest,  // Sender's time.
    kClockReply,    // The request's time plus its wait in the socket, reference time.
    kKeepalive,
  };

  // How long the datagram that was read last had waited in the socket.
  Duration ReadSocketDelay() const;
  void SendMaintenance();
  void SendDatagram(const sockaddr_in& address, DatagramType type, ByteView body);
  void HandleBatch(ByteReader& reader, const PacketHandler& handle_packet);
  void HandleDatagram(const sockaddr_in& sender, ByteReader& reader,
                      const PacketHandler& handle_packet);

  std::vector<sockaddr_in> hosts_;
  size_t host_index_;
  Descriptor socket_;
  ClockEstimator clock_;
  PacketBatcher batcher_;
  Bytes receive_buffer_;
  Instant next_maintenance_ = kDistantPast;
  size_t next_keepalive_host_;
  uint64_t sent_count_ = 0;
  uint64_t received_count_ = 0;
  uint64_t batch_count_ = 0;
};

}  // namespace vantage::testbed
