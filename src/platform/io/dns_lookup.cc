#include "io/dns_lookup.h"

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

#include "io/dns_query.h"
#include "io/native_address.h"
#include "io/socket_address.h"
#include "io/system.h"

namespace vantage {
namespace {

// A lookup can block for many seconds, and must not delay those of other names.
constexpr size_t kMaxThreadCount = 64;

// Runs each task on an idle or a new thread. All idle threads but one end.
class LookupThreads {
 public:
  // Never destroyed, because its threads outlive main().
  static LookupThreads& GetInstance() {
    static auto* const kInstance = new LookupThreads;
    return *kInstance;
  }

  // Returns false, and drops `task`, if no thread exists or can start.
  bool Submit(std::function<void()> task) {
    const std::scoped_lock lock(mutex_);
    if (idle_count_ <= tasks_.size() && thread_count_ < kMaxThreadCount) {
      if (std::jthread thread = TryStartThread([this](const std::stop_token&) { RunTasks(); });
          thread.joinable()) {
        thread.detach();
        ++thread_count_;
        ++idle_count_;
      }
    }
    if (thread_count_ == 0) {
      return false;
    }
    tasks_.push_back(std::move(task));
    condition_.notify_one();
    return true;
  }

 private:
  void RunTasks() {
    std::unique_lock lock(mutex_);
    while (!tasks_.empty() || idle_count_ == 1) {
      condition_.wait(lock, [this] { return !tasks_.empty(); });
      std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      --idle_count_;
      lock.unlock();
      std::exchange(task, {})();
      lock.lock();
      ++idle_count_;
    }
    --idle_count_;
    --thread_count_;
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  size_t thread_count_ = 0;
  size_t idle_count_ = 0;
};

// Returns the status of getaddrinfo().
int AppendAddresses(const std::string& host, uint16_t port, int family,
                    std::vector<SocketAddress>& addresses) {
  const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status = getaddrinfo(host.c_str(), /*service=*/nullptr, &hints, &list);
  if (status == 0) {
    for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
      addresses.push_back({.ip = ToSocketAddress(*entry->ai_addr).ip, .port = port});
    }
    freeaddrinfo(list);
  }
  return status;
}

tl::unexpected<Error> MakeLookupError(const std::string& host, std::string_view reason) {
  return MakeError(ErrorCode::kUnreachable, "cannot resolve \"{}\": {}", host, reason);
}

DnsLookup::Addresses ResolveHost(const std::string& host, uint16_t port,
                                 std::vector<SocketAddress> previous_addresses) {
  std::vector<SocketAddress> addresses;
  if (const int status = AppendAddresses(host, port, AF_UNSPEC, addresses); status != 0) {
    const bool is_absent = (status == EAI_NONAME || status == EAI_NODATA) &&
                           !previous_addresses.empty() && IsAbsentFromDns(host);
    return is_absent ? DnsLookup::Addresses() : MakeLookupError(host, gai_strerror(status));
  }
  std::erase_if(previous_addresses, [&](const SocketAddress& address) {
    return std::ranges::count(addresses, GetFamily(address), GetFamily) != 0;
  });
  // One successful query of the two is a success. Only a separate query tells whether a family has
  // lost its addresses.
  if (!previous_addresses.empty() &&
      AppendAddresses(host, port, GetFamily(previous_addresses.front()), addresses) == EAI_AGAIN) {
    addresses.insert(addresses.end(), previous_addresses.begin(), previous_addresses.end());
  }
  return addresses;
}

}  // namespace

struct DnsLookup::State {
  // Any thread may call it.
  static void PostResult(const std::shared_ptr<State>& state, Addresses addresses) {
    const std::scoped_lock lock(state->mutex);
    if (state->loop != nullptr) {
      state->loop->Post([state, addresses = std::move(addresses)] {
        if (state->callback) {
          std::exchange(state->callback, {})(addresses);
        }
      });
    }
  }

  bool IsCancelled() {
    const std::scoped_lock lock(mutex);
    return loop == nullptr;
  }

  std::mutex mutex;
  // Guarded by `mutex`. Null once the lookup is destroyed.
  EventLoop* loop = nullptr;
  // Only the loop's thread uses it.
  std::function<void(Addresses addresses)> callback;
};

void DnsLookup::ReserveThread() {
  LookupThreads::GetInstance().Submit([] {});
}

DnsLookup::DnsLookup(EventLoop& loop, const std::string& host, uint16_t port,
                     std::vector<SocketAddress> previous_addresses,
                     std::function<void(Addresses addresses)> callback)
    : state_(std::make_shared<State>()) {
  state_->loop = &loop;
  state_->callback = std::move(callback);
  if (!LookupThreads::GetInstance().Submit(
          [state = state_, host, port, previous = std::move(previous_addresses)] {
            if (!state->IsCancelled()) {
              State::PostResult(state, ResolveHost(host, port, previous));
            }
          })) {
    State::PostResult(state_, MakeLookupError(host, "cannot start a thread"));
  }
}

DnsLookup::~DnsLookup() {
  state_->callback = nullptr;
  const std::scoped_lock lock(state_->mutex);
  state_->loop = nullptr;
}

}  // namespace vantage
