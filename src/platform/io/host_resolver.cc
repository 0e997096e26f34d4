#include "io/host_resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr Duration kMinInterval = 1s;
constexpr Duration kMaxRetryInterval = 10s;
constexpr Duration kRefreshInterval = 60s;

}  // namespace

HostResolver::HostResolver(EventLoop& loop, std::string host, uint16_t port,
                           std::function<void()> callback, OwnAddressHandler own_address_handler)
    : loop_(loop),
      host_(std::move(host)),
      port_(port),
      callback_(std::move(callback)),
      own_address_handler_(std::move(own_address_handler)),
      retry_interval_(kMinInterval),
      timer_(loop.GetRuntime(), [this] { StartLookup(); }) {
  if (const std::optional<SocketAddress> address = ParseIpAddress(host_, port_)) {
    addresses_ = {*address};
  } else {
    StartLookup();
  }
}

void HostResolver::Refresh() {
  if (timer_.IsArmed() && loop_.GetRuntime().GetNow() >= last_result_time_ + kMinInterval) {
    timer_.Cancel();
    StartLookup();
  }
}

void HostResolver::StartLookup() {
  lookup_.emplace(loop_, host_, port_, addresses_,
                  std::bind_front(&HostResolver::HandleResult, this));
}

void HostResolver::HandleResult(Result<std::vector<SocketAddress>> result) {
  lookup_.reset();
  Runtime& runtime = loop_.GetRuntime();
  last_result_time_ = runtime.GetNow();
  if (result && result->empty()) {
    addresses_.clear();
    result =
        MakeError(ErrorCode::kUnreachable, "cannot resolve \"{}\": the name has no address", host_);
  } else if (result && own_address_handler_ &&
             std::ranges::count_if(*result, own_address_handler_) > 0) {
    result = MakeError(
        ErrorCode::kUnreachable,
        "cannot resolve \"{}\": the answer is an address of this node's own resolver", host_);
  }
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
