#include "daemon/daemon.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <optional>
#include <utility>

#include "base/combine_errors.h"
#include "base/text.h"
#include "config/service_hosts.h"
#include "daemon/access_log.h"
#include "daemon/background_log.h"
#include "daemon/config_change.h"
#include "daemon/config_reloader.h"
#include "daemon/control_commands.h"
#include "daemon/enrolment_service.h"
#include "daemon/event_logger.h"
#include "daemon/file_state_store.h"
#include "daemon/group_service.h"
#include "daemon/health_commands.h"
#include "daemon/membership_commands.h"
#include "daemon/membership_problems.h"
#include "daemon/node_sockets.h"
#include "daemon/offer_service.h"
#include "daemon/policy_service.h"
#include "daemon/seed_list.h"
#include "daemon/service_monitor.h"
#include "daemon/state_upgrade.h"
#include "daemon/status_report.h"
#include "daemon/stop_watchdog.h"
#include "daemon/support_service.h"
#include "daemon/systemd_notifier.h"
#include "daemon/tcp_ports.h"
#include "daemon/transfer_commands.h"
#include "gateway/gateway.h"
#include "gateway/local_resolver.h"
#include "identity/state_directory.h"
#include "io/dns_lookup.h"
#include "io/huge_page_heap.h"
#include "io/interface_addresses.h"
#include "io/mesh_socket.h"
#include "io/signal_watcher.h"
#include "io/socket.h"
#include "io/socket_address.h"
#include "io/worker_pool.h"
#include "local_api/local_api_server.h"
#include "mirror/mirror_service.h"
#include "monitoring/monitoring_server.h"
#include "node/node.h"
#include "peer_distribution/peer_service.h"
#include "routing/router.h"
#include "transfer/office_selection.h"
#include "transfer/share_server.h"
#include "transfer/transfer_log.h"

namespace vantage {
namespace {

constexpr Duration kMaintenanceInterval = 2s;
// How long SIGTERM waits for relayed circuits to move and for this node's streams to end.
constexpr Duration kDrainTimeout = 5s;
// How long the node then refuses new streams, while the latest ones end.
constexpr Duration kStopTimeout = 500ms;
// How long it then waits for the next acknowledgment of the remaining streams' resets.
constexpr Duration kResetTimeout = 500ms;
// How long the threads of transfers then get to end. An interrupted transfer resumes anyway.
constexpr Duration kTransferStopTimeout = 500ms;
// Descriptors that forwards and services leave for commands, clients, files and DNS.
constexpr size_t kMaxReservedDescriptorCount = 512;
constexpr size_t kMaxTunnelCount = 16'384;
// The heap is trimmed once stream memory has fallen by half and by this much.
constexpr size_t kMinTrimSize = size_t{4} << 20;
constexpr size_t kApproximateStreamSize = 1024;
// Together they compute handshakes about as fast as the event loop can set up their sessions.
constexpr size_t kMaxHandshakeThreadCount = 3;
// The descriptor table is allocated at start for an office's streams, and at a home for this many.
constexpr size_t kReservedHomeDescriptorCount = 4096;

class Daemon {
 public:
  Daemon(std::filesystem::path config_path, Config config, Identity identity, Descriptor socket,
         StopWatchdog& stop_watchdog)
      : stop_watchdog_(stop_watchdog),
        config_path_(std::move(config_path)),
        owner_config_(config),
        config_(std::move(config)),
        identity_(std::move(identity)),
        state_store_(config_.state_directory),
        sockets_(
            loop_, std::move(socket), identity_.certificate.role,
            [this](Instant receive_time, const AddressPair& address, MutableByteView datagram) {
              HandleDatagram(receive_time, address, datagram);
            },
            [this](const SocketAddress& remote) {
              return ListTcpPorts(GetView(), remote,
                                  enrolment_ && enrolment_->IsReferredAddress(remote));
            }),
        local_addresses_(ListLocalAddresses(config_.listen)) {}

