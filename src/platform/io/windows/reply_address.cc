#include "io/reply_address.h"

#include <bit>

#include "io/windows/datagram_io.h"

namespace vantage {

std::optional<size_t> ReplyAddress::ReceiveDatagram(int socket, MutableByteView buffer) {
  NativeAddress source{};
  const std::optional<size_t> size = ReceiveDatagramFrom(socket, buffer, source);
  source_ = ToSocketAddress(source.generic);
  native_source_ = std::bit_cast<decltype(native_source_)>(source);
  return size;
}

void ReplyAddress::SendReply(int socket, ByteView datagram) {
  SendDatagramTo(socket, datagram, std::bit_cast<NativeAddress>(native_source_));
}

}  // namespace vantage
