#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/random.h"
#include "base/timer.h"
#include "stream/stream_host.h"
#include "stream/stream_multiplexer.h"

// Two stream hosts joined by a model of the transport, in virtual time. For tests only.
namespace vantage {

// Returns the test data at a stream offset, up to 16 KB of it. The period is a prime.
inline ByteView GetTestData(uint64_t offset, uint64_t size) {
  constexpr size_t kPeriod = 65'521;
  static const Bytes kData = [] {
    Bytes data(kPeriod + kChunkSize);
    SeededRandom(7).Fill(data);
    std::copy_n(data.begin(), kChunkSize, data.begin() + kPeriod);
    return data;
  }();
  return ByteView(kData).subspan(offset % kPeriod, std::min<uint64_t>(size, kChunkSize));
}

// An application on one stream. It writes test data and verifies what it reads.
struct TestApplication final : StreamHandler {
  explicit TestApplication(StreamHost& stream_host) : host(stream_host) {}

  void Send(uint64_t size, bool shuts_down = false) {
    send_target += size;
    shuts_down_at_target = shuts_down;
    WriteData();
  }

  void WriteData() {
    while (written < send_target) {
      const Result<size_t> size = WriteOnce(GetTestData(written, send_target - written));
      if (!size) {
        write_error = size.error();
      }
      if (size.value_or(0) == 0) {
        return;
      }
      written += *size;
    }
    if (shuts_down_at_target) {
      host.ShutdownWrite(handle);
    }
  }

  // Alternates between the two forms of writing.
  Result<size_t> WriteOnce(ByteView data) {
    if (++write_count % 2 == 0) {
      return host.Write(handle, data);
    }
    return host.ReserveWrite(handle).map([&](MutableByteView storage) {
      const size_t size = std::min(storage.size(), data.size());
      std::copy_n(data.begin(), size, storage.begin());
      host.FinishWrite(handle, size);
      return size;
    });
  }

  void ReadData() {
    while (!has_read_end) {
      const Result<ReadableData> data = host.Peek(handle);
      if (!data) {
        read_error = data.error();
        return;
      }
      const size_t size = std::min<uint64_t>(data->bytes.size(), read_limit - read);
      EXPECT_TRUE(std::ranges::equal(data->bytes.first(size), GetTestData(read, size)))
          << "offset=" << read;
      host.Consume(handle, size);
      read += size;
      has_read_end = data->is_end && size == data->bytes.size();
      if (size == 0) {
        return;
      }
    }
  }

  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents events) override {
    is_accepted = is_accepted || events.accepted;
    if (events.failed) {
      error = host.GetError(handle);
    }
    if (events.committed) {
      peer_commit = host.GetPeerCommit(handle);
    }
    if (events.readable) {
      ReadData();
    }
    if (events.writable) {
      WriteData();
    }
    while (std::optional<Bytes> datagram =
               events.datagram ? host.ReceiveDatagram(handle) : std::nullopt) {
      datagrams.push_back(std::move(*datagram));
    }
    if (after_events) {
      after_events(*this);
    }
  }

  StreamHost& host;
  StreamHandle handle{};
  std::function<void(TestApplication&)> after_events;
  uint64_t send_target = 0;
  uint64_t read_limit = std::numeric_limits<uint64_t>::max();
  bool shuts_down_at_target = false;

  uint64_t write_count = 0;
  uint64_t written = 0;
  uint64_t read = 0;
  bool has_read_end = false;
  bool is_accepted = false;
  PeerCommit peer_commit;
  std::optional<Error> error;
  std::optional<Error> read_error;
  std::optional<Error> write_error;
  std::vector<Bytes> datagrams;
};

struct ChannelOptions {
  uint64_t seed = 1;
  Duration rtt = 100ms;
  Bandwidth rate = Bandwidth::FromMbps(200);
  // A random extra delay per packet, which reorders packets.
  Duration jitter{};
  double loss = 0;
  double duplication = 0;
  // The probability that a delivered packet is also reported as lost.
  double spurious_loss = 0;
  // The room of each packet is drawn from this range.
  size_t min_room = 1400;
  size_t max_room = 1400;
  StreamLimits client_limits;
  StreamLimits server_limits;
};

struct TestPacket {
  Priority priority = Priority::kUrgent;
  Bytes frames;
  bool ends_message = false;
};

struct TestEndpoint final : StreamMultiplexer::Delegate {
  TestEndpoint(Runtime& runtime, const StreamLimits& limits, StreamMultiplexer::Role role)
      : host(runtime, limits, [this](NodeId) { return multiplexer.get(); }),
        multiplexer(CreateMultiplexer(role)) {}

  std::shared_ptr<StreamMultiplexer> CreateMultiplexer(StreamMultiplexer::Role role) {
    return std::make_shared<StreamMultiplexer>(host, *this, role, NodeId{1},
                                               std::make_shared<Certificate>());
  }
  // Packets are pulled only after this notification, so a missing one stalls the test.
  void HandlePriorityReady(Priority priority) override { is_ready[GetIndex(priority)] = true; }
  Result<> AdmitStream() override { return admission; }

  TestApplication& AddApplication(StreamHandle handle) {
    applications.push_back(std::make_unique<TestApplication>(host));
    applications.back()->handle = handle;
    return *applications.back();
  }

  Result<> admission;
  StreamHost host;
  std::array<bool, kPriorityCount> is_ready{};
  std::shared_ptr<StreamMultiplexer> multiplexer;
  std::vector<std::unique_ptr<TestApplication>> applications;
  Instant next_send_time;
  std::array<uint64_t, kPriorityCount> sent_bytes{};
  // Recorded only if `records_packets` is set.
  std::vector<TestPacket> packets;
  bool records_packets = true;
};

