#include "transport/tcp_backlog_filter.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr uint64_t kBacklogBytes = 210'000;

TEST(TcpBacklogFilterTest, BacklogCountsOnceItOutlastsAStall) {
  TcpBacklogFilter filter;
  EXPECT_EQ(filter.FilterBacklog(Instant(10s), kBacklogBytes), 0);
  EXPECT_EQ(filter.FilterBacklog(Instant(11s), kBacklogBytes), 0);
  EXPECT_EQ(filter.FilterBacklog(Instant(12s), kBacklogBytes), kBacklogBytes);

  EXPECT_EQ(filter.FilterBacklog(Instant(13s), 0), 0);
  EXPECT_EQ(filter.FilterBacklog(Instant(14s), kBacklogBytes), 0);
}

TEST(TcpBacklogFilterTest, TimeOnAFailedRouteDoesNotCount) {
  TcpBacklogFilter filter;
  filter.FilterBacklog(Instant(10s), kBacklogBytes);
  filter.Reset();
  EXPECT_EQ(filter.FilterBacklog(Instant(12s), kBacklogBytes), 0);
}

TEST(TcpBacklogFilterTest, SteepOverloadShowsAtOnce) {
  EXPECT_GT(TcpBacklogFilter().FilterBacklog(Instant(10s), 1'000'000), 500'000);
}

}  // namespace
}  // namespace vantage