  Result<> Run() {
    stop_watchdog_.StartThread();
    DnsLookup::ReserveThread();
    seeds_.SetSeeds(config_.seeds);
    if (Result<> result = ListenForTunnels(); !result) {
      return result;
    }
    if (identity_.certificate.role == Role::kOffice) {
      state_store_.TrackContinuity(identity_.certificate.key.bytes);
    }
    node_.emplace(loop_.GetRuntime(), sockets_.GetSink(), state_store_, handshake_workers_,
                  identity_, std::make_shared<VerificationCache>(), BuildNodeConfig());
    node_->GetStreams().SetClosedFailureObserver(
        [this](const StreamInfo& stream, const Error& error) {
          closed_stream_failures_.RecordUnconfirmed(
              fmt::format("closed stream {} service {}", stream.is_opener ? "to" : "of",
                          MaskUnprintable(stream.service)),
              error);
        });
    node_->GetStreams().SetAccessObserver(std::bind_front(&Daemon::RecordAccess, this));
    traffic_scanner_.emplace(loop_.GetRuntime(), *node_);
    services_.emplace(node_->GetStreams(), [this] { is_node_config_stale_ = true; });
    if (Result<> result = StartServers(); !result) {
      return result;
    }
    StartAdministration();
    maintenance_timer_.ArmAfter(kMaintenanceInterval);
    spdlog::info("vantage {} runs as {} {} on UDP {}", VANTAGE_VERSION,
                 GetRoleName(identity_.certificate.role), identity_.certificate.name,
                 config_.listen.ToString());
    if (const Result<> status = CheckListenAddresses(config_); !status) {
      spdlog::warn("{}; it works once it is", status.error().message);
    }
    if (const Result<> status = RestrictIdentityAccess(config_.state_directory); !status) {
      spdlog::warn("{}", status.error().message);
    }
    systemd_.emplace(loop_.GetRuntime());
    RequestShortTimeSlices();
    loop_.Run([this] { return RunTurn(); });
    node_->PrepareExit();
    const bool have_mirrors_stopped = mirrors_.Stop(kTransferStopTimeout);
    if (!share_server_->Stop(kTransferStopTimeout) || !have_mirrors_stopped ||
        !service_monitor_->WaitForProbes(kTransferStopTimeout)) {
      spdlog::warn("not waiting for transfers that are blocked in a file system");
      // Its threads may still use it.
      std::ignore = share_server_.release();
    }
    spdlog::info("stopped");
    return {};
  }

  // Valid after a successful Run().
  bool HasBlockedThreads() const { return share_server_ == nullptr; }

 private:
  enum class Phase : uint8_t { kRunning, kDraining, kStopping, kResetting };

  // Each has two descriptors.
  size_t GetMaxTunnelCount() const {
    return config_.listen_tcp ? std::min(RaiseDescriptorLimit() / 8, kMaxTunnelCount) : 0;
  }

  Result<> ListenForTunnels() {
    return CheckRole(config_, identity_.certificate.role).and_then([this] {
      return config_.listen_tcp ? sockets_.ListenTcp(*config_.listen_tcp, GetMaxTunnelCount())
                                : Result<>();
    });
  }

  Result<> StartServers() {
    const size_t descriptor_limit = RaiseDescriptorLimit() - (2 * GetMaxTunnelCount());
    gateway_.emplace(
        loop_, node_->GetStreams(), node_->GetHosts(), *services_, state_store_,
        connection_failures_,
        descriptor_limit - std::min(descriptor_limit / 4, kMaxReservedDescriptorCount));
    if (Result<> result = ConfigureListeners(); !result) {
      return result;
    }
    return LocalApiServer::Start(loop_, node_->GetStreams(), *services_, config_)
        .map([this](std::unique_ptr<LocalApiServer> server) {
          local_api_ = std::move(server);
          AddControlCommands(*local_api_, GetView());
          AddMembershipCommands(*local_api_, GetView());
          local_api_->AddCommand(
              "status", [this](const auto&, const ControlReply& reply) { RequestStatus(reply); });
          local_api_->AddCommand(
              "reload", [this](const auto&, const ControlReply& reply) { RequestReload(reply); },
              Privilege::kAdministrator);
          enrolment_.emplace(GetView(), identity_, sockets_.GetSink(), *local_api_);
          groups_.emplace(GetView(), *local_api_);
          membership_logger_.emplace(GetView());
          peer_service_.emplace(loop_, *node_, identity_, config_, [this] {
            const size_t max_count = gateway_->GetMaxSocketCount();
            return max_count - std::min(max_count, gateway_->GetSocketCount());
          });
          gateway_->SetServedFileCounter(
              [this] { return peer_service_ ? peer_service_->CountDescriptors() : 0; });
          if (const Result<> status = peer_service_->Listen(); !status) {
            spdlog::warn("downloads cannot use peers: {}", status.error().message);
          }
          share_server_ = std::make_unique<transfer::ShareServer>(config_, transfer_log_,
                                                                  peer_service_->GetPublisher(),
                                                                  mirrors_.GetSequencerFactory());
          mirrors_.Reconfigure(config_);
          AddTransferControlCommands(*local_api_, *node_, *transfer_log_, mirrors_);
        });
  }

