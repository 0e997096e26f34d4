#include "membership/stored_value.h"

#include "base/state_store.h"
#include "crypto/hash.h"

namespace vantage {

Bytes EncodeStoredValue(uint8_t version, ByteView body) {
  Bytes value = {version};
  ByteWriter writer(value);
  writer.WriteU64(ComputeFingerprint(body));
  writer.WriteBytes(body);
  return value;
}

Result<> DecodeStoredValue(ByteView value, uint8_t version,
                           const std::function<void(ByteReader&)>& parse) {
  return CheckStoredVersion(value, version).and_then([&]() -> Result<> {
    ByteReader reader(value.subspan(1));
    const uint64_t checksum = reader.ReadU64();
    if (checksum != ComputeFingerprint(reader.PeekRemaining())) {
      return MakeCorruptionError(value);
    }
    parse(reader);
    return reader.IsComplete() ? Result<>() : MakeCorruptionError(value);
  });
}

}  // namespace vantage
