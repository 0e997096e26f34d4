#include "io/mesh_port.h"

#include "io/mesh_socket.h"
#include "io/socket.h"
#include "io/windows/win32.h"

namespace vantage {

void SetMeshOptions(int socket, int family) {
  SetSocketOption(socket, SOL_SOCKET, SO_RCVBUF, MeshSocket::kRequestedBufferSize);
  SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, MeshSocket::kRequestedBufferSize);
  SetSocketOption(socket, SOL_SOCKET, SO_EXCLUSIVEADDRUSE, 1);
  SetSocketOption(socket, IPPROTO_IP, IP_DONTFRAGMENT, 1);
  if (family == AF_INET6) {
    SetSocketOption(socket, IPPROTO_IPV6, IPV6_DONTFRAG, 1);
  }
}

Descriptor OpenBulkSocket(int /*main_socket*/) { return {}; }

// Windows counts no drops for a socket.
ReceiveBufferStatistics ReadReceiveBufferStatistics(int socket) {
  int buffer_size = 0;
  int size = sizeof(buffer_size);
  getsockopt(socket, SOL_SOCKET, SO_RCVBUF, reinterpret_cast<char*>(&buffer_size), &size);
  return {.size = static_cast<size_t>(buffer_size)};
}

}  // namespace vantage
