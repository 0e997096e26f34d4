#include "transfer/server_thread.h"

#include "io/system.h"
#include "transfer/interruptible_sleep.h"

namespace vantage::transfer {
namespace {

// A daemon without a free descriptor leaves the connection in its backlog.
constexpr Duration kListenTimeout = 5s;
constexpr Duration kRetryInterval = 1s;

}  // namespace

void ServerThread::Start(std::function<void(const std::stop_token& stop)> function) {
  if (HasStarted()) {
    return;
  }
  std::unique_lock lock(mutex_);
  thread_ = TryStartThread(std::move(function));
  is_starting_ = HasStarted();
  lock.unlock();
  if (!HasStarted()) {
    SetStatus(MakeError(ErrorCode::kOverloaded, "the process is at its thread limit"));
  }
}

std::optional<client::Listener> ServerThread::Listen(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    Result<client::Listener> listener =
        client::Client::Open(socket_path_).and_then([&](client::Client client) {
          return client.Listen(service_, {"*"}, client::TrafficClass::kAuto, kListenTimeout);
        });
    SetStatus(listener.map([](const client::Listener&) {}));
    if (listener) {
      return std::move(*listener);
    }
    SleepUnlessStopped(stop, kRetryInterval);
  }
  return std::nullopt;
}

bool ServerThread::IsStarting() const {
  const std::lock_guard lock(mutex_);
  return is_starting_;
}

Result<> ServerThread::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_ ? status_
                 : MakeError(ErrorCode::kIo, "cannot serve {}: {}", description_,
                             status_.error().message);
}

void ServerThread::SetStatus(const Result<>& status) {
  const std::lock_guard lock(mutex_);
  is_starting_ = false;
  status_ = status;
}

}  // namespace vantage::transfer
