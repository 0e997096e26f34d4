#include "gateway/service_target.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <thread>
#include <vector>

#include "io/socket.h"
#include "io/socket_address.h"
#include "io/test_loop.h"
#include "membership/test_authority.h"
#include "stream/test_stream_pair.h"
#include "transport/loopback_session.h"

namespace vantage {
namespace {

// Its loop is always busy, so a thread connects.
class BusyServiceTargetTest : public testing::Test, public StreamListener {
 protected:
  BusyServiceTargetTest() { EXPECT_TRUE(streams.Listen("echo", *this)); }

  void HandleIncomingStream(const IncomingStream& stream) override { target.HandleStream(stream); }

  StreamHandle OpenStream() { return streams.Open(NodeId{1}, "echo", {}).value(); }

  bool RunUntil(const std::function<bool()>& condition) {
    // Stream events arm no timer.
    Timer poll_timer(loop.GetRuntime(), [] {});
    return RunLoopUntil(loop, [&] {
      streams.DispatchEvents();
      poll_timer.ArmAfter(1ms);
      return condition();
    });
  }

  EventLoop loop{/*min_busy_load=*/0, /*max_thread_count=*/2};
  StreamHost streams{loop.GetRuntime(), {}, [this](NodeId) { return &session.GetOpener(); }};
  LoopbackSession session{
      loop.GetRuntime(), streams,
      std::make_shared<Certificate>(TestAuthority().CreateIdentity("node").certificate)};
  FailureLog failures{loop.GetRuntime()};
  GatewayContext context{.loop = loop,
                         .streams = streams,
                         .failures = failures,
                         .max_socket_count = RaiseDescriptorLimit()};
  Descriptor listener = ListenTcp(SocketAddress::FromIpv4(kLoopbackIpv4, 0)).value();
  ServiceTarget target{
      context,
      {.name = "echo", .target = HostPort{"127.0.0.1", GetLocalAddress(listener.Get()).port}}};
};

TEST_F(BusyServiceTargetTest, AcceptsABurstOfMoreStreamsThanMayBePending) {
  constexpr size_t kStreamCount = 1500;
  for (size_t index = 0; index < kStreamCount; ++index) {
    OpenStream();
  }
  const auto get_refused_count = [&] { return context.failures.GetCount(ErrorCode::kOverloaded); };
  EXPECT_TRUE(RunUntil([&] {
    return streams.GetStatistics().accepted_count + get_refused_count() == kStreamCount;
  }));
  EXPECT_EQ(get_refused_count(), 0);
}

TEST_F(BusyServiceTargetTest, RefusesAStreamWhoseTargetDoesNotListen) {
  listener = Descriptor();
  const StreamHandle stream = OpenStream();

  ASSERT_TRUE(RunUntil([&] { return streams.GetError(stream).has_value(); }));
  EXPECT_FALSE(streams.GetError(stream)->peer_may_have_data);
  EXPECT_EQ(context.socket_count, 0);
}

TEST_F(BusyServiceTargetTest, ForgetsAConnectionThatEndsWhileItIsQueued) {
  OpenStream();
  ASSERT_TRUE(RunUntil([&] { return context.socket_count == 1; }));
  context.connections.Clear();
  OpenStream();

  // Completions keep their order, so the first has run by then.
  EXPECT_TRUE(RunUntil([&] { return streams.GetStatistics().accepted_count > 0; }));
  EXPECT_EQ(streams.GetStatistics().accepted_count, 1);
  EXPECT_EQ(context.socket_count, 1);
}

// Sends `size` bytes of test data to the next connection, and closes it. A socket from ListenTcp()
// resets its connection unless `is_orderly`.
void ServeDownload(int listener, uint64_t size, bool is_orderly) {
  pollfd event{.fd = listener, .events = POLLIN};
  poll(&event, 1, /*timeout=*/30'000);
  const Descriptor connection(accept(listener, nullptr, nullptr));
  for (uint64_t offset = 0; offset < size;) {
    const ByteView data = GetTestData(offset, size - offset);
    const ssize_t sent_size = send(connection.Get(), data.data(), data.size(), MSG_NOSIGNAL);
    if (sent_size < 0) {
      return;
    }
    offset += sent_size;
  }
  if (is_orderly) {
    // Input that is unread would turn the close into a reset.
    shutdown(connection.Get(), SHUT_WR);
    while (recv(connection.Get(), nullptr, 1 << 20, MSG_TRUNC) > 0) {
    }
  }
}

class BackgroundReadTest : public BusyServiceTargetTest {
 protected:
  static constexpr uint64_t kSize = 8'000'001;

  // The client's bytes make the bridge write to the socket while a thread may be reading it.
  void Download(bool is_orderly, const std::function<void(TestApplication&)>& after_turn = {}) {
    const std::jthread server(ServeDownload, listener.Get(), kSize, is_orderly);
    // The stream then takes enough at a time, however slow this machine is.
    streams.SetTurnLength(32);
    client = std::make_unique<TestApplication>(streams);
    client->handle = streams.Open(NodeId{1}, "echo", {client.get(), StreamClass::kBulk}).value();
    EXPECT_TRUE(RunUntil([&] {
      has_read_in_background |= context.pending_read_count > 0;
      client->Send(1);
      if (after_turn) {
        after_turn(*client);
      }
      client->ReadData();
      return client->has_read_end || client->read_error;
    }));
    streams.Close(client->handle);
    EXPECT_TRUE(RunUntil([&] { return context.socket_count == 0; }));
    EXPECT_EQ(context.pending_read_count, 0);
  }

  std::unique_ptr<TestApplication> client;
  bool has_read_in_background = false;
};

TEST_F(BackgroundReadTest, DeliversEveryByteAndTheEnd) {
  Download(/*is_orderly=*/true);
  EXPECT_TRUE(has_read_in_background);
  EXPECT_TRUE(client->has_read_end);
  EXPECT_EQ(client->read, kSize);
}

TEST_F(BackgroundReadTest, NeverReportsAResetAsAnEnd) {
  for (int round = 0; round < 20; ++round) {
    Download(/*is_orderly=*/false);
    ASSERT_FALSE(client->has_read_end) << "read=" << client->read;
  }
  EXPECT_TRUE(has_read_in_background);
}

TEST_F(BackgroundReadTest, EndsAConnectionWhileItsReadIsPending) {
  Download(/*is_orderly=*/true, [&](TestApplication&) {
    if (context.pending_read_count > 0) {
      context.connections.Clear();
    }
  });
  EXPECT_TRUE(has_read_in_background);
  EXPECT_FALSE(client->has_read_end);
}

// Returns what the next connection sends, until its end of file.
void ServeEcho(int listener) {
  pollfd event{.fd = listener, .events = POLLIN};
  poll(&event, 1, /*timeout=*/30'000);
  const Descriptor connection(accept(listener, nullptr, nullptr));
  // So small that the bridge fills the socket.
  std::array<uint8_t, 512> buffer{};
  ssize_t size = 0;
  while ((size = recv(connection.Get(), buffer.data(), buffer.size(), 0)) > 0) {
    send(connection.Get(), buffer.data(), size, MSG_NOSIGNAL);
  }
  if (size == 0) {
    EnableOrderlyClose(connection.Get());
  }
}

TEST_F(BusyServiceTargetTest, EchoesEveryByteAndTheEnd) {
  for (const Duration batch_interval : {Duration::zero(), Duration(1ms)}) {
    loop.SetBatchInterval(batch_interval, kDistantFuture);
    for (const uint64_t size : {0, 200, 3'000'001}) {
      const std::jthread server(ServeEcho, listener.Get());
      TestApplication client(streams);
      client.handle = streams.Open(NodeId{1}, "echo", {&client}).value();
      client.Send(size, /*shuts_down=*/true);

      EXPECT_TRUE(RunUntil([&] { return client.has_read_end || client.read_error; }));
      EXPECT_TRUE(client.has_read_end);
      EXPECT_EQ(client.read, size);
      streams.Close(client.handle);
      EXPECT_TRUE(RunUntil([&] { return context.socket_count == 0; }));
    }
  }
}

}  // namespace
}  // namespace vantage
