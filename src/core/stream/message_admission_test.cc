#include "stream/message_admission.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/random.h"

namespace vantage {
namespace {

using State = MessageAdmission::State;

constexpr Duration kTick = 1ms;
constexpr Bandwidth kRate = Bandwidth::FromMbps(10);
constexpr MessageAdmission::Path kPath{.base_rtt = 60ms};

// A first-in, first-out route for messages of one size.
class MessageQueueModel {
 public:
  explicit MessageQueueModel(uint32_t size, State state = State::kComplete)
      : size_(size), state_(state) {}

  // Returns false if the stream is refused.
  bool OpenStream() {
    admission_.AddArrival(now_, kPath.base_rtt, unsent_sizes_.size() + idle_stream_count,
                          std::nullopt);
    if (admission_.IsFull(now_, kPath)) {
      admission_.RecordRefusal(now_);
      ++refused_count;
      return false;
    }
    admission_.RecordAdmission(now_);
    admission_.HandleMessageStart();
    admission_.ReplaceEntry(now_, {}, {state_, size_});
    unsent_sizes_.push_back(size_);
    max_queued_count = std::max(max_queued_count, unsent_sizes_.size());
    return true;
  }

  // Returns true if a message has ended.
  bool AdvanceTick() {
    now_ += kTick;
    if (unsent_sizes_.empty() || !is_route_working) {
      return false;
    }
    const uint32_t old_size = unsent_sizes_.front();
    const auto sent_size = std::min(old_size, static_cast<uint32_t>(kRate.GetBytesIn(kTick)));
    const uint32_t size = unsent_sizes_.front() -= sent_size;
    admission_.AddSentBytes(sent_size);
    admission_.ReplaceEntry(now_, {state_, old_size}, {size > 0 ? state_ : State::kNone, size});
    sent_bytes += sent_size;
    if (size == 0) {
      unsent_sizes_.pop_front();
      admission_.HandleMessageEnd(size_);
    }
    return size == 0;
  }

  // Offers Poisson arrivals at `load` times the rate, after resetting the counters.
  void OfferLoad(double load, Duration duration) {
    refused_count = 0;
    max_queued_count = 0;
    sent_bytes = 0;
    for (const Instant end_time = now_ + duration; now_ < end_time; AdvanceTick()) {
      if (random_.DrawFraction() < load * kRate.GetBytesIn(kTick) / size_ / batch_size) {
        for (int index = 0; index < batch_size; ++index) {
          OpenStream();
        }
      }
    }
  }

  // Offers a load of 3 until it is refused and its queue has drained.
  void DrainOnset() {
    do {
      OfferLoad(3, 500ms);
    } while (refused_count == 0 || unsent_sizes_.size() > 1);
  }

  // Each client waits for its reply, and retries a refusal at once.
  void RunPool(size_t client_count, Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time; AdvanceTick()) {
      if (unsent_sizes_.size() < client_count) {
        OpenStream();
      }
    }
  }

  // Starts clients evenly over `start_duration`. Each waits for its reply, and retries a refusal
  // after `retry_interval`. Returns the time from the first refusal to the last.
  Duration RunRetryingPool(int client_count, Duration start_duration, Duration retry_interval) {
    std::multiset<Instant> open_times;
    for (int index = 0; index < client_count; ++index) {
      open_times.insert(now_ + (start_duration * (index - (index % batch_size)) / client_count));
    }
    Instant first_refusal_time = kDistantFuture;
    Duration refusal_duration{};
    for (const Instant end_time = now_ + start_duration + 300s; now_ < end_time;) {
      while (!open_times.empty() && *open_times.begin() <= now_) {
        open_times.erase(open_times.begin());
        if (!OpenStream()) {
          open_times.insert(now_ + retry_interval);
          first_refusal_time = std::min(first_refusal_time, now_);
          refusal_duration = now_ - first_refusal_time;
        }
      }
      if (AdvanceTick()) {
        open_times.insert(now_ + kPath.base_rtt);
      }
    }
    return refusal_duration;
  }

  // Offers `load` as OfferLoad() does, and retries each refusal twice, after 1 s.
  void OfferRetriedLoad(double load, Duration duration) {
    max_queued_count = 0;
    std::multiset<std::pair<Instant, int>> attempts;
    for (const Instant end_time = now_ + duration; now_ < end_time; AdvanceTick()) {
      if (random_.DrawFraction() < load * kRate.GetBytesIn(kTick) / size_) {
        attempts.emplace(now_, 2);
      }
      while (!attempts.empty() && attempts.begin()->first <= now_) {
        const int retry_count = attempts.extract(attempts.begin()).value().second;
        if (!OpenStream() && retry_count > 0) {
          attempts.emplace(now_ + 1s, retry_count - 1);
        }
      }
    }
  }

