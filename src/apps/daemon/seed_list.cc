#include "daemon/seed_list.h"

#include <algorithm>
#include <set>

namespace vantage {

void SeedList::SetSeeds(const std::vector<HostPort>& seeds) {
  std::erase_if(resolvers_, [&](const auto& entry) {
    return std::ranges::find(seeds, entry.first) == seeds.end();
  });
  for (const HostPort& seed : seeds) {
    resolvers_.try_emplace(seed, loop_, seed.host, seed.port, callback_, own_address_handler_);
  }
}

void SeedList::Refresh() {
  for (auto& [seed, resolver] : resolvers_) {
    resolver.Refresh();
  }
}

std::vector<SocketAddress> SeedList::GetAddresses() const {
  std::set<SocketAddress> addresses;
  for (const auto& [seed, resolver] : resolvers_) {
    addresses.insert(resolver.GetAddresses().begin(), resolver.GetAddresses().end());
  }
  return {addresses.begin(), addresses.end()};
}

bool SeedList::HasUnresolvedSeed() const {
  return std::ranges::any_of(resolvers_,
                             [](const auto& entry) { return entry.second.GetAddresses().empty(); });
}

std::vector<Error> SeedList::GetErrors() const {
  std::vector<Error> errors;
  for (const auto& [seed, resolver] : resolvers_) {
    if (resolver.GetError()) {
      errors.push_back(*resolver.GetError());
    }
  }
  return errors;
}

}  // namespace vantage
