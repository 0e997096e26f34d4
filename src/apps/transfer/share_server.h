#pragma once

#include <atomic>
#include <filesystem>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <semaphore>
#include <set>
#include <thread>

#include "client/client.h"
#include "config/config.h"
#include "transfer/event_queue.h"
#include "transfer/message_stream.h"
#include "transfer/path_inspector.h"
#include "transfer/request_batcher.h"
#include "transfer/request_handler.h"
#include "transfer/server_thread.h"
#include "transfer/transfer_log.h"

namespace vantage::transfer {

// Applies the access lists of the share that `request` names.
Result<AuthorizedRequest> AuthorizeRequest(const Config& config, const Request& request,
                                           const client::Peer& peer);

// A version that a share is sending.
struct PublishedSnapshot {
  ShareConfig share;
  Source source;
  std::shared_ptr<const SharedSnapshot> snapshot;
};
// Begins to admit the member `reader` to the version's swarm. Returns null if there is none.
using SnapshotPublisher =
    std::function<HeaderCompleter(PublishedSnapshot published, const std::string& reader)>;

// Returns the sequencer for the source of `request`. It must not wait.
using SequencerFactory = std::function<std::shared_ptr<SnapshotSequencer>(
    const AuthorizedRequest& request, const ShareRoot& root)>;

// Serves the [[share]] entries to `vantage get` and `vantage put`. It is a client of its own
// daemon's local API, so disk I/O and hashing never run on the event loop. One thread reads all
// requests. Equal downloads then share a thread until the DownloadServer takes them, and any other
// request has its own. Without shares it has no thread and offers no service.
class ShareServer {
 public:
  // The LocalApiServer must already listen.
  ShareServer(const Config& config, std::shared_ptr<TransferLog> log, SnapshotPublisher publisher,
              SequencerFactory create_sequencer);
  // Resets the running transfers and waits for their threads. Destroy the LocalApiServer first.
  ~ShareServer();

  // Resets the running transfers that `config` does not allow.
  void Reconfigure(const Config& config);
  // Does nothing unless there are shares and the thread has failed to start.
  void StartThread();
  const ServerThread& GetThread() const { return accept_thread_; }
  // As the destructor, but returns false after `timeout`. Destruction may then block for ever.
  bool Stop(Duration timeout);

 private:
  struct Worker {
    client::Stream stream;
    MessageStream messages{stream};
    std::string description;
    Instant start_time;
    // The thread that serves it, and the DownloadServer.
    std::atomic<int> user_count = 1;
    // False for a download that has joined the batch of another.
    bool has_own_thread = false;
    // Set once the request is authorized.
    std::optional<AuthorizedRequest> request;
    std::shared_ptr<const Config> config;
    Progress progress;
    // Set for an authorized `get` or `put`.
    std::unique_ptr<TransferLog::Handle> log_entry;
    // Its own, in `workers_`.
    std::list<Worker>::iterator position;

    // Requires `request`.
    const ShareConfig& GetShare() const;
    // Logs the attempt.
    void RecordResult(const Result<>& result) const;
    // Does so, and closes the stream, for a request whose peer already has the result.
    void Finish(const Result<>& result);
    // Logs `error`, sends it and closes the stream.
    void Fail(const Error& error);
    // True if its thread outlives its stream, as when it is blocked in a stalled file system.
    bool IsAbandoned() const { return stream.GetError().has_value(); }
  };
  using DownloadBatcher = RequestBatcher<Worker*>;

  // Outlives the server, because its detached threads can be blocked in a stalled file system.
  struct SharedState {
    PathInspector path_inspector;
    std::mutex mutex;
    // Equal to `config_`.
    std::shared_ptr<const Config> config;
    // The names and paths of those that have a thread.
    std::set<std::pair<std::string, std::filesystem::path>> maintained_shares;
  };

  static Retention MakeShareRetention(const std::shared_ptr<SharedState>& state,
                                      const ShareConfig& share, DirectoryPointer root);

  void Run(const std::stop_token& stop);
  // Returns once `listener` has failed or been closed.
  void AcceptTransfers(client::Listener& listener, ThreadPool& threads);
  // Records the mount of each share and deletes its expired data. Requires `mutex_`.
  void StartMaintenance();
  void AddWorker(client::Stream stream);
  // Fails unless `peer` may use some share and is within the limits. Requires `mutex_`.
  Result<> AdmitPeer(const client::Peer& peer) const;
  // Does nothing unless `id` is in `new_workers_` and its request has arrived or failed.
  void ReadRequest(uint64_t id, ThreadPool& threads);
  void RefuseWorker(Worker& worker, const Error& error);
  // Fails those of `new_workers_` that came before `start_time`.
  void ExpireNewWorkers(Instant start_time);
  Result<> StartRequest(Worker& worker, const Request& request, ThreadPool& threads);
  // Requires `mutex_`.
  Result<> CheckThreadLimits(const AuthorizedRequest& authorized) const;
  // Called for each worker once no thread but the DownloadServer's uses it.
  void EndThread(Worker& worker);
  // The last of its users destroys it.
  void ReleaseWorker(Worker& worker);

  // The remaining methods run on the threads of requests.
  Result<OpenShare> OpenRequestedShare(const Worker& worker);
  // Serves a request other than `get`, logs its result and closes the stream.
  void ServeRequest(Worker& worker);
  void ServeDownloads(std::shared_ptr<DownloadBatcher::Batch> batch);
  AcceptedDownload AcceptDownload(Worker& worker, const DownloadSource& source,
                                  std::shared_ptr<SnapshotSequencer> sequencer);

  const std::shared_ptr<TransferLog> log_;
  const SnapshotPublisher publisher_;
  const SequencerFactory create_sequencer_;
  // Of each share.
  const size_t max_upload_count_;
  TransferCache cache_;
  UploadRegistry upload_registry_;
  DownloadBatcher download_batcher_;
  // The next three members belong to `accept_thread_`. These workers have no request yet.
  std::map<uint64_t, Worker*> new_workers_;
  uint64_t last_worker_id_ = 0;
  EventQueue events_;
  const std::shared_ptr<SharedState> shared_state_ = std::make_shared<SharedState>();
  // Guards Worker::request and the next four members. No request scans `workers_`, which holds
  // thousands during a release.
  mutable std::mutex mutex_;
  std::shared_ptr<const Config> config_;
  std::list<Worker> workers_;
  // Those with a request that a thread serves or will serve.
  std::set<const Worker*> threaded_workers_;
  std::map<std::string, size_t> peer_worker_counts_;
  // Since the last sweep.
  std::atomic<bool> has_freed_memory_ = false;
  DownloadServer downloads_{cache_};
  // Released when `accept_thread_` has joined the workers.
  std::binary_semaphore accept_thread_ended_{0};
  ServerThread accept_thread_;
};

}  // namespace vantage::transfer
