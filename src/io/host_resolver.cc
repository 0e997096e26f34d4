#include "io/host_resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <thread>
#include <utility>

#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr Duration kMinInterval = 1s;
constexpr Duration kMaxRetryInterval = 10s;
constexpr Duration kRefreshInterval = 60s;

}  // namespace

// Tells lookup threads whether the resolver, and with it the loop, still exists.
struct HostResolver::Owner {
  std::mutex mutex;
  HostResolver* resolver = nullptr;
};

HostResolver::HostResolver(EventLoop& loop, std::string host, uint16_t port,
                           std::function<void()> callback)
    : loop_(loop),
      host_(std::move(host)),
      port_(port),
      callback_(std::move(callback)),
      owner_(std::make_shared<Owner>()),
      retry_interval_(kMinInterval),
      timer_(loop.GetRuntime(), [this] { StartLookup(); }) {
  owner_->resolver = this;
  if (const std::optional<SocketAddress> address = ParseIpAddress(host_, port_)) {
    addresses_ = {*address};
  } else {
    StartLookup();
  }
}

HostResolver::~HostResolver() {
  const std::scoped_lock lock(owner_->mutex);
  owner_->resolver = nullptr;
}

void HostResolver::Refresh() {
  if (timer_.IsArmed() && loop_.GetRuntime().GetNow() >= last_result_time_ + kMinInterval) {
    timer_.Cancel();
    StartLookup();
  }
}

void HostResolver::StartLookup() {
  std::thread([owner = owner_, host = host_, port = port_] {
    const Result<std::vector<SocketAddress>> result = ResolveHost(host, port);
    const std::scoped_lock lock(owner->mutex);
    if (owner->resolver != nullptr) {
      owner->resolver->loop_.Post([owner, result] {
        if (owner->resolver != nullptr) {
          owner->resolver->HandleResult(result);
        }
      });
    }
  }).detach();
}

void HostResolver::HandleResult(Result<std::vector<SocketAddress>> result) {
  Runtime& runtime = loop_.GetRuntime();
  last_result_time_ = runtime.GetNow();
  if (result) {
    addresses_ = std::move(*result);
    error_.reset();
    retry_interval_ = kMinInterval;
    timer_.ArmAfter(runtime.GetRandom().DrawInterval(kRefreshInterval));
  } else {
    if (!error_) {
      spdlog::warn("{}; retrying", result.error().message);
    }
    error_ = result.error();
    timer_.ArmAfter(runtime.GetRandom().DrawInterval(retry_interval_));
    retry_interval_ = std::min(2 * retry_interval_, kMaxRetryInterval);
  }
  callback_();
}

}  // namespace vantage
