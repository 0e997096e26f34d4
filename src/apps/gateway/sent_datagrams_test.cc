#include "gateway/sent_datagrams.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

using Datagrams = std::vector<Bytes>;

SentDatagrams CreateSent(const Datagrams& datagrams) {
  SentDatagrams sent;
  for (const Bytes& datagram : datagrams) {
    sent.Add(datagram);
  }
  return sent;
}

TEST(SentDatagramsTest, UniqueQuoteIdentifiesItsDatagramOnce) {
  SentDatagrams sent = CreateSent({{1, 1}, {2, 2}});
  EXPECT_EQ(sent.TakeRefused(Bytes{1}), (Datagrams{{1, 1}}));
  EXPECT_EQ(sent.TakeRefused(Bytes{1}), Datagrams{});
}

TEST(SentDatagramsTest, AmbiguousQuoteNeedsAnErrorForEachCandidate) {
  SentDatagrams sent = CreateSent({{1}, {2}});
  EXPECT_EQ(sent.TakeRefused({}), Datagrams{});
  EXPECT_EQ(sent.TakeRefused({}), (Datagrams{{1}, {2}}));
}

TEST(SentDatagramsTest, IdenticalDatagramsYieldOneForEachError) {
  SentDatagrams sent = CreateSent({{7}, {7}, {7}});
  EXPECT_EQ(sent.TakeRefused(Bytes{7}), Datagrams{{7}});
  EXPECT_FALSE(sent.IsEmpty());
}

TEST(SentDatagramsTest, LongerQuoteResolvesAnEarlierPrefix) {
  SentDatagrams sent = CreateSent({{1}, {1, 2}});
  EXPECT_EQ(sent.TakeRefused(Bytes{1}), Datagrams{});
  EXPECT_EQ(sent.TakeRefused(Bytes{1, 2}), (Datagrams{{1, 2}, {1}}));
}

TEST(SentDatagramsTest, NothingIsIdentifiedBeyondALimit) {
  for (const Datagrams& datagrams : {Datagrams(SentDatagrams::kMaxCount + 1, {1}),
                                     Datagrams{Bytes(SentDatagrams::kMaxTotalSize), {1}, {1}}}) {
    EXPECT_EQ(CreateSent(datagrams).TakeRefused(Bytes{1}), Datagrams{});
  }
}

}  // namespace
}  // namespace vantage
