#include "cli/progress_display.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

TEST(ProgressDisplayTest, LineHasRateTimeLeftAndRoute) {
  EXPECT_EQ(FormatProgress({1'000'000'000, 2'000'000'000, 10e6, "via paris"}, 4),
            "[##--]  50% 1.0 GB of 2.0 GB  10.0 MB/s  1:40 left  via paris");
  EXPECT_EQ(FormatProgress({0, 40'000'000'000, 1e6, "direct"}, 0),
            "  0% 0 B of 40.0 GB  1.0 MB/s  11:06:40 left  direct");
}

TEST(ProgressDisplayTest, LineOmitsWhatIsUnknown) {
  EXPECT_EQ(FormatProgress({5000, std::nullopt, 1000, "direct"}, 4), "5.0 KB  1.0 KB/s  direct");
  EXPECT_EQ(FormatProgress({0, 0, 0, "direct"}, 0), "100% 0 B of 0 B  0 B/s  -:-- left  direct");
}

}  // namespace
}  // namespace vantage
