#include "gateway/gateway_context.h"

namespace vantage {

Result<> GatewayContext::CheckSocketLimit() const {
  if (socket_count < GetSocketLimit()) {
    return {};
  }
  return MakeError(ErrorCode::kOverloaded,
                   "out of descriptors: socket_count={}, max_socket_count={} (from RLIMIT_NOFILE)",
                   socket_count, GetSocketLimit());
}

}  // namespace vantage
