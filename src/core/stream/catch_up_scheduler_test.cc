// Streams that a disturbance has made bulk, and transfers that resemble them.

#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

constexpr uint64_t kEndless = uint64_t{1} << 40;
constexpr Bandwidth kRate = Bandwidth::FromMbps(50);
constexpr size_t kPullCount = 8;
constexpr uint64_t kRequestSize = 100;
constexpr uint64_t kReplySize = 10'000;
// 8 Mbit/s of replies, which is 1.4 times a ninth stream's share.
constexpr Duration kInterval = 10ms;
// Twice the data that is in flight at that rate.
constexpr uint64_t kMaxBacklog = 120'000;

// The client sends on one stream, beside kPullCount endless transfers.
class CatchUpTest : public testing::Test {
 protected:
  CatchUpTest() {
    pair.client.records_packets = pair.server.records_packets = false;
    for (size_t index = 0; index < kPullCount; ++index) {
      pair.Open().Send(kEndless);
    }
    pair.RunFor(2s);
  }

  void OpenStream(StreamClass stream_class = StreamClass::kAuto) {
    sender = &pair.Open("test", stream_class);
    pair.RunFor(200ms);
    receiver = pair.server.applications.back().get();
  }

  void ReplyToRequests() {
    sender->after_events = [](TestApplication& server) {
      server.Send(((server.read / kRequestSize) * kReplySize) - server.send_target);
    };
  }

  void SendPeriodically(TestApplication& application, uint64_t size, Duration duration) {
    for (Duration time{}; time < duration; time += kInterval) {
      application.Send(size);
      pair.RunFor(kInterval);
    }
  }

  void SendDuringDip(TestApplication& application, uint64_t size, Duration duration) {
    SendPeriodically(application, size, 3s);
    pair.options.rate = kRate / 10;
    SendPeriodically(application, size, duration);
    pair.options.rate = kRate;
  }

  uint64_t GetBacklog() const { return sender->send_target - receiver->read; }

  // Returns the stream's rate during `run`, over a bulk stream's share.
  double MeasureGain(const std::function<void()>& run) {
    const uint64_t old_bytes = receiver->read;
    const Instant start_time = pair.GetNow();
    run();
    return static_cast<double>((receiver->read - old_bytes) * (kPullCount + 1)) /
           kRate.GetBytesIn(pair.GetNow() - start_time);
  }

  TestStreamPair pair{{.rtt = 60ms, .rate = kRate}};
  TestApplication* sender = nullptr;
  TestApplication* receiver = nullptr;
};

TEST_F(CatchUpTest, PipelinedRepliesRecoverFromEachBurst) {
  OpenStream();
  ReplyToRequests();
  for (const uint64_t request_count : {200, 1000, 200}) {
    receiver->Send(request_count * kRequestSize);
    SendPeriodically(*receiver, kRequestSize, 5s);
    EXPECT_LT(GetBacklog(), kMaxBacklog) << "request_count=" << request_count;
    SendPeriodically(*receiver, kRequestSize, 7s);
  }
}

TEST_F(CatchUpTest, FileCopyWithSmallReadsKeepsItsShare) {
  constexpr uint64_t kOutstandingCount = 200;
  OpenStream();
  ReplyToRequests();
  receiver->after_events = [](TestApplication& client) {
    client.Send((((client.read / kReplySize) + kOutstandingCount) * kRequestSize) -
                client.send_target);
  };
  receiver->Send(kOutstandingCount * kRequestSize);
  EXPECT_LT(MeasureGain([&] { pair.RunFor(60s); }), 1.15);
}

TEST_F(CatchUpTest, DownloadWithSparseInputGetsNoTrial) {
  OpenStream();
  sender->Send(kEndless);
  pair.RunFor(1s);
  EXPECT_LT(MeasureGain([&] { SendPeriodically(*receiver, 1, 20s); }), 1.02);
}

TEST_F(CatchUpTest, TrialsOfADownloadBesideRequestsBecomeRare) {
  OpenStream();
  sender->Send(kEndless);
  SendPeriodically(*receiver, kRequestSize, 40s);
  EXPECT_LT(MeasureGain([&] { SendPeriodically(*receiver, kRequestSize, 60s); }), 1.02);
}

TEST_F(CatchUpTest, TrialsOfManyDownloadsLeavePullsMostOfTheirShare) {
  std::vector<TestApplication*> clients;
  for (size_t index = 0; index < kPullCount; ++index) {
    OpenStream();
    sender->Send(kEndless);
    clients.push_back(receiver);
  }
  const TestApplication& pull = *pair.server.applications.front();
  const uint64_t old_bytes = pull.read;
  for (Duration time{}; time < 60s; time += 50ms) {
    for (TestApplication* client : clients) {
      client->Send(kRequestSize);
    }
    pair.RunFor(50ms);
  }
  EXPECT_GT(static_cast<double>(pull.read - old_bytes),
            0.7 * kRate.GetBytesIn(60s) / (2 * kPullCount));
}

// The parameter is the duration of the dip in seconds.
class CatchUpAfterDipTest : public CatchUpTest, public testing::WithParamInterface<int> {
 protected:
  static Duration GetDipTime() { return std::chrono::seconds(GetParam()); }
  // The backlog could drain in a fifth of the dip's duration.
  static Duration GetRecoveryTime() { return (GetDipTime() / 5) + 5s; }
};

TEST_P(CatchUpAfterDipTest, PipelinedRepliesRecover) {
  OpenStream();
  ReplyToRequests();
  SendDuringDip(*receiver, kRequestSize, GetDipTime());
  SendPeriodically(*receiver, kRequestSize, GetRecoveryTime());
  EXPECT_LT(GetBacklog(), kMaxBacklog);
}

TEST_P(CatchUpAfterDipTest, DisplayRecovers) {
  OpenStream();
  SendDuringDip(*sender, kReplySize, GetDipTime());
  SendPeriodically(*sender, kReplySize, GetRecoveryTime());
  EXPECT_LT(GetBacklog(), kMaxBacklog);
}

TEST_P(CatchUpAfterDipTest, PinnedDisplayRecovers) {
  OpenStream(StreamClass::kInteractive);
  SendDuringDip(*sender, kReplySize, GetDipTime());
  SendPeriodically(*sender, kReplySize, GetRecoveryTime());
  EXPECT_LT(GetBacklog(), kMaxBacklog);
}

INSTANTIATE_TEST_SUITE_P(Seconds, CatchUpAfterDipTest, testing::Values(1, 3, 6, 8, 11, 14, 20, 25));

}  // namespace
}  // namespace vantage
