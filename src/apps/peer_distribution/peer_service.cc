#include "peer_distribution/peer_service.h"

#include <unistd.h>

#include <algorithm>
#include <future>

#include "client/unix_socket.h"
#include "io/system.h"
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
// If the event loop takes longer, a download does without peers.
constexpr Duration kPublicationTimeout = 2s;

}  // namespace

PeerService::PeerService(EventLoop& loop, Node& node, const Identity& identity,
                         const Config& config)
    : loop_(loop),
      config_(config),
      own_id_(identity.certificate.GetId()),
      max_descriptor_count_(std::min(RaiseDescriptorLimit() / 2, kMaxDescriptorCount)),
      host_(loop.GetRuntime(), node, identity.signing_key),
      context_{loop, host_, std::make_shared<LoopMailbox>(loop),
               std::bind_front(&PeerService::AdmitCommand, this),
               [this] { maintenance_timer_.ArmAfter(Duration::zero()); }} {}

void PeerService::Stop() {
  context_.mailbox->Close();
  if (acceptor_) {
    acceptor_.reset();
    unlink(transfer::GetPeerSocketPath(config_.socket_path).c_str());
  }
  holdings_.clear();
  host_.WithdrawPublications();
}

boost::json::object PeerService::GetStatus() const {
  return {{"served_bytes", host_.GetServedSize()},
          {"version_count", std::ranges::count_if(holdings_, &Holding::IsServing)}};
}

Result<> PeerService::Listen() {
  return ListenOnUnixSocket(transfer::GetPeerSocketPath(config_.socket_path))
      .map([this](Descriptor listener) {
        acceptor_.emplace(loop_, std::move(listener),
                          std::bind_front(&PeerService::AddHolding, this));
      });
}

void PeerService::Reconfigure(const NodeConfig& node_config) {
  host_.SetLimits(
      {node_config.relay_enabled, node_config.relay_max_rate, node_config.relay_monthly_quota});
}

transfer::SnapshotPublisher PeerService::GetPublisher() {
  return [this, mailbox = context_.mailbox](const transfer::PublishedSnapshot& published,
                                            transfer::Header& header) {
    if (!published.share.allows_peers || !transfer::PieceLayout::IsDistributable(header)) {
      return;
    }
    const auto promise = std::make_shared<std::promise<swarm::MemberCounts>>();
    std::future<swarm::MemberCounts> future = promise->get_future();
    if (mailbox->Post([this, promise, published] { promise->set_value(Publish(published)); }) &&
        future.wait_for(kPublicationTimeout) == std::future_status::ready) {
      const swarm::MemberCounts counts = future.get();
      header.allows_peers = true;
      header.reader_count = counts.reader_count;
      header.holder_count = counts.holder_count;
    }
  };
}

swarm::MemberCounts PeerService::Publish(const transfer::PublishedSnapshot& published) {
  const swarm::SwarmId swarm = swarm::ComputeSwarmId(own_id_, published.share.name,
                                                     published.snapshot->snapshot.header.version);
  const auto is_reader_allowed = [this, name = published.share.name,
                                  path = published.share.path](const Certificate& reader) {
    const auto share = std::ranges::find(config_.shares, name, &ShareConfig::name);
    return share != config_.shares.end() && share->path == path && share->allows_peers &&
           IsAllowed(share->allow, reader);
  };
  const swarm::MemberCounts counts =
      host_.Publish(swarm, GetNodeId(published.reader), is_reader_allowed);
  if (counts != swarm::MemberCounts() && !host_.HasContent(swarm) &&
      loading_swarms_.insert(swarm).second) {
    LoadContent(swarm, published);
  }
  return counts;
}

void PeerService::LoadContent(const swarm::SwarmId& swarm,
                              const transfer::PublishedSnapshot& published) {
  RunDetached([this, swarm, published, mailbox = context_.mailbox] {
    std::unique_lock lock(published.snapshot->mutex);
    Result<transfer::IndexedLayout> indexed =
        transfer::IndexedLayout::Build(published.snapshot->snapshot);
    lock.unlock();
    std::shared_ptr<FilePieceStore> store;
    if (indexed) {
      store = std::make_shared<FilePieceStore>(
          mailbox, std::move(indexed->layout),
          [source = published.source, paths = std::move(indexed->paths)](uint32_t index) {
            return source.OpenFile(paths[index]);
          });
    }
    mailbox->Post([this, swarm, store] {
      loading_swarms_.erase(swarm);
      if (store) {
        host_.AddContent(swarm, store, store->GetLayout().GetPieceCount());
      }
    });
  });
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
  if (earlier != holdings_.end()) {
    holdings_.erase(earlier);
  }
  // From the newest, keeps the holdings that leave room for this one.
  const size_t needed_count = std::min<uint64_t>(request.file_count, max_descriptor_count_);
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
  const size_t free_count =
      max_descriptor_count_ - std::min(max_descriptor_count_, descriptor_count);
  return Holding::Membership{swarm, origin,
                             config_.relay.enabled ? std::min(needed_count, free_count) : 0};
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
