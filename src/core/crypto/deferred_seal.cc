#include "crypto/deferred_seal.h"

#include <algorithm>

namespace vantage {

void UnsealedDatagram::Seal() {
  const MutableByteView body = circuit_packet.last(seal.body_size);
  std::ranges::copy(seal.plaintext_suffix.bytes, body.last(seal.GetUnwrittenSize()).begin());
  seal.cipher.Seal(seal.nonce, {}, body.first(body.size() - kPacketTagSize), body);
  const LinkTag full_tag = mac.ComputeTag(sequence_number, first_covered, second_covered);
  std::copy_n(full_tag.begin(), tag.size(), tag.begin());
}

}  // namespace vantage
