#include "transfer/compression.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>

namespace vantage::transfer {
namespace {

TEST(CompressionTest, MaxLevelBoundsTheLevel) {
  std::string text;
  for (uint64_t index = 0; index < 20'000; ++index) {
    text += fmt::format("assets/level-{}/mesh-{}.bin\n", index * index % 97, index * index % 1009);
  }
  const Bytes fast = CompressBlock(AsBytes(text), /*max_level=*/1).value_or(Bytes());
  EXPECT_GT(fast.size(), CompressBlock(AsBytes(text)).value_or(fast).size());
  EXPECT_EQ(DecompressBlock(fast, text.size()).value(), CopyBytes(AsBytes(text)));
}

}  // namespace
}  // namespace vantage::transfer
