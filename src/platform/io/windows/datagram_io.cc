#include "io/windows/datagram_io.h"

#include "io/windows/win32.h"

namespace vantage {

std::optional<size_t> ReceiveDatagramFrom(int socket, MutableByteView buffer,
                                          NativeAddress& source) {
  while (true) {
    int source_size = sizeof(source);
    const int size = recvfrom(socket, reinterpret_cast<char*>(buffer.data()), buffer.size(), 0,
                              &source.generic, &source_size);
    if (size >= 0) {
      return size;
    }
    // Each of these consumes an ICMP error or a datagram that is too large.
    if (const int error = WSAGetLastError();
        error != WSAECONNRESET && error != WSAENETRESET && error != WSAEMSGSIZE) {
      return std::nullopt;
    }
  }
}

bool SendDatagramTo(int socket, ByteView datagram, const NativeAddress& destination) {
  return CheckWin32Call(sendto(socket, reinterpret_cast<const char*>(datagram.data()),
                               datagram.size(), 0, &destination.generic,
                               destination.GetSize()) >= 0);
}

}  // namespace vantage