  void RequestReload(const ControlReply& reply) {
    reloader_.RequestReload([this, reply](const Result<>& status) {
      const Result<boost::json::object> response = status.map([this] {
        return boost::json::object{{"file", config_path_.string()},
                                   {"settings_digest", config_.settings_digest}};
      });
      service_monitor_->WaitForServers([reply, response](const Result<>& server_status) {
        reply(response && !server_status ? tl::unexpected(server_status.error()) : response);
      });
    });
  }

  void StartAdministration() {
    service_monitor_.emplace(GetView(), *share_server_, mirrors_);
    policy_.emplace(GetView(), *local_api_, [this] { HandlePolicyChange(); });
    support_.emplace(GetView(), *policy_, std::bind_front(&Daemon::RequestStatus, this),
                     *local_api_);
    offers_.emplace(GetView(), *services_, *local_api_);
    AddHealthCommands(*local_api_, GetView(), *policy_);
    HandlePolicyChange();
  }

  void RecordAccess(const StreamAccess& access) {
    access_log_.Record(access);
    if (!access.is_accepted && access.error != nullptr &&
        access.error->code == ErrorCode::kDenied) {
      connection_failures_.Record(fmt::format("connection of {} to service {}", access.member,
                                              MaskUnprintable(access.service)),
                                  *access.error);
    }
  }

  Result<> ConfigureListeners() {
    // Another listener may take over the port, or the new address may overlap the old one.
    if (monitoring_address_ != config_.metrics_listen) {
      monitoring_server_.reset();
    }
    return CombineErrors({CheckRole(config_, identity_.certificate.role),
                          gateway_->Configure(config_),
                          CatchThreadFailure([this] { return ConfigureMonitoring(); })});
  }

  Result<> ConfigureMonitoring() {
    if (monitoring_server_) {
      return {};
    }
    const std::optional<SocketAddress> old_address = std::exchange(monitoring_address_, {});
    if (!config_.metrics_listen) {
      return {};
    }
    Result<> status = StartMonitoring(*config_.metrics_listen);
    // The old port reports the failure, unless the move was to take it away from some hosts.
    if (!status && old_address &&
        (IsLoopback(*old_address) || old_address->ip == config_.metrics_listen->ip)) {
      std::ignore = StartMonitoring(*old_address);
    }
    return status;
  }

  Result<> StartMonitoring(const SocketAddress& address) {
    return ListenTcp(address).map([&](Descriptor listener) {
      monitoring_server_.emplace(loop_, std::move(listener),
                                 [this](const auto& callback) { RequestStatus(callback); });
      monitoring_address_ = address;
    });
  }

  void RequestStatus(std::function<void(boost::json::object report)> callback) {
    traffic_scanner_->RequestSummary(
        [this, callback = std::move(callback)](const TrafficSummary& summary) {
          boost::json::object report = BuildStatusReport(GetView(), *policy_, summary);
          report["peer_distribution"] = peer_service_->GetStatus();
          callback(std::move(report));
        });
  }

  DaemonView GetView() {
    return {.runtime = loop_.GetRuntime(),
            .config = config_,
            .reload_error = reload_error_,
            .identity = identity_,
            .node = *node_,
            .socket = sockets_.GetListenSocket(),
            .gateway = *gateway_,
            .seeds = seeds_,
            .state_store = state_store_,
            .mirrors = mirrors_,
            .service_monitor = service_monitor_};
  }

