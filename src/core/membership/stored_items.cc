#include "membership/stored_items.h"

#include "base/state_store.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr uint8_t kFormatVersion = 1;

std::vector<Bytes> ReadBlobList(ByteReader& reader) {
  std::vector<Bytes> blobs;
  for (uint64_t count = reader.ReadVarint(); count > 0 && reader.IsValid(); --count) {
    blobs.push_back(CopyBytes(reader.ReadBlob()));
  }
  return blobs;
}

void WriteBlobList(ByteWriter& writer, const std::vector<Bytes>& blobs) {
  writer.WriteVarint(blobs.size());
  for (const Bytes& blob : blobs) {
    writer.WriteBlob(blob);
  }
}

}  // namespace

Result<StoredItems> StoredItems::Decode(ByteView encoded) {
  return CheckStoredVersion(encoded, kFormatVersion).and_then([&]() -> Result<StoredItems> {
    ByteReader reader(encoded.subspan(1));
    const bool is_incomplete = reader.ReadBoundedU8(1) != 0;
    StoredItems items{.revocations = ReadBlobList(reader),
                      .records = ReadBlobList(reader),
                      .is_incomplete = is_incomplete};
    if (!reader.IsComplete()) {
      return MakeCorruptionError(encoded);
    }
    return items;
  });
}

Bytes StoredItems::Encode() const {
  Bytes encoded = {kFormatVersion, static_cast<uint8_t>(is_incomplete)};
  ByteWriter writer(encoded);
  WriteBlobList(writer, revocations);
  WriteBlobList(writer, records);
  return encoded;
}

}  // namespace vantage
