#include "overload/upload_window.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

class UploadWindowTest : public ::testing::Test {
 protected:
  // Offers 100 streams, `interval` apart.
  int CountAdmissions(Duration interval, double outstanding_bytes, double delivery_mbps) {
    int admitted_count = 0;
    for (int index = 0; index < 100; ++index, now_ += interval) {
      admitted_count +=
          window_.TryAdmit(now_, outstanding_bytes, Bandwidth::FromMbps(delivery_mbps)) ? 1 : 0;
    }
    return admitted_count;
  }

  Instant now_ = Instant() + 1h;
  UploadWindow window_;
};

TEST_F(UploadWindowTest, AppliesOnlyDuringAnIncast) {
  EXPECT_EQ(CountAdmissions(500ms, 200'000, 0.5), 100);
  window_.HandleIncast(now_, 100ms);
  EXPECT_LE(CountAdmissions(5ms, 200'000, 0.5), 2);
  now_ += 1s;
  EXPECT_EQ(CountAdmissions(5ms, 200'000, 0.5), 100);
}

TEST_F(UploadWindowTest, RouteFaultEndsOnlyAnIncastThatIsNoLongerAnnounced) {
  window_.HandleIncast(now_, 100ms);
  now_ += 250ms;
  window_.HandleRouteFault(now_);
  EXPECT_LE(CountAdmissions(2ms, 200'000, 0), 2);
  window_.HandleRouteFault(now_);
  EXPECT_EQ(CountAdmissions(2ms, 200'000, 0), 100);
}

TEST_F(UploadWindowTest, ShortQueueDoesNotLimitALaterBurst) {
  window_.HandleIncast(now_, 40ms);
  now_ += 400ms;
  EXPECT_EQ(CountAdmissions(1ms, 200'000, 0.5), 100);
}

TEST_F(UploadWindowTest, GrowsWithTheDeliveryRate) {
  window_.HandleIncast(now_, 100ms);
  EXPECT_EQ(CountAdmissions(5ms, 200'000, 5), 100);
}

TEST_F(UploadWindowTest, UsualStreamsFollowABurst) {
  for (int index = 0; index < 10; ++index) {
    CountAdmissions(10ms, 10'000, 0.5);
  }
  window_.HandleIncast(now_, 100ms);
  EXPECT_EQ(CountAdmissions(10ms, 150'000, 0.5), 100);
}

}  // namespace
}  // namespace vantage
