#include "io/signal_watcher.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <utility>

namespace vantage {
namespace {

Descriptor OpenSignalDescriptor(std::initializer_list<int> signal_numbers) {
  const sigset_t signals = BlockSignals(signal_numbers);
  return Descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
}

}  // namespace

sigset_t BlockSignals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) {
    sigaddset(&signals, signal_number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

SignalWatcher::SignalWatcher(EventLoop& loop, std::initializer_list<int> signal_numbers,
                             Callback callback)
    : callback_(std::move(callback)),
      descriptor_(loop, OpenSignalDescriptor(signal_numbers), [this](Readiness) { ReadSignal(); }) {
  descriptor_.Wait(Readiness::kReadable);
}

void SignalWatcher::ReadSignal() {
  descriptor_.Wait(Readiness::kReadable);
  signalfd_siginfo signal{};
  if (read(descriptor_.Get(), &signal, sizeof(signal)) == sizeof(signal)) {
    callback_(static_cast<int>(signal.ssi_signo));
  }
}

}  // namespace vantage
