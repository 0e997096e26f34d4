#include "transfer/share_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "io/system.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// Each transfer has a thread.
constexpr size_t kMaxTransferCount = 1024;
constexpr size_t kMaxPeerTransferCount = 64;
constexpr Duration kRequestTimeout = 30s;

bool IsPeerAllowed(const AccessList& rules, const client::Peer& peer) {
  return IsAllowed(rules, {.name = peer.name, .groups = peer.groups});
}

std::string DescribeRequest(const Request& request) {
  constexpr std::array kOperationNames = {"get", "put", "ls"};
  std::string description =
      fmt::format("operation={} path={}", kOperationNames[static_cast<size_t>(request.operation)],
                  QuoteText(JoinPath(request.share, request.path), kMaxPathSize));
  if (request.operation == Operation::kPut) {
    description +=
        fmt::format(" source_name={} delete={}", QuoteText(request.source_name, kMaxPathSize),
                    request.deletes_extra_entries);
  }
  return description;
}

}  // namespace

ShareServer::ShareServer(const Config& config)
    : socket_path_(config.socket_path), cache_(config.state_directory) {
  Reconfigure(config);
}

ShareServer::~ShareServer() = default;

void ShareServer::Reconfigure(const Config& config) {
  const std::lock_guard lock(mutex_);
  shares_ = config.shares;
  if (!shares_.empty() && !accept_thread_.joinable()) {
    accept_thread_ = TryStartThread([this](const std::stop_token& stop) { AcceptTransfers(stop); });
    if (!accept_thread_.joinable()) {
      spdlog::error("cannot serve shares until a reload: the process is at its thread limit");
    }
  }
  for (Worker& worker : workers_) {
    if (worker.request && !worker.is_finished &&
        AuthorizeRequest(worker.request->request, worker.stream.GetPeer()) != *worker.request) {
      worker.stream.Reset("the share's configuration changed");
    }
  }
}

void ShareServer::AcceptTransfers(const std::stop_token& stop) {
  Result<client::Listener> listener =
      client::Client::Open(socket_path_).and_then([](client::Client client) {
        return client.Listen(kServiceName, {"*"});
      });
  if (!listener) {
    spdlog::error("cannot serve shares: {}", listener.error().ToString());
    return;
  }
  const std::stop_callback close_listener(stop, [&] { listener->Close(); });
  while (Result<client::Stream> stream = listener->Accept()) {
    std::unique_lock lock(mutex_);
    workers_.remove_if([](const Worker& worker) { return worker.is_finished.load(); });
    if (const Result<> admission = AdmitPeer(stream->GetPeer()); !admission) {
      lock.unlock();
      MessageStream(*stream).CloseWithError(admission.error());
      continue;
    }
    Worker& worker = workers_.emplace_back(std::move(*stream));
    lock.unlock();
    StartWorker(worker);
  }
  for (Worker& worker : workers_) {
    worker.stream.Reset("the peer's daemon is stopping");
  }
  for (Worker& worker : workers_) {
    worker.thread = {};
  }
}

void ShareServer::StartWorker(Worker& worker) {
  worker.thread = TryStartThread([this, &worker](const std::stop_token&) {
    ServeStream(worker);
    worker.is_finished = true;
  });
  if (!worker.thread.joinable()) {
    MessageStream(worker.stream).CloseWithError({ErrorCode::kOverloaded, "cannot start a thread"});
    worker.is_finished = true;
  }
}

Result<> ShareServer::AuthorizeWorker(Worker& worker, const Request& request) {
  const std::lock_guard lock(mutex_);
  ASSIGN_OR_RETURN(worker.request, AuthorizeRequest(request, worker.stream.GetPeer()));
  return {};
}

Result<> ShareServer::AdmitPeer(const client::Peer& peer) const {
  if (std::ranges::none_of(shares_, [&](const ShareConfig& share) {
        return IsPeerAllowed(share.allow, peer) || IsPeerAllowed(share.allow_write, peer);
      })) {
    return MakeError(ErrorCode::kDenied, "no share allows {}", QuoteText(peer.name));
  }
  const size_t peer_transfer_count = std::ranges::count_if(
      workers_, [&](const Worker& worker) { return worker.stream.GetPeer().name == peer.name; });
  if (workers_.size() >= kMaxTransferCount || peer_transfer_count >= kMaxPeerTransferCount) {
    return MakeError(ErrorCode::kOverloaded,
                     "too many transfers: max_transfers={}, max_transfers_per_peer={}",
                     kMaxTransferCount, kMaxPeerTransferCount);
  }
  return {};
}

void ShareServer::ServeStream(Worker& worker) {
  client::Stream& stream = worker.stream;
  MessageStream messages(stream);
  std::string description = "operation=unknown";
  Progress progress;
  Summary summary;
  const Result<> status = CatchThreadFailure([&]() -> Result<> {
    ASSIGN_OR_RETURN(
        const Request request,
        messages.ReceivePayload(MessageType::kRequest, kRequestTimeout).and_then(Request::Decode));
    description = DescribeRequest(request);
    RETURN_IF_ERROR(AuthorizeWorker(worker, request));
    ASSIGN_OR_RETURN(summary, HandleRequest(messages, *worker.request, cache_, progress));
    return {};
  });
  const Result<> result = status.and_then([&] { return summary.CheckFailures(); });
  spdlog::info("transfer: member={} {} file_count={} transferred_bytes={} result={}",
               stream.GetPeer().name, description, progress.total_file_count.load(),
               progress.transferred_byte_count.load(),
               result ? "ok" : QuoteText(result.error().ToString()));
  if (status) {
    stream.Close();
  } else {
    messages.CloseWithError(status.error());
  }
}

Result<AuthorizedRequest> ShareServer::AuthorizeRequest(const Request& request,
                                                        const client::Peer& peer) const {
  const auto share = std::ranges::find(shares_, request.share, &ShareConfig::name);
  if (share == shares_.end()) {
    return MakeError(ErrorCode::kIo, "share {} does not exist", QuoteText(request.share));
  }
  const bool is_read = request.operation != Operation::kPut;
  if (!IsPeerAllowed(is_read ? share->allow : share->allow_write, peer)) {
    return MakeError(ErrorCode::kDenied, "{} is not in the {} list of share {}",
                     QuoteText(peer.name), is_read ? "allow" : "allow_write",
                     QuoteText(share->name));
  }
  if (request.path.find(kStagingPrefix) != std::string::npos) {
    return MakeError(ErrorCode::kDenied, "path {} names partial data", QuoteText(request.path));
  }
  return AuthorizedRequest{request, share->path, IsPeerAllowed(share->allow, peer)};
}

}  // namespace vantage::transfer