  NodeConfig BuildNodeConfig() const {
    NodeConfig result{
        .seeds = seeds_.GetAddresses(),
        .has_unresolved_seed = seeds_.HasUnresolvedSeed(),
        .local_addresses = local_addresses_,
        .host_table = BuildHostTable(gateway_ ? gateway_->GetServices() : config_.services),
        .tcp_port = config_.listen_tcp.value_or(SocketAddress()).port,
        .relay_enabled = config_.relay.enabled,
        .relay_max_rate = config_.relay.max_rate,
        .relay_monthly_quota = config_.relay.monthly_quota_bytes,
        .max_isolation = config_.max_isolation,
        .max_streams = config_.max_streams,
        .stall_timeout = config_.stall_timeout,
        .tuning = config_.tuning};
    if (!result.relay_monthly_quota && identity_.certificate.role == Role::kHome) {
      result.relay_monthly_quota = kDefaultHomeQuotaBytes;
    }
    for (const ServiceConfig& service : config_.services) {
      if (service.stall_timeout) {
        result.service_stall_timeouts[service.name] = *service.stall_timeout;
      }
    }
    // Before the registry exists, the node's first record takes the names from the configuration.
    if (services_) {
      result.service_names = services_->ListPublishedNames();
    } else {
      for (const ServiceConfig& service : config_.services) {
        result.service_names.push_back(service.name);
      }
    }
    if (identity_.certificate.role == Role::kOffice) {
      for (const ShareConfig& share : config_.shares) {
        result.service_names.push_back(transfer::GetShareServiceName(share.name));
      }
    }
    std::ranges::sort(result.service_names);
    result.service_names.erase(std::ranges::unique(result.service_names).begin(),
                               result.service_names.end());
    return result;
  }

  void HandleDatagram(Instant receive_time, const AddressPair& address, MutableByteView datagram) {
    if (const std::optional<SetupDatagram> enrolment = ParseEnrolmentDatagram(datagram)) {
      enrolment_->HandleDatagram(address, *enrolment);
    } else {
      node_->HandleDatagram(receive_time, address, datagram);
    }
  }

  Instant RunTurn() {
    if (std::exchange(is_node_config_stale_, false) && phase_ == Phase::kRunning) {
      const NodeConfig node_config = BuildNodeConfig();
      node_->Reconfigure(node_config);
      peer_service_->Reconfigure(node_config);
    }
    node_->Poll();
    sockets_.GetSink().Flush();
    if (identity_.certificate.role == Role::kOffice) {
      heap_.TrackGrowth();
    }
    peak_stream_memory_ = std::max(peak_stream_memory_, GetStreamMemory());
    if (phase_ != Phase::kRunning && node_->GetStreams().GetStatistics().stream_count == 0 &&
        (phase_ == Phase::kResetting ? node_->CountAborts() == 0 : node_->IsDrained())) {
      AdvanceShutdown();
      return kDistantPast;
    }
    // A timer may have changed the services.
    return is_node_config_stale_ || node_->HasSendBacklog() ? kDistantPast
                                                            : node_->GetNextDeadline();
  }

  size_t GetStreamMemory() {
    const StreamStatistics statistics = node_->GetStreams().GetStatistics();
    return statistics.buffer_bytes + (statistics.stream_count * kApproximateStreamSize);
  }

  void RunMaintenance() {
    stop_watchdog_.ReportProgress();
    log_.ReportDroppedMessages();
    transfer_log_->UpdateRates();
    const RoutingDiagnostics diagnostics = node_->GetRouter().GetDiagnostics();
    event_logger_.LogEvictions(node_->GetStreams().GetStatistics());
    event_logger_.LogChanges(node_->GetStatus(), diagnostics, loop_.GetRuntime().GetNow());
    std::vector<SocketAddress> addresses = ListLocalAddresses(config_.listen);
    const bool has_moved = addresses != local_addresses_;
    if (has_moved) {
      spdlog::info("the host's addresses changed");
      local_addresses_ = std::move(addresses);
      is_node_config_stale_ = true;
    }
    if (has_moved ||
        (diagnostics.linked_office_count == 0 && identity_.certificate.role == Role::kHome)) {
      seeds_.Refresh();
    }
    if (phase_ == Phase::kRunning) {
      gateway_->RetryPolicyListeners(config_);
    }
    policy_->ReportProblems();
    if (peak_stream_memory_ > (2 * GetStreamMemory()) + kMinTrimSize) {
      peak_stream_memory_ = 0;
      TrimHeap();
    }
    maintenance_timer_.ArmAfter(loop_.GetRuntime().GetRandom().DrawInterval(kMaintenanceInterval));
  }

