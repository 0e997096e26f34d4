#include "io/acceptor.h"

#include <cerrno>
#include <utility>

#include "io/socket_io.h"
#include "io/socket_primitives.h"

namespace vantage {
namespace {

constexpr int kMaxAcceptsPerTurn = 32;

}  // namespace

Acceptor::Acceptor(EventLoop& loop, Descriptor listener, Callback callback)
    : callback_(std::move(callback)),
      spare_descriptor_(OpenSpareDescriptor()),
      listener_(loop, std::move(listener), [this](Readiness) { AcceptConnections(); }) {
  listener_.Wait(Readiness::kReadable);
}

void Acceptor::Drain() {
  ShutdownReceive(listener_.Get());
  while (AcceptConnections()) {
  }
}

bool Acceptor::AcceptConnections() {
  int count = 0;
  for (; count < kMaxAcceptsPerTurn; ++count) {
    Descriptor connection = AcceptConnection(listener_.Get());
    if (connection.IsOpen()) {
      callback_(std::move(connection));
      continue;
    }
    if (errno != EMFILE && errno != ENFILE) {
      break;
    }
    spare_descriptor_ = Descriptor();
    const bool has_refused = AcceptConnection(listener_.Get()).IsOpen();
    spare_descriptor_ = OpenSpareDescriptor();
    if (!has_refused) {
      break;
    }
  }
  listener_.Wait(Readiness::kReadable);
  return count == kMaxAcceptsPerTurn;
}

}  // namespace vantage
