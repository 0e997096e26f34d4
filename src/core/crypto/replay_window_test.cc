#include "crypto/replay_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/random.h"

namespace vantage {
namespace {

TEST(ReplayWindowTest, AcceptsExactlyTheWindow) {
  ReplayWindow window;
  EXPECT_TRUE(window.IsFresh(0));
  window.Insert(5000);
  EXPECT_EQ(window.GetNextExpected(), 5001);
  EXPECT_FALSE(window.IsFresh(5000));
  EXPECT_TRUE(window.IsFresh(5001 - ReplayWindow::kSize));
  EXPECT_FALSE(window.IsFresh(5000 - ReplayWindow::kSize));
}

TEST(ReplayWindowTest, MatchesSetModel) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SeededRandom random(seed);
    const uint64_t max_advance = uint64_t{2} << (seed % 13);
    ReplayWindow window;
    std::set<uint64_t> inserted;
    uint64_t largest = 0;
    for (int step = 0; step < 5000; ++step) {
      const uint64_t number = random() % 4 == 0 ? largest + (random() % max_advance)
                                                : largest - std::min(largest, random() % 1200);
      const bool expected = !inserted.contains(number) && number + ReplayWindow::kSize > largest;
      ASSERT_EQ(window.IsFresh(number), expected) << "seed=" << seed << " number=" << number;
      window.Insert(number);
      inserted.insert(number);
      largest = std::max(largest, number);
    }
  }
}

}  // namespace
}  // namespace vantage
