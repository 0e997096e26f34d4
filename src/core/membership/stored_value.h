#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/error.h"
#include "wire/byte_io.h"

// The container of a StateStore value whose signatures are not verified when it is loaded: a
// version byte, the first 8 bytes of the body's SHA-256, and the body.

namespace vantage {

Bytes EncodeStoredValue(uint8_t version, ByteView body);
// Checks the version and the checksum, and passes a reader of the body to `parse`. Fails unless
// `parse` consumes exactly the body.
Result<> DecodeStoredValue(ByteView value, uint8_t version,
                           const std::function<void(ByteReader&)>& parse);

}  // namespace vantage
