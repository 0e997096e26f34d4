#include "membership/extensions.h"

namespace vantage {

SignedFormat ReadSignedFormat(ByteReader& reader) {
  const SignedFormat format{reader.ReadU8()};
  if (format != SignedFormat::kPlain && format != SignedFormat::kExtended) {
    reader.Invalidate();
  }
  return format;
}

void WriteSignedFormat(ByteWriter& writer, const Extensions& extensions) {
  writer.WriteU8(
      static_cast<uint8_t>(extensions.empty() ? SignedFormat::kPlain : SignedFormat::kExtended));
}

Extensions ReadExtensions(ByteReader& reader, SignedFormat format) {
  Extensions extensions;
  if (format != SignedFormat::kExtended) {
    return extensions;
  }
  const size_t initial_size = reader.PeekRemaining().size();
  for (size_t count = reader.ReadU8(); count > 0 && reader.IsValid(); --count) {
    const uint8_t tag = reader.ReadU8();
    if (!extensions.empty() && tag <= extensions.rbegin()->first) {
      reader.Invalidate();
    }
    extensions[tag] = CopyBytes(reader.ReadBlob());
  }
  if (extensions.empty() || initial_size - reader.PeekRemaining().size() > kMaxExtensionsSize) {
    reader.Invalidate();
  }
  return extensions;
}

void WriteExtensions(ByteWriter& writer, const Extensions& extensions) {
  if (!extensions.empty()) {
    writer.WriteU8(static_cast<uint8_t>(extensions.size()));
  }
  for (const auto& [tag, value] : extensions) {
    writer.WriteU8(tag);
    writer.WriteBlob(value);
  }
}

}  // namespace vantage