  Result<> FinishReload(Result<Config> config) {
    if (phase_ != Phase::kRunning) {
      return MakeError(ErrorCode::kIo, "the daemon is stopping");
    }
    Result<> status = config.map([](const Config&) {});
    const bool is_valid = status.has_value();
    if (is_valid) {
      status = ApplyConfig(std::move(*config));
      gateway_->GetResolver().RecheckHosts();
    }
    if (status) {
      reload_error_.clear();
      // This is no `reload_error_`, because it ends once the host has the address.
      return CheckListenAddresses(config_)
          .map([this] { spdlog::info("reloaded {}", config_path_.string()); })
          .or_else([](const Error& error) {
            spdlog::error(
                "reload failed; only the other changes took effect: {}; it works once it is",
                error.message);
          });
    }
    reload_error_ = fmt::format(
        "reload failed; {}: {}",
        is_valid ? "only the other changes took effect" : "the previous configuration stays",
        status.error().message);
    spdlog::error("{}", reload_error_);
    return MakeError(is_valid ? ErrorCode::kIo : ErrorCode::kInvalidArgument, "{}", reload_error_);
  }

  // The policy's problems are not errors, and a reload has already reported the owner's.
  void HandlePolicyChange() {
    if (phase_ == Phase::kRunning && policy_->HasChanged()) {
      std::ignore = ApplyConfig(owner_config_);
    }
  }

  // Applies as much as possible, so that a failed change never keeps removed access open.
  Result<> ApplyConfig(Config config) {
    const Result<> restart_status = KeepStartupKeys(config_, config);
    owner_config_ = config;
    config_ = policy_->MergeConfig(owner_config_);
    is_node_config_stale_ = true;
    seeds_.SetSeeds(config_.seeds);
    access_log_.SetMaxSize(config_.max_access_log_size);
    local_api_->Reconfigure(config_);
    const std::vector<ServiceConfig> previous_services = gateway_->GetServices();
    const Result<> listener_status = ConfigureListeners();
    // No stream may meet the new services under the old host names.
    node_->GetHosts().SetOwnTable(BuildHostTable(gateway_->GetServices()));
    EndRemovedAccess(previous_services, gateway_->GetServices(), node_->GetStreams());
    return CombineErrors({restart_status, listener_status, CatchThreadFailure([this] {
                            share_server_->Reconfigure(config_);
                            mirrors_.Reconfigure(config_);
                            service_monitor_->ProbeShares();
                            return Result<>();
                          })});
  }

  void HandleShutdownTimer() {
    if (phase_ == Phase::kResetting && node_->CountAborts() < abort_count_) {
      abort_count_ = node_->CountAborts();
      shutdown_timer_.ArmAfter(kResetTimeout);
    } else {
      AdvanceShutdown();
    }
  }

  // A signal, the end of all streams or the current phase's timeout starts the next phase.
  void AdvanceShutdown() {
    stop_watchdog_.ReportProgress();
    if (phase_ == Phase::kRunning) {
      stop_watchdog_.ReportStop();
      stop_watchdog_.StartThread();
      spdlog::info("draining");
      SystemdNotifier::NotifyStopping();
      phase_ = Phase::kDraining;
      service_monitor_->Stop();
      mirrors_.Stop(0s);
      gateway_->StopAccepting();
      peer_service_->Stop();
      monitoring_server_.reset();
      node_->StartDrain();
      shutdown_timer_.ArmAfter(kDrainTimeout);
    } else if (phase_ == Phase::kDraining) {
      phase_ = Phase::kStopping;
      node_->StopServing();
      shutdown_timer_.ArmAfter(kStopTimeout);
    } else if (phase_ == Phase::kStopping) {
      phase_ = Phase::kResetting;
      local_api_.reset();
      gateway_->ResetConnections();
      node_->GetStreams().ResetClosedStreams("the daemon is stopping");
      abort_count_ = node_->CountAborts();
      shutdown_timer_.ArmAfter(kResetTimeout);
    } else {
      loop_.Stop();
    }
  }

