// Random applications on a channel that loses, duplicates and reorders packets.

#include <gtest/gtest.h>

#include <set>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

ChannelOptions MakeHostileChannel(uint64_t seed) {
  return {.seed = seed,
          .rtt = 20ms,
          .jitter = 50ms,
          .loss = 0.2,
          .duplication = 0.2,
          .spurious_loss = 0.2,
          .min_room = StreamMultiplexer::kMinPacketRoom};
}

// What one side did with its stream.
struct Actor {
  TestApplication* application = nullptr;
  uint64_t committed = 0;
  bool has_stopped_reading = false;
  bool has_reset = false;
  bool has_refused = false;
  bool is_released = false;
};

class RandomWorkload {
 public:
  static constexpr size_t kStreamCount = 12;

  explicit RandomWorkload(uint64_t seed) : pair_(MakeHostileChannel(seed)) {
    pair_.accepts_streams = false;
    for (size_t index = 0; index < kStreamCount; ++index) {
      listeners_[index] = {this, index};
      const std::string service = std::to_string(index);
      EXPECT_TRUE(pair_.server.host.Listen(service, listeners_[index]));
      actors_[index][0].application = &pair_.Open(service, static_cast<StreamClass>(Draw(3)));
      actors_[index][0].application->Send(DrawSize());
    }
  }

  void Run() {
    for (int step = 0; step < 300; ++step) {
      Actor& actor = actors_[Draw(kStreamCount)][Draw(2)];
      if (actor.application != nullptr && !actor.is_released) {
        Act(actor);
      }
      pair_.RunFor(Draw(3) * 5ms);
    }
    // Every stream that is still open ends cleanly.
    for (int round = 0; round < 200 && !pair_.IsDrained(); ++round) {
      for (auto& actors : actors_) {
        std::ranges::for_each(actors, FinishActor);
      }
      pair_.RunFor(200ms);
    }
    EXPECT_TRUE(pair_.IsDrained());
    for (const auto& [opener, acceptor] : actors_) {
      VerifyDirection(opener, acceptor);
      VerifyDirection(acceptor, opener);
    }
  }

 private:
  struct Listener final : StreamListener {
    Listener(RandomWorkload* owner = nullptr, size_t stream_index = 0)  // NOLINT(*-explicit-*)
        : workload(owner), index(stream_index) {}
    void HandleIncomingStream(const IncomingStream& stream) override {
      workload->HandleIncoming(workload->actors_[index][1], stream.handle);
    }
    RandomWorkload* workload;
    size_t index;
  };

  uint64_t Draw(uint64_t bound) { return pair_.random() % bound; }
  uint64_t DrawSize() { return Draw(uint64_t{1} << Draw(19)); }

  void HandleIncoming(Actor& actor, StreamHandle handle) {
    EXPECT_EQ(actor.application, nullptr) << "the stream was delivered twice";
    actor.application = &pair_.server.AddApplication(handle);
    if (Draw(8) == 0) {
      pair_.server.host.Refuse(handle, {ErrorCode::kDenied, "refused"});
      actor.has_refused = actor.has_reset = actor.is_released = true;
    } else {
      pair_.server.host.Accept(handle, {actor.application});
    }
  }

  void Act(Actor& actor) {
    TestApplication& application = *actor.application;
    const uint64_t choice = Draw(100);
    if (choice < 45) {
      if (!application.shuts_down_at_target) {
        application.Send(DrawSize(), /*shuts_down=*/Draw(8) == 0);
      }
    } else if (choice < 70) {
      application.read_limit = application.read + DrawSize();
      application.ReadData();
    } else if (choice < 92) {
      Commit(actor);
    } else if (choice < 94) {
      application.host.StopReading(application.handle);
      actor.has_stopped_reading = true;
    } else if (choice < 96) {
      application.host.Reset(application.handle);
      actor.has_reset = actor.is_released = true;
    } else {
      application.host.Close(application.handle);
      actor.has_stopped_reading = actor.is_released = true;
    }
  }

  static void Commit(Actor& actor) {
    TestApplication& application = *actor.application;
    if (application.host.Commit(application.handle, application.read)) {
      actor.committed = application.read;
    }
  }

