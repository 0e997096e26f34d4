#include "emulator/packet_capture.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/sock_diag.h>
#include <net/if.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <future>

namespace vantage::testbed {
namespace {

// The kernel doubles it. That is 170 ms of full-sized packets at 1 Gbit/s.
constexpr int kSocketBufferSize = 16 << 20;
// The unread TUN queue stays full, so it is short. The default qdisc has the same limit, and holds
// packets only while another core is transmitting.
constexpr int kUnreadQueueLength = 128;
constexpr size_t kMessageCount = 32;
// Bounds how long reading can postpone deliveries.
constexpr int kMaxCallCount = 8;

// The arguments of one recvmmsg() call.
struct MessageBuffers {
  using Control = std::array<uint8_t, CMSG_SPACE(sizeof(timespec))>;

  MessageBuffers() {
    for (size_t index = 0; index < kMessageCount; ++index) {
      vectors[index] = {.iov_base = packets[index].data(), .iov_len = kEmulatedMtu};
      messages[index].msg_hdr = {.msg_iov = &vectors[index],
                                 .msg_iovlen = 1,
                                 .msg_control = controls[index].data(),
                                 .msg_controllen = sizeof(Control)};
    }
  }

  std::array<std::array<uint8_t, kEmulatedMtu>, kMessageCount> packets{};
  std::array<Control, kMessageCount> controls{};
  std::array<iovec, kMessageCount> vectors{};
  std::array<mmsghdr, kMessageCount> messages{};
};

template <typename Value>
void SetOption(const Descriptor& socket, int option, const Value& value) {
  CheckSystemCall(setsockopt(socket.Get(), SOL_SOCKET, option, &value, sizeof(value)),
                  "configure a packet socket");
}

Descriptor OpenPacketSocket() {
  Descriptor capture = AdoptDescriptor(
      socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a packet socket");
  // Classic BPF that accepts only outgoing packets.
  std::array<sock_filter, 4> filter = {{
      BPF_STMT(BPF_LD | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, PACKET_OUTGOING, 0, 1),
      BPF_STMT(BPF_RET, kEmulatedMtu),
      BPF_STMT(BPF_RET, 0),
  }};
  SetOption(capture, SO_ATTACH_FILTER, sock_fprog{.len = filter.size(), .filter = filter.data()});
  SetOption(capture, SO_RCVBUFFORCE, kSocketBufferSize);
  SetOption(capture, SO_TIMESTAMPNS, 1);
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ETH_P_ALL),
                            .sll_ifindex = static_cast<int>(if_nametoindex(kDeviceName))};
  CheckSystemCall(bind(capture.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                  "bind a packet socket to wan0");
  return capture;
}

}  // namespace

PacketCapture::PacketCapture(const NodeNamespace& node_namespace) {
  std::async(std::launch::async, [&] {
    node_namespace.Enter();
    socket_ = OpenPacketSocket();
  }).get();
  SetDeviceQueueLength(socket_, kUnreadQueueLength);
}

void PacketCapture::ReadPackets(const PacketHandler& handle_packet) const {
  thread_local MessageBuffers buffers;
  size_t count = kMessageCount;
  for (int call = 0; call < kMaxCallCount && count == kMessageCount; ++call) {
    count = static_cast<size_t>(
        std::max(0, recvmmsg(socket_.Get(), buffers.messages.data(), kMessageCount, 0, nullptr)));
    const TimestampConverter converter;
    for (size_t index = 0; index < count; ++index) {
      timespec timestamp{};  // The only control message.
      std::memcpy(&timestamp, &buffers.controls[index][CMSG_LEN(0)], sizeof(timestamp));
      handle_packet(MutableByteView(buffers.packets[index]).first(buffers.messages[index].msg_len),
                    converter.ToMachineTime(timestamp));
    }
  }
}

uint64_t PacketCapture::ReadDropCount() const {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  CheckSystemCall(getsockopt(socket_.Get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size),
                  "SO_MEMINFO");
  return values[SK_MEMINFO_DROPS];
}

}  // namespace vantage::testbed
