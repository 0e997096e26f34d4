#include "io/event_loop.h"

#include <sys/timerfd.h>

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "io/system.h"

namespace vantage {
namespace {

namespace asio = boost::asio;
using AsioDescriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

// Bounds the time for which local sockets can keep the core from being polled.
constexpr size_t kMaxEventsPerTurn = 256;

constexpr uint8_t GetBit(Readiness readiness) { return 1U << static_cast<uint8_t>(readiness); }

}  // namespace

// Shared with pending Asio handlers, which may complete after the WatchedDescriptor is gone.
struct WatchedDescriptor::State {
  EventLoop::Implementation& loop;
  AsioDescriptor descriptor;
  Callback callback;
  uint8_t pending_waits = 0;
  bool owns_descriptor = true;
};

// Asio handlers only queue work. It runs afterwards, so that all of a turn's events share one clock
// reading and one poll of the core, and so that a busy descriptor cannot prolong the turn.
class EventLoop::Implementation {
 public:
  struct Event {
    std::shared_ptr<WatchedDescriptor::State> state;
    Readiness readiness;
  };

  void WaitForSignal(asio::signal_set& signals, const Task& handler) {
    signals.async_wait([this, &signals, handler](boost::system::error_code error, int) {
      if (!error) {
        tasks.push_back(handler);
        WaitForSignal(signals, handler);
      }
    });
  }

  void CollectEvents(Instant deadline) {
    if (deadline > ReadMonotonicClock()) {
      ArmWakeup(deadline);
      context.run_one();
    }
    for (size_t count = 0; count < kMaxEventsPerTurn && context.poll_one() > 0; ++count) {
    }
  }

  void DispatchEvents() {
    for (const auto& [state, readiness] : events) {
      state->pending_waits &= ~GetBit(readiness);
      if (state->descriptor.is_open()) {
        state->callback(readiness);
      }
    }
    events.clear();
    for (const Task& task : tasks) {
      task();
    }
    tasks.clear();
  }

  SystemRandom random;
  Runtime runtime{random, ReadMonotonicClock(), ReadWallClock()};
  asio::io_context context{1};
  std::vector<Event> events;
  std::vector<Task> tasks;
  std::list<asio::signal_set> signal_sets;
  // A timerfd, because unlike Asio's timers it can count suspend. It has no timer slack.
  std::optional<WatchedDescriptor> wakeup;
  Instant wakeup_time = kDistantPast;
  bool is_stopped = false;

 private:
  void ArmWakeup(Instant deadline) {
    if (deadline == wakeup_time) {
      return;
    }
    wakeup_time = deadline;
    const Duration time = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
    timerfd_settime(wakeup->Get(), TFD_TIMER_ABSTIME, &setting, nullptr);
    wakeup->Wait(Readiness::kReadable);
  }
};

EventLoop::EventLoop() : implementation_(std::make_unique<Implementation>()) {
  Descriptor timer(timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC));
  CheckInvariant(timer.IsOpen(), "timerfd_create() succeeds");
  implementation_->wakeup.emplace(
      *this, std::move(timer), [this](Readiness) { implementation_->wakeup_time = kDistantPast; });
}

EventLoop::~EventLoop() = default;

Runtime& EventLoop::GetRuntime() { return implementation_->runtime; }

void EventLoop::UpdateTime() { GetRuntime().SetTime(ReadMonotonicClock(), ReadWallClock()); }

asio::io_context& EventLoop::GetContext() { return implementation_->context; }

void EventLoop::Post(Task task) {
  asio::post(implementation_->context, [this, task = std::move(task)]() mutable {
    implementation_->tasks.push_back(std::move(task));
  });
}

void EventLoop::AddSignalHandler(int signal_number, const Task& handler) {
  asio::signal_set& signals =
      implementation_->signal_sets.emplace_back(implementation_->context, signal_number);
  implementation_->WaitForSignal(signals, handler);
}

void EventLoop::Run(const TurnHandler& turn_handler) {
  const auto work_guard = asio::make_work_guard(implementation_->context);
  implementation_->context.restart();
  implementation_->is_stopped = false;
  Instant deadline = kDistantPast;
  while (!implementation_->is_stopped) {
    implementation_->CollectEvents(deadline);
    UpdateTime();
    implementation_->DispatchEvents();
    UpdateTime();
    deadline = turn_handler();
  }
}

void EventLoop::Stop() { implementation_->is_stopped = true; }

WatchedDescriptor::WatchedDescriptor(EventLoop& loop, Descriptor descriptor, Callback callback)
    : state_(std::make_shared<State>(*loop.implementation_,
                                     AsioDescriptor(loop.GetContext(), descriptor.Release()),
                                     std::move(callback))) {}

WatchedDescriptor::WatchedDescriptor(EventLoop& loop, int descriptor, Callback callback)
    : WatchedDescriptor(loop, Descriptor(descriptor), std::move(callback)) {
  state_->owns_descriptor = false;
}

WatchedDescriptor::~WatchedDescriptor() {
  if (state_->descriptor.is_open()) {
    Release();
  }
}

int WatchedDescriptor::Get() const { return state_->descriptor.native_handle(); }

void WatchedDescriptor::Wait(Readiness readiness) {
  constexpr std::array kWaitTypes = {AsioDescriptor::wait_read, AsioDescriptor::wait_write,
                                     AsioDescriptor::wait_error};
  if ((state_->pending_waits & GetBit(readiness)) != 0) {
    return;
  }
  state_->pending_waits |= GetBit(readiness);
  state_->descriptor.async_wait(kWaitTypes[static_cast<size_t>(readiness)],
                                [state = state_, readiness](boost::system::error_code) {
                                  state->loop.events.push_back({state, readiness});
                                });
}

Descriptor WatchedDescriptor::Release() {
  const int descriptor = state_->descriptor.release();
  return state_->owns_descriptor ? Descriptor(descriptor) : Descriptor();
}

}  // namespace vantage
