#include "base/random.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace vantage {

uint64_t RandomSource::operator()() { return std::bit_cast<uint64_t>(DrawBytes<8>()); }

double RandomSource::DrawFraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

Duration RandomSource::DrawInterval(Duration mean, double spread) {
  return Scale(mean, 1 + (spread * ((2 * DrawFraction()) - 1)));
}

void SeededRandom::Fill(MutableByteView output) {
  while (!output.empty()) {
    state_ += 0x9e3779b97f4a7c15;
    uint64_t value = state_;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    value ^= value >> 31;
    const size_t size = std::min(output.size(), sizeof(value));
    std::memcpy(output.data(), &value, size);
    output = output.subspan(size);
  }
}

}  // namespace vantage
