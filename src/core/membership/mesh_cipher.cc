#include "membership/mesh_cipher.h"

#include "wire/byte_io.h"

namespace vantage {

MeshCipher::MeshCipher(const VerifyingKey& ca_key)
    : key_(DeriveSecret(ca_key.bytes, "vantage mesh key")),
      cipher_(key_, kOverhead - sizeof(uint64_t)) {}

Bytes MeshCipher::Seal(SetupType type, ByteView plaintext) {
  const uint64_t counter = ByteReader(ComputeSha256({key_, plaintext})).ReadU64();
  Bytes sealed(plaintext.size() + kOverhead);
  ByteWriter writer((MutableByteView(sealed)));
  writer.WriteU64(counter);
  cipher_.Seal({static_cast<uint32_t>(type), counter}, {}, plaintext, writer.GetUnwritten());
  return sealed;
}

std::optional<Bytes> MeshCipher::Open(SetupType type, ByteView sealed) {
  if (sealed.size() <= kOverhead) {
    return std::nullopt;
  }
  ByteReader reader(sealed);
  const uint64_t counter = reader.ReadU64();
  Bytes plaintext(sealed.size() - kOverhead);
  if (!cipher_.Open({static_cast<uint32_t>(type), counter}, {}, reader.ReadRemaining(),
                    plaintext)) {
    return std::nullopt;
  }
  return plaintext;
}

}  // namespace vantage
