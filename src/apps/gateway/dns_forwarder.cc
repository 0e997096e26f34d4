#include "gateway/dns_forwarder.h"

#include <algorithm>
#include <array>
#include <sstream>
#include <string>
#include <utility>

#include "gateway/dns_message.h"
#include "io/durable_file.h"
#include "io/socket.h"
#include "io/socket_address.h"
#include "io/socket_io.h"

namespace vantage {
namespace {

constexpr std::string_view kConfigPath = "/etc/resolv.conf";
constexpr size_t kMaxConfigSize = 64 << 10;
constexpr uint16_t kDnsPort = 53;
constexpr size_t kMaxExchangeCount = 1024;
// The default of resolv.conf(5). The client then has its own timeout, and asks the next server.
constexpr Duration kReplyTimeout = 5s;
// A cache on this machine may read the same file, and pass a question back. If it merges equal
// queries, each side waits for the other until a retransmission makes it ask its other servers.
constexpr Duration kLocalRetransmissionDelay = 50ms;
// If it does not, the loop ends at this many exchanges. On TCP, where dnsmasq starts a process for
// each query and has only 20, an equal question continues on UDP.
constexpr int kMaxEqualUdpQuestionCount = 128;
// That one is refused after this long, because a cache without an upstream may be waiting for it.
constexpr Duration kEqualQuestionTimeout = 2s;

}  // namespace

std::optional<NameServer> FindNextNameServer(std::string_view text,
                                             const SocketAddress& own_address) {
  std::istringstream lines{std::string(text)};
  bool has_own_address = false;
  for (std::string line; std::getline(lines, line);) {
    std::string keyword;
    std::string value;
    std::istringstream(line.substr(0, line.find_first_of("#;"))) >> keyword >> value;
    if (keyword != "nameserver") {
      continue;
    }
    const std::optional<SocketAddress> server =
        ParseIpAddress(value.substr(0, value.find('%')), kDnsPort);
    if (server == own_address) {
      has_own_address = true;
    } else if (has_own_address && server) {
      return NameServer{*server, ParseScopeId(value)};
    }
  }
  return std::nullopt;
}

struct DnsForwarder::Exchange final : GatewayConnection {
  Exchange(DnsForwarder& forwarder, Query initial_query)
      : GatewayConnection(forwarder.context_),
        query(std::move(initial_query)),
        timer(forwarder.context_.loop.GetRuntime(),
              [this, &forwarder] { forwarder.HandleTimeout(*this); }),
        retransmission_timer(forwarder.context_.loop.GetRuntime(),
                             [this, &forwarder] { forwarder.SendQuery(*this); }) {}

