#include "base/text.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

TEST(TextTest, QuotedTextIsPrintableAndBounded) {
  EXPECT_EQ(QuoteText("a\n\"\xff"), R"("a\x0a\x22\xff")");
  EXPECT_LT(QuoteText(std::string(100000, 'a')).size(), 200);
}

TEST(TextTest, MaskingKeepsOnlyPrintableAscii) {
  EXPECT_EQ(MaskUnprintable("a \"b\"~\x1b[2J\n\x7f\xc2\x9b"), "a \"b\"~?[2J????");
}

}  // namespace
}  // namespace vantage
