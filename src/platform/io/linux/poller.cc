#include "io/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "io/descriptor.h"

namespace vantage {
namespace {

// Bounds the time for which local sockets can keep the core from being polled. It covers the
// events that one turn's datagrams cause.
constexpr size_t kMaxEventsPerTurn = 1024;

static_assert(Poller::kReadable == EPOLLIN && Poller::kWritable == EPOLLOUT &&
              Poller::kFailed == EPOLLERR);

timespec ToTimespec(Instant instant) {
  const Duration time = instant.time_since_epoch();
  return {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
}

}  // namespace

struct Poller::State {
  Descriptor epoll{epoll_create1(EPOLL_CLOEXEC)};
  // Unlike the timeout of epoll_wait(), it counts suspend and has no timer slack.
  Descriptor wakeup_timer{timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC)};
  Instant wakeup_time = kDistantPast;
  Descriptor wakeup_event{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::array<Event, kMaxEventsPerTurn> events;
};

Poller::Poller() : state_(std::make_unique<State>()) {
  // Edge-triggered, so they need not be read.
  for (const Descriptor* descriptor : {&state_->wakeup_timer, &state_->wakeup_event}) {
    epoll_event event{.events = EPOLLIN | EPOLLET};
    CheckInvariant(epoll_ctl(state_->epoll.Get(), EPOLL_CTL_ADD, descriptor->Get(), &event) == 0,
                   "the event loop has its descriptors");
  }
}

Poller::~Poller() = default;

void Poller::SetAwaitedEvents(int descriptor, uint32_t old_events, uint32_t events, void* context) {
  // A descriptor without waits leaves the set, where it would keep reporting a hang-up.
  const int operation_if_awaited = old_events == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  const int operation = events == 0 ? EPOLL_CTL_DEL : operation_if_awaited;
  epoll_event event{.events = events, .data = {.ptr = context}};
  CheckInvariant(epoll_ctl(state_->epoll.Get(), operation, descriptor, &event) == 0,
                 "epoll_ctl() succeeds");
}

std::span<const Poller::Event> Poller::CollectEvents(std::optional<Instant> deadline) {
  // `deadline` is in the future, so if it is unchanged, the timer has not fired.
  if (deadline && std::exchange(state_->wakeup_time, *deadline) != *deadline) {
    const itimerspec setting{.it_value = ToTimespec(*deadline)};
    timerfd_settime(state_->wakeup_timer.Get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }
  std::array<epoll_event, kMaxEventsPerTurn> events;
  const int count =
      epoll_wait(state_->epoll.Get(), events.data(), events.size(), deadline ? -1 : 0);
  size_t ready_count = 0;
  for (const epoll_event& event : std::span(events).first(std::max(0, count))) {
    if (event.data.ptr != nullptr) {
      state_->events[ready_count++] = {event.data.ptr,
                                       (event.events & EPOLLHUP) != 0 ? kFailed : event.events};
    }
  }
  return std::span(state_->events).first(ready_count);
}

void Poller::Wake() { eventfd_write(state_->wakeup_event.Get(), 1); }

void Poller::SleepUntil(Instant deadline) {
  const timespec time = ToTimespec(deadline);
  clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &time, nullptr);
}

}  // namespace vantage
