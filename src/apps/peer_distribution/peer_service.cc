#include "peer_distribution/peer_service.h"

#include <algorithm>

#include "io/local_socket.h"
#include "transfer/result_macros.h"

namespace vantage {
namespace {

// Of all holdings. The oldest give way to a new one.
constexpr size_t kMaxCommandCount = 16;
constexpr size_t kMaxHoldingCount = 32;
constexpr size_t kMaxDescriptorCount = size_t{1} << 18;
constexpr size_t kMaxChunkCount = size_t{1} << 21;
constexpr Duration kMaintenanceInterval = 3s;
// A check for deleted files then takes about 1% of the time.
constexpr Duration kMaintenanceIntervalPerFile = 100us;

}  // namespace

PeerService::PeerService(EventLoop& loop, Node& node, const Identity& identity,
                         const Config& config, std::function<size_t()> count_free_descriptors)
    : loop_(loop),
      config_(config),
      own_id_(identity.certificate.GetId()),
      max_descriptor_count_(
          CanPassDescriptors() ? std::min(count_free_descriptors() / 2, kMaxDescriptorCount) : 0),
      count_free_descriptors_(std::move(count_free_descriptors)),
      host_(loop.GetRuntime(), node, identity.signing_key),
      context_{loop,
               host_,
               std::make_shared<LoopMailbox>(loop),
               std::bind_front(&PeerService::AdmitCommand, this),
               [this] { maintenance_timer_.ArmAfter(Duration::zero()); },
               config.state_directory / "served-versions"},
      publisher_(host_, own_id_, config, context_.mailbox) {
  StartRestoring();
}

void PeerService::StartRestoring() {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(context_.record_directory, error), end;
       entry != end; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (paths.empty()) {
    return;
  }
  RunDetached([this, paths, max_file_count = config_.relay.enabled ? max_descriptor_count_ : 0,
               mailbox = context_.mailbox] {
    RestoreHoldings(paths, Holding::kIdleTimeout, max_file_count,
                    [&](std::shared_ptr<RestoredHolding> restored) {
                      mailbox->Post([this, restored = std::move(restored)] {
                        AddRestoredHolding(std::move(*restored));
                      });
                    });
  });
}

void PeerService::AddRestoredHolding(RestoredHolding restored) {
  if (std::ranges::any_of(
          holdings_, [&](const Holding& holding) { return holding.IsMemberOf(restored.swarm); })) {
    RunDetached([file = std::make_shared<HoldingFile>(restored.record_path),
                 files = std::move(restored.files)] {});
    return;
  }
  holdings_.emplace_front(context_, std::move(restored));
  EvictHoldings(0);
  maintenance_timer_.ArmNoLaterThan(loop_.GetRuntime().GetNow() + kMaintenanceInterval);
}

void PeerService::Stop() {
  context_.mailbox->Close();
  if (acceptor_) {
    acceptor_.reset();
    RemoveLocalSocket(transfer::GetPeerSocketPath(config_.socket_path));
  }
  std::ranges::for_each(holdings_, &Holding::KeepRecord);
  holdings_.clear();
  host_.WithdrawPublications();
}

boost::json::object PeerService::GetStatus() const {
  return {{"served_bytes", host_.GetServedSize()},
          {"version_count", std::ranges::count_if(holdings_, &Holding::IsServingVersion)}};
}

size_t PeerService::CountDescriptors() const {
  size_t count = 0;
  for (const Holding& holding : holdings_) {
    count += holding.CountDescriptors();
  }
  return count;
}

Result<> PeerService::Listen() {
  return ListenOnLocalSocket(transfer::GetPeerSocketPath(config_.socket_path))
      .map([this](Descriptor listener) {
        acceptor_.emplace(loop_, std::move(listener),
                          std::bind_front(&PeerService::AddHolding, this));
      });
}

void PeerService::Reconfigure(const NodeConfig& node_config) {
  host_.SetLimits(
      {node_config.relay_enabled, node_config.relay_max_rate, node_config.relay_monthly_quota});
}

void PeerService::AddHolding(Descriptor socket) {
  if (std::cmp_less(std::ranges::count_if(holdings_, &Holding::HasCommand), kMaxCommandCount)) {
    holdings_.emplace_back(context_, std::move(socket));
    maintenance_timer_.ArmNoLaterThan(loop_.GetRuntime().GetNow() + kMaintenanceInterval);
  }
}

Result<Holding::Membership> PeerService::AdmitCommand(const transfer::JoinRequest& request) {
  ASSIGN_OR_RETURN(const std::string origin_name, NormalizeName(request.origin));
  ASSIGN_OR_RETURN(const std::string share, NormalizeName(request.share));
  const NodeId origin = GetNodeId(origin_name);
  const swarm::SwarmId swarm = swarm::ComputeSwarmId(origin, share, request.version);
  const auto earlier = std::ranges::find_if(
      holdings_, [&](const Holding& holding) { return holding.IsMemberOf(swarm); });
  if (origin == own_id_ ||
      (earlier != holdings_.end() && (earlier->HasCommand() || !request.replaces_holding))) {
    return MakeError(ErrorCode::kOverloaded, "this node is already in the swarm");
  }
  std::vector<std::shared_ptr<PassedFiles>> other_files;
  for (const Holding& holding : holdings_) {
    if (holding.IsServingVersion() && request.replaces_holding && !request.is_manifest) {
      other_files.push_back(holding.GetFiles());
    }
  }
  if (earlier != holdings_.end()) {
    holdings_.erase(earlier);
  }
  const size_t max_file_count = EvictHoldings(config_.relay.enabled ? request.file_count : 0);
  return Holding::Membership{swarm, origin, max_file_count, std::move(other_files), share};
}

size_t PeerService::EvictHoldings(uint64_t file_count) {
  // From the newest, keeps the holdings that leave room for a new one.
  const size_t needed_count = std::min<uint64_t>(file_count, max_descriptor_count_);
  size_t descriptor_count = 0;
  size_t chunk_count = 0;
  size_t holding_count = 0;
  for (auto holding = holdings_.end(); holding != holdings_.begin();) {
    --holding;
    if (!holding->HasCommand() &&
        (descriptor_count + holding->CountDescriptors() + needed_count > max_descriptor_count_ ||
         chunk_count + holding->CountChunks() > kMaxChunkCount ||
         holding_count >= kMaxHoldingCount)) {
      holding = holdings_.erase(holding);
    } else {
      descriptor_count += holding->CountDescriptors();
      chunk_count += holding->CountChunks();
      ++holding_count;
    }
  }
  // New connections keep at least as many descriptors as all served files have.
  const size_t fair_count = (count_free_descriptors_() + descriptor_count) / 2;
  const size_t max_count = std::min(max_descriptor_count_, fair_count);
  return std::min(needed_count, max_count - std::min(max_count, descriptor_count));
}

void PeerService::RunMaintenance() {
  holdings_.remove_if([](Holding& holding) { return !holding.RunMaintenance(); });
  Duration interval = kMaintenanceInterval;
  for (const Holding& holding : holdings_) {
    interval += kMaintenanceIntervalPerFile * holding.CountDescriptors();
  }
  if (!holdings_.empty()) {
    maintenance_timer_.ArmAfter(interval);
  }
}

}  // namespace vantage
