#include "routing/router.h"

#include <list>
#include <utility>

#include "anycast/office_monitor.h"
#include "anycast/peer_health.h"
#include "anycast/service_catalog.h"
#include "anycast/state_announcer.h"
#include "directory/administration.h"
#include "directory/name_reserver.h"
#include "routing/address_observer.h"
#include "routing/neighbor_selector.h"
#include "routing/path_estimator.h"
#include "routing/ping_client.h"
#include "routing/ping_server.h"
#include "routing/route_selector.h"
#include "routing/seed_client.h"

namespace vantage {
namespace {

constexpr Duration kCleanupInterval = 2min;
constexpr size_t kMaxPingCount = 64;

}  // namespace

// Owns the control plane's components and passes each event to those that it concerns.
class Router::Components final : public NeighborObserver {
 public:
  Components(const ControlContext& control_context, SetupKeyRing& setup_keys,
             StateStore& state_store, RouterConfig router_config)
      : context(control_context),
        config(std::move(router_config)),
        directory(context, setup_keys, state_store, rpc),
        catalog(context, directory, rpc, state_store) {}

  void Start(std::function<void()> startup_callback) {
    ApplyRecordConfig();
    directory.Start(std::move(startup_callback));
    context.members.AddRecordCallback(
        [this](const MemberRecordPtr& previous, const MemberRecordPtr& current) {
          HandleRecordChange(previous, current);
        });
    rpc.Serve(std::string(kDirectoryService),
              [this](NodeId, ByteView request) { return ServeDirectory(request); });
    exchange.Start();
    ping_server.Start();
    health.Start();
    catalog.Start();
    office_monitor.Start();
    seeds.SetSeeds(config.seeds);
    ReportSeeds();
    neighbor_selector.Start();
    cleanup_timer_.ArmAfter(context.DrawInterval(kCleanupInterval));
  }

  void ApplyRecordConfig() {
    directory.GetOwnRecord().SetOffers(config.service_names, config.relay_enabled);
    addresses.SetLocalAddresses(config.local_addresses);
    directory.GetCatchUpMonitor().GetLease().SetOfficeDuration(config.max_isolation);
  }

  void ReportSeeds() {
    directory.GetCatchUpMonitor().SetSilentSeed(
        config.has_unresolved_seed ||
        std::ranges::count(seeds.GetSeeds(), SeedReport::State::kNoAnswer, &SeedReport::state) > 0);
  }

  // Returns a callback that passes its result to `callback` from a timer.
  template <typename T>
  Callback<T> Defer(Callback<T> callback) {
    return [this, callback = std::move(callback)](Result<T> result) {
      deferred_calls_.emplace_back([callback, result = std::move(result)] { callback(result); });
      deferral_timer_.ArmAfter(Duration::zero());
    };
  }

  ByteView GetOwnRecord() const override {
    const MemberRecordPtr& record = directory.GetOwnRecord().Get();
    return record ? record->GetEncoded() : ByteView();
  }

  void HandleRecordReply(const SocketAddress& address, NodeId member) override {
    prober.HandleRecordReply(member);
    seeds.HandleRecordReply(address, member);
    ReportSeeds();
    hole_puncher.HandleRecordReply(address, member);
  }

  void HandleOwnRecordQuery(const SocketAddress& address) override {
    directory.GetCloneProber().HandleQuery(address);
  }

  void HandleOwnRecordReply(const SocketAddress& address, const MemberRecordPtr& record) override {
    directory.GetCloneProber().HandleReply(address, record);
  }

  void HandleInvalidRecord(const SocketAddress& address, std::string_view reason,
                           bool is_revoked) override {
    seeds.HandleInvalidRecord(address, reason, is_revoked);
  }

  void HandleLinkUp(NodeId peer) override {
    neighbor_selector.HandleLinkUp(peer);
    directory.HandleLinkUp(peer);
    hops.ClearFailures(context.self, peer);
    route_selector.HandleLinkUp();
    ProbeRestartedPeer(peer);
    announcer.HandleLinkUp(peer);
    if (context.IsOffice(peer) && directory.GetReplica().ListLinkedOffices().size() == 1) {
      relay_recovery.HandleReconnection();
    }
  }

  void HandleLinkDown(NodeId peer) override {
    neighbor_selector.HandleLinkDown(peer);
    directory.HandleLinkChange(peer);
    relay_recovery.HandleLinkDown(peer);
    map.HandleLinkDown(peer);
    seeds.HandleLinkDown(peer);
    addresses.HandleLinkDown(peer);
  }

  void HandleUnknownLink(NodeId peer) override {
    health.RecordNewProcess(peer);
    ProbeRestartedPeer(peer);
  }

  // The first packet that reaches the next process makes the session repeat its handshake.
  void ProbeRestartedPeer(NodeId peer) {
    if (health.IsRestarting(peer)) {
      route_selector.ProbeDirectPath(peer);
    }
  }

