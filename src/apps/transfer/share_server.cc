#include "transfer/share_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "file_system/activity.h"
#include "file_system/native_file_system.h"
#include "io/system.h"
#include "stream/stream_types.h"
#include "transfer/result_macros.h"
#include "transfer/share_root.h"

namespace vantage::transfer {
namespace {

static_assert(IsQueuedService(kServiceName));

constexpr size_t kMaxTransferCount = 8192;
// Of each share. A running download has none.
constexpr size_t kMaxThreadCount = 1024;
// An upload of a shallow tree uses about half of these.
constexpr size_t kUploadDescriptorCount = 12;
constexpr size_t kMaxPeerTransferCount = 64;
// Per share. These count towards no other limit, so that a stalled share does not block the others.
constexpr size_t kMaxAbandonedTransferCount = 64;
constexpr Duration kRequestTimeout = 30s;
// The interval doubles, so that a machine that is never up for long still counts at least half of
// its uptime towards the age of retained data.
constexpr Duration kMinMaintenanceInterval = 10min;
constexpr Duration kMaxMaintenanceInterval = 6h;
constexpr Duration kSweepInterval = 5s;
// So many simultaneous readers get kAccept with their header, which saves two packets for each.
constexpr size_t kMinCrowdSize = 8;
// In the EventQueue. The workers have the following IDs.
constexpr uint64_t kListenerId = 0;
constexpr const char* kUnknownRequest = "operation=unknown";

bool IsPeerAllowed(const AccessList& rules, const client::Peer& peer) {
  return IsAllowed(rules, {.name = peer.name, .groups = peer.groups});
}

std::string DescribeRequest(const Request& request) {
  constexpr std::array kOperationNames = {"get", "put", "ls", "history"};
  std::string description =
      fmt::format("operation={} path={}", kOperationNames[static_cast<size_t>(request.operation)],
                  QuoteText(JoinPath(request.share, request.path), kMaxPathSize));
  if (request.operation == Operation::kPut) {
    description +=
        fmt::format(" source_name={} delete={}", QuoteText(request.source_name, kMaxPathSize),
                    request.deletes_extra_entries);
  }
  if (request.operation == Operation::kGet && !request.transaction_id.empty()) {
    description += " before=" + request.transaction_id;
  }
  return request.is_dry_run ? description + " dry_run=true" : description;
}

std::string DescribeResult(const Result<>& result) {
  if (!result && result.error().message.ends_with(kSwarmResetReason)) {
    return "peers";
  }
  return result ? "ok" : QuoteText(result.error().ToString());
}

void LogAttempt(const client::Stream& stream, std::string_view description,
                const Progress& progress, const Result<>& result) {
  spdlog::info("transfer: member={} {} file_count={} transferred_bytes={} result={}",
               stream.GetPeer().name, description, progress.total_file_count.load(),
               progress.transferred_byte_count.load(), DescribeResult(result));
}

// For the thread that accepts streams. CloseWithError() can wait for a peer that has stopped
// reading.
void CloseWithoutWaiting(MessageStream& messages, const Error& error) {
  messages.QueueError(error);
  if (messages.TryFlush(/*is_complete=*/true)) {
    messages.GetStream().Close();
  } else {
    messages.GetStream().Reset();
  }
}

// Does not wait for the request.
void RefuseStream(client::Stream& stream, const Error& error) {
  MessageStream messages(stream);
  const Result<Request> request =
      messages.ReceivePayload(MessageType::kRequest, 0s).and_then(Request::Decode);
  LogAttempt(stream, request.map(DescribeRequest).value_or(kUnknownRequest), Progress{},
             tl::unexpected(error));
  CloseWithoutWaiting(messages, error);
}

}  // namespace

ShareServer::ShareServer(const Config& config, std::shared_ptr<TransferLog> log,
                         SnapshotPublisher publisher, SequencerFactory create_sequencer)
    : log_(std::move(log)),
      publisher_(std::move(publisher)),
      create_sequencer_(std::move(create_sequencer)),
      max_upload_count_(std::max<size_t>(RaiseDescriptorLimit() / kUploadDescriptorCount, 1)),
      cache_(config.state_directory),
      accept_thread_(config.socket_path, kServiceName, "shares") {
  GetNativeFileSystem().IndexLargeDirectories();
  Reconfigure(config);
}

ShareServer::~ShareServer() = default;

void ShareServer::Reconfigure(const Config& config) {
  std::unique_lock lock(mutex_);
  config_ = std::make_shared<const Config>(config);
  {
    const std::lock_guard state_lock(shared_state_->mutex);
    shared_state_->config = config_;
  }
  StartThread();
  StartMaintenance();
  for (Worker& worker : workers_) {
    if (worker.request && AuthorizeRequest(*config_, worker.request->request,
                                           worker.stream.GetPeer()) != *worker.request) {
      worker.stream.Reset("the share's configuration changed");
    }
  }
  lock.unlock();
  downloads_.Sweep();
}

void ShareServer::StartThread() {
  // Only this thread writes `config_`.
  if (!config_->shares.empty()) {
    accept_thread_.Start(std::bind_front(&ShareServer::Run, this));
  }
}

bool ShareServer::Stop(Duration timeout) {
  accept_thread_.RequestStop();
  return !accept_thread_.HasStarted() || accept_thread_ended_.try_acquire_for(timeout);
}

Retention ShareServer::MakeShareRetention(const std::shared_ptr<SharedState>& state,
                                          const ShareConfig& share, DirectoryPointer root) {
  const auto get_config = [state] {
    const std::lock_guard lock(state->mutex);
    return state->config;
  };
  return MakeRetention(share, std::move(root), get_config, {state, &state->path_inspector});
}

void ShareServer::StartMaintenance() {
  const std::lock_guard lock(shared_state_->mutex);
  for (const ShareConfig& share : config_->shares) {
    if (shared_state_->maintained_shares.contains({share.name, share.path})) {
      continue;
    }
    std::jthread thread = TryStartThread([state = shared_state_, config = config_,
                                          &share](const std::stop_token&) {
      LowerThreadPriority();
      const Result<ShareRoot> root = OpenShareRoot(share, *config, state->path_inspector);
      if (root && !share.allow_write.empty()) {
        if (const Result<> status = SweepShare(GetNativeFileSystem(), *root->directory,
                                               MakeShareRetention(state, share, root->directory));
            !status) {
          spdlog::warn("share {}: {}", QuoteText(share.name), status.error().message);
        }
      }
      const std::lock_guard end_lock(state->mutex);
      state->maintained_shares.erase({share.name, share.path});
    });
    if (thread.joinable()) {
      shared_state_->maintained_shares.insert({share.name, share.path});
      thread.detach();
    }
  }
}

void ShareServer::Run(const std::stop_token& stop) {
  // CheckThreadLimits() limits them.
  std::optional<ThreadPool> threads(SIZE_MAX);
  while (std::optional<client::Listener> listener = accept_thread_.Listen(stop)) {
    const std::function<void()> wake_thread = events_.MakeCallback(kListenerId);
    const std::stop_callback close_listener(stop, [&] {
      listener->Close();
      wake_thread();
    });
    listener->SetEventCallback(wake_thread);
    AcceptTransfers(*listener, *threads);
  }
  for (const std::lock_guard lock(mutex_); Worker & worker : workers_) {
    worker.stream.Reset("the peer's daemon is stopping");
  }
  ExpireNewWorkers(kDistantFuture);
  threads.reset();
  downloads_.Stop();
  accept_thread_ended_.release();
}

void ShareServer::AcceptTransfers(client::Listener& listener, ThreadPool& threads) {
  Instant sweep_time = ReadMonotonicClock();
  const Instant start_time = ReadMonotonicClock();
  for (Instant maintenance_time = start_time + kMinMaintenanceInterval;;) {
    // One at a time, so that the requests of the earlier streams come first.
    Result<client::Stream> stream = listener.Accept(0s);
    if (stream) {
      AddWorker(std::move(*stream));
    } else if (stream.error().code != ErrorCode::kTimeout) {
      break;
    }
    for (const uint64_t id : events_.TakeIds(stream ? 0s : kSweepInterval)) {
      ReadRequest(id, threads);
    }
    const Instant now = ReadMonotonicClock();
    if (now >= sweep_time + kSweepInterval) {
      sweep_time = now;
      ExpireNewWorkers(now - kRequestTimeout);
      if (const bool has_dropped_snapshot = downloads_.Sweep();
          has_freed_memory_.exchange(false) || has_dropped_snapshot) {
        TrimHeap();
      }
    }
    if (now >= maintenance_time) {
      maintenance_time = now + std::min(now - start_time, kMaxMaintenanceInterval);
      const std::lock_guard lock(mutex_);
      StartMaintenance();
    }
  }
}

void ShareServer::AddWorker(client::Stream stream) {
  std::unique_lock lock(mutex_);
  if (const Result<> admission = AdmitPeer(stream.GetPeer()); !admission) {
    lock.unlock();
    RefuseStream(stream, admission.error());
    return;
  }
  ++peer_worker_counts_[stream.GetPeer().name];
  Worker& worker = workers_.emplace_back(std::move(stream));
  worker.position = std::prev(workers_.end());
  lock.unlock();
  worker.description = kUnknownRequest;
  worker.start_time = ReadMonotonicClock();
  new_workers_.emplace(++last_worker_id_, &worker);
  const std::function<void()> callback = events_.MakeCallback(last_worker_id_);
  worker.stream.SetEventCallback(callback);
  callback();
}

void ShareServer::ReadRequest(uint64_t id, ThreadPool& threads) {
  const auto entry = new_workers_.find(id);
  if (entry == new_workers_.end()) {
    return;
  }
  Worker& worker = *entry->second;
  const Result<std::optional<Message>> message = worker.messages.TryReceive();
  if (message && !*message) {
    return;
  }
  new_workers_.erase(entry);
  worker.stream.SetEventCallback(nullptr);
  const Result<> status =
      message.and_then([](const auto& first) { return first->GetPayload(MessageType::kRequest); })
          .and_then(Request::Decode)
          .and_then([&](const Request& request) { return StartRequest(worker, request, threads); });
  if (!status) {
    RefuseWorker(worker, status.error());
  }
}

void ShareServer::RefuseWorker(Worker& worker, const Error& error) {
  worker.RecordResult(tl::unexpected(error));
  CloseWithoutWaiting(worker.messages, error);
  EndThread(worker);
}

void ShareServer::ExpireNewWorkers(Instant start_time) {
  while (!new_workers_.empty() && new_workers_.begin()->second->start_time < start_time) {
    Worker& worker = *new_workers_.extract(new_workers_.begin()).mapped();
    RefuseWorker(worker, {ErrorCode::kTimeout, fmt::format("no request has arrived: timeout_s={}",
                                                           kRequestTimeout / 1s)});
  }
}

Result<> ShareServer::StartRequest(Worker& worker, const Request& request, ThreadPool& threads) {
  worker.description = DescribeRequest(request);
  const bool is_download = request.operation == Operation::kGet;
  std::unique_lock lock(mutex_);
  ASSIGN_OR_RETURN(worker.request, AuthorizeRequest(*config_, request, worker.stream.GetPeer()));
  worker.config = config_;
  if (is_download || request.operation == Operation::kPut) {
    worker.log_entry =
        log_->Begin({"share", is_download ? "get" : "put", worker.stream.GetPeer().name,
                     JoinPath(request.share, request.path)},
                    worker.progress);
  }
  const std::string key = fmt::format("{} {}", fmt::ptr(config_.get()), AsText(request.Encode()));
  worker.has_own_thread = !is_download || !download_batcher_.TryJoinBatch(key, &worker);
  if (const Result<> status =
          worker.has_own_thread ? CheckThreadLimits(*worker.request) : Result<>();
      !status) {
    return status;
  }
  threaded_workers_.insert(&worker);
  if (!worker.has_own_thread) {
    return {};
  }
  lock.unlock();
  std::function<void()> task = [this, &worker] { ServeRequest(worker); };
  if (is_download) {
    task = [this, batch = download_batcher_.StartBatch(key, &worker)]() mutable {
      ServeDownloads(std::move(batch));
    };
  }
  return threads.TryAddTask(std::move(task))
             ? Result<>()
             : MakeError(ErrorCode::kOverloaded, "cannot start a thread");
}

void ShareServer::EndThread(Worker& worker) {
  std::unique_lock lock(mutex_);
  threaded_workers_.erase(&worker);
  lock.unlock();
  ReleaseWorker(worker);
}

void ShareServer::ReleaseWorker(Worker& worker) {
  if (--worker.user_count != 0) {
    return;
  }
  // Declared first, so that the worker is destroyed after the lock is released.
  std::list<Worker> ended;
  const std::lock_guard lock(mutex_);
  ended.splice(ended.end(), workers_, worker.position);
  if (const std::string& peer = worker.stream.GetPeer().name; --peer_worker_counts_[peer] == 0) {
    peer_worker_counts_.erase(peer);
  }
  has_freed_memory_ = true;
}

Result<> ShareServer::CheckThreadLimits(const AuthorizedRequest& authorized) const {
  const Request& request = authorized.request;
  size_t thread_count = 0;
  size_t upload_count = 0;
  size_t abandoned_count = 0;
  for (const Worker* other : threaded_workers_) {
    if (other->request->share_path == authorized.share_path) {
      const bool is_abandoned = other->IsAbandoned();
      abandoned_count += is_abandoned ? 1 : 0;
      thread_count += !is_abandoned && other->has_own_thread ? 1 : 0;
      upload_count += other->request->request.operation == Operation::kPut ? 1 : 0;
    }
  }
  if (thread_count >= kMaxThreadCount) {
    return MakeError(ErrorCode::kOverloaded, "too many transfers in share {}: max_threads={}",
                     QuoteText(request.share), kMaxThreadCount);
  }
  if (request.operation == Operation::kPut && upload_count >= max_upload_count_) {
    return MakeError(ErrorCode::kOverloaded,
                     "too many uploads in share {}: max_uploads={} (from RLIMIT_NOFILE)",
                     QuoteText(request.share), max_upload_count_);
  }
  if (abandoned_count >= kMaxAbandonedTransferCount) {
    return MakeError(ErrorCode::kOverloaded,
                     "the file system of share {} does not answer: blocked_transfer_count={}",
                     QuoteText(request.share), abandoned_count);
  }
  return {};
}

Result<> ShareServer::AdmitPeer(const client::Peer& peer) const {
  if (std::ranges::none_of(config_->shares, [&](const ShareConfig& share) {
        return IsPeerAllowed(share.allow, peer) || IsPeerAllowed(share.allow_write, peer);
      })) {
    return MakeError(ErrorCode::kDenied, "no share allows {}", QuoteText(peer.name));
  }
  const auto entry = peer_worker_counts_.find(peer.name);
  size_t peer_transfer_count = entry != peer_worker_counts_.end() ? entry->second : 0;
  size_t transfer_count = workers_.size();
  const auto is_full = [&] {
    return transfer_count >= kMaxTransferCount || peer_transfer_count >= kMaxPeerTransferCount;
  };
  for (auto worker = threaded_workers_.begin(); is_full() && worker != threaded_workers_.end();
       ++worker) {
    if ((*worker)->IsAbandoned()) {
      --transfer_count;
      peer_transfer_count -= (*worker)->stream.GetPeer().name == peer.name ? 1 : 0;
    }
  }
  if (is_full()) {
    return MakeError(ErrorCode::kOverloaded,
                     "too many transfers: max_transfers={}, max_transfers_per_peer={}",
                     kMaxTransferCount, kMaxPeerTransferCount);
  }
  return {};
}

const ShareConfig& ShareServer::Worker::GetShare() const {
  return *std::ranges::find(config->shares, request->request.share, &ShareConfig::name);
}

void ShareServer::Worker::RecordResult(const Result<>& result) const {
  if (log_entry) {
    log_entry->Finish(result);
  }
  LogAttempt(stream, description, progress, result);
}

void ShareServer::Worker::Finish(const Result<>& result) {
  RecordResult(result);
  if (!result) {
    stream.SetAccessError(result.error());
  }
  stream.Close();
}

void ShareServer::Worker::Fail(const Error& error) {
  RecordResult(tl::unexpected(error));
  messages.CloseWithError(error);
}

Result<OpenShare> ShareServer::OpenRequestedShare(const Worker& worker) {
  const ShareConfig& share = worker.GetShare();
  const auto open_root = [&share, owner = worker.config, state = shared_state_] {
    return OpenShareRoot(share, *owner, state->path_inspector);
  };
  ASSIGN_OR_RETURN(const ShareRoot root, open_root());
  return OpenShare{GetNativeFileSystem(),
                   root.directory,
                   root.layout,
                   MakeShareRetention(shared_state_, share, root.directory),
                   cache_,
                   open_root,
                   &upload_registry_};
}

void ShareServer::ServeRequest(Worker& worker) {
  Summary summary;
  const Result<> status = CatchThreadFailure([&]() -> Result<> {
    ASSIGN_OR_RETURN(const OpenShare share, OpenRequestedShare(worker));
    ASSIGN_OR_RETURN(summary,
                     HandleRequest(worker.messages, *worker.request, share, worker.progress));
    return {};
  });
  status ? worker.Finish(CheckFailures(summary)) : worker.Fail(status.error());
  EndThread(worker);
}

void ShareServer::ServeDownloads(std::shared_ptr<DownloadBatcher::Batch> batch) {
  const std::vector<Worker*> workers = batch->TakeItems();
  std::vector<AcceptedDownload> downloads;
  const Result<> status = CatchThreadFailure([&]() -> Result<> {
    ASSIGN_OR_RETURN(const OpenShare share, OpenRequestedShare(*workers.front()));
    const ActivityObserver observer([&] {
      std::ranges::for_each(workers, [](Worker* worker) { worker->messages.ReportWork(); });
    });
    const Request& request = workers.front()->request->request;
    ASSIGN_OR_RETURN(const DownloadSource source, OpenDownloadSource(request, share));
    const std::shared_ptr<SnapshotSequencer> sequencer =
        request.announced_version
            ? create_sequencer_(*workers.front()->request, {share.root, share.layout})
            : nullptr;
    for (Worker* worker : workers) {
      downloads.push_back(AcceptDownload(*worker, source, sequencer));
      if (workers.size() < kMinCrowdSize) {
        worker->messages.TryFlush(/*is_complete=*/true);
      }
    }
    return {};
  });
  batch.reset();
  if (!status) {
    std::ranges::for_each(workers, [&](Worker* worker) { worker->Fail(status.error()); });
  }
  // This thread may scan for later readers too, and then counts as the first one's.
  std::ranges::for_each(workers | std::views::drop(1),
                        [this](Worker* worker) { EndThread(*worker); });
  if (status) {
    downloads_.AddDownloads(std::move(downloads));
  }
  EndThread(*workers.front());
}

AcceptedDownload ShareServer::AcceptDownload(Worker& worker, const DownloadSource& source,
                                             std::shared_ptr<SnapshotSequencer> sequencer) {
  worker.messages.QueueMessage(MessageType::kAccept, source.accept.Encode());
  ++worker.user_count;
  const auto publish_snapshot = [this, &worker, source = source.source](const auto& snapshot) {
    return publisher_({worker.GetShare(), source, snapshot}, worker.stream.GetPeer().name);
  };
  const auto end_download = [this, &worker](const Result<Summary>& result) {
    worker.Finish(result.and_then(CheckFailures));
    ReleaseWorker(worker);
  };
  return {source,
          worker.messages,
          worker.progress,
          publish_snapshot,
          end_download,
          worker.request->request.announced_version,
          std::move(sequencer)};
}

Result<AuthorizedRequest> AuthorizeRequest(const Config& config, const Request& request,
                                           const client::Peer& peer) {
  const auto share = std::ranges::find(config.shares, request.share, &ShareConfig::name);
  if (share == config.shares.end()) {
    return MakeError(ErrorCode::kIo, "share {} does not exist", QuoteText(request.share));
  }
  const bool is_read = request.operation != Operation::kPut;
  if (!IsPeerAllowed(is_read ? share->allow : share->allow_write, peer)) {
    return MakeError(ErrorCode::kDenied, "{} is not in the {} list of share {}",
                     QuoteText(peer.name), is_read ? "allow" : "allow_write",
                     QuoteText(share->name));
  }
  return AuthorizedRequest{request, share->path, IsPeerAllowed(share->allow, peer)};
}

}  // namespace vantage::transfer
