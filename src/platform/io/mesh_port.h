#pragma once

#include <cstddef>
#include <cstdint>

#include "io/descriptor.h"

// The parts of MeshSocket that differ between platforms.

namespace vantage {

// Call before binding. Also prohibits fragmentation, and makes an IPv6 socket receive IPv4.
void SetMeshOptions(int socket, int family);

// Returns a second socket on the port of `main_socket` that receives its bulk packets and reply
// fragments, or no descriptor if the kernel cannot steer them.
Descriptor OpenBulkSocket(int main_socket);

struct ReceiveBufferStatistics {
  size_t size = 0;
  uint64_t drop_count = 0;
};
ReceiveBufferStatistics ReadReceiveBufferStatistics(int socket);

}  // namespace vantage
