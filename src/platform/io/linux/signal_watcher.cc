#include "io/signal_watcher.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <utility>

#include "io/linux/signal_mask.h"

namespace vantage {
namespace {

Descriptor OpenSignalDescriptor() {
  const sigset_t signals = BlockSignals({SIGHUP, SIGTERM, SIGINT});
  return Descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
}

}  // namespace

void DeferReloadSignal() { BlockSignals({SIGHUP}); }

void BlockAllSignals() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool IsStopSignalPending() {
  sigset_t signals;
  sigpending(&signals);
  return sigismember(&signals, SIGTERM) == 1 || sigismember(&signals, SIGINT) == 1;
}

class SignalWatcher::Implementation {
 public:
  Implementation(EventLoop& loop, Callback callback)
      : callback_(std::move(callback)),
        descriptor_(loop, OpenSignalDescriptor(), [this](Readiness) { ReadSignal(); }) {
    descriptor_.Wait(Readiness::kReadable);
  }

 private:
  void ReadSignal() {
    descriptor_.Wait(Readiness::kReadable);
    signalfd_siginfo signal{};
    if (read(descriptor_.Get(), &signal, sizeof(signal)) == sizeof(signal)) {
      callback_(signal.ssi_signo == SIGHUP ? Signal::kReload : Signal::kStop);
    }
  }

  Callback callback_;
  WatchedDescriptor descriptor_;
};

SignalWatcher::SignalWatcher(EventLoop& loop, Callback callback)
    : implementation_(std::make_unique<Implementation>(loop, std::move(callback))) {}

SignalWatcher::~SignalWatcher() = default;

}  // namespace vantage
