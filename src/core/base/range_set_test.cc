#include "base/range_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"

namespace vantage {
namespace {

constexpr uint64_t kValueCount = 200;

std::vector<Range> ListRuns(const std::vector<bool>& bits) {
  std::vector<Range> runs;
  for (uint64_t value = 0; value < bits.size(); ++value) {
    if (bits[value] && !runs.empty() && runs.back().end == value) {
      ++runs.back().end;
    } else if (bits[value]) {
      runs.push_back({value, value + 1});
    }
  }
  return runs;
}

TEST(RangeSetTest, MatchesABitmapUnderRandomOperations) {
  SeededRandom random(1);
  RangeSet set;
  std::vector<bool> bits(kValueCount);
  for (int step = 0; step < 50'000; ++step) {
    const uint64_t begin = random() % kValueCount;
    const uint64_t end = std::min(kValueCount, begin + (random() % (step % 7 == 0 ? 60 : 6)));
    const auto first = bits.begin() + static_cast<int>(begin);
    const auto last = bits.begin() + static_cast<int>(end);
    const auto present_count = static_cast<uint64_t>(std::count(first, last, true));

    const auto gap_first = std::find(first, last, false);
    const Range expected_gap{
        static_cast<uint64_t>(gap_first - bits.begin()),
        static_cast<uint64_t>(std::find(gap_first, last, true) - bits.begin())};
    ASSERT_EQ(set.FindFirstGap(begin, end), expected_gap);
    ASSERT_EQ(set.Contains(begin), bits[begin]);
    ASSERT_TRUE(begin == end || set.Contains(begin, end) == (present_count == end - begin));

    const bool is_insertion = random() % 2 == 0;
    if (is_insertion) {
      ASSERT_EQ(set.Insert(begin, end), end - begin - present_count);
    } else {
      ASSERT_EQ(set.Erase(begin, end), present_count);
    }
    std::fill(first, last, is_insertion);
    ASSERT_EQ(std::vector<Range>(set.begin(), set.end()), ListRuns(bits)) << "step=" << step;
  }
}

TEST(RangeSetTest, IteratesDownwardsAndDropsTheLowestRange) {
  RangeSet set;
  set.Insert(10, 20);
  set.Insert(0, 5);
  set.Insert(30, 31);
  set.DropLowest();
  EXPECT_EQ(std::vector<Range>(set.rbegin(), set.rend()), (std::vector<Range>{{30, 31}, {10, 20}}));
  EXPECT_EQ(set.GetLowest(), (Range{10, 20}));
  EXPECT_EQ(set.GetHighest(), (Range{30, 31}));
}

TEST(RangeSetTest, FillingBelowTheSecondRangeRemovesAGapOfAnySize) {
  RangeSet set;
  for (const uint64_t value : {10, 20, 30}) {
    set.Insert(value, value + 1);
  }
  set.FillBelowSecondRange();
  EXPECT_EQ(set.GetRangeCount(), 2);
  EXPECT_EQ(set.GetLowest(), (Range{0, 21}));
}

}  // namespace
}  // namespace vantage
