#include "io/event_loop.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "io/signal_watcher.h"
#include "io/test_loop.h"
#include "io/worker_pool.h"

namespace vantage {
namespace {

using enum Readiness;

class EventLoopTest : public testing::Test {
 protected:
  EventLoopTest() {
    std::array<int, 2> sockets{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data());
    peer = Descriptor(sockets[0]);
    socket.emplace(loop, Descriptor(sockets[1]), [this](Readiness readiness) {
      events.push_back(readiness);
      if (destroys_socket) {
        socket.reset();
      }
    });
  }

  // Returns the greatest number of turns of one thread. The standby adds its own to those of a loop
  // that wakes late.
  int RunFor(Duration duration) {
    Timer timer(loop.GetRuntime(), [] {});
    loop.UpdateTime();
    timer.ArmAfter(duration);
    std::map<std::thread::id, int> turn_counts;
    int max_turn_count = 0;
    EXPECT_TRUE(RunLoopUntil(loop, [&] {
      max_turn_count = std::max(max_turn_count, ++turn_counts[std::this_thread::get_id()]);
      return !timer.IsArmed();
    }));
    return max_turn_count;
  }

  EventLoop loop;
  Descriptor peer;
  std::optional<WatchedDescriptor> socket;
  std::vector<Readiness> events;
  bool destroys_socket = false;
};

TEST_F(EventLoopTest, BatchingLimitsTheTurnsAndStillReportsEvents) {
  const Instant start_time = loop.GetRuntime().GetNow();
  loop.SetBatchInterval(5ms, kDistantFuture);
  Timer frequent_timer(loop.GetRuntime(), [&] { frequent_timer.ArmAfter(10us); });
  frequent_timer.ArmAfter(10us);
  socket->Wait(kWritable);

  const int turn_count = RunFor(50ms);

  EXPECT_LE(turn_count, ((loop.GetRuntime().GetNow() - start_time) / 5ms) + 3);
  EXPECT_EQ(events, std::vector{kWritable});
}

TEST_F(EventLoopTest, AnotherThreadHandlesEventsWhileTheSleepingLoopIsStalled) {
  if (GetStageThreadCount() == 0) {
    GTEST_SKIP() << "a single core has no standby";
  }
  loop.SetBatchInterval(1ms, kDistantFuture);
  const auto old_handler = std::signal(SIGUSR1, [](int) { std::this_thread::sleep_for(30ms); });
  std::jthread staller([loop_thread = pthread_self()](const std::stop_token& token) {
    while (!token.stop_requested()) {
      pthread_kill(loop_thread, SIGUSR1);
      std::this_thread::sleep_for(50ms);
    }
  });
  const std::thread::id loop_id = std::this_thread::get_id();

  EXPECT_TRUE(RunLoopUntil(loop, [&] {
    socket->Wait(kWritable);
    return !std::exchange(events, {}).empty() && std::this_thread::get_id() != loop_id;
  }));

  staller = {};
  std::signal(SIGUSR1, old_handler);
}

TEST_F(EventLoopTest, WaitIsOneShotAndLevelTriggered) {
  ASSERT_EQ(write(peer.Get(), "x", 1), 1);
  for (size_t count = 1; count <= 2; ++count) {
    socket->Wait(kReadable);
    EXPECT_LE(RunFor(20ms), 2);
    EXPECT_EQ(events, std::vector(count, kReadable));
  }
}

TEST_F(EventLoopTest, HangUpEndsEveryWaitAndThenLetsTheLoopSleep) {
  socket->Wait(kReadable);
  socket->Wait(kFailed);
  peer = Descriptor();

  EXPECT_LE(RunFor(20ms), 2);
  EXPECT_EQ(events, std::vector({kFailed, kReadable}));
}

TEST_F(EventLoopTest, NoCallbackFollowsCancellationOrDestruction) {
  socket->Wait(kReadable);
  RunFor(1ms);
  socket->CancelWaits();
  ASSERT_EQ(write(peer.Get(), "x", 1), 1);
  RunFor(1ms);
  EXPECT_TRUE(events.empty());

  destroys_socket = true;
  socket->Wait(kReadable);
  socket->Wait(kWritable);
  RunFor(1ms);
  EXPECT_EQ(events, std::vector{kWritable});
}

TEST_F(EventLoopTest, SignalWakesTheLoop) {
  std::optional<Signal> received_signal;
  const SignalWatcher watcher(loop, [&](Signal signal) { received_signal = signal; });
  raise(SIGHUP);
  EXPECT_TRUE(RunLoopUntil(loop, [&] { return received_signal == Signal::kReload; }));
}

TEST_F(EventLoopTest, WorkRunsOnAnotherThreadAndCompletesOnTheLoop) {
  std::vector<std::thread::id> worker_ids(200, std::this_thread::get_id());
  size_t completed_count = 0;
  WorkerPool pool(loop, 3);
  for (std::thread::id& id : worker_ids) {
    pool.Submit([&id] { id = std::this_thread::get_id(); },
                [&] { completed_count += id != std::this_thread::get_id() ? 1 : 0; });
  }
  EXPECT_TRUE(RunLoopUntil(loop, [&] { return completed_count == worker_ids.size(); }));
}

TEST_F(EventLoopTest, WorkCompletesInALaterTurnWithoutAThread) {
  int step_count = 0;
  WorkerPool pool(loop, /*max_thread_count=*/0);
  pool.Submit([&] { ++step_count; }, [&] { ++step_count; });
  EXPECT_EQ(step_count, 1);
  EXPECT_TRUE(RunLoopUntil(loop, [&] { return step_count == 2; }));
}

}  // namespace
}  // namespace vantage