  void HandleMessage(NodeId peer, ByteView encoded) override {
    if (const std::optional<ControlMessage> message = DecodeControlMessage(encoded)) {
      std::visit(
          [&](const auto& alternative) {
            Dispatch(peer, alternative, directory, directory.GetAttestations(), resolver, exchange,
                     map, addresses, hole_puncher, stall_notifier, health, announcer,
                     office_monitor);
          },
          *message);
      administration.RecordContact(peer);
    }
  }

  ControlContext context;
  RouterConfig config;
  Rpc rpc{context};
  Directory directory;
  Administration administration{context, directory, rpc};
  NameReserver name_reserver{context, directory, rpc};
  RecordResolver resolver{context, directory, [this](NodeId member, const Error& error) {
                            route_selector.HandleLookupFailure(member, error);
                          }};
  SeedClient seeds{context, directory.GetReplica()};
  AddressObserver addresses{context, directory.GetOwnRecord(),
                            [this] { neighbor_selector.HandleMove(); }};
  HolePuncher hole_puncher{context};
  LinkMap links{context};
  RttProber prober{context, links, resolver, [this](NodeId member) {
                     relay_recovery.HandleProbeResult(member);
                     neighbor_selector.ScheduleSelection();
                   }};
  LinkExchange exchange{context, links, rpc};
  MapExchange map{context, links, prober, addresses};
  NeighborSelector neighbor_selector{context, directory, links, prober, exchange, map};
  HopTable hops{context.runtime.GetRandom()};
  RelayRecovery relay_recovery{context, links, hops, prober, hole_puncher};
  ActionBudgets budgets;
  std::multiset<NodeId> standby_relays;
  ReplaceableStreams replaceable_streams;
  RoutingContext routing{context,
                         config.tuning,
                         rpc,
                         resolver,
                         links,
                         prober,
                         exchange,
                         hole_puncher,
                         relay_recovery,
                         budgets,
                         standby_relays,
                         replaceable_streams,
                         directory,
                         hops};
  StallNotifier stall_notifier{context, directory, [this](NodeId responder, NodeId office) {
                                 route_selector.HandleStallNotice(responder, office);
                               }};
  RouteSelector route_selector{routing, stall_notifier, [this](NodeId responder) {
                                 health.Handle(responder, {responder, ServingState::kStopping});
                               }};
  PathEstimator path_estimator{routing};
  PeerHealth health{context, directory, rpc};
  ServiceCatalog catalog;
  StateAnnouncer announcer{context, directory};
  OfficeMonitor office_monitor{context, directory, [this](NodeId office) {
                                 health.Handle(context.self, {office, ServingState::kUnreachable});
                                 announcer.AnnounceFailure(office);
                               }};
  PingServer ping_server{context};
  std::list<std::optional<PingClient>> pings;

 private:
  // Passes `message` to each component that has a Handle() for its type.
  static void Dispatch(NodeId peer, const auto& message, auto&... components) {
    const auto offer = [&](auto& component) {
      if constexpr (requires { component.Handle(peer, message); }) {
        component.Handle(peer, message);
      }
    };
    (offer(components), ...);
  }

  Result<Bytes> ServeDirectory(ByteView encoded) {
    const std::optional<DirectoryMessage> request = DecodeDirectoryMessage(encoded);
    if (!request) {
      return MakeError(ErrorCode::kInvalidArgument, "malformed directory request");
    }
    if (const auto* list_request = std::get_if<MemberListRequest>(&*request)) {
      return EncodeDirectoryMessage(administration.Respond(*list_request));
    }
    if (const auto* name_request = std::get_if<NameRequest>(&*request)) {
      return EncodeDirectoryMessage(administration.Respond(*name_request));
    }
    if (const auto* reservation = std::get_if<ReservationRequest>(&*request)) {
      return name_reserver.Respond(*reservation).map(EncodeDirectoryMessage);
    }
    return directory.Respond(*request).map(EncodeDirectoryMessage);
  }

  void HandleRecordChange(const MemberRecordPtr& previous, const MemberRecordPtr& current) {
    neighbor_selector.HandleRecordChange(previous, current);
    relay_recovery.HandleRecordChange(previous, current);
    if (current) {
      map.HandleRecordChange(*current);
    }
    if (!previous) {
      prober.HandleRecordAdded(current->GetId());
      route_selector.HandleRecordAdded(current->GetId());
    } else if (current && previous->incarnation != current->incarnation) {
      // An earlier probe may have followed a hello for the old setup key.
      ProbeRestartedPeer(current->GetId());
    }
  }

  // Besides the public records, a home keeps only those of the members that it measures or uses.
  void RemoveUnusedRecords() {
    cleanup_timer_.ArmAfter(context.DrawInterval(kCleanupInterval));
    context.members.RemoveExpiredRecords(context.runtime.GetWallTime());
    if (context.is_office) {
      return;
    }
    links.ForgetOldMeasurements([this](NodeId home) { return relay_recovery.IsRetrying(home); });
    std::vector<NodeId> unused;
    for (const auto& [id, record] : context.members.GetRecords()) {
      if (id != context.self && !IsPublic(*record) && links.FindMeasurement(id) == nullptr &&
          !prober.IsProbing(id) && !route_selector.HasSession(id) && !context.FindLink(id)) {
        unused.push_back(id);
      }
    }
    for (const NodeId id : unused) {
      context.members.RemoveRecord(id);
    }
  }

