#pragma once

#include <boost/smart_ptr/local_shared_ptr.hpp>
#include <cstdint>

#include "base/bytes.h"

namespace vantage {

// The reference count is not atomic: only the thread that runs the core may copy or destroy one.
using SharedStorage = boost::local_shared_ptr<uint8_t[]>;  // NOLINT(*-avoid-c-arrays)

// Bytes that stay valid and unchanged while this object exists, so any thread may read them.
struct SharedBytes {
  SharedStorage storage;
  ByteView bytes;
};

}  // namespace vantage
