#pragma once

#include <cstdint>
#include <map>

#include "base/bytes.h"
#include "wire/byte_io.h"

namespace vantage {

// The optional fields of a signed object, by tag. A node keeps those that it does not know, so the
// object encodes to the same bytes and its signature stays valid. A tag is never reused.
using Extensions = std::map<uint8_t, Bytes>;

// Limits the encoding of one object's extensions.
inline constexpr size_t kMaxExtensionsSize = 64;

// The version byte of a signed object says whether extensions precede its signature.
enum class SignedFormat : uint8_t { kPlain = 1, kExtended = 2 };

SignedFormat ReadSignedFormat(ByteReader& reader);
void WriteSignedFormat(ByteWriter& writer, const Extensions& extensions);

// A count byte, then a tag byte and a blob for each, in ascending order. Empty extensions take no
// bytes. Invalidates `reader` on any other encoding.
Extensions ReadExtensions(ByteReader& reader, SignedFormat format);
void WriteExtensions(ByteWriter& writer, const Extensions& extensions);

// Removes the extension `tag`, if present, and passes a reader of its value to `parse`.
// Invalidates `reader` unless `parse` consumes exactly that value.
void TakeExtension(ByteReader& reader, Extensions& extensions, uint8_t tag, const auto& parse) {
  if (const auto entry = extensions.extract(tag)) {
    ByteReader value_reader(entry.mapped());
    parse(value_reader);
    if (!value_reader.IsComplete()) {
      reader.Invalidate();
    }
  }
}

}  // namespace vantage
