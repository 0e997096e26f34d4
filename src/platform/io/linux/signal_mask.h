#pragma once

#include <csignal>
#include <initializer_list>

namespace vantage {

// Blocks the signals in the calling thread, so that they stay pending. Returns them as a set.
inline sigset_t BlockSignals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) {
    sigaddset(&signals, signal_number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace vantage
