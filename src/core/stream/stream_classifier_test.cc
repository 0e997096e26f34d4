#include "stream/stream_classifier.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

// Returns the priority of a stream after 2 MB in writes that are 10 ms apart.
Priority ClassifySpacedWrites(Duration host_delay) {
  constexpr uint64_t kWriteSize = 100'000;
  StreamClassifier classifier;
  for (int write_count = 1; write_count <= 20; ++write_count) {
    classifier.HandleWrite(Instant(1h) + (write_count * 10ms), 80ms, kWriteSize,
                           write_count * kWriteSize, host_delay);
  }
  return classifier.GetPriority();
}

TEST(StreamClassifierTest, WaitForOtherStreamsIsNoPauseOfTheWriter) {
  EXPECT_EQ(ClassifySpacedWrites(0ms), Priority::kLargeMessage);
  EXPECT_EQ(ClassifySpacedWrites(20ms), Priority::kBulk);
}

}  // namespace
}  // namespace vantage
