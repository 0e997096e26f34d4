#include "io/system.h"

#include <gtest/gtest.h>

#include <fstream>
#include <string>

namespace vantage {
namespace {

size_t ReadDescriptorTableSize() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "FDSize:";) {
  }
  size_t size = 0;
  status >> size;
  return size;
}

TEST(SystemTest, ReservingDescriptorsGrowsTheKernelsTable) {
  constexpr size_t kCount = 1000;
  ReserveDescriptors(kCount);
  EXPECT_GE(ReadDescriptorTableSize(), kCount);
}

}  // namespace
}  // namespace vantage
