#pragma once

#include <functional>
#include <map>
#include <vector>

#include "config/host_port.h"
#include "io/host_resolver.h"

namespace vantage {

// The current addresses of the configured seeds.
class SeedList {
 public:
  // `callback` runs whenever GetAddresses() may have changed through a DNS lookup.
  SeedList(EventLoop& loop, std::function<void()> callback,
           HostResolver::OwnAddressHandler own_address_handler)
      : loop_(loop),
        callback_(std::move(callback)),
        own_address_handler_(std::move(own_address_handler)) {}

  void SetSeeds(const std::vector<HostPort>& seeds);
  // Looks the names up again, because no seed answers or this host has moved.
  void Refresh();

  // Sorted, without duplicates.
  std::vector<SocketAddress> GetAddresses() const;
  bool HasUnresolvedSeed() const;
  // The failure of each name whose latest lookup failed.
  std::vector<Error> GetErrors() const;

 private:
  EventLoop& loop_;
  std::function<void()> callback_;
  HostResolver::OwnAddressHandler own_address_handler_;
  std::map<HostPort, HostResolver> resolvers_;
};

}  // namespace vantage
