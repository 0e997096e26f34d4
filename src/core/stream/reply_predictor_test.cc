#include "stream/reply_predictor.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

class ReplyPredictorTest : public testing::Test {
 protected:
  // Returns the prediction that preceded the reply, or an empty one.
  ReplyPredictor::Prediction RunExchange(std::string_view service, Duration delay,
                                         uint64_t reply_size) {
    const auto prediction =
        predictor.HandleRequest(now, StreamHandle{++stream_count}, service, 200);
    predictor.HandleReplyData(now + delay, StreamHandle{stream_count}, reply_size);
    now += 500ms;
    return prediction.value_or(ReplyPredictor::Prediction());
  }

  ReplyPredictor predictor;
  Instant now;
  uint64_t stream_count = 0;
};

TEST_F(ReplyPredictorTest, LearnsEachServiceSeparately) {
  EXPECT_EQ(RunExchange("assets", 70ms, 10'000).size, 0);
  EXPECT_EQ(RunExchange("input", 40ms, 100).size, 0);

  const ReplyPredictor::Prediction prediction = RunExchange("assets", 70ms, 10'000);
  EXPECT_EQ(prediction.size, 10'000);
  EXPECT_EQ(prediction.delay, 70ms);
  EXPECT_EQ(RunExchange("input", 40ms, 100).size, 100);
}

TEST_F(ReplyPredictorTest, PredictsMoreThanTheMeanOfVaryingSizes) {
  for (int index = 0; index < 50; ++index) {
    RunExchange("assets", 40ms, index % 2 == 0 ? 2000 : 18'000);
  }
  EXPECT_NEAR(RunExchange("assets", 40ms, 2000).size, 18'000, 2000);
}

TEST_F(ReplyPredictorTest, PredictsNothingForAnErraticServerOrALargeReply) {
  for (int index = 0; index < 50; ++index) {
    RunExchange("search", index % 2 == 0 ? 40ms : 200ms, 10'000);
    RunExchange("textures", 40ms, 250'000);
  }
  EXPECT_EQ(RunExchange("search", 40ms, 10'000).size, 0);
  EXPECT_EQ(RunExchange("textures", 40ms, 250'000).size, 0);
}

}  // namespace
}  // namespace vantage
