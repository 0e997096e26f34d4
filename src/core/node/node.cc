#include "node/node.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "anycast/host_directory.h"
#include "anycast/office_selector.h"
#include "anycast/state_announcer.h"
#include "node/awaited_listeners.h"
#include "relay/relay_table.h"
#include "routing/router.h"
#include "stream/stream_dispatcher.h"
#include "transport/session_table.h"

namespace vantage {
namespace {

// Timers and stream callbacks can make each other due. After this many rounds input gets a turn.
constexpr int kMaxRoundsPerPoll = 4;

}  // namespace

// Members are destroyed in reverse order: each may use those before it.
class Node::Components final : public CircuitHandler {
 public:
  Components(Runtime& runtime, DatagramSink& sink, StateStore& state_store,
             BackgroundExecutor& executor, const Identity& identity,
             std::shared_ptr<VerificationCache> verification_cache, NodeConfig initial_config)
      : config(std::move(initial_config)),
        members(identity.ca_key, std::move(verification_cache)),
        setup_keys(identity, runtime.GetRandom(), runtime.GetNow()),
        link_context{runtime, sink, config.tuning, counters},
        scheduler(runtime, link_context.uplink, link_context.load.GetBulkThrottle()),
        handshakes(link_context, executor, setup_keys, members),
        links(link_context, scheduler, handshakes, members),
        relay(link_context, links, state_store, identity.certificate,
              [this] { ReconfigureRouter(); }),
        streams(runtime, {}, [this](NodeId peer) { return sessions.AcquireMultiplexer(peer); }),
        sessions(link_context, links, handshakes, members, streams, state_store),
        router(runtime, identity, members, setup_keys, state_store, links, streams,
               BuildRouterConfig(config.service_names)) {
    links.SetHandlers(router.GetNeighborObserver(), *this);
    sessions.SetRoutePolicy(router.GetRoutePolicy());
    router.GetPeerHealth().SetCheckCallback([this] { dispatcher.ScheduleDispatch(); });
    ApplyConfig();
    // An old disk may lack a revocation, so no stream is accepted until the lists are compared.
    streams.HoldIncomingStreams(true);
    streams.SetRequesterCheck(std::bind_front(&Components::CheckRequester, this));
    streams.SetGroupResolver(
        [this](const Certificate& peer) { return members.GetRevocations().GetGroups(peer); });
    streams.SetServiceResolver(std::bind_front(&HostDirectory::ResolveRequest, &GetHosts()));
    streams.SetDeferralCondition([this](NodeId peer) {
      return router.GetDirectory().GetCatchUpMonitor().IsAwaitingLease(peer);
    });
    streams.SetListenerWaitCondition(
        std::bind_front(&AwaitedListeners::ShouldHoldStream, &awaited_listeners));
    router.Start([this] { streams.HoldIncomingStreams(false); });
  }

  // The session's handshake may have preceded a revocation, or this node's learning of it.
  Result<> CheckRequester(NodeId peer, const Certificate& requester) const {
    if (!handshakes.IsStillAuthorized(requester)) {
      return MakeError(ErrorCode::kDenied, "the certificate of {} has been revoked or has expired",
                       requester.name);
    }
    return router.CheckRequester(peer);
  }

  bool OffersRelay() const { return config.relay_enabled && relay.IsWilling(); }

  RouterConfig BuildRouterConfig(std::vector<std::string> service_names) const {
    return {config.seeds,  config.local_addresses, std::move(service_names),  OffersRelay(),
            config.tuning, config.max_isolation,   config.has_unresolved_seed};
  }

  void ReconfigureRouter() {
    router.Reconfigure(BuildRouterConfig(awaited_listeners.ListPublishedServices()));
  }

  // Unlike ReconfigureRouter(), this may run while the router starts.
  void PublishServices() {
    router.GetDirectory().GetOwnRecord().SetOffers(awaited_listeners.ListPublishedServices(),
                                                   OffersRelay());
  }

  HostDirectory& GetHosts() { return router.GetServiceCatalog().GetHosts(); }

  void ApplyConfig() {
    GetHosts().SetOwnTable(config.host_table);
    router.GetDirectory().GetOwnRecord().SetTcpPort(config.tcp_port);
    relay.Reconfigure({config.relay_enabled, config.relay_max_rate, config.relay_monthly_quota});
    streams.SetLimits({.max_streams = config.max_streams,
                       .service_stall_timeouts = config.service_stall_timeouts});
    sessions.SetTimeouts({.stall = config.stall_timeout.value_or(StreamTimeouts().stall),
                          .idle = config.stall_timeout.value_or(StreamTimeouts().idle)});
  }

