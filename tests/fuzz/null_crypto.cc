// Replaces packet encryption and link authentication at link time, so that a mutated packet stays
// authentic. The linker then never takes these two classes from the crypto library.

#include <algorithm>

#include "crypto/aes_gcm.h"
#include "crypto/link_mac.h"

namespace vantage {

AesGcm::AesGcm(const Secret& key, size_t tag_size) : key_(key), tag_size_(tag_size) {}

void AesGcm::Seal(Nonce /*nonce*/, ByteView /*associated_data*/, ByteView plaintext,
                  MutableByteView sealed) const {
  std::ranges::copy(plaintext, sealed.begin());
  std::ranges::fill(sealed.last(tag_size_), 0);
}

bool AesGcm::Open(Nonce /*nonce*/, ByteView /*associated_data*/, ByteView sealed,
                  MutableByteView plaintext) {
  std::ranges::copy(sealed.first(plaintext.size()), plaintext.begin());
  return true;
}

LinkMac::LinkMac(const Secret& /*secret*/) {}

LinkTag LinkMac::ComputeTag(uint64_t /*sequence_number*/, ByteView /*first*/,
                            ByteView /*second*/) const {
  return {};
}

}  // namespace vantage
