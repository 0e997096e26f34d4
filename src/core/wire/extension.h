#pragma once

#include <cstdint>

#include "wire/byte_io.h"

namespace vantage {

// An optional element of a packet. A receiver skips one whose `type` it does not know, and ignores
// any bytes of `value` after the fields that it knows. Each layer numbers its own types.
struct Extension {
  uint64_t type = 0;
  ByteView value;

  size_t GetEncodedSize() const {
    return GetVarintSize(type) + GetVarintSize(value.size()) + value.size();
  }
};

inline void WriteExtension(const Extension& extension, ByteWriter& writer) {
  writer.WriteVarint(extension.type);
  writer.WriteBlob(extension.value);
}

inline Extension ReadExtension(ByteReader& reader) {
  return {.type = reader.ReadVarint(), .value = reader.ReadBlob()};
}

}  // namespace vantage