  void UpdateTurnLength() {
    const Instant now = link_context.runtime.GetNow();
    link_context.turn_length =
        link_context.turn_length_selector.GetTurnLength(now, link_context.uplink.GetSendRate(now));
    scheduler.SetTurnLength(link_context.turn_length);
    streams.SetTurnLength(link_context.turn_length);
  }

  OfficeEstimate EstimateOffice(NodeId office) {
    const PathEstimate path = router.EstimatePath(office);
    return {std::max(path.cost, sessions.GetPeerAvailability(office).relayed_rtt),
            path.is_directly_reachable};
  }

  Duration GetSilence(NodeId office) const {
    const PeerAvailability availability = sessions.GetPeerAvailability(office);
    return availability.silence - availability.lateness;
  }

  void AnnounceState(ServingState state) {
    router.GetPeerHealth().SetState(router.GetContext().self, state);
    router.GetStateAnnouncer().AnnounceOwnState(state);
  }

  void PrefetchCircuit(CircuitId id) const override { sessions.PrefetchCircuit(id); }

  bool HandleCircuitPacket(Neighbor& from, const IncomingPayload& payload) override {
    ByteReader reader(payload.bytes);
    const CircuitHeader header = ReadCircuitHeader(reader);
    // The link's tag covers only a minimal header of such a packet.
    if (!reader.IsValid() ||
        (payload.kind == PayloadKind::kCircuitBulk &&
         (header.priority == Priority::kInteractive || header.HasOptionalParts()))) {
      return false;
    }
    const MutableByteView body = payload.bytes.last(reader.PeekRemaining().size());
    return relay.ForwardPacket(from, payload, header, body) ||
           sessions.HandlePacket(from, payload, header, body);
  }

  void HandleCircuitNotice(Neighbor& from, const CircuitNotice& notice) override {
    if (!relay.ForwardNotice(from, notice)) {
      sessions.HandleNotice(from, notice);
    }
  }

  std::optional<Bytes> RefuseSession(const CircuitHeader& header,
                                     const SocketAddress& source) override {
    return sessions.RefuseSession(header.circuit_id, header.setup.value(), source);
  }