  Query query;
  // Towards the server.
  Protocol protocol = query.protocol;
  Instant send_time;
  std::optional<NameServer> server;
  // Each query has its own, and so a random source port.
  std::optional<WatchedDescriptor> socket;
  // The part of the reply that has arrived.
  Bytes input;
  Timer timer;
  Timer retransmission_timer;
};

void DnsForwarder::ForwardQuery(Query query) {
  if (exchanges_.size() >= kMaxExchangeCount || !context_.CheckSocketLimit()) {
    query.reply_callback(query.refusal);
    return;
  }
  exchanges_.push_back(std::make_shared<Exchange>(*this, std::move(query)));
  // A laptop's file changes with its network.
  const auto text = std::make_shared<Bytes>();
  file_reader_.Submit(
      [text] { *text = ReadBoundedFile(kConfigPath, kMaxConfigSize).value_or(Bytes()); },
      [this, text, weak_exchange = std::weak_ptr(exchanges_.back())] {
        if (const std::shared_ptr<Exchange> exchange = weak_exchange.lock()) {
          exchange->server = FindNextNameServer(AsText(*text), exchange->query.own_address);
          if (!ConnectToServer(*exchange)) {
            FinishExchange(*exchange, exchange->query.refusal);
          }
        }
      });
}

bool DnsForwarder::ConnectToServer(Exchange& exchange) {
  if (!exchange.server) {
    return false;
  }
  const auto& [address, scope_id] = *exchange.server;
  Result<Descriptor> socket = exchange.protocol == Protocol::kTcp
                                  ? ConnectTcp(address, std::nullopt, /*will_send=*/false, scope_id)
                                  : ConnectUdp(address, /*queues_errors=*/false, scope_id);
  if (!socket) {
    return false;
  }
  if (IsLoopback(address) || GetLocalAddress(socket->Get()).ip == address.ip) {
    const bool is_udp = exchange.protocol == Protocol::kUdp;
    const auto equal_count = std::ranges::count_if(exchanges_, [&](const auto& other) {
      return other->socket && other->protocol == exchange.protocol &&
             HasSameQuestion(other->query.refusal, exchange.query.refusal);
    });
    if (!is_udp && equal_count != 0) {
      exchange.protocol = Protocol::kUdp;
      return ConnectToServer(exchange);
    }
    if (equal_count >= kMaxEqualUdpQuestionCount) {
      return false;
    }
    // Only the first, because a retransmission can come back as a further exchange.
    if (is_udp && equal_count == 0) {
      exchange.retransmission_timer.ArmAfter(kLocalRetransmissionDelay);
    }
  }
  exchange.socket.emplace(
      context_.loop, std::move(*socket), [this, &exchange](Readiness readiness) {
        readiness == Readiness::kWritable ? SendQuery(exchange) : ReceiveReply(exchange);
      });
  exchange.socket->Wait(Readiness::kWritable);
  exchange.send_time = context_.loop.GetRuntime().GetNow();
  exchange.timer.ArmAfter(exchange.protocol == exchange.query.protocol ? kReplyTimeout
                                                                       : kEqualQuestionTimeout);
  return true;
}

void DnsForwarder::SendQuery(Exchange& exchange) {
  const Query& query = exchange.query;
  const Bytes output =
      exchange.protocol == Protocol::kTcp ? FrameDnsMessage(query.message) : query.message;
  if (SendBytes(exchange.socket->Get(), output.data(), output.size()) == std::ssize(output)) {
    if (exchange.protocol == Protocol::kTcp) {
      EnableOrderlyClose(exchange.socket->Get());
    }
    exchange.socket->Wait(Readiness::kReadable);
  } else {
    FinishExchange(exchange, query.refusal);
  }
}

// The client checks the reply's question.
void DnsForwarder::ReceiveReply(Exchange& exchange) {
  std::array<uint8_t, kMaxDnsMessageSize> buffer;
  const ssize_t size = ReceiveBytes(exchange.socket->Get(), buffer.data(), buffer.size());
  if (size == 0 || (size < 0 && errno != EAGAIN)) {
    FinishExchange(exchange, exchange.query.refusal);
    return;
  }
  exchange.input.insert(exchange.input.end(), buffer.begin(),
                        buffer.begin() + std::max<ssize_t>(size, 0));
  if (exchange.protocol == Protocol::kUdp && !HasSameId(exchange.input, exchange.query.message)) {
    // An exchange that has ended before its reply may have had this port.
    exchange.input.clear();
    exchange.socket->Wait(Readiness::kReadable);
  } else if (exchange.protocol != exchange.query.protocol && IsDnsTruncated(exchange.input)) {
    // The earlier query needs twice as long on TCP, unless the server waits for this one.
    const Duration reply_time = context_.loop.GetRuntime().GetNow() - exchange.send_time;
    exchange.retransmission_timer.Cancel();
    exchange.timer.ArmAfter(std::min(2 * reply_time + kLocalRetransmissionDelay, kReplyTimeout));
    exchange.socket.reset();
  } else if (exchange.protocol == Protocol::kUdp && size > 0) {
    FinishExchange(exchange, exchange.input);
  } else if (const std::optional<Bytes> reply = TakeDnsMessage(exchange.input)) {
    ShareReply(exchange, *reply);
    FinishExchange(exchange, *reply);
  } else {
    exchange.socket->Wait(Readiness::kReadable);
  }
}

void DnsForwarder::ShareReply(const Exchange& exchange, ByteView reply) {
  for (const std::shared_ptr<Exchange>& other : std::list(exchanges_)) {
    if (other->protocol == other->query.protocol ||
        other->query.own_address != exchange.query.own_address) {
      continue;
    }
    if (const auto copy = ReuseDnsReply(reply, exchange.query.message, other->query.message)) {
      FinishExchange(*other, *copy);
    }
  }
}

void DnsForwarder::HandleTimeout(Exchange& exchange) {
  const bool has_changed_protocol = exchange.protocol != exchange.query.protocol;
  const bool is_truncated = has_changed_protocol && !exchange.socket;
  // The client may be the cache itself, which has the answer at another server. It passes a refusal
  // on, but asks that server if the connection ends.
  if (is_truncated) {
    exchange.query.reply_callback({});
  }
  FinishExchange(exchange,
                 has_changed_protocol && !is_truncated ? exchange.query.refusal : ByteView());
}

void DnsForwarder::FinishExchange(Exchange& exchange, ByteView reply) {
  if (!reply.empty()) {
    exchange.query.reply_callback(reply);
  }
  exchanges_.remove_if([address = &exchange](const auto& other) { return other.get() == address; });
}

}  // namespace vantage
