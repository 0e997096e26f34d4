#include "gateway/gateway_context.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/text.h"

namespace vantage {
namespace {

constexpr Duration kMinLogInterval = 1s;

}  // namespace

void FailureLog::Record(std::string_view subject, const Error& error) {
  Entry& entry = entries_[static_cast<size_t>(error.code)];
  ++entry.count;
  if (runtime_.GetNow() < entry.next_log_time) {
    return;
  }
  entry.next_log_time = runtime_.GetNow() + kMinLogInterval;
  spdlog::warn("{} failed: {}: {} (total={})", subject, GetErrorName(error.code),
               MaskUnprintable(error.message), entry.count);
}

Result<> GatewayContext::CheckSocketLimit() const {
  if (socket_count < max_socket_count) {
    return {};
  }
  return MakeError(ErrorCode::kOverloaded,
                   "out of descriptors: socket_count={}, max_socket_count={} (from RLIMIT_NOFILE)",
                   socket_count, max_socket_count);
}

}  // namespace vantage