  void RunDeferredCalls() {
    for (const std::function<void()>& call : std::exchange(deferred_calls_, {})) {
      call();
    }
  }

  Timer cleanup_timer_{context.runtime, [this] { RemoveUnusedRecords(); }};
  std::vector<std::function<void()>> deferred_calls_;
  Timer deferral_timer_{context.runtime, [this] { RunDeferredCalls(); }};
};

Router::Router(Runtime& runtime, const Identity& identity, MemberStore& members,
               SetupKeyRing& setup_keys, StateStore& state_store, Neighbors& neighbors,
               StreamHost& streams, const RouterConfig& config)
    : components_(std::make_unique<Components>(
          ControlContext{runtime, members, neighbors, streams, identity.certificate.GetId(),
                         identity.certificate.role == Role::kOffice},
          setup_keys, state_store, config)) {}

Router::~Router() = default;

NeighborObserver& Router::GetNeighborObserver() { return *components_; }

RoutePolicy& Router::GetRoutePolicy() { return components_->route_selector; }

Directory& Router::GetDirectory() { return components_->directory; }

Administration& Router::GetAdministration() { return components_->administration; }

NameReserver& Router::GetNameReserver() { return components_->name_reserver; }

const ControlContext& Router::GetContext() const { return components_->context; }

ReplaceableStreams& Router::GetReplaceableStreams() { return components_->replaceable_streams; }

PeerHealth& Router::GetPeerHealth() { return components_->health; }

ServiceCatalog& Router::GetServiceCatalog() { return components_->catalog; }

StateAnnouncer& Router::GetStateAnnouncer() { return components_->announcer; }

PathEstimate Router::EstimatePath(NodeId office) {
  return components_->path_estimator.EstimatePath(office);
}

std::optional<Duration> Router::FindNearestOfficeRtt() const {
  std::optional<Duration> rtt;
  for (const auto& [peer, measurement] : components_->links.GetMeasurements()) {
    if (!components_->context.is_office && measurement.link.is_office && measurement.is_reachable) {
      rtt = std::min(rtt.value_or(Duration::max()), measurement.link.rtt);
    }
  }
  return rtt;
}

std::optional<Route> Router::FindRoute(NodeId peer) const {
  return components_->route_selector.FindRoute(peer);
}

void Router::Start(std::function<void()> startup_callback) {
  components_->Start(std::move(startup_callback));
}

void Router::Reconfigure(const RouterConfig& config) {
  components_->config = config;
  components_->ApplyRecordConfig();
  components_->seeds.SetSeeds(config.seeds);
  components_->ReportSeeds();
}

void Router::RenewIdentity(const Identity& identity) {
  components_->directory.GetOwnRecord().SetCertificate(identity.certificate);
}

bool Router::IsReady() const { return components_->directory.IsReady(); }

Result<> Router::CheckRequester(NodeId requester) const {
  return components_->directory.GetCatchUpMonitor().CheckRequester(requester);
}

size_t Router::GetMemberCount() const { return components_->directory.GetMemberCount(); }

std::string Router::GetMemberName(NodeId id) const { return components_->context.GetName(id); }

RoutingDiagnostics Router::GetDiagnostics() const {
  const Components& components = *components_;
  const Replica& replica = components.directory.GetReplica();
  RoutingDiagnostics diagnostics{.seeds = components.seeds.GetSeeds(),
                                 .observed_addresses = components.addresses.ListObservedAddresses(),
                                 .nat_kind = components.addresses.GetNatKind(),
                                 .known_office_count = replica.GetOffices().size(),
                                 .linked_office_count = replica.ListLinkedOffices().size(),
                                 .clock_offset = components.addresses.GetClockOffset()};
  for (const NodeId office : components.directory.GetRendezvousOffices()) {
    diagnostics.rendezvous_offices.push_back(GetMemberName(office));
  }
  return diagnostics;
}

void Router::Ping(std::string_view node, bool with_load, Callback<PingReport> callback) {
  auto& pings = components_->pings;
  Result<std::string> name = NormalizeName(node);
  if (pings.size() >= kMaxPingCount) {
    name = MakeError(ErrorCode::kOverloaded, "ping refused: max_ping_count={}", kMaxPingCount);
  }
  Callback<PingReport> deferred = components_->Defer(std::move(callback));
  if (!name) {
    deferred(tl::unexpected(name.error()));
    return;
  }
  const auto entry = pings.emplace(pings.end());
  entry->emplace(components_->context, components_->route_selector, std::move(*name), with_load,
                 [&pings, entry, deferred = std::move(deferred)](Result<PingReport> result) {
                   deferred(std::move(result));
                   pings.erase(entry);
                 });
}

void Router::ListMembers(Callback<MemberList> callback) {
  components_->administration.ListMembers(components_->Defer(std::move(callback)));
}

void Router::Revoke(ByteView revocation, Callback<RevocationReport> callback) {
  components_->administration.Revoke(revocation, components_->Defer(std::move(callback)));
}

}  // namespace vantage
