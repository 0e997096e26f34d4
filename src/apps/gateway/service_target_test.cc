#include "gateway/service_target.h"

#include <gtest/gtest.h>

#include <vector>

#include "io/socket.h"
#include "io/socket_address.h"
#include "io/test_loop.h"
#include "membership/test_authority.h"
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

  EventLoop loop{/*min_busy_load=*/0};
  StreamHost streams{loop.GetRuntime(), {}, [this](NodeId) { return &session.GetOpener(); }};
  LoopbackSession session{
      loop.GetRuntime(), streams,
      std::make_shared<Certificate>(TestAuthority().CreateIdentity("node").certificate)};
  FailureLog failures{loop.GetRuntime()};
  GatewayContext context{loop, streams, failures, RaiseDescriptorLimit()};
  Descriptor listener = ListenTcp(SocketAddress::FromIpv4(INADDR_LOOPBACK, 0)).value();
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

}  // namespace
}  // namespace vantage
