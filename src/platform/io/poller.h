#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/units.h"

namespace vantage {

// The event loop's view of the kernel: level-triggered readiness, a timer and a wake-up.
class Poller {
 public:
  // Bits of an event mask. kFailed is an error, or a socket whose two directions have both ended.
  // It is reported whatever the awaited events are.
  static constexpr uint32_t kReadable = 1;
  static constexpr uint32_t kWritable = 4;
  static constexpr uint32_t kFailed = 8;

  struct Event {
    void* context = nullptr;
    uint32_t events = 0;
  };

  Poller();
  ~Poller();

  // A descriptor must have no awaited events when it closes.
  void SetAwaitedEvents(int descriptor, uint32_t old_events, uint32_t events, void* context);
  // Sleeps until there are events, Wake() is called or `deadline` has come. Without one, does not
  // sleep. The result is valid until the next call.
  std::span<const Event> CollectEvents(std::optional<Instant> deadline);
  // Any thread may call it.
  void Wake();
  // Ignores events and Wake().
  void SleepUntil(Instant deadline);

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace vantage
