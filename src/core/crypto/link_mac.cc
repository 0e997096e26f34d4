#include "crypto/link_mac.h"

#include <sodium.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr size_t kPrefixSize = sizeof(uint64_t) + sizeof(uint32_t);
// Any datagram of a 1,500-byte MTU fits without allocation.
constexpr size_t kInlineInputSize = 2048;

}  // namespace

LinkMac::LinkMac(const Secret& secret) {
  std::copy_n(DeriveSecret(secret, "vantage link mac").begin(), key_.size(), key_.begin());
}

LinkTag LinkMac::ComputeTag(uint64_t sequence_number, ByteView first, ByteView second) const {
  // libsodium has no incremental SipHash, so the input must be contiguous.
  boost::container::small_vector<uint8_t, kInlineInputSize> input(
      kPrefixSize + first.size() + second.size(), boost::container::default_init);
  ByteWriter writer(MutableByteView(input.data(), input.size()));
  writer.WriteU64(sequence_number);
  writer.WriteU32(static_cast<uint32_t>(first.size()));
  writer.WriteBytes(first);
  writer.WriteBytes(second);

  LinkTag tag{};
  crypto_shorthash_siphash24(tag.data(), input.data(), input.size(), key_.data());
  return tag;
}

}  // namespace vantage
