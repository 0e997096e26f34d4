#pragma once

#include <filesystem>

#include "base/error.h"
#include "io/socket_io.h"

// Stream connections between processes of this machine: Unix sockets, whose directory may have a
// path of any length, or named pipes on Windows. They work with Acceptor and WatchedDescriptor.

namespace vantage {

// Fails with kUnreachable if nothing listens at `path`, and kDenied without permission.
Result<Descriptor> ConnectLocalSocket(const std::filesystem::path& path);
// Returns a listener that only its owner and group can connect to. Replaces the file at `path` of
// an earlier listener, unless that still listens.
Result<Descriptor> ListenOnLocalSocket(const std::filesystem::path& path);
// Removes the file of a listener that has closed.
inline void RemoveLocalSocket(const std::filesystem::path& path) {
  std::error_code ignored;
  std::filesystem::remove(path, ignored);
}
// True if root or this process's user made the connection.
bool IsPeerAdministrator(int socket);

// False where the two functions below pass no descriptor at all.
bool CanPassDescriptors();
// As SendBytes(). The first byte takes a copy of the file's `descriptor` along, where possible.
ssize_t SendWithDescriptor(int socket, ByteView data, int descriptor);
// As ReceiveBytes(). Sets `descriptor` if one came along.
ssize_t ReceiveWithDescriptor(int socket, MutableByteView buffer, Descriptor& descriptor);

}  // namespace vantage
