#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/error.h"
#include "base/timer.h"
#include "io/event_loop.h"
#include "io/worker_pool.h"

// NOLINTBEGIN(readability-identifier-naming)
struct ares_addrinfo;
struct ares_channeldata;
// NOLINTEND(readability-identifier-naming)

namespace vantage {

// One lookup of a host name with c-ares, on the event loop. Each lookup reads /etc/resolv.conf and
// /etc/hosts again, because they change when a laptop moves. A blocklist can make the hosts file
// large, so another thread searches it. Destruction cancels the lookup.
class DnsLookup {
 public:
  // At least one address, in the order of RFC 6724.
  using Addresses = Result<std::vector<SocketAddress>>;

  // `callback` runs once, never inside the constructor, and may destroy the lookup. If the query
  // for only one address family fails, the result keeps that family's `previous_addresses`.
  DnsLookup(EventLoop& loop, std::string host, uint16_t port,
            std::vector<SocketAddress> previous_addresses,
            std::function<void(Addresses addresses)> callback);
  DnsLookup(const DnsLookup&) = delete;
  DnsLookup& operator=(const DnsLookup&) = delete;
  ~DnsLookup();

 private:
  struct Socket {
    // A duplicate, because c-ares closes its own descriptor.
    std::optional<WatchedDescriptor> descriptor;
    bool has_output = false;
  };

  struct HostsFileResult;

  void HandleHostsFileResult();
  void StartQuery(int family);
  // `status` is the c-ares error to report if there is no address.
  void SetResult(int status);
  static void HandleSocketState(void* lookup, int socket, int is_reading, int is_writing);
  static void HandleResult(void* lookup, int status, int timeout_count, ares_addrinfo* result);
  void ProcessEvents(int readable_socket, int writable_socket);
  void WaitForEvents();

  EventLoop& loop_;
  std::string host_;
  uint16_t port_;
  std::vector<SocketAddress> previous_addresses_;
  std::function<void(Addresses addresses)> callback_;
  std::shared_ptr<HostsFileResult> hosts_file_result_;
  std::vector<SocketAddress> dns_addresses_;
  ares_channeldata* channel_ = nullptr;
  std::map<int, Socket> sockets_;
  std::optional<Addresses> result_;
  Timer timer_;
  // Last, so that its thread ends before the members that it uses.
  WorkerPool worker_{loop_, /*max_thread_count=*/1};
};

}  // namespace vantage
