#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/error.h"
#include "base/timer.h"
#include "io/dns_lookup.h"
#include "io/event_loop.h"

namespace vantage {

// Keeps the addresses of one host current, and keeps the last ones while DNS fails. A name that no
// longer exists has none, because another machine may get them.
class HostResolver {
 public:
  // Returns true for an address of this node's own resolver, which then withdraws that address's
  // name.
  using OwnAddressHandler = std::function<bool(const SocketAddress& address)>;

  // `callback` runs after each lookup. A numeric `host` needs none and has its address at once.
  HostResolver(EventLoop& loop, std::string host, uint16_t port, std::function<void()> callback,
               OwnAddressHandler own_address_handler = nullptr);
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;

  // Starts a lookup now unless one is running or has just ended. Call it when the addresses fail.
  void Refresh();

  const std::vector<SocketAddress>& GetAddresses() const { return addresses_; }
  // Why the latest lookup failed.
  const std::optional<Error>& GetError() const { return error_; }

 private:
  void StartLookup();
  void HandleResult(Result<std::vector<SocketAddress>> result);

  EventLoop& loop_;
  std::string host_;
  uint16_t port_;
  std::function<void()> callback_;
  OwnAddressHandler own_address_handler_;
  std::optional<DnsLookup> lookup_;
  std::vector<SocketAddress> addresses_;
  std::optional<Error> error_;
  Instant last_result_time_ = kDistantPast;
  Duration retry_interval_;
  Timer timer_;
};

}  // namespace vantage
