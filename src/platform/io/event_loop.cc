#include "io/event_loop.h"

#include <array>
#include <mutex>
#include <utility>
#include <vector>

#include "base/token_bucket.h"
#include "io/poller.h"
#include "io/standby_thread.h"

namespace vantage {
namespace {

// Reading the CPU time is a system call. Unlike the time spent awake, it does not grow on a machine
// that has no core to spare.
constexpr Duration kLoadInterval = 50ms;
// WallTime counts seconds, and a turn updates the time after each burst.
constexpr Duration kWallClockInterval = 10ms;

// By Readiness.
constexpr std::array<uint32_t, 3> kEventMasks = {Poller::kReadable, Poller::kWritable,
                                                 Poller::kFailed};

constexpr uint32_t GetEventMask(Readiness readiness) {
  return kEventMasks[static_cast<size_t>(readiness)];
}

}  // namespace

// Shared with the loop, because a callback may destroy any WatchedDescriptor.
struct WatchedDescriptor::State : std::enable_shared_from_this<State> {
  State(EventLoop::Implementation& owner, Descriptor watched, Callback handler)
      : loop(owner), descriptor(std::move(watched)), callback(std::move(handler)) {}

  EventLoop::Implementation& loop;
  Descriptor descriptor;
  Callback callback;
  // The Poller's events of the pending waits, and those that the kernel watches for.
  uint32_t awaited_events = 0;
  uint32_t registered_events = 0;
};

// The kernel learns of changed waits only when the turn ends, so a callback that repeats its wait
// costs no system call.
class EventLoop::Implementation {
 public:
  using State = WatchedDescriptor::State;

  Implementation(double min_busy_load, size_t max_thread_count)
      : min_busy_load_(min_busy_load), offload_pool_(max_thread_count, [this] { poller_.Wake(); }) {
    runtime.SetTimerSlack(BatchGrid::kReadPeriod);
  }

  void SetAwaitedEvents(State& state, uint32_t events) {
    if (state.awaited_events == state.registered_events && events != state.awaited_events) {
      changed_states_.push_back(state.shared_from_this());
    }
    state.awaited_events = events;
  }

  void UpdateRegistration(State& state) {
    if (state.awaited_events != state.registered_events) {
      poller_.SetAwaitedEvents(state.descriptor.Get(), state.registered_events,
                               state.awaited_events, &state);
      state.registered_events = state.awaited_events;
    }
  }

  // Until the work has run, the kernel may still report events, which nothing awaits.
  void CloseInBackground(const std::shared_ptr<State>& state, std::function<void()> completion) {
    state->awaited_events = 0;
    offload_pool_
        .Submit(
            OffloadPool::TaskKind::kOther,
            [this, state, value = state->descriptor.Release(),
             events = std::exchange(state->registered_events, 0)] {
              const Descriptor descriptor(value);
              if (events != 0) {
                poller_.SetAwaitedEvents(value, events, /*events=*/0, state.get());
              }
            },
            std::move(completion))
        .Detach();
  }

  OffloadPool& GetOffloadPool() { return offload_pool_; }

  void Post(Task task) {
    std::unique_lock lock(task_mutex_);
    tasks_.push_back(std::move(task));
    if (tasks_.size() == 1) {
      lock.unlock();
      poller_.Wake();
    }
  }

  void Run(const TurnHandler& turn_handler) {
    turn_handler_ = &turn_handler;
    is_stopped = false;
    for (Instant deadline = kDistantPast; !is_stopped;) {
      if (IsBatching() && deadline != kDistantPast) {
        WaitForBatch();
        deadline = kDistantPast;
      } else {
        // A task may need the loop's help.
        CollectEvents(offload_pool_.IsEmpty()
                          ? deadline
                          : std::min(deadline, RoundUpToTick(runtime.GetNow() + 1ns)));
        MeasureLoad();
        deadline = RunTurn();
      }
    }
  }

  void UpdateTime() {
    const Instant now = ReadMonotonicClock();
    const bool reads_wall_clock = now >= next_wall_clock_time_;
    next_wall_clock_time_ = reads_wall_clock ? now + kWallClockInterval : next_wall_clock_time_;
    runtime.SetTime(now, reads_wall_clock ? ReadWallClock() : runtime.GetWallTime());
  }

  void CollectEvents(Instant deadline) {
    for (const std::shared_ptr<State>& state : changed_states_) {
      UpdateRegistration(*state);
    }
    changed_states_.clear();
    for (const auto& [context, events] : poller_.CollectEvents(
             deadline > ReadMonotonicClock() ? std::optional(deadline) : std::nullopt)) {
      auto* state = static_cast<State*>(context);
      ready_states_.emplace_back(state->shared_from_this(),
                                 (events & Poller::kFailed) != 0 ? state->awaited_events : events);
    }
    UpdateTime();
  }

  void DispatchEvents() {
    offload_pool_.StartTurn(runtime.GetNow(), IsBatching());
    for (const auto& [state, events] : ready_states_) {
      for (const Readiness readiness :
           {Readiness::kFailed, Readiness::kWritable, Readiness::kReadable}) {
        if (const uint32_t event = events & state->awaited_events & GetEventMask(readiness)) {
          SetAwaitedEvents(*state, state->awaited_events & ~event);
          state->callback(readiness);
        }
      }
    }
    ready_states_.clear();
    for (const Task& task : TakeTasks()) {
      task();
    }
  }

