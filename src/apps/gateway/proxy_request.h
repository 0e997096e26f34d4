#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "membership/host_table.h"
#include "membership/name.h"

namespace vantage {

// The limit on a proxy handshake, including an HTTP request's header.
inline constexpr size_t kMaxProxyHandshakeSize = 16 << 10;

// What to do with the bytes that a proxy client has sent so far.
struct ProxyStep {
  // All bytes to send to the client so far. As the input grows, this only grows.
  std::string reply;
  // False if the handshake needs more input.
  bool is_complete = false;
  // Set if the handshake is complete and the connection is to be bridged. Otherwise it closes after
  // `reply`.
  std::optional<ServiceAddress> destination;
  // True if `destination` applies only to the HTTP request at the start of the input.
  bool is_http_request = false;
  // The input that followed a tunnel's handshake.
  std::string stream_prefix;
  // Why the request is rejected.
  std::optional<Error> error;
  // True if a host name that has yet to arrive could change the result.
  bool depends_on_hosts = false;
};

// How much the `hosts` of ParseProxyHandshake() say about the names that they lack.
enum class HostCoverage : uint8_t {
  // No such name is served.
  kComplete,
  // They are the last that this node knew, so such a name is a temporary error.
  kLastKnown,
  // This node has never known the names, so /proxy.pac is a temporary error too.
  kUnknown,
};

// Interprets a SOCKS5 (RFC 1928) or HTTP (RFC 9112) proxy handshake, or a request for /proxy.pac.
// Success is replied at once, so that the client's data leaves with the stream's open. Only `hosts`
// and names of the form SERVICE.NODE.vantage are served. `proxy_address` is "HOST:PORT", for the
// PAC file.
ProxyStep ParseProxyHandshake(std::string_view input, std::string_view proxy_address,
                              const HostMap& hosts,
                              HostCoverage coverage = HostCoverage::kComplete);

}  // namespace vantage
