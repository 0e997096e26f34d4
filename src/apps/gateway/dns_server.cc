#include "gateway/dns_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <memory>

#include "io/reply_address.h"
#include "io/socket.h"
#include "io/socket_io.h"

namespace vantage {
namespace {

constexpr int kMaxQueriesPerTurn = 32;
// Of a datagram, and of one read from a connection.
constexpr size_t kMaxReadSize = 4096;
constexpr Duration kIdleTimeout = 10s;

}  // namespace

// A client repeats a query on TCP after a truncated reply.
class DnsServer::Connection final : public GatewayConnection {
 public:
  Connection(DnsServer& server, Descriptor socket)
      : GatewayConnection(server.context_),
        server_(server),
        socket_(std::make_shared<WatchedDescriptor>(server.context_.loop, std::move(socket),
                                                    [this](Readiness) { ReceiveQueries(); })),
        timer_(server.context_.loop.GetRuntime(), [this] { Destroy(); }) {
    sender_->weak_socket = socket_;
    EnableOrderlyClose(socket_->Get());
    socket_->Wait(Readiness::kReadable);
    timer_.ArmAfter(kIdleTimeout);
  }

 private:
  // Shared with the queries that await a reply. The stream ends after the last of them.
  struct ReplySender {
    ~ReplySender() {
      if (const auto socket = weak_socket.lock()) {
        ShutdownSend(socket->Get());
      }
    }

    // The stream ends for an empty `reply`, and after one that does not fit, because the client has
    // stopped reading.
    void SendReply(ByteView reply) const {
      const Bytes frame = FrameDnsMessage(reply);
      if (const auto socket = weak_socket.lock();
          socket && (reply.empty() ||
                     SendBytes(socket->Get(), frame.data(), frame.size()) != std::ssize(frame))) {
        ShutdownSend(socket->Get());
      }
    }

    std::weak_ptr<WatchedDescriptor> weak_socket;
  };

  void ReceiveQueries() {
    std::array<uint8_t, kMaxReadSize> buffer;
    const ssize_t size = ReceiveBytes(socket_->Get(), buffer.data(), buffer.size());
    if (size == 0 && sender_.use_count() > 1) {
      // The client has half-closed. `timer_` destroys the connection.
      sender_.reset();
      return;
    }
    if (size == 0 || (size < 0 && errno != EAGAIN)) {
      Destroy();
      return;
    }
    input_.insert(input_.end(), buffer.begin(), buffer.begin() + std::max<ssize_t>(size, 0));
    while (const std::optional<Bytes> query = TakeDnsMessage(input_)) {
      server_.HandleQuery(Protocol::kTcp, *query,
                          std::bind_front(&ReplySender::SendReply, sender_));
      timer_.ArmAfter(kIdleTimeout);
    }
    socket_->Wait(Readiness::kReadable);
  }

  DnsServer& server_;
  std::shared_ptr<WatchedDescriptor> socket_;
  std::shared_ptr<ReplySender> sender_ = std::make_shared<ReplySender>();
  Timer timer_;
  Bytes input_;
};

Result<> DnsServer::Listen(const SocketAddress& address) {
  if (socket_) {
    return {};
  }
  Result<Descriptor> socket = BindUdp(address);
  if (!socket) {
    return tl::unexpected(socket.error());
  }
  address_ = address;
  socket_.emplace(context_.loop, std::move(*socket), [this](Readiness) { ReceiveDatagrams(); });
  socket_->Wait(Readiness::kReadable);
  if (Result<Descriptor> listener = ListenTcp(address)) {
    acceptor_.emplace(context_.loop, std::move(*listener), [this](Descriptor connection) {
      if (const Result<> admission = context_.CheckSocketLimit()) {
        connections_.Emplace<Connection>(*this, std::move(connection));
      } else {
        context_.failures.Record("DNS connection", admission.error());
      }
    });
  } else {
    spdlog::warn("the resolver serves only UDP: {}", listener.error().message);
  }
  return {};
}

void DnsServer::Close() {
  forwarder_.CancelQueries();
  connections_.Clear();
  acceptor_.reset();
  socket_.reset();
}

void DnsServer::ReceiveDatagrams() {
  std::array<uint8_t, kMaxReadSize> buffer;
  for (int count = 0; count < kMaxQueriesPerTurn; ++count) {
    ReplyAddress client;
    const std::optional<size_t> size = client.ReceiveDatagram(socket_->Get(), buffer);
    if (!size) {
      break;
    }
    HandleQuery(
        Protocol::kUdp, ByteView(buffer).first(*size),
        [this, client](ByteView reply) mutable { client.SendReply(socket_->Get(), reply); });
  }
  socket_->Wait(Readiness::kReadable);
}

void DnsServer::HandleQuery(Protocol protocol, ByteView query,
                            std::function<void(ByteView reply)> reply_callback) {
  std::optional<Bytes> reply = AnswerDnsQuery(query, find_address_);
  if (reply && IsDnsRefusal(*reply)) {
    forwarder_.ForwardQuery({.own_address = address_,
                             .protocol = protocol,
                             .message = CopyBytes(query),
                             .refusal = std::move(*reply),
                             .reply_callback = std::move(reply_callback)});
  } else if (reply) {
    reply_callback(*reply);
  }
}

}  // namespace vantage
