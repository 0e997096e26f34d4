#pragma once

#include <cstddef>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/error.h"
#include "io/descriptor.h"

// Non-blocking sockets to local applications.
//
// TCP sockets send without delay and have bounded kernel buffers. From the moment they open,
// closing them sends a reset, so that a crash of this process never looks like an end of file.

namespace vantage {

// Accepted sockets inherit the options.
Result<Descriptor> ListenTcp(const SocketAddress& address);
// Starts a connection, from `source` if given. Fails with kOverloaded if no local port is free.
// With `will_send`, the caller must send as soon as it is established: that data completes the
// handshake, which saves a segment and a wake-up of the server. A link-local `target` needs the
// `scope_id` of its interface.
Result<Descriptor> ConnectTcp(const SocketAddress& target,
                              const std::optional<SocketAddress>& source, bool will_send = false,
                              uint32_t scope_id = 0);
// As the two above, but with buffers that grow for a long path. Either unspecified address listens
// on IPv4 and IPv6.
Result<Descriptor> ListenWideAreaTcp(const SocketAddress& address);
Result<Descriptor> ConnectWideAreaTcp(const SocketAddress& target);
// Returns std::nullopt before a connection is established, and after it has closed or failed.
std::optional<SocketAddress> GetPeerAddress(int socket);
// Returns true once the connection that ConnectTcp() started is established, even if the server
// has since replied and reset it.
Result<bool> PollConnection(int socket, const SocketAddress& target);
// Lifts the limit by which ConnectTcp() keeps the server's send buffer small.
void EnlargeReceiveBuffer(int socket);
// Makes close() deliver the remaining data and an end of file.
void EnableOrderlyClose(int socket);
// Makes an orderly close() free the port at once, with a reset after the acknowledged end of file.
// Some systems then discard what their application has not read.
void AvoidTimeWait(int socket);
// Bytes, counting an end of file as one, that the other end has not acknowledged. Always 0 on
// Windows.
size_t GetUnacknowledgedSize(int socket);
// True if there are such bytes, and the connection has not failed.
bool HasPendingOutput(int socket);

Result<Descriptor> BindUdp(const SocketAddress& address);
// With `queues_errors`, the socket reports a failure until ReceiveUdpError() has returned them all.
Result<Descriptor> ConnectUdp(const SocketAddress& target, bool queues_errors,
                              uint32_t scope_id = 0);
struct UdpError {
  int error_number = 0;
  // The prefix of the datagram that the ICMP message contains.
  Bytes quote;
};
std::optional<UdpError> ReceiveUdpError(int socket);
// True if no interface has `address`. ListenTcp() and BindUdp() accept it, because it may appear.
bool IsUnassignedAddress(const SocketAddress& address);

// True if a listener on [::] also receives IPv4.
bool IsDualStackDefault();

// Returns and clears the socket's pending errno value, or returns 0.
int TakeSocketError(int socket);
bool SetSocketOption(int socket, int level, int option, int value);

}  // namespace vantage
