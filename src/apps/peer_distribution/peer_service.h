#pragma once

#include <boost/json/object.hpp>
#include <list>
#include <memory>

#include "config/config.h"
#include "io/acceptor.h"
#include "membership/identity.h"
#include "peer_distribution/holding.h"
#include "peer_distribution/share_publisher.h"

namespace vantage {

// Peer distribution in the daemon: the swarms of its shares, and those of its users' downloads.
class PeerService {
 public:
  // The references must outlive the service. `config` is read whenever a reader is checked.
  // Served files take at most half of the descriptors that connections do not use.
  // `count_free_descriptors` returns the number that neither uses.
  PeerService(EventLoop& loop, Node& node, const Identity& identity, const Config& config,
              std::function<size_t()> count_free_descriptors);
  PeerService(const PeerService&) = delete;
  PeerService& operator=(const PeerService&) = delete;
  ~PeerService() { Stop(); }

  // Accepts the commands of this machine. The LocalApiServer must hold the socket's lock.
  Result<> Listen();
  // Call after each change of the configuration.
  void Reconfigure(const NodeConfig& node_config);
  // Leaves every swarm. The readers continue with other sources.
  void Stop();
  // Those that served files have, or that running commands may pass.
  size_t CountDescriptors() const;
  boost::json::object GetStatus() const;
  // The result may run on any other thread, also after the service's end.
  transfer::SnapshotPublisher GetPublisher() { return publisher_.GetCallback(); }

 private:
  void StartRestoring();
  void AddRestoredHolding(RestoredHolding restored);
  void AddHolding(Descriptor socket);
  Result<Holding::Membership> AdmitCommand(const transfer::JoinRequest& request);
  // Returns how many descriptors a new holding of `file_count` files may take.
  size_t EvictHoldings(uint64_t file_count);
  void RunMaintenance();

  EventLoop& loop_;
  const Config& config_;
  const NodeId own_id_;
  const size_t max_descriptor_count_;
  const std::function<size_t()> count_free_descriptors_;
  swarm::SwarmHost host_;
  const Holding::Context context_;
  SharePublisher publisher_;
  // Oldest first.
  std::list<Holding> holdings_;
  std::optional<Acceptor> acceptor_;
  Timer maintenance_timer_{loop_.GetRuntime(), [this] { RunMaintenance(); }};
};

}  // namespace vantage
