#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "directory/own_record.h"
#include "routing/reports.h"

namespace vantage {

// Learns from status messages how other members see this node, and chooses the addresses of its
// record. Homes count as observers only while no office does.
class AddressObserver {
 public:
  // `move_callback` is called when a local or an observed IP address has changed.
  AddressObserver(const ControlContext& context, OwnRecord& own_record,
                  std::function<void()> move_callback)
      : context_(context), own_record_(own_record), move_callback_(std::move(move_callback)) {}

  void SetLocalAddresses(std::vector<SocketAddress> addresses);
  void Handle(NodeId peer, const StatusMessage& status);
  void HandleLinkDown(NodeId peer) { observations_.erase(peer); }

  // The most often observed first, without duplicates.
  std::vector<SocketAddress> ListObservedAddresses() const;
  NatKind GetNatKind() const;
  std::optional<Duration> GetClockOffset() const;

 private:
  struct Observation {
    SocketAddress address;
    Instant time;
    Duration clock_offset{};
  };

  void PublishAddresses();

  const ControlContext& context_;
  OwnRecord& own_record_;
  std::function<void()> move_callback_;
  std::vector<SocketAddress> local_addresses_;
  std::map<NodeId, Observation> observations_;
};

}  // namespace vantage
