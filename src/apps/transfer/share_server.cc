#include "transfer/share_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "io/mount_table.h"
#include "io/system.h"
#include "transfer/case_folding.h"
#include "transfer/download_ticket.h"
#include "transfer/file_system.h"
#include "transfer/generation_file.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// Each transfer has a thread.
constexpr size_t kMaxTransferCount = 1024;
constexpr size_t kMaxPeerTransferCount = 64;
// Per share. These count towards no other limit, so that a stalled share does not block the others.
constexpr size_t kMaxAbandonedTransferCount = 64;
// Further streams are refused without a thread, and so without waiting for their requests.
constexpr ptrdiff_t kMaxRefusingWorkerCount = 256;
constexpr Duration kRequestTimeout = 30s;
// Exceeds the retransmission of a lost request.
constexpr Duration kRefusedRequestTimeout = 1s;
constexpr const char* kUnknownRequest = "operation=unknown";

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

void LogAttempt(const client::Stream& stream, std::string_view description,
                const Progress& progress, const Result<>& result) {
  spdlog::info("transfer: member={} {} file_count={} transferred_bytes={} result={}",
               stream.GetPeer().name, description, progress.total_file_count.load(),
               progress.transferred_byte_count.load(),
               result ? "ok" : QuoteText(result.error().ToString()));
}

// Does not wait for the request.
void RefuseStream(client::Stream& stream, const Error& error) {
  MessageStream messages(stream);
  const Result<Request> request =
      messages.ReceivePayload(MessageType::kRequest, 0s).and_then(Request::Decode);
  LogAttempt(stream, request.map(DescribeRequest).value_or(kUnknownRequest), Progress{},
             tl::unexpected(error));
  messages.CloseWithError(error);
}

}  // namespace

ShareServer::ShareServer(const Config& config, ByteView ca_key, std::string_view node_name)
    : socket_path_(config.socket_path),
      cache_(config.state_directory),
      commit_records_(TransferCache::CreateForCommitRecords(config.state_directory)),
      upload_queue_(config.state_directory, GetSharedTicketPath(socket_path_),
                    GetGenerationPath(ca_key, node_name)) {
  // Also without shares, because it orders the downloads.
  CreateSharedTicketFile(socket_path_);
  Reconfigure(config);
}

ShareServer::~ShareServer() = default;

void ShareServer::Reconfigure(const Config& config) {
  const std::lock_guard lock(mutex_);
  config_ = std::make_shared<const Config>(config);
  if (!config.shares.empty() && !accept_thread_.joinable()) {
    accept_thread_ = TryStartThread([this](const std::stop_token& stop) {
      AcceptTransfers(stop);
      accept_thread_ended_.release();
    });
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

bool ShareServer::Stop(Duration timeout) {
  accept_thread_.request_stop();
  return !accept_thread_.joinable() || accept_thread_ended_.try_acquire_for(timeout);
}

std::optional<DownloadRecord> ShareServer::LocateInShares(DownloadRecord download) {
  std::set<std::string> paths;
  for (const std::filesystem::path& path : ResolveDevicePath(download.device_path)) {
    paths.insert(NormalizeOverlapPath(path));
  }
  if (!paths.contains(download.path)) {
    for (const std::string& path : paths) {
      if (DownloadRecord translated{
              .path = path, .start_time = download.start_time, .has_ticket = false};
          MayOverlapUploads(translated)) {
        return translated;
      }
    }
  }
  return MayOverlapUploads(download) ? std::optional(std::move(download)) : std::nullopt;
}

bool ShareServer::MayOverlapUploads(const DownloadRecord& download) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Config> config = config_;
  lock.unlock();
  const auto overlaps_download = [&](const std::filesystem::path& alias) {
    const std::string share_path = NormalizeOverlapPath(alias);
    return download.path.starts_with(share_path) || share_path.starts_with(download.path);
  };
  return std::ranges::any_of(config->shares, [&](const ShareConfig& share) {
    return !share.allow_write.empty() &&
           std::ranges::any_of(path_inspector_.FindSubtreeAliases(share.path), overlaps_download);
  });
}

Result<> ShareServer::RecordDownload(const DownloadRecord& download) {
  upload_queue_.LoadUploads();
  return upload_queue_.RecordDownload(download);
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
  upload_queue_.LoadUploads();
  std::jthread expiry_thread = TryStartThread(
      [this](const std::stop_token& expiry_stop) { upload_queue_.ExpireTickets(expiry_stop); });
  if (!expiry_thread.joinable()) {
    spdlog::error(
        "a download may wait for a disconnected upload until a restart: the process is at its "
        "thread limit");
  }
  while (Result<client::Stream> stream = listener->Accept()) {
    std::unique_lock lock(mutex_);
    workers_.remove_if([](const Worker& worker) { return worker.is_finished.load(); });
    const Result<> admission = AdmitPeer(stream->GetPeer());
    const auto is_refusing = [](const Worker& worker) { return !worker.admission; };
    if (!admission && (!IsOverloaded(admission) ||
                       std::ranges::count_if(workers_, is_refusing) >= kMaxRefusingWorkerCount)) {
      lock.unlock();
      RefuseStream(*stream, admission.error());
      continue;
    }
    Worker& worker = workers_.emplace_back(std::move(*stream), admission);
    lock.unlock();
    StartWorker(worker);
  }
  // The uploads that the shutdown disconnects keep their positions.
  expiry_thread.request_stop();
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
    RefuseStream(worker.stream, {ErrorCode::kOverloaded, "cannot start a thread"});
    worker.is_finished = true;
  }
}

