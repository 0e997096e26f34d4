#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/error.h"
#include "io/event_loop.h"

namespace vantage {

// One lookup of a host name with getaddrinfo(), on a thread that nothing waits for. Destruction
// cancels the callback.
class DnsLookup {
 public:
  // In the order of RFC 6724. Empty if a name server denies a name that has `previous_addresses`.
  using Addresses = Result<std::vector<SocketAddress>>;

  // Starts the one thread that stays, so that lookups still work at a limit on threads. Lookup
  // threads inherit their creator's signal mask.
  static void ReserveThread();

  // `callback` runs once, never inside the constructor, and may destroy the lookup. If the query
  // for only one address family fails, the result keeps that family's `previous_addresses`.
  DnsLookup(EventLoop& loop, const std::string& host, uint16_t port,
            std::vector<SocketAddress> previous_addresses,
            std::function<void(Addresses addresses)> callback);
  DnsLookup(const DnsLookup&) = delete;
  DnsLookup& operator=(const DnsLookup&) = delete;
  ~DnsLookup();

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace vantage