class TestStreamPair final : public StreamListener {
 public:
  explicit TestStreamPair(const ChannelOptions& channel_options = {})
      : options(channel_options),
        random(options.seed),
        runtime(random, Instant(1h), WallTime()),
        client(runtime, options.client_limits, StreamMultiplexer::Role::kOpener),
        server(runtime, options.server_limits, StreamMultiplexer::Role::kAcceptor) {
    client.multiplexer->SetRtt(options.rtt);
    server.multiplexer->SetRtt(options.rtt);
    EXPECT_TRUE(server.host.Listen("test", *this));
  }

  TestApplication& Open(std::string_view service = "test", StreamClass stream_class = {}) {
    TestApplication& application = client.AddApplication({});
    application.handle = client.host.Open(NodeId{1}, service, {&application, stream_class}).value();
    return application;
  }

  void HandleIncomingStream(const IncomingStream& stream) override {
    TestApplication& application = server.AddApplication(stream.handle);
    if (accepts_streams) {
      server.host.Accept(stream.handle, {&application, service_class});
    }
    if (after_incoming) {
      after_incoming(application);
    }
  }

  // Returns false if `condition` is still false after `timeout`.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout = 60s) {
    const Instant deadline = GetNow() + timeout;
    while (true) {
      Instant next = std::min({Poll(client, server), Poll(server, client), deadline});
      if (condition() || GetNow() == deadline) {
        return condition();
      }
      next = std::min({next, runtime.GetNextDeadline(),
                       events_.empty() ? kDistantFuture : events_.begin()->first});
      runtime.SetTime(next, WallTime());
      runtime.RunExpiredTimers();
      while (!events_.empty() && events_.begin()->first <= next) {
        events_.extract(events_.begin()).mapped()();
      }
    }
  }
  void RunFor(Duration duration) {
    RunUntil([] { return false; }, duration);
  }
  // True if neither side has any stream, unacknowledged abort or buffer left.
  bool IsDrained() const {
    return std::ranges::all_of(std::array{&client, &server}, [](const TestEndpoint* endpoint) {
      const StreamStatistics statistics = endpoint->host.GetStatistics();
      return statistics.stream_count == 0 && statistics.buffer_bytes == 0 &&
             endpoint->multiplexer->IsIdle();
    });
  }
  Instant GetNow() const { return runtime.GetNow(); }
  TestApplication& GetAccepted(size_t index = 0) { return *server.applications.at(index); }

  ChannelOptions options;
  SeededRandom random;
  Runtime runtime;
  TestEndpoint client;
  TestEndpoint server;
  bool accepts_streams = true;
  StreamClass service_class = StreamClass::kAuto;
  std::function<void(TestApplication&)> after_incoming;

 private:
  // Sends at most one packet and returns when to poll again.
  Instant Poll(TestEndpoint& sender, TestEndpoint& receiver) {
    sender.host.DispatchEvents();
    for (const Priority priority : kPriorities) {
      bool& is_ready = sender.is_ready[GetIndex(priority)];
      is_ready = is_ready && sender.multiplexer && sender.multiplexer->HasData(priority);
      if (is_ready) {
        if (sender.next_send_time <= GetNow()) {
          SendPacket(sender, receiver, priority);
        }
        return sender.next_send_time;
      }
    }
    return kDistantFuture;
  }

  void SendPacket(TestEndpoint& sender, TestEndpoint& receiver, Priority priority) {
    Bytes frames(options.min_room + (random() % (options.max_room - options.min_room + 1)));
    ByteWriter writer{MutableByteView(frames)};
    SentFrames record;
    const bool ends_message = sender.multiplexer->WriteFrames(priority, writer, record);
    CheckInvariant(writer.GetSize() > 0, "a priority that has data writes a frame");
    frames.resize(writer.GetSize());
    sender.sent_bytes[GetIndex(priority)] += frames.size();
    sender.next_send_time =
        GetNow() + options.rate.GetTransferTime(static_cast<double>(frames.size()));
    if (sender.records_packets) {
      sender.packets.push_back({priority, frames, ends_message});
    }

    const bool is_lost = random.DrawFraction() < options.loss;
    if (is_lost || random.DrawFraction() < options.spurious_loss) {
      Schedule(options.rtt * 9 / 8, sender, [record](auto& target) { target.HandleLost(record); });
    }
    if (is_lost) {
      return;
    }
    // The acknowledgment follows the delivery by half a round trip.
    const auto deliver = [this, &sender, origin = std::weak_ptr(sender.multiplexer), frames,
                          record](StreamMultiplexer& target) {
      const Result<> result = target.HandleFrames(frames);
      EXPECT_TRUE(result) << result.error().message;
      if (origin.lock() == sender.multiplexer) {
        Schedule(options.rtt / 2, sender, [record](auto& source) { source.HandleAcked(record); });
      }
    };
    do {
      Schedule(options.rtt / 2, receiver, deliver);
    } while (random.DrawFraction() < options.duplication);
  }

  // Runs `action` on the endpoint's current multiplexer, unless that has been destroyed by then.
  void Schedule(Duration delay, TestEndpoint& endpoint,
                std::function<void(StreamMultiplexer&)> action) {
    events_.emplace(GetNow() + delay + Scale(options.jitter, random.DrawFraction()),
                    [target = std::weak_ptr(endpoint.multiplexer), action = std::move(action)] {
                      if (const auto multiplexer = target.lock()) {
                        action(*multiplexer);
                      }
                    });
  }

  std::multimap<Instant, std::function<void()>> events_;
};

}  // namespace vantage
