#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "membership/certificate.h"

namespace vantage {

// Returns a header of HAProxy's PROXY protocol, version 2, for a connection of `member` to `port`.
// Its source is an IPv6 address that depends only on the member's name. The TLV of type 0xe0 has
// that name, and the one of type 0xe1 the member's groups, joined by commas, if `has_groups`.
Bytes EncodeProxyHeader(const Certificate& member, uint16_t port, bool has_groups);

}  // namespace vantage
