#include "io/mesh_port.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <array>

#include "io/mesh_socket.h"
#include "io/socket.h"
#include "io/socket_address.h"
#include "io/socket_primitives.h"
#include "wire/link_packet.h"

namespace vantage {

void SetMeshOptions(int socket, int family) {
  // The forced variants exceed net.core.rmem_max and wmem_max, and need CAP_NET_ADMIN.
  for (const auto& [forced, plain] :
       {std::pair(SO_RCVBUFFORCE, SO_RCVBUF), std::pair(SO_SNDBUFFORCE, SO_SNDBUF)}) {
    if (!SetSocketOption(socket, SOL_SOCKET, forced, MeshSocket::kRequestedBufferSize)) {
      SetSocketOption(socket, SOL_SOCKET, plain, MeshSocket::kRequestedBufferSize);
    }
  }
  SetSocketOption(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  SetSocketOption(socket, IPPROTO_UDP, UDP_GRO, 1);
  SetSocketOption(socket, IPPROTO_IP, IP_FREEBIND, 1);
  SetSocketOption(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (family == AF_INET) {
    SetSocketOption(socket, IPPROTO_IP, IP_PKTINFO, 1);
    return;
  }
  SetSocketOption(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  SetSocketOption(socket, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  SetSocketOption(socket, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  SetSocketOption(socket, IPPROTO_IPV6, IPV6_DONTFRAG, 1);
}

// `main_socket` was bound without SO_REUSEPORT, so that a second daemon on the same port fails.
Descriptor OpenBulkSocket(int main_socket) {
  // Returns the index of the receiving socket, in the order of binding.
  std::array<sock_filter, 10> instructions = {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, kBulkFlagsMask),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kBulkFlags, 5, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, kFragmentFlagsMask),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kFragmentFlags, 0, 3),
      // A batch that GRO has coalesced may include the end of the reply.
      BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
      BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, kMaxDatagramSize, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{.len = instructions.size(), .filter = instructions.data()};
  const SocketAddress address = GetLocalAddress(main_socket);
  Descriptor result = CreateSocket(GetFamily(address), SOCK_DGRAM);
  SetMeshOptions(result.Get(), GetFamily(address));
  const bool is_steering = SetSocketOption(main_socket, SOL_SOCKET, SO_REUSEPORT, 1) &&
                           SetSocketOption(result.Get(), SOL_SOCKET, SO_REUSEPORT, 1) &&
                           BindSocket(result.Get(), address) &&
                           setsockopt(result.Get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                                      sizeof(program)) == 0;
  return is_steering ? std::move(result) : Descriptor();
}

ReceiveBufferStatistics ReadReceiveBufferStatistics(int socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof(memory);
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return {.size = memory[SK_MEMINFO_RCVBUF], .drop_count = memory[SK_MEMINFO_DROPS]};
}

}  // namespace vantage
