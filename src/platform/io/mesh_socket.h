#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/address.h"
#include "base/datagram_sink.h"
#include "base/error.h"
#include "io/batching_policy.h"
#include "io/datagram_reader.h"
#include "io/datagram_sender.h"
#include "io/event_loop.h"
#include "io/read_moderator.h"
#include "io/system.h"

namespace vantage {

struct MeshSocketStatistics {
  // The kernel's limit, which counts its own overhead.
  size_t receive_buffer_size = 0;
  // Datagrams that the kernel dropped because the receive buffer was full.
  uint64_t receive_drop_count = 0;
  // Datagrams that the kernel refused to send.
  uint64_t send_drop_count = 0;
};

// The node's UDP port. Receives with recvmmsg(), GRO and kernel timestamps, and sends with
// sendmmsg() and GSO, with fragmentation prohibited.
//
// The kernel steers bulk packets to a second socket, which is read in batches under load. Any other
// datagram wakes the loop at once. The receiver gets all datagrams in their order of arrival.
class MeshSocket final : public DatagramSink {
 public:
  static constexpr int kRequestedBufferSize = 4 << 20;

  using Receiver = std::function<void(Instant receive_time, const AddressPair& address,
                                      MutableByteView datagram)>;

  // Either unspecified address binds IPv4 and IPv6 together.
  static Result<Descriptor> Bind(const SocketAddress& address);

  // `socket` comes from Bind().
  MeshSocket(EventLoop& loop, Descriptor socket, Receiver receiver);

  MutableByteView GetBuffer() override { return sender_.GetBuffer(); }
  void SendDatagram(const AddressPair& address, size_t size) override;
  void SendRun(const AddressPair& address, const std::shared_ptr<const PacketRun>& run) override;
  Duration GetSendDelay(Instant send_time) const override {
    return sender_.GetSendDelay(send_time);
  }
  void EndGsoBatch() override { sender_.EndGsoBatch(); }
  void FinishBurst() override;
  void Flush() override { sender_.Flush(); }

  SocketAddress GetAddress() const;
  MeshSocketStatistics GetStatistics() const;

 private:
  void HandleReadable();
  void ReceiveDatagrams();
  // Returns true if more should be read before the node sends.
  bool ReceiveBatch();
  // Returns the reader with the oldest message, or null if that message may not have been read yet.
  DatagramReader* SelectReader();
  void DeliverMessage(const ReceivedMessage& message);
  // Bulk packets wait until `read_time`. Without one, the next of them wakes the loop.
  void ScheduleRead(std::optional<Instant> read_time);

  EventLoop& loop_;
  Receiver receiver_;
  WatchedDescriptor socket_;
  // Not open if the kernel cannot steer packets.
  WatchedDescriptor bulk_socket_;
  DatagramSender sender_;
  DatagramReader reader_;
  DatagramReader bulk_reader_;
  ReadModerator moderator_;
  BatchingPolicy batching_policy_;
  Timer read_timer_;
  // Reads the bulk socket in any earlier wake-up, before the timers that await its packets.
  Timer early_read_timer_;
  TimestampConverter timestamp_converter_;
  // The loop has reported the main socket since its last read.
  bool is_readable_ = false;
  Instant last_receive_time_ = kDistantPast;
};

}  // namespace vantage
