#include "transfer/exclude_list.h"

#include <gtest/gtest.h>

namespace vantage::transfer {
namespace {

// Returns those of some one-byte names that `pattern` excludes.
std::string ListMatches(const std::string& pattern) {
  std::string names = "!-05AZ[\\]^abcz";
  std::erase_if(names, [excludes = ExcludeList({pattern})](char name) {
    return !excludes.IsExcluded(std::string(1, name), /*is_directory=*/false);
  });
  return names;
}

TEST(ExcludeListTest, BracketExpressionsFollowPosix) {
  EXPECT_EQ(ListMatches("[a-b5]"), "5ab");
  EXPECT_EQ(ListMatches("[!!-^]"), "abcz");
  EXPECT_EQ(ListMatches("[^[:punct:]a-z]"), "05AZ");
  EXPECT_EQ(ListMatches("[[:digit:][:upper:]]"), "05AZ");
  EXPECT_EQ(ListMatches("[]a-]"), "-]a");
  EXPECT_EQ(ListMatches("[\\]\\\\]"), "\\]");
  EXPECT_EQ(ListMatches("[z-a]"), "");
  EXPECT_EQ(ListMatches("["), "[");
  EXPECT_FALSE(ExcludeList({"a[!b]c"}).IsExcluded("a/c", /*is_directory=*/false));
}

}  // namespace
}  // namespace vantage::transfer
