#pragma once

#include <filesystem>

#include "base/error.h"
#include "client/byte_queue.h"
#include "io/descriptor.h"

// Unix stream sockets whose directory may have a path of any length.

namespace vantage {

// Fails with kUnreachable if nothing listens at `path`, and kDenied without permission.
Result<Descriptor> ConnectUnixSocket(const std::filesystem::path& path);
// Returns a non-blocking listener that only its owner and group can connect to. Replaces an
// existing socket unless a process listens on it.
Result<Descriptor> ListenOnUnixSocket(const std::filesystem::path& path);

// Sends and consumes as much of `output` as `socket` takes without blocking. If the peer has
// closed, discards `output`; the reading side reports that after the peer's last bytes.
void SendQueuedBytes(int socket, ByteQueue& output);

}  // namespace vantage
