#include "link/throttle_detector.h"

#include <gtest/gtest.h>

#include "wire/link_packet.h"

namespace vantage {
namespace {

// A pull on a link of 50 Mbit/s. The rates are in datagrams per 10 ms, of 1 Mbit/s each.
class ThrottleDetectorTest : public testing::Test {
 protected:
  // Returns the time spent on TCP.
  Duration RunFor(Duration duration) {
    Duration tcp_time{};
    for (const Instant end = now + duration; now < end; now += 10ms) {
      const bool is_tcp = detector.PrefersTcp();
      tcp_time += is_tcp ? 10ms : 0ms;
      for (int index = 0; index < (is_tcp ? tcp_rate : udp_rate); ++index) {
        detector.AddDatagram(now, Bytes(1250, index < interactive_rate ? 0x84 : kBulkFlags),
                             /*is_outbound=*/false, is_tcp);
      }
      detector.AddDatagram(now, Bytes(50), /*is_outbound=*/true, is_tcp);
      detector.AddLosses(is_tcp ? 0 : loss_rate, Bandwidth::FromMbps(50));
    }
    return tcp_time;
  }

  Instant now{};
  ThrottleDetector detector{now};
  int udp_rate = 2;
  int tcp_rate = 45;
  int loss_rate = 1;
  int interactive_rate = 0;
};

TEST_F(ThrottleDetectorTest, LeavesAPolicerAndReturnsWhenItIsLifted) {
  EXPECT_GT(RunFor(3s), 1s);
  // The sender has learned the rate.
  loss_rate = 0;
  EXPECT_GT(RunFor(10min), 590s);
  udp_rate = 45;
  RunFor(4min);
  EXPECT_EQ(RunFor(10min), 0s);
}

TEST_F(ThrottleDetectorTest, ReturnsWhenTheBulkEnds) {
  RunFor(5s);
  udp_rate = tcp_rate = loss_rate = 0;
  EXPECT_LT(RunFor(1min), 11s);
}

TEST_F(ThrottleDetectorTest, DoesNotRetryUdpUnderRequestsThatThePolicerWouldDrop) {
  interactive_rate = 5;
  RunFor(3s);
  EXPECT_EQ(RunFor(10min), 10min);
}

TEST_F(ThrottleDetectorTest, RarelyTriesTcpBehindAPolicerOfBothTransports) {
  tcp_rate = 2;
  EXPECT_LT(RunFor(1h), 20s);
}

TEST_F(ThrottleDetectorTest, IgnoresTheRecoveryFromAnOutage) {
  loss_rate = 100;
  RunFor(100ms);
  loss_rate = 0;
  for (udp_rate = 1; udp_rate < 45; udp_rate *= 2) {
    EXPECT_EQ(RunFor(500ms), 0s);
  }
}

TEST_F(ThrottleDetectorTest, IgnoresAnOutageUnderASlowSender) {
  loss_rate = 0;
  RunFor(2100ms);
  loss_rate = 100;
  RunFor(10ms);
  loss_rate = 0;
  EXPECT_EQ(RunFor(1min), 0s);
}

TEST_F(ThrottleDetectorTest, ReturnsUnderRequestsIfTheLossHadEndedBeforeTheTrial) {
  interactive_rate = 2;
  RunFor(800ms);
  loss_rate = 0;
  ASSERT_GT(RunFor(3s), 1s);
  udp_rate = 45;
  RunFor(1min);
  EXPECT_EQ(RunFor(10min), 0s);
}

TEST_F(ThrottleDetectorTest, LeavesSevereLossAtAnUnsteadyRateSoonAfterAFailedTrial) {
  tcp_rate = 2;
  ASSERT_GT(RunFor(10s), 0s);
  ASSERT_FALSE(detector.PrefersTcp());
  loss_rate = 10;
  for (const int rate : {1, 3, 1, 3}) {
    udp_rate = rate;
    RunFor(410ms);
  }
  EXPECT_TRUE(detector.PrefersTcp());
}

TEST_F(ThrottleDetectorTest, LeavesLastingLossAtAnUnsteadyRate) {
  for (const int rate : {3, 9, 3, 9}) {
    udp_rate = rate;
    loss_rate = rate / 3;
    RunFor(400ms);
  }
  EXPECT_TRUE(detector.PrefersTcp());
}

TEST_F(ThrottleDetectorTest, DoesNotRetryUdpUnderRequestsAfterExtremeLossAtAnUnsteadyRate) {
  interactive_rate = 5;
  loss_rate = 20;
  for (const int rate : {6, 1, 3, 1}) {
    udp_rate = rate;
    RunFor(400ms);
  }
  EXPECT_EQ(RunFor(10min), 10min);
}

TEST_F(ThrottleDetectorTest, DoesNotRetryUdpUnderRequestsAfterExtremeLossWhoseReportsPaused) {
  interactive_rate = 5;
  loss_rate = 20;
  RunFor(800ms);
  loss_rate = 0;
  RunFor(1s);
  EXPECT_EQ(RunFor(10min), 10min);
}

TEST_F(ThrottleDetectorTest, NoticesTheEndOfAPolicerUnderLastingRequests) {
  interactive_rate = 5;
  RunFor(3s);
  udp_rate = 45;
  loss_rate = 0;
  RunFor(31min);
  EXPECT_EQ(RunFor(1min), 0s);
}

TEST_F(ThrottleDetectorTest, IgnoresASlowSenderAndALossyFullLink) {
  loss_rate = 0;
  EXPECT_EQ(RunFor(1min), 0s);
  udp_rate = 40;
  RunFor(1s);
  loss_rate = 8;
  EXPECT_EQ(RunFor(1min), 0s);
}

}  // namespace
}  // namespace vantage
