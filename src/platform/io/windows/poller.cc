#include "io/poller.h"

#include <algorithm>
#include <map>
#include <vector>

#include "io/system.h"
#include "io/windows/pipe.h"
#include "io/windows/socket_poll.h"

namespace vantage {
namespace {

constexpr ULONG kSocketFailures = SocketPoll::kReset | SocketPoll::kConnectFailed;
// A timer does not count suspend, so the loop checks the clock this often.
constexpr Duration kMaxSleepDuration = 1s;
// CREATE_WAITABLE_TIMER_HIGH_RESOLUTION. Other timers have a resolution of 16 ms.
constexpr DWORD kHighResolutionFlag = 2;

uint32_t ToEventMask(SocketEvents events) {
  return (events.is_readable ? Poller::kReadable : 0) |
         (events.is_writable ? Poller::kWritable : 0);
}

ULONG ToSocketEvents(uint32_t events) {
  return kSocketFailures | ((events & Poller::kReadable) != 0 ? SocketPoll::kReadable : 0) |
         ((events & Poller::kWritable) != 0 ? SocketPoll::kWritable : 0);
}

uint32_t ToEventMask(const SocketPoll& poll) {
  return (poll.events & kSocketFailures) != 0
             ? Poller::kFailed
             : ToEventMask(SocketEvents{(poll.events & SocketPoll::kReadable) != 0,
                                        (poll.events & SocketPoll::kWritable) != 0});
}

HANDLE ArmTimer(const Descriptor& timer, Instant deadline) {
  const Duration delay =
      std::clamp<Duration>(deadline - ReadMonotonicClock(), 100ns, kMaxSleepDuration);
  // A negative time is relative.
  const LARGE_INTEGER due_time{.QuadPart = -((delay + 99ns) / 100ns)};
  SetWaitableTimer(ToHandle(timer), &due_time, 0, nullptr, nullptr, FALSE);
  return ToHandle(timer);
}

}  // namespace

struct Poller::State {
  Descriptor wakeup_event = CreateWakeupEvent();
  Descriptor timer =
      AdoptHandle(CreateWaitableTimerExW(nullptr, nullptr, kHighResolutionFlag, TIMER_ALL_ACCESS));
  // The awaited events, by descriptor.
  std::map<int, Event> waits;
  std::vector<Event> events;
};

Poller::Poller() : state_(std::make_unique<State>()) {
  CheckInvariant(state_->wakeup_event.IsOpen() && state_->timer.IsOpen(),
                 "the event loop has its handles");
}

Poller::~Poller() = default;

void Poller::SetAwaitedEvents(int descriptor, uint32_t old_events, uint32_t events, void* context) {
  const std::shared_ptr<Pipe> pipe = Pipe::Find(descriptor);
  if (pipe && old_events == 0) {
    pipe->AddObserver(ToHandle(state_->wakeup_event));
  } else if (pipe && events == 0) {
    pipe->RemoveObserver(ToHandle(state_->wakeup_event));
  }
  if (events == 0) {
    state_->waits.erase(descriptor);
  } else {
    state_->waits[descriptor] = {context, events};
  }
}

// A pipe that becomes ready during the sleep is reported by the next call.
std::span<const Poller::Event> Poller::CollectEvents(std::optional<Instant> deadline) {
  state_->events.clear();
  std::vector<SocketPoll> sockets;
  for (const auto& [descriptor, wait] : state_->waits) {
    if (const std::shared_ptr<Pipe> pipe = Pipe::Find(descriptor); !pipe) {
      sockets.push_back({static_cast<SOCKET>(descriptor), ToSocketEvents(wait.events)});
    } else if (const uint32_t events = ToEventMask(pipe->GetEvents()) & wait.events) {
      state_->events.push_back({wait.context, events});
    }
  }
  std::vector<HANDLE> wakeup_events;
  if (deadline && state_->events.empty()) {
    wakeup_events = {ToHandle(state_->wakeup_event), ArmTimer(state_->timer, *deadline)};
  }
  for (const SocketPoll& poll : PollSockets(sockets, std::move(wakeup_events))) {
    state_->events.push_back(
        {state_->waits.at(static_cast<int>(poll.socket)).context, ToEventMask(poll)});
  }
  return state_->events;
}

void Poller::Wake() { SignalWakeupEvent(state_->wakeup_event); }

void Poller::SleepUntil(Instant deadline) {
  WaitForSingleObject(ArmTimer(state_->timer, deadline), INFINITE);
}

}  // namespace vantage
