#pragma once

#include <optional>

#include "base/bytes.h"
#include "io/native_address.h"

// Datagrams of a socket that is not connected. The routing table chooses the source address.

namespace vantage {

// Returns the size, or nothing if no datagram is waiting.
std::optional<size_t> ReceiveDatagramFrom(int socket, MutableByteView buffer,
                                          NativeAddress& source);
// A failure sets errno.
bool SendDatagramTo(int socket, ByteView datagram, const NativeAddress& destination);

}  // namespace vantage
