#include "routing/address_observer.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr size_t kMaxObservationCount = 8;
// Rendezvous offices renew their observations within this time.
constexpr Duration kMaxObservationAge = 90s;
constexpr std::chrono::seconds kMaxClockOffset = std::chrono::years(100);

}  // namespace

std::string_view GetNatKindName(NatKind kind) {
  constexpr std::array<std::string_view, 5> kNames = {"unknown", "none", "translated",
                                                      "endpoint_independent", "symmetric"};
  return kNames.at(static_cast<size_t>(kind));
}

void AddressObserver::SetLocalAddresses(std::vector<SocketAddress> addresses) {
  if (addresses != local_addresses_) {
    if (!std::exchange(local_addresses_, std::move(addresses)).empty()) {
      move_callback_();
    }
    observations_.clear();
    PublishAddresses();
  }
}

void AddressObserver::Handle(NodeId peer, const StatusMessage& status) {
  const bool is_office = context_.IsOffice(peer);
  if (status.observed_address.port == 0 || (!is_office && !context_.is_office)) {
    return;
  }
  // The source of a TCP connection says nothing about UDP.
  if (const auto link = context_.FindLink(peer); link && link->is_tcp && !context_.is_office) {
    return;
  }
  // A new address from the same observer means that the earlier mappings are gone.
  const auto previous = observations_.find(peer);
  const bool has_moved =
      previous != observations_.end() && previous->second.address != status.observed_address;
  if (has_moved && is_office && previous->second.address.ip != status.observed_address.ip) {
    move_callback_();
  }
  std::erase_if(observations_, [&](const auto& entry) {
    return (is_office && (has_moved || !context_.IsOffice(entry.first))) ||
           entry.second.time + kMaxObservationAge < context_.GetNow();
  });
  const bool is_outranked =
      !is_office && !observations_.empty() && context_.IsOffice(observations_.begin()->first);
  if (is_outranked ||
      (observations_.size() >= kMaxObservationCount && !observations_.contains(peer))) {
    return;
  }
  observations_[peer] = {status.observed_address, context_.GetNow(),
                         std::clamp(status.wall_time - context_.runtime.GetWallTime(),
                                    -kMaxClockOffset, kMaxClockOffset)};
  PublishAddresses();
}

std::vector<SocketAddress> AddressObserver::ListObservedAddresses() const {
  std::map<SocketAddress, int> counts;
  std::vector<SocketAddress> addresses;
  for (const auto& [peer, observation] : observations_) {
    if (++counts[observation.address] == 1) {
      addresses.push_back(observation.address);
    }
  }
  std::ranges::sort(addresses, {}, [&](const SocketAddress& address) {
    return std::pair(-counts.at(address), address);
  });
  return addresses;
}

NatKind AddressObserver::GetNatKind() const {
  std::vector<SocketAddress> translated;
  for (const auto& [peer, observation] : observations_) {
    if (!Contains(local_addresses_, observation.address)) {
      translated.push_back(observation.address);
    }
  }
  if (translated.empty()) {
    return observations_.empty() ? NatKind::kUnknown : NatKind::kNone;
  }
  NatKind kind = NatKind::kTranslated;
  std::ranges::sort(translated);
  for (size_t index = 1; index < translated.size(); ++index) {
    if (translated[index] == translated[index - 1]) {
      return NatKind::kEndpointIndependent;
    }
    if (translated[index].ip == translated[index - 1].ip) {
      kind = NatKind::kSymmetric;
    }
  }
  return kind;
}

std::optional<Duration> AddressObserver::GetClockOffset() const {
  std::vector<Duration> offsets;
  for (const auto& [peer, observation] : observations_) {
    if (context_.IsOffice(peer)) {
      offsets.push_back(observation.clock_offset);
    }
  }
  if (offsets.empty()) {
    return std::nullopt;
  }
  std::ranges::sort(offsets);
  return offsets[offsets.size() / 2];
}

// Lists one observed address per IP version, unless only its observer can use it, and then the
// local addresses. A peer's first flight goes to the first of them.
void AddressObserver::PublishAddresses() {
  const bool is_symmetric = GetNatKind() == NatKind::kSymmetric;
  std::vector<SocketAddress> addresses;
  for (const SocketAddress& address : ListObservedAddresses()) {
    if (std::ranges::count(addresses, address.IsIpv4(), &SocketAddress::IsIpv4) == 0 &&
        (!is_symmetric || Contains(local_addresses_, address))) {
      addresses.push_back(address);
    }
  }
  const auto observed_count = std::ssize(addresses);
  for (const SocketAddress& address : local_addresses_) {
    if (addresses.size() < kMaxRecordAddressCount && !Contains(addresses, address)) {
      addresses.push_back(address);
    }
  }
  // A stable order avoids new record versions.
  std::sort(addresses.begin(), addresses.begin() + observed_count);
  std::sort(addresses.begin() + observed_count, addresses.end());
  own_record_.SetAddresses(std::move(addresses));
}

}  // namespace vantage