  void MeasureLoad() {
    if (const Duration elapsed = runtime.GetNow() - load_time_; elapsed >= kLoadInterval) {
      const Duration cpu_time =
          ReadThreadCpuTime() + standby_cpu_time_ + offload_pool_.GetCpuTime();
      load_ = ToSeconds(cpu_time - std::exchange(cpu_time_, cpu_time)) / ToSeconds(elapsed);
      load_time_ = runtime.GetNow();
    }
  }

  bool IsBusy() const {
    const bool is_behind = IsBatching() && (has_started_late_ ||
                                            runtime.GetNow() >= next_batch_time_ + batch_interval_);
    return load_ >= (is_behind ? min_busy_load_ / 2 : min_busy_load_);
  }

  void SetBatchInterval(Duration interval, Instant end_time) {
    batch_interval_ = interval;
    batching_end_time_ = interval > Duration::zero() ? end_time : kDistantPast;
  }

  bool IsBatching() const { return runtime.GetNow() < batching_end_time_; }

  SystemRandom random;
  Runtime runtime{random, ReadMonotonicClock(), ReadWallClock()};
  bool is_stopped = false;

 private:
  std::vector<Task> TakeTasks() {
    const std::scoped_lock lock(task_mutex_);
    return std::exchange(tasks_, {});
  }

  Instant RunTurn() {
    DispatchEvents();
    UpdateTime();
    const Instant deadline = (*turn_handler_)();
    offload_pool_.WakeThread();
    return deadline;
  }

  // Does not sleep if the last batch took longer than the interval.
  void WaitForBatch() {
    offload_pool_.CompleteConnections(next_batch_time_);
    // The standby's turns may change it.
    const Duration interval = batch_interval_;
    if (next_batch_time_ > ReadMonotonicClock()) {
      standby_.RunSleep(next_batch_time_, [this] { poller_.SleepUntil(next_batch_time_); });
    }
    const Instant now = ReadMonotonicClock();
    has_started_late_ = now >= next_batch_time_ + interval;
    next_batch_time_ = RoundUpToPeriod(now, interval);
  }

  Instant RunStandbyTurn() {
    const Instant next_time =
        RoundUpToPeriod(ReadMonotonicClock(), IsBatching() ? batch_interval_ : kPacingTick);
    if (!is_stopped) {
      const Duration start_time = ReadThreadCpuTime();
      CollectEvents(kDistantPast);
      RunTurn();
      standby_cpu_time_ += ReadThreadCpuTime() - start_time;
    }
    return next_time;
  }

  Poller poller_;
  Duration batch_interval_{};
  Instant batching_end_time_ = kDistantPast;
  Instant next_batch_time_;
  // By a whole interval.
  bool has_started_late_ = false;
  Instant next_wall_clock_time_ = kDistantPast;
  // Has every state whose awaited and registered events differ.
  std::vector<std::shared_ptr<State>> changed_states_;
  std::vector<std::pair<std::shared_ptr<State>, uint32_t>> ready_states_;
  std::mutex task_mutex_;
  std::vector<Task> tasks_;
  double min_busy_load_;
  // Of the last measurement.
  double load_ = 0;
  Instant load_time_ = runtime.GetNow();
  Duration cpu_time_ = ReadThreadCpuTime();
  Duration standby_cpu_time_{};
  OffloadPool offload_pool_;
  const TurnHandler* turn_handler_ = nullptr;
  StandbyThread standby_{[this] { return RunStandbyTurn(); }};
};

EventLoop::EventLoop(double min_busy_load, size_t max_thread_count)
    : implementation_(std::make_unique<Implementation>(min_busy_load, max_thread_count)) {}

EventLoop::~EventLoop() = default;

Runtime& EventLoop::GetRuntime() { return implementation_->runtime; }

void EventLoop::UpdateTime() { implementation_->UpdateTime(); }

bool EventLoop::IsBusy() const { return implementation_->IsBusy(); }

bool EventLoop::ShouldOffload() { return IsBusy() && GetOffloadPool().HasRoom(); }

OffloadPool& EventLoop::GetOffloadPool() { return implementation_->GetOffloadPool(); }

void EventLoop::SetBatchInterval(Duration interval, Instant end_time) {
  implementation_->SetBatchInterval(interval, end_time);
}

bool EventLoop::IsBatching() const { return implementation_->IsBatching(); }

void EventLoop::Post(Task task) { implementation_->Post(std::move(task)); }

void EventLoop::Run(const TurnHandler& turn_handler) { implementation_->Run(turn_handler); }

void EventLoop::Stop() { implementation_->is_stopped = true; }

WatchedDescriptor::WatchedDescriptor(EventLoop& loop, Descriptor descriptor, Callback callback)
    : state_(std::make_shared<State>(*loop.implementation_, std::move(descriptor),
                                     std::move(callback))) {}

WatchedDescriptor::~WatchedDescriptor() { Release(); }

int WatchedDescriptor::Get() const { return state_->descriptor.Get(); }

void WatchedDescriptor::Wait(Readiness readiness) {
  state_->loop.SetAwaitedEvents(*state_, state_->awaited_events | GetEventMask(readiness));
}

void WatchedDescriptor::CancelWaits() { state_->loop.SetAwaitedEvents(*state_, 0); }

Descriptor WatchedDescriptor::Release() {
  state_->awaited_events = 0;
  state_->loop.UpdateRegistration(*state_);
  return std::move(state_->descriptor);
}

void WatchedDescriptor::CloseInBackground(std::function<void()> completion) {
  state_->loop.CloseInBackground(state_, std::move(completion));
}

}  // namespace vantage