  // Removes the last message, as its client's timeout does.
  void AbortMessage() {
    admission_.ReplaceEntry(now_, {state_, unsent_sizes_.back()}, {});
    admission_.HandleMessageAbort();
    unsent_sizes_.pop_back();
  }

  int batch_size = 1;
  bool is_route_working = true;
  size_t idle_stream_count = 0;
  int refused_count = 0;
  size_t max_queued_count = 0;
  double sent_bytes = 0;

 private:
  uint32_t size_;
  State state_;
  Instant now_;
  SeededRandom random_{1};
  MessageAdmission admission_;
  std::deque<uint32_t> unsent_sizes_;
};

class MessageAdmissionTest : public testing::TestWithParam<uint32_t> {};

TEST_P(MessageAdmissionTest, OverloadKeepsTheQueueShortAndTheRouteBusy) {
  MessageQueueModel model(GetParam());
  model.DrainOnset();
  model.OfferLoad(3, 20s);
  EXPECT_LE(model.max_queued_count, 2U);
  EXPECT_GE(model.sent_bytes, 0.75 * kRate.GetBytesIn(20s));

  model.OfferLoad(0.4, 20s);
  model.OfferLoad(0.4, 100s);
  EXPECT_EQ(model.refused_count, 0);
}

TEST_P(MessageAdmissionTest, LastingOverloadHasABoundedQueue) {
  for (const double load : {1.05, 3.0}) {
    MessageQueueModel model(GetParam());
    model.OfferLoad(load, 1h);
    EXPECT_LT(model.max_queued_count, 150U) << "load=" << load;
    EXPECT_GE(model.sent_bytes, 0.8 * kRate.GetBytesIn(1h)) << "load=" << load;
  }
}

TEST_P(MessageAdmissionTest, PoolThatStartsSlowlyIsNotRefused) {
  MessageQueueModel model(GetParam());
  for (int client_count = 1; client_count <= 100; ++client_count) {
    model.RunPool(client_count, 200ms);
  }
  model.RunPool(100, 300s);
  EXPECT_EQ(model.refused_count, 0);
}

TEST_P(MessageAdmissionTest, RetriesOfAPoolDoNotSustainAnOverload) {
  MessageQueueModel model(GetParam());
  model.DrainOnset();
  model.RunPool(12, 31s);
  model.refused_count = 0;
  model.RunPool(12, 60s);
  EXPECT_EQ(model.refused_count, 0);
}

TEST_P(MessageAdmissionTest, LargePoolIsServedAfterItHasRetried) {
  for (const int client_count : {110, 150, 300, 900}) {
    for (const Duration start_duration : {1200ms, 3000ms, 10'000ms, 60'000ms}) {
      for (const Duration retry_interval : {10ms, 200ms, 1000ms, 3000ms}) {
        MessageQueueModel model(GetParam());
        // The slowest cases wait until a part of the queue has drained.
        const Duration max_duration =
            (5 * retry_interval) + kRate.GetTransferTime(75.0 * GetParam());
        EXPECT_LE(model.RunRetryingPool(client_count, start_duration, retry_interval), max_duration)
            << "client_count=" << client_count << ", start_s=" << ToSeconds(start_duration)
            << ", retry_s=" << ToSeconds(retry_interval);
      }
    }
  }
}

TEST_P(MessageAdmissionTest, OverloadWithRetriesIsTakenForAPoolOnlyOnce) {
  MessageQueueModel model(GetParam());
  model.OfferRetriedLoad(3, 1000s);
  EXPECT_LT(model.max_queued_count, 1050U);
  model.OfferRetriedLoad(3, 1000s);
  EXPECT_LT(model.max_queued_count, 200U);
}

TEST(MessageAdmissionLimitTest, OverloadWithRetriesIsNoPoolOnceItsClientsTimeOut) {
  MessageQueueModel model(250'000);
  model.OfferRetriedLoad(3, 30s);
  model.OfferLoad(3, 1s);
  ASSERT_EQ(model.refused_count, 0);
  for (size_t index = 0; index < 2 * model.max_queued_count && model.refused_count == 0; ++index) {
    model.AbortMessage();
    model.OpenStream();
  }
  EXPECT_GT(model.refused_count, 0);
}

TEST(MessageAdmissionLimitTest, CancellationOfAPartOfAPoolCausesNoRefusal) {
  MessageQueueModel model(250'000);
  model.RunRetryingPool(500, 10s, 1s);
  for (int index = 0; index < 350; ++index) {
    model.AbortMessage();
  }
  model.refused_count = 0;
  model.RunPool(150, 60s);
  EXPECT_EQ(model.refused_count, 0);
}

// Known bug: the aborts of separate cancellations add up while few messages complete.
TEST(MessageAdmissionLimitTest, RepeatedCancellationsCauseNoRefusal) {
  MessageQueueModel model(250'000);
  model.RunRetryingPool(240, 10s, 1s);
  model.refused_count = 0;
  model.sent_bytes = 0;
  for (int round = 0; round < 8 && model.refused_count == 0; ++round) {
    for (int index = 0; index < 60; ++index) {
      model.AbortMessage();
    }
    model.RunPool(240, 100ms);
  }
  model.RunPool(240, 20s);
  EXPECT_GT(model.sent_bytes, kRate.GetBytesIn(20s));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(model.refused_count, 0), "refused_count");
}

TEST(MessageAdmissionLimitTest, OverloadInBatchesIsNoPool) {
  for (const int batch_size : {3, 6, 10, 20}) {
    MessageQueueModel model(250'000);
    model.batch_size = batch_size;
    model.OfferLoad(3, 600s);
    EXPECT_LT(model.max_queued_count, 250U) << "batch_size=" << batch_size;
  }
}

TEST(MessageAdmissionLimitTest, PoolThatStartsInBatchesIsServed) {
  MessageQueueModel model(250'000);
  model.batch_size = 10;
  EXPECT_LE(model.RunRetryingPool(300, 10s, 1s), 10s);
}

TEST(MessageAdmissionLimitTest, OverloadThatRisesIsRefusedAgain) {
  MessageQueueModel model(250'000);
  model.DrainOnset();
  model.OfferLoad(8, 300s);
  EXPECT_LT(model.max_queued_count, 500U);
}

TEST_P(MessageAdmissionTest, BurstIsNotRefused) {
  MessageQueueModel model(GetParam());
  model.OfferLoad(200.0 * GetParam() / kRate.GetBytesIn(500ms), 500ms);
  EXPECT_GT(model.max_queued_count, 100U);
  EXPECT_EQ(model.refused_count, 0);
}

TEST_P(MessageAdmissionTest, ClientsThatWaitForTheirRepliesAreNotRefused) {
  MessageQueueModel model(GetParam());
  for (int tick_index = 0; tick_index < 300'000; ++tick_index) {
    if (tick_index < 64 * 8 && tick_index % 8 == 0) {
      model.OpenStream();
    }
    if (model.AdvanceTick()) {
      model.OpenStream();
    }
  }
  EXPECT_EQ(model.refused_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Sizes, MessageAdmissionTest, testing::Values(50'000, 250'000, 1'000'000));

TEST(MessageAdmissionLimitTest, PossibleTransfersAreNotRefused) {
  MessageQueueModel model(1'000'000, State::kPartial);
  model.OfferLoad(20, 10s);
  EXPECT_EQ(model.refused_count, 0);
}

TEST(MessageAdmissionLimitTest, ClientsThatReachALargeReplyOneAfterAnotherAreNotRefused) {
  MessageQueueModel model(1'000'000);
  for (model.idle_stream_count = 100; model.idle_stream_count > 0;) {
    model.OpenStream();
    --model.idle_stream_count;
    for (int tick_index = 0; tick_index < 200; ++tick_index) {
      model.idle_stream_count += model.AdvanceTick() ? 1 : 0;
    }
  }
  EXPECT_EQ(model.refused_count, 0);
}

TEST(MessageAdmissionLimitTest, BacklogOfAFailoverCausesNoRefusal) {
  MessageQueueModel model(50'000);
  model.OfferLoad(0.6, 10s);
  model.is_route_working = false;
  model.OfferLoad(0.6, 3s);
  EXPECT_EQ(model.refused_count, 0);
  model.is_route_working = true;
  model.OfferLoad(0.6, 20s);
  EXPECT_EQ(model.refused_count, 0);
}

}  // namespace
}  // namespace vantage
