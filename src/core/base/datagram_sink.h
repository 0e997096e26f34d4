#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>

#include "base/address.h"
#include "base/bytes.h"
#include "base/packet_run.h"
#include "base/units.h"

namespace vantage {

class TcpFallback;

// The UDP payload of a 1,500-byte IPv4 packet. No node sends more.
inline constexpr size_t kMaxDatagramSize = 1472;

// Takes the datagrams that the core sends. The core builds each one in the sink's own buffer.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // Returns kMaxDatagramSize writable bytes, which stay the same until SendDatagram().
  virtual MutableByteView GetBuffer() = 0;
  // Sends the first `size` bytes of the buffer with fragmentation prohibited, in call order. The
  // sink may batch datagrams until the current call into the core returns, and may drop them.
  virtual void SendDatagram(const AddressPair& address, size_t size) = 0;
  // As SendDatagram() for each packet. The sink may keep `run`, and write its packets later.
  virtual void SendRun(const AddressPair& address, const std::shared_ptr<const PacketRun>& run) {
    for (size_t index = 0; index < run->GetPacketCount(); ++index) {
      run->WritePacket(index, GetBuffer().first(run->GetPacketSize()));
      SendDatagram(address, run->GetPacketSize());
    }
  }
  // Keeps the next datagram out of the GSO batch of the previous one.
  virtual void EndGsoBatch() {}
  // Lets the sink send its batch and advance the Runtime's time. Datagrams carry that time, so
  // whatever delays them after it was read looks like a queue in the network.
  virtual void FinishBurst() {}
  // Sends the batched datagrams. The sink's owner calls it after each call into the core.
  virtual void Flush() {}
  // Returns an upper bound on how long the datagrams of time `send_time` stayed in the host, if
  // that was unusually long.
  virtual Duration GetSendDelay(Instant /*send_time*/) const { return {}; }
  // Null if all datagrams use UDP.
  virtual TcpFallback* GetTcpFallback() { return nullptr; }

  // Sends a datagram of at most kMaxDatagramSize bytes that was built elsewhere.
  void SendCopy(const AddressPair& address, ByteView datagram) {
    std::ranges::copy(datagram, GetBuffer().begin());
    SendDatagram(address, datagram.size());
  }
};

}  // namespace vantage
