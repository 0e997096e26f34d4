#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "anycast/office_ranking.h"
#include "base/address.h"
#include "base/background_executor.h"
#include "base/counters.h"
#include "base/datagram_sink.h"
#include "base/state_store.h"
#include "base/timer.h"
#include "base/tuning.h"
#include "link/neighbors.h"
#include "membership/host_table.h"
#include "membership/lease_duration.h"
#include "transport/route_policy.h"

namespace vantage {

class HostDirectory;
struct Identity;
class MemberStore;
struct PeerAvailability;
class RelayQuota;
class Router;
class StreamHost;
class VerificationCache;

struct NodeConfig {
  // Resolved addresses of offices. May be empty, unreachable or include this node.
  std::vector<SocketAddress> seeds;
  bool has_unresolved_seed = false;
  // Addresses of the host's interfaces at which this node listens.
  std::vector<SocketAddress> local_addresses;
  // Names to publish in this node's record. Listeners are registered with the StreamHost.
  std::vector<std::string> service_names;
  // Only an office publishes these two.
  HostTable host_table;
  uint16_t tcp_port = 0;

  bool relay_enabled = true;
  std::optional<Bandwidth> relay_max_rate;
  // Relayed bytes per calendar month (UTC), counted across restarts in the StateStore.
  std::optional<uint64_t> relay_monthly_quota;

  // The duration of an office's lease: see directory/office_lease.h.
  Duration max_isolation = kDefaultMaxIsolation;
  size_t max_streams = 131'072;
  // Replaces both the stall timeout and the idle timeout of StreamTimeouts.
  std::optional<Duration> stall_timeout;
  // See StreamLimits.
  std::map<std::string, Duration> service_stall_timeouts;
  Tuning tuning;
};

struct NodeStatus {
  std::string name;
  bool ready = false;
  size_t member_count = 0;
  size_t stream_count = 0;
  size_t relayed_circuit_count = 0;
  uint64_t relayed_bytes_this_month = 0;
  AccessMetrics access;
  NodeCounters counters;
};

// The whole protocol of one node, with no I/O, clock or thread. The owner runs this loop:
//
//   runtime.SetTime(...);
//   node.HandleDatagram(...) for each datagram, and any StreamHost or Router calls;
//   node.Poll();
//   sleep until node.GetNextDeadline(), the next datagram or the next application event.
//
// Send timestamps are the Runtime's time, so set it again just before Poll() after slow work.
class Node {
 public:
  // `runtime`, `sink` and `state_store` must outlive the node. Nodes may share
  // `verification_cache`.
  Node(Runtime& runtime, DatagramSink& sink, StateStore& state_store, BackgroundExecutor& executor,
       const Identity& identity, std::shared_ptr<VerificationCache> verification_cache,
       const NodeConfig& config);
  ~Node();

  // `receive_time` is when the host received the datagram, ideally from a kernel timestamp; it is
  // not after the Runtime's time. `datagram` is decrypted in place.
  void HandleDatagram(Instant receive_time, const AddressPair& address, MutableByteView datagram);
  // Runs expired timers and stream callbacks, then sends what pacing allows.
  void Poll();
  // Valid after Poll(). May be in the past if Poll() stopped to let input in.
  Instant GetNextDeadline() const;
  // The last Poll() has left packets that are due, so that input gets a turn first.
  bool HasSendBacklog() const;

  // Applies everything but `config.tuning`, without affecting open streams.
  void Reconfigure(const NodeConfig& config);
  // Switches to a renewed certificate of the same name and signing key.
  void RenewIdentity(const Identity& identity);
  // Refuses new circuits, tells the sources of relayed circuits and of SERVICE.any streams to go
  // elsewhere, and saves state. Streams are still accepted.
  void StartDrain();
  // Refuses new streams, and tells their openers to hold them for this node's next process.
  void StopServing();
  // True once the peers have reacted to the latest of these two calls.
  bool IsDrained() const;
  // Call after the last datagram. Lets the next process take the streams that are sent from now on
  // by openers which have not heard of the stop.
  void PrepareExit();
  // See SessionTable::CountAborts().
  size_t CountAborts() const;

  // A shortage of CPU time does not limit the bulk that this node sends to less than `rate`.
  void SetMinBulkRate(Bandwidth rate);
  // While set, bulk leaves a few percent of the uplink unused, and takes seconds to reach the rest.
  // Requests then meet a shorter queue there. A home far from its offices uses a long SendTick.
  void SetConservativeUpload(bool is_conservative);

  StreamHost& GetStreams();
  Router& GetRouter();
  HostDirectory& GetHosts();
  // See OfficeSelector::RankOffices().
  OfficeRanking RankOffices(const std::string& service);
  RelayQuota& GetRelayQuota();
  const MemberStore& GetMembers() const;
  const Neighbors& GetNeighbors() const;
  PeerAvailability GetPeerAvailability(NodeId peer) const;
  NodeStatus GetStatus() const;
  const NodeCounters& GetCounters() const;
  // Sessions are spread evenly over partitions, so that thousands can be listed in several steps.
  static constexpr size_t kSessionPartitionCount = 256;
  std::vector<SessionMetrics> ListSessions(size_t first_partition = 0,
                                           size_t partition_count = kSessionPartitionCount) const;

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace vantage