Result<> ShareServer::AuthorizeWorker(Worker& worker, const Request& request) {
  const std::lock_guard lock(mutex_);
  ASSIGN_OR_RETURN(AuthorizedRequest authorized,
                   AuthorizeRequest(request, worker.stream.GetPeer()));
  const size_t abandoned_count = std::ranges::count_if(workers_, [&](const Worker& other) {
    return other.IsAbandoned() && other.request->share_path == authorized.share_path;
  });
  if (abandoned_count >= kMaxAbandonedTransferCount) {
    return MakeError(ErrorCode::kOverloaded,
                     "the file system of share {} does not answer: blocked_transfer_count={}",
                     QuoteText(request.share), abandoned_count);
  }
  worker.request = std::move(authorized);
  worker.config = config_;
  return {};
}

Result<> ShareServer::AdmitPeer(const client::Peer& peer) const {
  if (std::ranges::none_of(config_->shares, [&](const ShareConfig& share) {
        return IsPeerAllowed(share.allow, peer) || IsPeerAllowed(share.allow_write, peer);
      })) {
    return MakeError(ErrorCode::kDenied, "no share allows {}", QuoteText(peer.name));
  }
  size_t transfer_count = 0;
  size_t peer_transfer_count = 0;
  for (const Worker& worker : workers_) {
    if (worker.admission && !worker.IsAbandoned()) {
      ++transfer_count;
      peer_transfer_count += worker.stream.GetPeer().name == peer.name ? 1 : 0;
    }
  }
  if (transfer_count >= kMaxTransferCount || peer_transfer_count >= kMaxPeerTransferCount) {
    return MakeError(ErrorCode::kOverloaded,
                     "too many transfers: max_transfers={}, max_transfers_per_peer={}",
                     kMaxTransferCount, kMaxPeerTransferCount);
  }
  return {};
}

void ShareServer::ServeStream(Worker& worker) {
  client::Stream& stream = worker.stream;
  MessageStream messages(stream);
  std::string description = kUnknownRequest;
  Progress& progress = worker.progress;
  Summary summary;
  const Result<> status = CatchThreadFailure([&]() -> Result<> {
    const Duration timeout = worker.admission ? kRequestTimeout : kRefusedRequestTimeout;
    const Result<Request> request =
        messages.ReceivePayload(MessageType::kRequest, timeout).and_then(Request::Decode);
    if (!request) {
      return worker.admission ? tl::unexpected(request.error()) : worker.admission;
    }
    description = DescribeRequest(*request);
    ASSIGN_OR_RETURN(summary, ServeRequest(worker, messages, *request));
    return {};
  });
  LogAttempt(stream, description, progress,
             status.and_then([&] { return summary.CheckFailures(); }));
  if (status) {
    stream.Close();
  } else {
    messages.CloseWithError(status.error());
  }
}

Result<Summary> ShareServer::ServeRequest(Worker& worker, MessageStream& messages,
                                          const Request& request) {
  const Result<> authorization = AuthorizeWorker(worker, request);
  if (IsOverloaded(authorization ? worker.admission : authorization)) {
    RecordArrival(worker.stream, request, upload_queue_);
  }
  RETURN_IF_ERROR(authorization);
  const ServerContext context{*worker.config, cache_, commit_records_, upload_queue_,
                              path_inspector_};
  if (!worker.admission) {
    ReportSourceType(messages, request, context);
    return tl::unexpected(worker.admission.error());
  }
  return HandleRequest(messages, *worker.request, context, worker.progress);
}

Result<AuthorizedRequest> ShareServer::AuthorizeRequest(const Request& request,
                                                        const client::Peer& peer) const {
  const auto share = std::ranges::find(config_->shares, request.share, &ShareConfig::name);
  if (share == config_->shares.end()) {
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
