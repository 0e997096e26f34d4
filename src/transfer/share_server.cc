#include "transfer/share_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "io/system.h"
#include "transfer/receiver.h"
#include "transfer/sender.h"

namespace vantage::transfer {
namespace {

// Each transfer has a thread.
constexpr size_t kMaxTransferCount = 1024;
constexpr size_t kMaxPeerTransferCount = 64;
constexpr Duration kRequestTimeout = 30s;

bool IsPeerAllowed(const AccessList& rules, const client::Peer& peer) {
  return IsAllowed(rules, {.name = peer.name, .groups = peer.groups});
}

}  // namespace

ShareServer::ShareServer(const Config& config) : socket_path_(config.socket_path) {
  Reconfigure(config);
}

ShareServer::~ShareServer() = default;

void ShareServer::Reconfigure(const Config& config) {
  const std::lock_guard lock(shares_mutex_);
  shares_ = config.shares;
  if (!shares_.empty() && !accept_thread_.joinable()) {
    accept_thread_ = std::jthread([this](const std::stop_token& stop) { AcceptTransfers(stop); });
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
    workers_.remove_if([](const Worker& worker) { return worker.is_finished.load(); });
    if (const Result<> admission = AdmitPeer(stream->GetPeer()); !admission) {
      MessageStream(*stream).CloseWithError(admission.error());
      continue;
    }
    StartWorker(workers_.emplace_back(std::move(*stream)));
  }
  for (Worker& worker : workers_) {
    worker.stream.Reset("the peer's daemon is stopping");
  }
  workers_.clear();
}

void ShareServer::StartWorker(Worker& worker) {
  const auto run_transfer = [this, &worker] {
    MessageStream messages(worker.stream);
    if (const Result<> status = CatchThreadFailure([&] { return ServeTransfer(messages); });
        status) {
      worker.stream.Close();
    } else {
      spdlog::info("transfer of {} failed: {}", worker.stream.GetPeer().name,
                   MaskUnprintable(status.error().ToString()));
      messages.CloseWithError(status.error());
    }
    worker.is_finished = true;
  };
  const Result<> status = CatchThreadFailure([&] {
    worker.thread = std::jthread(run_transfer);
    return Result<>();
  });
  if (!status) {
    MessageStream(worker.stream).CloseWithError(status.error());
    worker.is_finished = true;
  }
}

Result<> ShareServer::AdmitPeer(const client::Peer& peer) const {
  const std::lock_guard lock(shares_mutex_);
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

Result<> ShareServer::ServeTransfer(MessageStream& messages) const {
  const Result<Request> request =
      messages.ReceivePayload(MessageType::kRequest, kRequestTimeout).and_then(Request::Decode);
  if (!request) {
    return tl::unexpected(request.error());
  }
  return AuthorizeRequest(*request, messages.GetStream().GetPeer())
      .and_then([](const ShareConfig& share) {
        return Directory::OpenRoot(share.path, share.name, Confinement::kBeneath);
      })
      .and_then([&](const Directory& root) {
        Progress progress;
        return request->operation == Operation::kGet
                   ? SendSource(messages, root, request->path, progress)
                   : ReceiveSource(messages, {root, request->path, request->source_name}, progress);
      });
}

Result<ShareConfig> ShareServer::AuthorizeRequest(const Request& request,
                                                  const client::Peer& peer) const {
  const std::lock_guard lock(shares_mutex_);
  const auto share = std::ranges::find(shares_, request.share, &ShareConfig::name);
  if (share == shares_.end()) {
    return MakeError(ErrorCode::kIo, "share {} does not exist", QuoteText(request.share));
  }
  const bool is_get = request.operation == Operation::kGet;
  if (!IsPeerAllowed(is_get ? share->allow : share->allow_write, peer)) {
    return MakeError(ErrorCode::kDenied, "{} is not in the {} list of share {}",
                     QuoteText(peer.name), is_get ? "allow" : "allow_write",
                     QuoteText(share->name));
  }
  if (request.path.find(kStagingPrefix) != std::string::npos) {
    return MakeError(ErrorCode::kDenied, "path {} names partial data", QuoteText(request.path));
  }
  return *share;
}

}  // namespace vantage::transfer
