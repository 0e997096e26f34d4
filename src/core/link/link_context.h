#pragma once

#include <functional>

#include "base/counters.h"
#include "base/datagram_sink.h"
#include "base/rate_meter.h"
#include "base/timer.h"
#include "base/tuning.h"
#include "congestion/downlink_allocator.h"
#include "congestion/turn_length.h"
#include "congestion/uplink_shaper.h"
#include "overload/load_shedder.h"
#include "wire/link_packet.h"

namespace vantage {

// The IP and UDP headers together.
inline constexpr size_t kIpv4Overhead = 28;
inline constexpr size_t kIpv6Overhead = 48;

// Returns the bytes that a UDP payload occupies on the wire.
inline size_t GetIpSize(const SocketAddress& address, size_t datagram_size) {
  return datagram_size + (address.IsIpv4() ? kIpv4Overhead : kIpv6Overhead);
}

// What all links of a node share.
struct LinkContext {
  Runtime& runtime;
  DatagramSink& sink;
  const Tuning& tuning;
  NodeCounters& counters;
  UplinkShaper uplink{runtime, (tuning.link_control && tuning.egress_shaping)};
  DownlinkAllocator downlink{tuning.link_control && tuning.ingress_ceiling};
  // Bulk of the sessions that end at this node, which takes precedence over relaying.
  RateMeter own_bulk_send_rate{300ms};
  RateMeter own_bulk_receive_rate{300ms};
  LoadMonitor load;
  LoadShedder shedder{runtime, load};
  // Until then, offices that have not announced their load count as shared, because another is.
  Instant shared_office_expiry = tuning.large_mesh ? kDistantFuture : kDistantPast;
  TurnLengthSelector turn_length_selector;
  // Its result. The node updates it once per poll.
  int turn_length = 0;

  // Counts a relayed packet of the given IP size that a link is about to resend. Returns false if
  // the relay's rate cap or quota forbids it.
  std::function<bool(size_t)> try_charge_resend;

  TcpFallback* tcp = sink.GetTcpFallback();

  bool KnowsSharedOffice() const { return runtime.GetNow() < shared_office_expiry; }

  // Sends the first `size` bytes of the sink's buffer, and returns their IP size.
  size_t SendDatagram(const AddressPair& address, Priority priority, size_t size) {
    sink.SendDatagram(address, size);
    return CountDatagram(address, priority, size, /*is_shaped=*/true);
  }
  size_t CountDatagram(const AddressPair& address, Priority priority, size_t size, bool is_shaped) {
    const size_t ip_size = GetIpSize(address.remote, size);
    if (is_shaped) {
      uplink.HandlePacketSent(runtime.GetNow(), priority, ip_size);
    }
    ++counters.datagrams_sent;
    counters.bytes_sent += ip_size;
    return ip_size;
  }
  void SendRun(const AddressPair& address, const std::shared_ptr<const PacketRun>& run) {
    const size_t ip_size = run->GetPacketCount() * GetIpSize(address.remote, run->GetPacketSize());
    sink.SendRun(address, run);
    uplink.HandlePacketSent(runtime.GetNow(), Priority::kBulk, ip_size);
    counters.datagrams_sent += run->GetPacketCount();
    counters.bytes_sent += ip_size;
  }
};

}  // namespace vantage
