#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "mirror/source_scanner.h"
#include "mirror/thread_group.h"
#include "transfer/message_stream.h"
#include "transfer/server_thread.h"

namespace vantage::transfer {

// Tells other nodes' mirrors when a path of a share changes. A mirror costs one idle stream, and
// each distinct path one SourceScanner. Like the ShareServer, it is a client of its own daemon.
class WatchServer {
 public:
  // Destroy the LocalApiServer first, which ends the calls that the thread can be blocked in.
  WatchServer(const Config& config, ThreadGroup scanner_threads,
              std::shared_ptr<MirrorRegistry> registry);

  // Ends the streams that `config` does not allow. The LocalApiServer must already listen.
  void Reconfigure(const Config& config);
  // Makes all streams and scanners end. Does not wait.
  void Stop() { thread_.RequestStop(); }
  std::shared_ptr<PublicationHistory> GetHistory() const { return {context_, &context_->history}; }
  const ServerThread& GetThread() const { return thread_; }

 private:
  // What other threads pass to `thread_`.
  struct Mailbox {
    std::mutex mutex;
    std::condition_variable_any changed;
    bool has_event = false;
    // True if an event concerns the streams that have a watch.
    bool needs_sweep = false;
    std::shared_ptr<const Config> config;

    void Post(const std::function<void()>& change);
  };

  struct Watch {
    // Guarded by Mailbox::mutex, and written by the scanner.
    std::shared_ptr<SourceState> state = std::make_shared<SourceState>();
    std::stop_source stop;
    // The scanner sets it at each step of file I/O, and DetectStalls() clears it.
    std::shared_ptr<std::atomic<bool>> is_active = std::make_shared<std::atomic<bool>>(true);
    int idle_sweep_count = 0;
    Instant subscription_time;

    ~Watch() { stop.request_stop(); }
  };

  struct Subscriber {
    client::Stream stream;
    Instant request_deadline;
    MessageStream messages{stream};
    Request request;
    std::shared_ptr<Watch> watch;
    std::optional<SourceState> sent_state;
  };

  // These run on `thread_`.
  void Run(const std::stop_token& stop);
  // Returns after a stop, or once `listener` has failed.
  void Serve(client::Listener& listener, const std::stop_token& stop);
  void DetectStalls();
  // Returns false if `listener` has failed.
  bool AcceptStreams(client::Listener& listener);
  // Updates `subscribers`, and removes those that have failed.
  void UpdateSubscribers(std::list<Subscriber>& subscribers);
  Result<> UpdateSubscriber(Subscriber& subscriber);
  Result<> Subscribe(Subscriber& subscriber);
  Result<std::shared_ptr<Watch>> FindOrStartWatch(const Request& request);

  const ThreadGroup scanner_threads_;
  const std::shared_ptr<SourceScanner::Context> context_;
  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  // These belong to `thread_`.
  std::shared_ptr<const Config> config_;
  // By the encoded request.
  std::map<Bytes, std::weak_ptr<Watch>> watches_;
  // The watches with the latest subscriptions, oldest first. They run between two surveys.
  std::list<std::shared_ptr<Watch>> recent_watches_;
  // Those that have not sent their request, and the others.
  std::list<Subscriber> new_subscribers_;
  std::list<Subscriber> subscribers_;
  std::map<std::string, size_t> member_stream_counts_;
  ServerThread thread_;
};

}  // namespace vantage::transfer