  NodeConfig config;
  Instant last_poll_time = kDistantFuture;
  NodeCounters counters;
  MemberStore members;
  SetupKeyRing setup_keys;
  LinkContext link_context;
  EgressScheduler scheduler;
  HandshakeService handshakes;
  LinkTable links;
  RelayTable relay;
  StreamHost streams;
  SessionTable sessions;
  Router router;
  AwaitedListeners awaited_listeners{router.GetContext(), router.GetServiceCatalog(),
                                     config.service_names, [this] { PublishServices(); }};
  OfficeSelector office_selector{router.GetContext(),
                                 router.GetDirectory(),
                                 router.GetPeerHealth(),
                                 router.GetServiceCatalog(),
                                 [this](NodeId office) { return EstimateOffice(office); },
                                 [this](NodeId office) { return GetSilence(office); }};
  StreamDispatcher dispatcher{streams, office_selector, config.tuning.long_deferral};
};

Node::Node(Runtime& runtime, DatagramSink& sink, StateStore& state_store,
           BackgroundExecutor& executor, const Identity& identity,
           std::shared_ptr<VerificationCache> verification_cache, const NodeConfig& config)
    : components_(std::make_unique<Components>(runtime, sink, state_store, executor, identity,
                                               std::move(verification_cache), config)) {}

Node::~Node() = default;

void Node::HandleDatagram(Instant receive_time, const AddressPair& address,
                          MutableByteView datagram) {
  components_->router.GetDirectory().GetCatchUpMonitor().GetLease().SetDatagramTime(receive_time);
  components_->links.HandleDatagram(receive_time, address, datagram);
}

void Node::Poll() {
  Runtime& runtime = components_->link_context.runtime;
  DatagramSink& sink = components_->link_context.sink;
  const Instant deadline = runtime.GetNextDeadline();
  runtime.SetTurnDelay(std::max(runtime.GetNow() - deadline, Duration()));
  // A deadline that had passed when the last call ended shows no wait for the event loop.
  if (deadline > components_->last_poll_time && deadline <= runtime.GetNow()) {
    components_->link_context.load.AddEvent(runtime.GetNow(), deadline);
  }
  components_->router.GetDirectory().DetectPause();
  for (int round = 0; round < kMaxRoundsPerPoll; ++round) {
    runtime.RunExpiredTimers();
    sink.FinishBurst();
    components_->streams.DispatchEvents();
    if (runtime.GetNextDeadline() > runtime.GetNow()) {
      break;
    }
  }
  sink.FinishBurst();
  components_->UpdateTurnLength();
  components_->scheduler.SendPackets();
  components_->last_poll_time = runtime.GetNow();
}

Instant Node::GetNextDeadline() const {
  const Runtime& runtime = components_->link_context.runtime;
  return components_->streams.HasPendingEvents() ? runtime.GetNow() : runtime.GetNextDeadline();
}

bool Node::HasSendBacklog() const { return components_->scheduler.HasBacklog(); }

void Node::Reconfigure(const NodeConfig& config) {
  const Tuning tuning = components_->config.tuning;
  components_->config = config;
  components_->config.tuning = tuning;
  components_->ApplyConfig();
  components_->awaited_listeners.SetOfferedServices(config.service_names);
  components_->ReconfigureRouter();
}

void Node::RenewIdentity(const Identity& identity) {
  components_->router.RenewIdentity(identity);
  components_->links.AbandonHandshakes();
}

void Node::StartDrain() {
  components_->relay.StartDrain();
  components_->AnnounceState(ServingState::kDraining);
}

void Node::StopServing() {
  components_->streams.StopServing();
  components_->sessions.StartDrain();
  components_->AnnounceState(ServingState::kStopping);
}

void Node::PrepareExit() { components_->sessions.SaveSetups(); }

bool Node::IsDrained() const {
  return components_->relay.IsDrained() &&
         !components_->router.GetStateAnnouncer().IsAnnouncingOwnState();
}

size_t Node::CountAborts() const { return components_->sessions.CountAborts(); }

void Node::SetMinBulkRate(Bandwidth rate) {
  components_->link_context.load.GetBulkThrottle().SetMinSendRate(rate);
  components_->scheduler.SetMinBulkRate(rate);
}

void Node::SetConservativeUpload(bool is_conservative) {
  UplinkShaper& uplink = components_->link_context.uplink;
  uplink.SetConservative(is_conservative);
  uplink.SetRequestRtt(is_conservative
                           ? components_->router.FindNearestOfficeRtt().value_or(Duration())
                           : Duration());
}

StreamHost& Node::GetStreams() { return components_->streams; }
RelayQuota& Node::GetRelayQuota() { return components_->relay.GetQuota(); }

Router& Node::GetRouter() { return components_->router; }
HostDirectory& Node::GetHosts() { return components_->GetHosts(); }

OfficeRanking Node::RankOffices(const std::string& service) {
  return components_->office_selector.RankOffices(service);
}
const MemberStore& Node::GetMembers() const { return components_->members; }
const NodeCounters& Node::GetCounters() const { return components_->counters; }
const Neighbors& Node::GetNeighbors() const { return components_->links; }

PeerAvailability Node::GetPeerAvailability(NodeId peer) const {
  return components_->sessions.GetPeerAvailability(peer);
}

NodeStatus Node::GetStatus() const {
  const Components& components = *components_;
  return {.name = components.setup_keys.GetIdentity().certificate.name,
          .ready = components.router.IsReady() &&
                   !components_->router.GetDirectory().GetCatchUpMonitor().IsSavingFirstStart(),
          .member_count = components.router.GetMemberCount(),
          .stream_count = components.streams.GetStatistics().stream_count,
          .relayed_circuit_count = components.relay.GetCircuitCount(),
          .relayed_bytes_this_month = components.relay.GetMonthlyBytes(),
          .access = components.links.GetAccessMetrics(),
          .counters = components.counters};
}

std::vector<SessionMetrics> Node::ListSessions(size_t first_partition,
                                               size_t partition_count) const {
  std::vector<SessionMetrics> sessions;
  for (size_t index = 0; index < partition_count; ++index) {
    components_->sessions.ListSessions(static_cast<uint8_t>(first_partition + index), sessions);
  }
  return sessions;
}

}  // namespace vantage