  static void FinishActor(Actor& actor) {
    if (actor.application == nullptr || actor.is_released) {
      return;
    }
    TestApplication& application = *actor.application;
    application.read_limit = std::numeric_limits<uint64_t>::max();
    application.ReadData();
    // Only a `writable` event may resume a blocked writer.
    application.shuts_down_at_target = true;
    if (application.written == application.send_target) {
      application.host.ShutdownWrite(application.handle);
    }
    const bool has_written =
        application.written == application.send_target || application.write_error;
    if (has_written && (application.has_read_end || application.read_error)) {
      Commit(actor);
      application.host.Close(application.handle);
      actor.is_released = true;
    }
  }

  static void VerifyDirection(const Actor& sender, const Actor& receiver) {
    if (sender.application == nullptr || receiver.application == nullptr) {
      EXPECT_TRUE(sender.has_reset || receiver.has_reset);
      return;
    }
    const TestApplication& source = *sender.application;
    const TestApplication& sink = *receiver.application;
    EXPECT_LE(source.peer_commit.offset, receiver.committed);
    if (source.error) {
      EXPECT_TRUE(receiver.has_reset);
      EXPECT_EQ(source.error->peer_may_have_data, !receiver.has_refused);
    } else if (source.peer_commit.is_final) {
      EXPECT_EQ(source.peer_commit.offset, receiver.committed);
    }
    if (sink.has_read_end) {
      EXPECT_EQ(sink.read, source.written);
    } else {
      EXPECT_TRUE(sender.has_reset || receiver.has_reset || receiver.has_stopped_reading);
    }
  }

  TestStreamPair pair_;
  std::array<Listener, kStreamCount> listeners_;
  // The opener and the acceptor of each stream.
  std::array<std::array<Actor, 2>, kStreamCount> actors_;
};

TEST(StreamPropertyTest, EveryStreamEndsInItsDataOrAnErrorAndReleasesItsMemory) {
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RandomWorkload(seed).Run();
  }
}

TEST(StreamPropertyTest, DatagramsArriveIntactAtMostOnce) {
  ChannelOptions options = MakeHostileChannel(1);
  options.loss = 0.01;
  TestStreamPair pair(options);
  TestApplication& client = pair.Open();
  constexpr size_t kDatagramCount = 256;
  for (size_t index = 0; index < kDatagramCount; ++index) {
    // The first datagram is empty and the last has the maximum size.
    const Bytes datagram(index * index * kMaxStreamDatagramSize / (255 * 255), index);
    ASSERT_TRUE(pair.client.host.SendDatagram(client.handle, datagram));
    pair.RunFor(20ms);
  }
  EXPECT_FALSE(pair.client.host.SendDatagram(client.handle, Bytes(kMaxStreamDatagramSize + 1)));
  pair.RunFor(1s);

  std::set<size_t> sizes;
  for (const Bytes& datagram : pair.GetAccepted().datagrams) {
    const size_t index = datagram.empty() ? 0 : datagram[0];
    EXPECT_EQ(datagram, Bytes(index * index * kMaxStreamDatagramSize / (255 * 255), index));
    EXPECT_TRUE(sizes.insert(datagram.size()).second);
  }
  EXPECT_GT(sizes.size(), kDatagramCount / 2);
  EXPECT_GT(*sizes.rbegin(), 50'000U);
  EXPECT_EQ(pair.client.sent_bytes[GetIndex(Priority::kBulk)], 0U);

  pair.client.host.Close(client.handle);
  pair.server.host.Close(pair.GetAccepted().handle);
  EXPECT_TRUE(pair.RunUntil([&] { return pair.IsDrained(); }));
}

TEST(StreamPropertyTest, FullDatagramQueueDropsTheOldest) {
  TestStreamPair pair;
  TestApplication& client = pair.Open();
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(pair.client.host.SendDatagram(client.handle, Bytes(10'000, index)));
  }
  EXPECT_LE(pair.client.host.GetStatistics().buffer_bytes, 256U << 10);
  pair.RunFor(1s);
  const std::vector<Bytes>& received = pair.GetAccepted().datagrams;
  EXPECT_EQ(received.back(), Bytes(10'000, 199));
  EXPECT_EQ(received.size() + pair.client.host.GetStatistics().dropped_datagram_count, 200U);
}

}  // namespace
}  // namespace vantage
