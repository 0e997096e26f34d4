#pragma once

#include <span>
#include <vector>

#include "io/windows/win32.h"

// Readiness of sockets, from the driver beneath select() and WSAPoll(). Those cannot wait for
// events or timers too. select() does not report a reset to a writer, and WSAPoll() keeps reporting
// a peer's end of file to one. See journal/windows.md.

namespace vantage {

// The driver's layout.
struct SocketPoll {
  // Data, an end of file, or a connection to accept.
  static constexpr ULONG kReadable = 0x001 | 0x008 | 0x080;
  static constexpr ULONG kWritable = 0x004;
  static constexpr ULONG kReset = 0x010;
  static constexpr ULONG kConnectFailed = 0x100;

  SOCKET socket = INVALID_SOCKET;
  ULONG events = 0;
  NTSTATUS status = 0;
};

// Returns those of `sockets` that have one of their events. If none has and there are
// `wakeup_events`, first waits until that changes or one of these is signalled.
std::vector<SocketPoll> PollSockets(std::span<const SocketPoll> sockets,
                                    std::vector<HANDLE> wakeup_events);
// Returns those of `events` that `socket` has now.
ULONG PollSocket(int socket, ULONG events);

}  // namespace vantage