  StopWatchdog& stop_watchdog_;
  std::filesystem::path config_path_;
  // The file's content, and the result of adding the policy to it.
  Config owner_config_;
  Config config_;
  std::string reload_error_;
  Identity identity_;
  EventLoop loop_;
  SignalWatcher signals_{loop_, [this](Signal signal) {
                           if (signal == Signal::kReload) {
                             reloader_.RequestReload();
                           } else {
                             AdvanceShutdown();
                           }
                         }};
  // After `signals_`, so that its thread blocks those signals.
  BackgroundLog log_;
  FileStateStore state_store_;
  NodeSockets sockets_;
  std::vector<SocketAddress> local_addresses_;
  // The first NodeConfig also names the configured services that have no listener.
  bool is_node_config_stale_ = true;
  SeedList seeds_{loop_, [this] { is_node_config_stale_ = true; },
                  [this](const SocketAddress& address) {
                    return gateway_ && gateway_->GetResolver().WithdrawOwnAddress(address);
                  }};
  // These outlive `node_`, whose destruction fails the remaining streams.
  AccessLog access_log_{loop_, config_.state_directory / "access.log", config_.max_access_log_size};
  FailureLog connection_failures_{loop_.GetRuntime()};
  FailureLog closed_stream_failures_{loop_.GetRuntime()};
  std::optional<Node> node_;
  WorkerPool handshake_workers_{loop_, kMaxHandshakeThreadCount, WorkerPool::ThreadPriority::kLow};
  HugePageHeap heap_{loop_};
  std::optional<ServiceRegistry> services_;
  std::optional<Gateway> gateway_;
  std::optional<EnrolmentService> enrolment_;
  std::optional<GroupService> groups_;
  std::optional<PolicyService> policy_;
  std::optional<SupportService> support_;
  std::optional<OfferService> offers_;
  std::optional<MembershipProblemLogger> membership_logger_;
  const std::shared_ptr<transfer::TransferLog> transfer_log_ =
      std::make_shared<transfer::TransferLog>();
  transfer::MirrorService mirrors_{config_, transfer_log_};
  // Destroyed after `local_api_`, whose end fails the calls that its threads are blocked in.
  std::unique_ptr<transfer::ShareServer> share_server_;
  std::optional<ServiceMonitor> service_monitor_;
  std::unique_ptr<LocalApiServer> local_api_;
  // Destroyed before `local_api_`, which holds the lock on the path of its socket.
  std::optional<PeerService> peer_service_;
  std::optional<TrafficScanner> traffic_scanner_;
  std::optional<SocketAddress> monitoring_address_;
  std::optional<MonitoringServer> monitoring_server_;
  EventLogger event_logger_;
  std::optional<SystemdNotifier> systemd_;
  ConfigReloader reloader_{
      loop_, config_, [this](Result<Config> config) { return FinishReload(std::move(config)); }};
  size_t peak_stream_memory_ = 0;
  Phase phase_ = Phase::kRunning;
  Timer maintenance_timer_{loop_.GetRuntime(), [this] { RunMaintenance(); }};
  Timer shutdown_timer_{loop_.GetRuntime(), [this] { HandleShutdownTimer(); }};
  // When `shutdown_timer_` was last armed in Phase::kResetting.
  size_t abort_count_ = 0;
};

}  // namespace

Result<> RunDaemon(const std::filesystem::path& config_path, const Config& config) {
  Result<Identity> identity = LoadIdentity(config.state_directory);
  if (!identity) {
    return MakeError(ErrorCode::kInvalidArgument, "state_dir: {}", identity.error().message);
  }
  Result<std::optional<Descriptor>> lock = TryLockFile(config.state_directory / "lock");
  if (!lock) {
    return tl::unexpected(lock.error());
  }
  if (!*lock) {
    return MakeError(ErrorCode::kIo, "another vantage process is running with state_dir {}",
                     config.state_directory.string());
  }
  if (Result<> upgraded = UpgradeStateDirectory(config.state_directory, *identity); !upgraded) {
    return upgraded;
  }
  ReserveDescriptors(std::min(RaiseDescriptorLimit(), identity->certificate.role == Role::kOffice
                                                          ? config.max_streams
                                                          : kReservedHomeDescriptorCount));
  return MeshSocket::Bind(config.listen).and_then([&](Descriptor socket) {
    StopWatchdog stop_watchdog;
    std::optional<Daemon> daemon(std::in_place, std::filesystem::absolute(config_path), config,
                                 std::move(*identity), std::move(socket), stop_watchdog);
    Result<> status = daemon->Run();
    if (status && daemon->HasBlockedThreads()) {
      // Destruction saves the state. The kernel may delay the exit, and with it the lock's release,
      // until the file system answers. exit() would destroy objects that those threads use.
      daemon.reset();
      lock->reset();
      std::_Exit(EXIT_SUCCESS);
    }
    return status;
  });
}

}  // namespace vantage
