#pragma once

#include <gtest/gtest.h>

#include <cstdint>

#include "base/bytes.h"
#include "base/random.h"
#include "wire/byte_io.h"
#include "wire/route.h"

// Seeded values for the codecs' property tests.
namespace vantage {

class TestValues {
 public:
  explicit TestValues(uint64_t seed) : random_(seed) {}

  // Returns a value in [0, end).
  uint64_t DrawBelow(uint64_t end) { return random_() % end; }
  bool DrawFlag() { return DrawBelow(2) != 0; }
  // Every bit width up to `max_bit_count` is equally likely.
  template <typename T = uint64_t>
  T DrawInteger(int max_bit_count = 8 * sizeof(T)) {
    const uint64_t bit_count = 1 + DrawBelow(max_bit_count);
    return static_cast<T>(random_() >> (64 - bit_count));
  }

  Bytes DrawBytes(size_t min_size, size_t max_size) {
    Bytes bytes(min_size + DrawBelow(max_size - min_size + 1));
    random_.Fill(bytes);
    return bytes;
  }

  RouteMetrics DrawHops() {
    RouteMetrics hops(DrawBelow(RouteMetrics::static_capacity + 1));
    for (HopMetrics& hop : hops) {
      hop = {.base_rtt = DrawInteger<uint16_t>() * 100us,
             .queue_delay = DrawInteger<uint16_t>() * 10us,
             .loss = {random_.DrawFraction(), random_.DrawFraction()},
             .allowed_rate = Bandwidth::FromBytesPerSecond(1.0 + DrawInteger<uint32_t>()),
             .available_rate = Bandwidth::FromBytesPerSecond(1.0 + DrawInteger<uint32_t>()),
             .max_datagram_size = static_cast<uint16_t>(1200 + DrawBelow(273))};
    }
    return hops;
  }

 private:
  SeededRandom random_;
};

// Calls `check(TestValues&)` with many seeds, and stops at the first that fails.
inline void CheckProperty(const auto& check) {
  for (uint64_t seed = 1; seed <= 500 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestValues values(seed);
    check(values);
  }
}

// Returns the bytes that `write(arguments..., writer)` produces.
Bytes EncodeWith(const auto& write, const auto&... arguments) {
  Bytes encoded;
  ByteWriter writer(encoded);
  write(arguments..., writer);
  return encoded;
}

// `read(ByteReader&)` must invalidate the reader for every proper prefix of `encoded`.
inline void ExpectPrefixesInvalid(ByteView encoded, const auto& read) {
  for (size_t size = 0; size < encoded.size(); ++size) {
    ByteReader reader(encoded.first(size));
    read(reader);
    EXPECT_FALSE(reader.IsValid()) << "size=" << size;
  }
}

// Allows for the resolution of each field.
inline void ExpectSameHops(const RouteMetrics& actual, const RouteMetrics& expected) {
  ASSERT_EQ(actual.size(), expected.size());
  for (size_t index = 0; index < actual.size(); ++index) {
    const HopMetrics& hop = expected[index];
    EXPECT_EQ(actual[index].base_rtt, hop.base_rtt);
    EXPECT_LE(std::chrono::abs(actual[index].queue_delay - hop.queue_delay),
              20us + (hop.queue_delay / 50));
    EXPECT_NEAR(actual[index].loss.rate, hop.loss.rate, 1e-4);
    EXPECT_NEAR(actual[index].loss.continuation, hop.loss.continuation, 1e-4);
    EXPECT_NEAR(actual[index].allowed_rate / hop.allowed_rate, 1, 1e-3);
    EXPECT_NEAR(actual[index].available_rate / hop.available_rate, 1, 1e-3);
    EXPECT_EQ(actual[index].max_datagram_size, hop.max_datagram_size);
  }
}

}  // namespace vantage
