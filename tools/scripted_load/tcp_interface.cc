#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>

#include "io/descriptor.h"
#include "scripted_load/interface.h"

namespace vantage::checker {
namespace {

sockaddr_in MakeLoopbackAddress(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

class TcpIo final : public StreamIo {
 public:
  explicit TcpIo(Descriptor socket) : socket_(std::move(socket)) {
    const int enabled = 1;
    setsockopt(socket_.Get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  }

  Result<size_t> Write(ByteView data) override {
    const ssize_t size = send(socket_.Get(), data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) {
      // The write consumed ECONNRESET, so a later read returns 0. EPIPE instead means that the
      // reset followed a FIN.
      is_reset_ = errno != EPIPE;
      return MakeResetError();
    }
    return std::max<ssize_t>(size, 0);
  }
  void ShutdownWrite() override { shutdown(socket_.Get(), SHUT_WR); }
  Result<ReadResult> Read(MutableByteView buffer) override {
    const ssize_t size = recv(socket_.Get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if ((size < 0 && errno != EAGAIN) || (size == 0 && is_reset_)) {
      return MakeResetError();
    }
    return ReadResult{.size = static_cast<size_t>(std::max<ssize_t>(size, 0)), .is_end = size == 0};
  }
  bool SupportsCommit() const override { return false; }
  void Commit(uint64_t /*offset*/) override {}
  Result<bool> IsCommitted(uint64_t /*offset*/) override { return false; }
  void Close() override { socket_ = Descriptor(); }
  void Reset() override {
    const linger abortive = {.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_.Get(), SOL_SOCKET, SO_LINGER, &abortive, sizeof(abortive));
    Close();
  }

 private:
  static tl::unexpected<Error> MakeResetError() {
    return tl::unexpected(Error{ErrorCode::kReset, "TCP reset", /*peer_may_have_data=*/true});
  }

  Descriptor socket_;
  bool is_reset_ = false;
};

class TcpInterface final : public MeshInterface {
 public:
  explicit TcpInterface(Descriptor listener) : listener_(std::move(listener)) {}

  Result<std::unique_ptr<StreamIo>> Connect(const Destination& destination,
                                            ByteView early_data) override {
    // On loopback, connect() completes at once, even if the daemon is paused.
    Descriptor connection(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address = MakeLoopbackAddress(destination.forward_port);
    if (connect(connection.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address))) {
      return MakeSystemError("connect", errno);
    }
    auto io = std::make_unique<TcpIo>(std::move(connection));
    const Result<size_t> size = io->Write(early_data);
    if (!size) {
      return tl::unexpected(size.error());
    }
    CheckInvariant(*size == early_data.size(), "early data fits an empty socket buffer");
    return io;
  }

  std::unique_ptr<StreamIo> Accept() override {
    Descriptor connection(accept(listener_.Get(), nullptr, nullptr));
    return connection.IsOpen() ? std::make_unique<TcpIo>(std::move(connection)) : nullptr;
  }

 private:
  Descriptor listener_;
};

}  // namespace

Result<std::unique_ptr<MeshInterface>> CreateTcpInterface(uint16_t listen_port) {
  Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  const sockaddr_in address = MakeLoopbackAddress(listen_port);
  if (bind(listener.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener.Get(), SOMAXCONN) != 0) {
    return MakeSystemError(fmt::format("listen on port={}", listen_port), errno);
  }
  return std::make_unique<TcpInterface>(std::move(listener));
}

}  // namespace vantage::checker
