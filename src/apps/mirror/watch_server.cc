#include "mirror/watch_server.h"

#include <algorithm>

#include "base/text.h"
#include "file_system/activity.h"
#include "transfer/result_macros.h"
#include "transfer/share_server.h"

namespace vantage::transfer {
namespace {

// Each watch has a thread.
constexpr size_t kMaxWatchCount = 1024;
constexpr size_t kMaxRecentWatchCount = 64;
constexpr Duration kRecentWatchLifetime = 3 * kMaxSurveyInterval;
constexpr size_t kMaxStreamCount = 65'536;
// Twice a node's mirrors, because the streams of its previous process can remain for a while.
constexpr size_t kMaxMemberStreamCount = 128;
constexpr Duration kRequestTimeout = 30s;
// Finds the streams that have ended, and reads their keepalives.
constexpr Duration kSweepInterval = 5s;
// A scanner without file I/O in this many intervals has stalled. Unlike a time, the count does not
// include a pause of the process.
constexpr int kMaxIdleSweepCount = 2;

void RefuseStream(MessageStream& messages, const Error& error) {
  messages.QueueError(error);
  if (messages.TryFlush(/*is_complete=*/true)) {
    messages.GetStream().Close();
  }
}

}  // namespace

void WatchServer::Mailbox::Post(const std::function<void()>& change) {
  const std::lock_guard lock(mutex);
  change();
  has_event = true;
  changed.notify_one();
}

WatchServer::WatchServer(const Config& config, ThreadGroup scanner_threads,
                         std::shared_ptr<MirrorRegistry> registry)
    : scanner_threads_(std::move(scanner_threads)),
      context_(new SourceScanner::Context{TransferCache(config.state_directory),
                                          PublicationHistory(config.state_directory),
                                          std::move(registry)}),
      thread_(config.socket_path, kWatchServiceName, "mirrors") {}

void WatchServer::Reconfigure(const Config& config) {
  mailbox_->Post([&] {
    mailbox_->config = std::make_shared<const Config>(config);
    mailbox_->needs_sweep = true;
  });
  if (!config.shares.empty()) {
    thread_.Start(std::bind_front(&WatchServer::Run, this));
  }
}

void WatchServer::Run(const std::stop_token& stop) {
  while (std::optional<client::Listener> listener = thread_.Listen(stop)) {
    Serve(*listener, stop);
  }
  recent_watches_.clear();
  new_subscribers_.clear();
  subscribers_.clear();
}

void WatchServer::Serve(client::Listener& listener, const std::stop_token& stop) {
  listener.SetEventCallback([mailbox = mailbox_] { mailbox->Post([] {}); });
  for (Instant sweep_time = kDistantPast; !stop.stop_requested();) {
    std::unique_lock lock(mailbox_->mutex);
    mailbox_->has_event = false;
    const bool needs_sweep = std::exchange(mailbox_->needs_sweep, false);
    if (config_ && (config_->shares != mailbox_->config->shares ||
                    config_->mirrors != mailbox_->config->mirrors)) {
      // A scanner keeps the configuration that it began with, so each stream gets a new one.
      watches_.clear();
      recent_watches_.clear();
      std::ranges::for_each(subscribers_, [](Subscriber& subscriber) { subscriber.watch.reset(); });
    }
    const bool has_new_config = std::exchange(config_, mailbox_->config) != mailbox_->config;
    lock.unlock();
    if (has_new_config) {
      // Every backup must have the clocks, and a restore must be detected before the next change.
      for (const ShareConfig& share : config_->shares) {
        context_->history.OpenClock(share.name);
      }
    }
    const bool is_sweep_due = ReadMonotonicClock() >= sweep_time;
    if (is_sweep_due) {
      sweep_time = ReadMonotonicClock() + kSweepInterval;
      DetectStalls();
      recent_watches_.remove_if([&](const std::shared_ptr<Watch>& watch) {
        return sweep_time >= watch->subscription_time + kRecentWatchLifetime;
      });
    }
    if (needs_sweep || is_sweep_due) {
      UpdateSubscribers(subscribers_);
      std::erase_if(watches_, [](const auto& item) { return item.second.expired(); });
    }
    if (!AcceptStreams(listener)) {
      return;
    }
    UpdateSubscribers(new_subscribers_);
    lock.lock();
    mailbox_->changed.wait_for(lock, stop, kSweepInterval, [&] { return mailbox_->has_event; });
  }
}

void WatchServer::DetectStalls() {
  for (const auto& [key, weak_watch] : watches_) {
    if (const std::shared_ptr<Watch> watch = weak_watch.lock()) {
      watch->idle_sweep_count = watch->is_active->exchange(false)
                                    ? 0
                                    : std::min(watch->idle_sweep_count + 1, kMaxIdleSweepCount);
    }
  }
}

bool WatchServer::AcceptStreams(client::Listener& listener) {
  while (true) {
    Result<client::Stream> stream = listener.Accept(0s);
    if (!stream) {
      return stream.error().code == ErrorCode::kTimeout;
    }
    const std::string member = stream->GetPeer().name;
    if (new_subscribers_.size() + subscribers_.size() >= kMaxStreamCount ||
        (member_stream_counts_.contains(member) &&
         member_stream_counts_[member] >= kMaxMemberStreamCount)) {
      MessageStream messages(*stream);
      RefuseStream(messages, {ErrorCode::kOverloaded,
                              fmt::format("too many mirrors: max_count={}, max_count_per_member={}",
                                          kMaxStreamCount, kMaxMemberStreamCount)});
      continue;
    }
    ++member_stream_counts_[member];
    stream->SetEventCallback([mailbox = mailbox_] { mailbox->Post([] {}); });
    new_subscribers_.emplace_back(std::move(*stream), ReadMonotonicClock() + kRequestTimeout);
  }
}

void WatchServer::UpdateSubscribers(std::list<Subscriber>& subscribers) {
  for (auto next = subscribers.begin(); next != subscribers.end();) {
    const auto subscriber = next++;
    const std::string member = subscriber->stream.GetPeer().name;
    if (const Result<> status = UpdateSubscriber(*subscriber); !status) {
      // A stream that has a watch fails only when its mirror ends it.
      if (subscriber->watch) {
        subscriber->stream.Close();
      } else {
        RefuseStream(subscriber->messages, status.error());
      }
      subscribers.erase(subscriber);
      if (--member_stream_counts_[member] == 0) {
        member_stream_counts_.erase(member);
      }
    } else if (subscriber->watch && &subscribers == &new_subscribers_) {
      subscriber->stream.SetEventCallback([] {});
      subscribers_.splice(subscribers_.end(), subscribers, subscriber);
    }
  }
}

Result<> WatchServer::UpdateSubscriber(Subscriber& subscriber) {
  MessageStream& messages = subscriber.messages;
  ASSIGN_OR_RETURN(const std::optional<Message> message, messages.TryReceive());
  if (message && (subscriber.sent_state || message->type != MessageType::kRequest)) {
    return MakeProtocolError("unexpected message from a mirror");
  }
  if (message) {
    ASSIGN_OR_RETURN(const Request request, Request::Decode(message->payload));
    subscriber.request = {Operation::kGet, request.share, request.path, request.exclude_patterns};
  } else if (!subscriber.sent_state) {
    return ReadMonotonicClock() < subscriber.request_deadline
               ? Result<>()
               : MakeError(ErrorCode::kTimeout, "no request has arrived");
  }
  RETURN_IF_ERROR(subscriber.watch ? Result<>() : Subscribe(subscriber));
  std::unique_lock lock(mailbox_->mutex);
  SourceState state = *subscriber.watch->state;
  lock.unlock();
  // A scanner that has a problem sleeps for longer.
  if (subscriber.watch->idle_sweep_count == kMaxIdleSweepCount && state.problem.empty()) {
    state = {.problem = fmt::format("the file system of share {} has stalled",
                                    QuoteText(subscriber.request.share))};
  }
  // A mirror that does not read has at most one state queued here.
  if (messages.TryFlush(/*is_complete=*/true) &&
      std::exchange(subscriber.sent_state, state) != state) {
    messages.QueueMessage(MessageType::kSourceState, state.Encode());
    messages.TryFlush(/*is_complete=*/true);
  }
  return {};
}

Result<> WatchServer::Subscribe(Subscriber& subscriber) {
  RETURN_IF_ERROR(AuthorizeRequest(*config_, subscriber.request, subscriber.stream.GetPeer()));
  ASSIGN_OR_RETURN(subscriber.watch, FindOrStartWatch(subscriber.request));
  subscriber.watch->subscription_time = ReadMonotonicClock();
  recent_watches_.remove(subscriber.watch);
  recent_watches_.push_back(subscriber.watch);
  if (recent_watches_.size() > kMaxRecentWatchCount) {
    recent_watches_.pop_front();
  }
  return {};
}

Result<std::shared_ptr<WatchServer::Watch>> WatchServer::FindOrStartWatch(const Request& request) {
  const Bytes key = request.Encode();
  if (const auto found = watches_.find(key); found != watches_.end() && !found->second.expired()) {
    return found->second.lock();
  }
  auto watch = std::make_shared<Watch>();
  const auto scan = [scanner = SourceScanner(context_, config_, request),
                     stop = watch->stop.get_token(), state = watch->state,
                     is_active = watch->is_active, mailbox = mailbox_]() mutable {
    const ActivityObserver observer([&] { *is_active = true; });
    scanner.Run(stop, [&](const SourceState& next_state) {
      mailbox->Post(
          [&] { mailbox->needs_sweep |= std::exchange(*state, next_state) != next_state; });
    });
  };
  if (watches_.size() >= kMaxWatchCount + recent_watches_.size() ||
      !scanner_threads_.StartThread(scan)) {
    return MakeError(ErrorCode::kOverloaded, "too many mirrored paths: max_count={}",
                     kMaxWatchCount);
  }
  watches_[key] = watch;
  return watch;
}

}  // namespace vantage::transfer
