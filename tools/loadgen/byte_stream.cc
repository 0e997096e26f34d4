#include "loadgen/byte_stream.h"

#include <algorithm>

namespace vantage::testbed {
namespace {

constexpr size_t kMaxWriteSize = size_t{64} << 10;

Bytes TakeOutput(ExchangeEndpoint& endpoint) {
  Bytes output;
  while (true) {
    const ByteView available = endpoint.PeekOutput();
    const ByteView part =
        available.first(std::min(available.size(), kMaxWriteSize - output.size()));
    if (part.empty()) {
      return output;
    }
    output.insert(output.end(), part.begin(), part.end());
    endpoint.ConsumeOutput(part.size());
  }
}

}  // namespace

Task<bool> WriteOutput(ByteStream& stream, ExchangeEndpoint& endpoint) {
  for (Bytes output = TakeOutput(endpoint); !output.empty(); output = TakeOutput(endpoint)) {
    for (ByteView remaining = output; !remaining.empty();) {
      const Result<size_t> size = co_await stream.Write(remaining);
      if (!size) {
        co_return false;
      }
      remaining = remaining.subspan(*size);
    }
  }
  co_return true;
}

}  // namespace vantage::testbed
