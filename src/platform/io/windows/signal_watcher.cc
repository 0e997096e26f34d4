#include "io/signal_watcher.h"

#include <mutex>
#include <utility>

#include "io/windows/service.h"
#include "io/windows/win32.h"

namespace vantage {
namespace {

struct StopRequests {
  std::mutex mutex;
  size_t pending_count = 0;
  // Set while a SignalWatcher exists.
  std::function<void()> post_delivery;
};

// Never destroyed, because the system's threads may call at any time.
StopRequests& GetStopRequests() {
  static auto* const kRequests = new StopRequests;
  return *kRequests;
}

BOOL WINAPI HandleConsoleEvent(DWORD type) {
  RaiseStopSignal();
  // Windows ends the process as soon as this returns from any other event.
  if (type != CTRL_C_EVENT && type != CTRL_BREAK_EVENT) {
    Sleep(INFINITE);
  }
  return TRUE;
}

size_t TakeStopRequests() {
  const std::scoped_lock lock(GetStopRequests().mutex);
  return std::exchange(GetStopRequests().pending_count, 0);
}

}  // namespace

void RaiseStopSignal() {
  StopRequests& requests = GetStopRequests();
  const std::scoped_lock lock(requests.mutex);
  ++requests.pending_count;
  if (requests.post_delivery) {
    requests.post_delivery();
  }
}

// Only `vantage reload` requests one.
void DeferReloadSignal() {}

void BlockAllSignals() {}

bool IsStopSignalPending() {
  const std::scoped_lock lock(GetStopRequests().mutex);
  return GetStopRequests().pending_count > 0;
}

class SignalWatcher::Implementation {};

SignalWatcher::SignalWatcher(EventLoop& loop, Callback callback) {
  const auto deliver = [callback = std::move(callback)] {
    for (size_t count = TakeStopRequests(); count > 0; --count) {
      callback(Signal::kStop);
    }
  };
  const std::scoped_lock lock(GetStopRequests().mutex);
  GetStopRequests().post_delivery = [&loop, deliver] { loop.Post(deliver); };
  // A request may have come during the startup.
  loop.Post(deliver);
  SetConsoleCtrlHandler(HandleConsoleEvent, TRUE);
}

SignalWatcher::~SignalWatcher() {
  const std::scoped_lock lock(GetStopRequests().mutex);
  GetStopRequests().post_delivery = nullptr;
}

}  // namespace vantage
