#include "routing/seed_client.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kMinQueryInterval = 150ms;
constexpr Duration kMaxQueryInterval = 5s;

}  // namespace

SeedClient::SeedClient(const ControlContext& context, const Replica& replica)
    : context_(context),
      replica_(replica),
      timer_(context.runtime, kMinQueryInterval, kMaxQueryInterval, [this] { QuerySeeds(); }) {}

void SeedClient::SetSeeds(const std::vector<SocketAddress>& addresses) {
  std::vector<SeedReport> seeds;
  for (const SocketAddress& address : addresses) {
    if (std::ranges::count(seeds, address, &SeedReport::address) > 0) {
      continue;
    }
    const SeedReport* known = FindSeed(address);
    seeds.push_back(known != nullptr ? *known : SeedReport{.address = address});
    if (known == nullptr) {
      context_.neighbors.QueryRecord(address);
      timer_.Restart();
    }
  }
  seeds_ = std::move(seeds);
}

void SeedClient::HandleRecordReply(const SocketAddress& address, NodeId member) {
  SeedReport* seed = FindSeed(address);
  if (seed == nullptr) {
    return;
  }
  seed->detail = context_.GetName(member);
  seed->is_revoked = false;
  seed->state = member == context_.self ? SeedReport::State::kThisNode : SeedReport::State::kMember;
  if (member != context_.self &&
      (context_.is_office || IsAddressUnlisted(*seed) ||
       replica_.ListLinkedOffices().size() < kMaxRendezvousOfficeCount)) {
    context_.neighbors.Connect(member, address);
  }
}

void SeedClient::HandleInvalidRecord(const SocketAddress& address, std::string_view reason,
                                     bool is_revoked) {
  if (SeedReport* seed = FindSeed(address)) {
    seed->state = SeedReport::State::kInvalidRecord;
    seed->detail = reason;
    seed->is_revoked = is_revoked;
  }
}

void SeedClient::HandleLinkDown(NodeId peer) {
  if (!context_.IsOffice(peer)) {
    return;
  }
  if (std::ranges::any_of(seeds_, [&](const SeedReport& seed) {
        return IsAddressUnlisted(seed) && GetNodeId(seed.detail) == peer;
      })) {
    timer_.Restart();
  }
  if (!replica_.ListLinkedOffices().empty()) {
    return;
  }
  for (SeedReport& seed : seeds_) {
    if (seed.state == SeedReport::State::kMember) {
      seed = {.address = seed.address};
    }
  }
  timer_.Restart();
}

SeedReport* SeedClient::FindSeed(const SocketAddress& address) {
  const auto found = std::ranges::find(seeds_, address, &SeedReport::address);
  return found == seeds_.end() ? nullptr : &*found;
}

bool SeedClient::IsAddressUnlisted(const SeedReport& seed) const {
  if (seed.state != SeedReport::State::kMember) {
    return false;
  }
  const MemberRecordPtr record = context_.members.FindRecord(GetNodeId(seed.detail));
  return record && !Contains(record->addresses, seed.address);
}

void SeedClient::QuerySeeds() {
  const bool has_office = !replica_.ListLinkedOffices().empty();
  for (const SeedReport& seed : seeds_) {
    const bool is_done = seed.state == SeedReport::State::kThisNode ||
                         (seed.state == SeedReport::State::kMember && has_office);
    if (!is_done || (IsAddressUnlisted(seed) && !context_.FindLink(GetNodeId(seed.detail)))) {
      context_.neighbors.QueryRecord(seed.address);
    }
  }
}

}  // namespace vantage
