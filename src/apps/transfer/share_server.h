#pragma once

#include <atomic>
#include <filesystem>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <semaphore>
#include <set>
#include <thread>

#include "client/client.h"
#include "config/config.h"
#include "transfer/message_stream.h"
#include "transfer/path_inspector.h"
#include "transfer/request_handler.h"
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
// Sets the fields of `header` that describe the version's swarm to the member `reader`. The swarm
// can read the source while the result exists.
using SnapshotPublisher = std::function<std::shared_ptr<const PublishedSnapshot>(
    PublishedSnapshot published, const std::string& reader, Header& header)>;

// Serves the [[share]] entries to `vantage get` and `vantage put`. It is a client of its own
// daemon's local API, so disk I/O and hashing never run on the event loop. A request has a thread
// until it ends, or until the DownloadServer takes it. Without shares it has no thread and offers
// no service.
class ShareServer {
 public:
  // The LocalApiServer must already listen.
  ShareServer(const Config& config, std::shared_ptr<TransferLog> log, SnapshotPublisher publisher);
  // Resets the running transfers and waits for their threads. Destroy the LocalApiServer first.
  ~ShareServer();

  // Resets the running transfers that `config` does not allow.
  void Reconfigure(const Config& config);
  // As the destructor, but returns false after `timeout`. Destruction may then block for ever.
  bool Stop(Duration timeout);

 private:
  struct Worker {
    client::Stream stream;
    MessageStream messages{stream};
    std::string description;
    std::atomic<bool> has_thread = true;
    std::atomic<bool> is_downloading = false;
    // Set once the request is authorized.
    std::optional<AuthorizedRequest> request;
    std::shared_ptr<const Config> config;
    Progress progress;
    // Set for an authorized `get` or `put`.
    std::unique_ptr<TransferLog::Handle> log_entry;
    std::jthread thread;

    // Logs the attempt.
    void RecordResult(const Result<>& result) const;
    bool IsFinished() const { return !has_thread && !is_downloading; }
    // True if it outlives its stream, as when it is blocked in a stalled file system.
    bool IsAbandoned() const { return has_thread && request && stream.GetError(); }
  };

  // Outlives the server, because its detached threads can be blocked in a stalled file system.
  struct SharedState {
    PathInspector path_inspector;
    std::mutex mutex;
    // Those that have a thread.
    std::set<std::filesystem::path> maintained_paths;
  };

  void AcceptTransfers(const std::stop_token& stop);
  // Records the mount of each share and deletes its expired data. Requires `mutex_`.
  void StartMaintenance();
  void StartWorker(Worker& worker);
  // Fails unless `peer` may use some share and is within the limits. Requires `mutex_`.
  Result<> AdmitPeer(const client::Peer& peer) const;
  // Serves one request, logs its result and closes the stream.
  void ServeStream(Worker& worker);
  // Returns nothing if the DownloadServer has taken the request.
  Result<std::optional<Summary>> ServeRequest(Worker& worker, const Request& request);
  Result<> AuthorizeWorker(Worker& worker, const Request& request);

  const std::filesystem::path socket_path_;
  const std::shared_ptr<TransferLog> log_;
  const SnapshotPublisher publisher_;
  TransferCache cache_;
  const std::shared_ptr<SharedState> shared_state_ = std::make_shared<SharedState>();
  // Guards `config_`, Worker::request and changes to `workers_`.
  mutable std::mutex mutex_;
  std::shared_ptr<const Config> config_;
  // Changed by `accept_thread_` only.
  std::list<Worker> workers_;
  DownloadServer downloads_{cache_};
  // Released when `accept_thread_` has joined the workers.
  std::binary_semaphore accept_thread_ended_{0};
  std::jthread accept_thread_;
};

}  // namespace vantage::transfer
