#pragma once

#include <cstdint>

#include "io/descriptor.h"
#include "io/native_address.h"

// The parts of socket.h and acceptor.h that differ between platforms. Failures set errno.

namespace vantage {

// Options that a platform ignores unless it has them.
enum class SocketHint : uint8_t {
  // A listener may take a port that has connections in TIME_WAIT, and no other may share it.
  kReusePort,
  kAllowUnassignedAddress,
  kDelayPortChoice,
  kDelayHandshake,
  kMaxSegmentSize,
  kMaxWindowSize,
  kFinWaitTimeout,
  kQueueIpv4Errors,
  kQueueIpv6Errors,
  kReportIpv4Destination,
  kReportIpv6Destination,
};
void SetSocketHint(int socket, SocketHint hint, int value = 1);
// Replaces a congestion controller such as BBR, which starts a timer for each segment of loopback.
void DisablePacing(int socket);

// The result is non-blocking, and no child process inherits it.
Descriptor CreateSocket(int family, int type);
// The same holds here.
Descriptor AcceptConnection(int listener);
// Returns a descriptor that only counts towards the process's limit.
Descriptor OpenSpareDescriptor();

bool BindSocket(int socket, const SocketAddress& address);
bool ListenOnSocket(int socket, int backlog);
// Fails with EINPROGRESS for a TCP connection that is under way.
bool ConnectSocket(int socket, const SocketAddress& address, uint32_t scope_id = 0);
// Fails with EAGAIN while the connection is under way. Includes VerifyDistinctPeer().
bool VerifyEstablished(int socket);

// If no server has the target's port, the kernel may choose it as the source port, and `socket`
// would read its own data. Then returns false, and sets errno as for any other closed port.
bool VerifyDistinctPeer(int socket);

}  // namespace vantage
