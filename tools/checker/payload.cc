#include "checker/payload.h"

#include <isa-l/crc.h>

#include <algorithm>

#include "base/random.h"

namespace vantage::checker {
namespace {

// Prime, so that no shift by a multiple of a packet or buffer size maps the pattern to itself.
constexpr size_t kPatternSize = 1'000'003;

const Bytes& GetPattern() {
  static const Bytes kPattern = [] {
    Bytes pattern(kPatternSize);
    SeededRandom(1).Fill(pattern);
    return pattern;
  }();
  return kPattern;
}

}  // namespace

void GeneratePayload(uint64_t stream, Side writer, uint64_t offset, MutableByteView output) {
  for (; writer == Side::kOpener && offset < kStreamIdSize && !output.empty(); ++offset) {
    output[0] = static_cast<uint8_t>(stream >> (8 * offset));
    output = output.subspan(1);
  }
  const uint64_t start = SeededRandom(writer == Side::kOpener ? stream : ~stream)() % kPatternSize;
  size_t index = (start + offset) % kPatternSize;
  while (!output.empty()) {
    const size_t size = std::min(output.size(), kPatternSize - index);
    std::copy_n(&GetPattern()[index], size, output.begin());
    output = output.subspan(size);
    index = 0;
  }
}

uint32_t ComputeChecksum(ByteView bytes) { return crc32_gzip_refl(0, bytes.data(), bytes.size()); }

}  // namespace vantage::checker
