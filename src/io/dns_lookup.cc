#include "io/dns_lookup.h"

#include <ares.h>
#include <fcntl.h>

#include <utility>

#include "io/socket_address.h"

namespace vantage {
namespace {

// Per name server. c-ares doubles the timeout for the second try.
constexpr int kTimeoutMs = 3000;
constexpr int kTryCount = 2;

}  // namespace

DnsLookup::DnsLookup(EventLoop& loop, std::string host, uint16_t port,
                     std::function<void(Addresses addresses)> callback)
    : loop_(loop),
      host_(std::move(host)),
      port_(port),
      callback_(std::move(callback)),
      timer_(loop.GetRuntime(), [this] {
        if (result_) {
          std::exchange(callback_, {})(std::move(*result_));
        } else {
          ProcessEvents(ARES_SOCKET_BAD, ARES_SOCKET_BAD);
        }
      }) {
  ares_options options{.timeout = kTimeoutMs,
                       .tries = kTryCount,
                       .sock_state_cb = HandleSocketState,
                       .sock_state_cb_data = this};
  const int status = ares_init_options(
      &channel_, &options, ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_SOCK_STATE_CB);
  if (status == ARES_SUCCESS) {
    const ares_addrinfo_hints hints{.ai_family = AF_UNSPEC};
    ares_getaddrinfo(channel_, host_.c_str(), /*service=*/nullptr, &hints, HandleResult, this);
  } else {
    HandleResult(this, status, /*timeout_count=*/0, /*result=*/nullptr);
  }
  WaitForEvents();
}

DnsLookup::~DnsLookup() { ares_destroy(channel_); }

void DnsLookup::HandleSocketState(void* lookup, int socket, int is_reading, int is_writing) {
  DnsLookup& self = *static_cast<DnsLookup*>(lookup);
  if (is_reading == 0 && is_writing == 0) {
    self.sockets_.erase(socket);
    return;
  }
  Socket& entry = self.sockets_[socket];
  entry.has_output = is_writing != 0;
  if (entry.descriptor) {
    return;
  }
  // Without a free descriptor, the query times out.
  if (Descriptor duplicate(fcntl(socket, F_DUPFD_CLOEXEC, 0)); duplicate.IsOpen()) {
    entry.descriptor.emplace(self.loop_, std::move(duplicate),
                             [&self, socket](Readiness readiness) {
                               const bool is_writable = readiness == Readiness::kWritable;
                               self.ProcessEvents(is_writable ? ARES_SOCKET_BAD : socket,
                                                  is_writable ? socket : ARES_SOCKET_BAD);
                             });
  }
}

void DnsLookup::HandleResult(void* lookup, int status, int /*timeout_count*/,
                             ares_addrinfo* result) {
  DnsLookup& self = *static_cast<DnsLookup*>(lookup);
  std::vector<SocketAddress> addresses;
  if (result != nullptr) {
    for (const ares_addrinfo_node* node = result->nodes; node != nullptr; node = node->ai_next) {
      addresses.push_back({.ip = ToSocketAddress(*node->ai_addr).ip, .port = self.port_});
    }
    ares_freeaddrinfo(result);
  }
  if (addresses.empty()) {
    self.result_ = MakeError(ErrorCode::kUnreachable, "cannot resolve \"{}\": {}", self.host_,
                             ares_strerror(status == ARES_SUCCESS ? ARES_ENODATA : status));
  } else {
    self.result_ = std::move(addresses);
  }
}

void DnsLookup::ProcessEvents(int readable_socket, int writable_socket) {
  if (!result_) {
    ares_process_fd(channel_, readable_socket, writable_socket);
    WaitForEvents();
  }
}

void DnsLookup::WaitForEvents() {
  if (result_) {
    timer_.ArmAfter(0s);
    return;
  }
  for (auto& [number, socket] : sockets_) {
    if (socket.descriptor) {
      socket.descriptor->Wait(socket.has_output ? Readiness::kWritable : Readiness::kReadable);
    }
  }
  timeval timeout{};
  ares_timeout(channel_, /*maxtv=*/nullptr, &timeout);
  timer_.ArmAfter((timeout.tv_sec * 1s) + (timeout.tv_usec * 1us) + 1ms);
}

}  // namespace vantage
