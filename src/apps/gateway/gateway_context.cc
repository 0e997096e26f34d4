#include "gateway/gateway_context.h"

#include <algorithm>

namespace vantage {

size_t GatewayContext::GetSocketLimit() const {
  const size_t limit = max_socket_count - resolver_descriptor_count;
  return limit - std::min(limit, count_served_files ? count_served_files() : 0);
}

Result<> GatewayContext::CheckSocketLimit() const {
  if (socket_count < GetSocketLimit()) {
    return {};
  }
  return MakeError(ErrorCode::kOverloaded,
                   "out of descriptors: socket_count={}, max_socket_count={} (from RLIMIT_NOFILE)",
                   socket_count, GetSocketLimit());
}

}  // namespace vantage
