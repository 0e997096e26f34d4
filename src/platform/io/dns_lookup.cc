#include "io/dns_lookup.h"

#include <ares.h>
#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "io/socket_address.h"

namespace vantage {
namespace {

// Per name server. c-ares doubles the timeout for the second try.
constexpr int kTimeoutMs = 3000;
constexpr int kTryCount = 2;

// Frees `result`, which may be null.
std::vector<SocketAddress> TakeAddresses(ares_addrinfo* result) {
  std::vector<SocketAddress> addresses;
  if (result != nullptr) {
    for (const ares_addrinfo_node* node = result->nodes; node != nullptr; node = node->ai_next) {
      addresses.push_back(ToSocketAddress(*node->ai_addr));
    }
    ares_freeaddrinfo(result);
  }
  return addresses;
}

// Returns the system's order of sources: 'f' for the hosts file, and 'b' for DNS.
std::string ReadSourceOrder() {
  std::string order = "fb";
  if (ares_channel channel = nullptr; ares_init(&channel) == ARES_SUCCESS) {
    ares_options options{};
    if (int mask = 0;
        ares_save_options(channel, &options, &mask) == ARES_SUCCESS && options.lookups != nullptr) {
      order = options.lookups;
    }
    ares_destroy_options(&options);
    ares_destroy(channel);
  }
  return order;
}

std::vector<SocketAddress> SearchHostsFile(const std::string& host) {
  std::vector<SocketAddress> addresses;
  std::string sources = "f";
  ares_options options{.lookups = sources.data()};
  if (ares_channel channel = nullptr;
      ares_init_options(&channel, &options, ARES_OPT_LOOKUPS) == ARES_SUCCESS) {
    const ares_addrinfo_hints hints{.ai_family = AF_UNSPEC};
    ares_getaddrinfo(
        channel, host.c_str(), /*service=*/nullptr, &hints,
        [](void* output, int /*status*/, int /*timeout_count*/, ares_addrinfo* result) {
          *static_cast<std::vector<SocketAddress>*>(output) = TakeAddresses(result);
        },
        &addresses);
    ares_destroy(channel);
  }
  return addresses;
}

}  // namespace

struct DnsLookup::HostsFileResult {
  std::string source_order;
  std::vector<SocketAddress> addresses;
};

DnsLookup::DnsLookup(EventLoop& loop, std::string host, uint16_t port,
                     std::vector<SocketAddress> previous_addresses,
                     std::function<void(Addresses addresses)> callback)
    : loop_(loop),
      host_(std::move(host)),
      port_(port),
      previous_addresses_(std::move(previous_addresses)),
      callback_(std::move(callback)),
      hosts_file_result_(std::make_shared<HostsFileResult>()),
      timer_(loop.GetRuntime(), [this] {
        if (result_) {
          std::exchange(callback_, {})(std::move(*result_));
        } else {
          ProcessEvents(ARES_SOCKET_BAD, ARES_SOCKET_BAD);
        }
      }) {
  worker_.Submit(
      [this] {
        hosts_file_result_->source_order = ReadSourceOrder();
        if (hosts_file_result_->source_order.find('f') != std::string::npos) {
          hosts_file_result_->addresses = SearchHostsFile(host_);
        }
      },
      [this, weak_result = std::weak_ptr(hosts_file_result_)] {
        if (!weak_result.expired()) {
          HandleHostsFileResult();
          WaitForEvents();
        }
      });
}

DnsLookup::~DnsLookup() {
  // ares_destroy() runs HandleResult(), which must start no further query.
  previous_addresses_.clear();
  ares_destroy(channel_);
}

void DnsLookup::HandleHostsFileResult() {
  const auto& [source_order, addresses] = *hosts_file_result_;
  if ((source_order.starts_with('f') && !addresses.empty()) ||
      source_order.find('b') == std::string::npos) {
    SetResult(ARES_ENOTFOUND);
    return;
  }
  std::string sources = "b";
  ares_options options{.timeout = kTimeoutMs,
                       .tries = kTryCount,
                       .lookups = sources.data(),
                       .sock_state_cb = HandleSocketState,
                       .sock_state_cb_data = this};
  const int status = ares_init_options(
      &channel_, &options,
      ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_LOOKUPS | ARES_OPT_SOCK_STATE_CB);
  if (status == ARES_SUCCESS) {
    StartQuery(AF_UNSPEC);
  } else {
    SetResult(status);
  }
}

void DnsLookup::StartQuery(int family) {
  const ares_addrinfo_hints hints{.ai_family = family};
  ares_getaddrinfo(channel_, host_.c_str(), /*service=*/nullptr, &hints, HandleResult, this);
}

void DnsLookup::SetResult(int status) {
  std::vector<SocketAddress> addresses =
      dns_addresses_.empty() ? hosts_file_result_->addresses : dns_addresses_;
  for (SocketAddress& address : addresses) {
    address.port = port_;
  }
  if (addresses.empty()) {
    result_ = MakeError(ErrorCode::kUnreachable, "cannot resolve \"{}\": {}", host_,
                        ares_strerror(status == ARES_SUCCESS ? ARES_ENODATA : status));
  } else {
    result_ = std::move(addresses);
  }
}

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
  std::vector<SocketAddress> addresses = TakeAddresses(result);
  std::vector<SocketAddress>& previous = self.previous_addresses_;
  if (!self.dns_addresses_.empty()) {
    const bool is_answer =
        status == ARES_SUCCESS || status == ARES_ENODATA || status == ARES_ENOTFOUND;
    std::ranges::copy(is_answer ? addresses : previous, std::back_inserter(self.dns_addresses_));
  } else if (!addresses.empty()) {
    std::erase_if(previous, [&](const SocketAddress& address) {
      return std::ranges::count(addresses, GetFamily(address), GetFamily) != 0;
    });
    self.dns_addresses_ = std::move(addresses);
    // c-ares reports success if either of its two queries succeeds. Only a separate query tells
    // whether a family has lost its addresses.
    if (!previous.empty()) {
      self.StartQuery(GetFamily(previous.front()));
      return;
    }
  }
  self.SetResult(status);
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
