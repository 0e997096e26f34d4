#include "routing/site_table.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "routing/link_map.h"

namespace vantage {
namespace {

// Bounds the time of a query. Further rows join the nearest site.
constexpr size_t kMaxSiteCount = 128;
// A home that is given a relay sends it up to 160 bit/s of probes and queries. So the three offices
// of a relay together cause it under 1% of its capacity.
constexpr Bandwidth kCapacityPerHome = Bandwidth::FromMbps(0.05);

}  // namespace

std::list<SiteTable::Site>::iterator SiteTable::FindSite(const Relay& relay) {
  auto nearest = sites_.begin();
  Duration min_distance = Duration::max();
  for (auto site = sites_.begin(); site != sites_.end(); ++site) {
    if (const Duration distance =
            ComputeRowDistance(relay.links, site->front()->links).value_or(Duration::max());
        distance < min_distance) {
      std::tie(nearest, min_distance) = std::pair(site, distance);
    }
  }
  return min_distance > kSiteRadius && sites_.size() < kMaxSiteCount ? sites_.emplace(sites_.end())
                                                                     : nearest;
}

void SiteTable::Store(Relay relay) {
  Remove(relay.member);
  const auto site = FindSite(relay);
  const NodeId member = relay.member;
  const Relay* stored =
      &entries_.emplace(member, Entry{std::move(relay), site}).first->second.relay;
  const auto is_better = [](const Relay* left, const Relay* right) {
    return std::tie(left->is_behind_nat, right->capacity, left->member) <
           std::tie(right->is_behind_nat, left->capacity, right->member);
  };
  site->insert(std::ranges::upper_bound(*site, stored, is_better), stored);
}

void SiteTable::Remove(NodeId member) {
  if (const auto found = entries_.find(member); found != entries_.end()) {
    std::erase(*found->second.site, &found->second.relay);
    if (found->second.site->empty()) {
      sites_.erase(found->second.site);
    }
    entries_.erase(found);
  }
}

std::vector<const SiteTable::Relay*> SiteTable::SelectRelays(NodeId home, size_t max_count) const {
  struct Choice {
    bool is_behind_nat = false;
    // Within its site.
    size_t rank = 0;
    double key = 0;
    const Relay* relay = nullptr;
  };
  const auto get_order = [](const Choice& choice) {
    return std::tie(choice.is_behind_nat, choice.rank, choice.key);
  };
  const auto keep_first = [&](std::vector<Choice>& choices, size_t count) {
    count = std::min(count, choices.size());
    std::ranges::partial_sort(choices, choices.begin() + static_cast<ptrdiff_t>(count), {},
                              get_order);
    choices.resize(count);
  };
  const Bandwidth full_capacity = kCapacityPerHome * static_cast<double>(entries_.size());
  std::vector<Choice> choices;
  for (const Site& site : sites_) {
    const size_t quota = (max_count / sites_.size()) + 1;
    std::vector<Choice> pool;
    for (const Relay* relay : site | std::views::take(std::max(site.size() / 4, 2 * quota))) {
      const double key = HashToFraction(static_cast<uint64_t>(home), relay->member);
      if (relay->member != home && key < relay->capacity / full_capacity) {
        pool.push_back({relay->is_behind_nat, 0, key, relay});
      }
    }
    keep_first(pool, quota);
    for (size_t rank = 0; rank < pool.size(); ++rank) {
      choices.emplace_back(pool[rank]).rank = rank;
    }
  }
  keep_first(choices, max_count);
  std::vector<const Relay*> relays(choices.size());
  std::ranges::transform(choices, relays.begin(), &Choice::relay);
  return relays;
}

}  // namespace vantage
