#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/error.h"
#include "base/state_store.h"
#include "base/timer.h"
#include "base/tuning.h"
#include "link/neighbors.h"
#include "membership/lease_duration.h"
#include "routing/reports.h"
#include "transport/route_policy.h"

namespace vantage {

class Administration;
struct ControlContext;
class Directory;
struct Identity;
class MemberStore;
class NameReserver;
class PeerHealth;
class ReplaceableStreams;
class ServiceCatalog;
class SetupKeyRing;
class StateAnnouncer;
class StreamHost;

struct RouterConfig {
  std::vector<SocketAddress> seeds;
  std::vector<SocketAddress> local_addresses;
  std::vector<std::string> service_names;
  // Pass false while the node drains or its relay quota is used up, so that peers avoid it.
  bool relay_enabled = true;
  Tuning tuning;
  // As in NodeConfig.
  Duration max_isolation = kDefaultMaxIsolation;
  bool has_unresolved_seed = false;
};

// The control plane of one node: its signed record and setup key rotation, the directory, the
// neighbour set, NAT traversal, and the routes of the sessions that it opens.
//
// Each asynchronous operation runs its callback exactly once, from a timer or a stream event and
// never before the call returns, unless the router is destroyed first.
class Router {
 public:
  template <typename T>
  using Callback = std::function<void(Result<T>)>;

  // Calls no method of `neighbors` or `streams` before Start(), and none from the destructor. All
  // references but `identity` must outlive the router, and none may call it after its destruction.
  Router(Runtime& runtime, const Identity& identity, MemberStore& members, SetupKeyRing& setup_keys,
         StateStore& state_store, Neighbors& neighbors, StreamHost& streams,
         const RouterConfig& config);
  ~Router();

  NeighborObserver& GetNeighborObserver();
  RoutePolicy& GetRoutePolicy();
  Directory& GetDirectory();
  Administration& GetAdministration();
  NameReserver& GetNameReserver();
  const ControlContext& GetContext() const;
  PeerHealth& GetPeerHealth();
  ServiceCatalog& GetServiceCatalog();
  StateAnnouncer& GetStateAnnouncer();
  ReplaceableStreams& GetReplaceableStreams();

  // Loads the saved directory, signs this node's record and contacts the seeds. `startup_callback`
  // runs once, when the node is ready and within 3 s. Until then the node holds back incoming
  // streams, except those to services whose name starts with "_".
  void Start(std::function<void()> startup_callback = {});
  // Applies everything but `config.tuning`.
  void Reconfigure(const RouterConfig& config);
  // Installs the certificate in the SetupKeyRing and publishes a record with it.
  void RenewIdentity(const Identity& identity);

  // True once the node has caught up with the mesh's revocations: see directory/catch_up_monitor.h.
  bool IsReady() const;
  // Fails if the node must not accept an application's stream from `requester` yet.
  Result<> CheckRequester(NodeId requester) const;
  // Includes this node. A home reports its offices' count, which exceeds the records that it holds.
  size_t GetMemberCount() const;
  // Returns the member's name if its record is held, else its ID in hexadecimal.
  std::string GetMemberName(NodeId id) const;
  RoutingDiagnostics GetDiagnostics() const;
  PathEstimate EstimatePath(NodeId office);
  // The interactive route of the newest session that this node has opened to `peer`.
  std::optional<Route> FindRoute(NodeId peer) const;
  // Empty at an office, and while no office is measured.
  std::optional<Duration> FindNearestOfficeRtt() const;

  // Takes about 2 s, or about 8 s `with_load`. Fails as a stream to `node` would.
  void Ping(std::string_view node, bool with_load, Callback<PingReport> callback);
  // Asks the offices. Takes at most 5 s.
  void ListMembers(Callback<MemberList> callback);
  // Stores the encoded Revocation here and at every office. Takes at most 10 s. Fails if the
  // revocation is invalid.
  void Revoke(ByteView revocation, Callback<RevocationReport> callback);

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace vantage
