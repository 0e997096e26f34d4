#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "anycast/host_directory.h"
#include "config/config.h"
#include "gateway/datagram_bridge.h"
#include "gateway/dns_server.h"
#include "gateway/host_addresses.h"
#include "gateway/hosts_file.h"
#include "gateway/tcp_listener.h"

namespace vantage {

// Gives each claimed host name a loopback address, forwards its ports there, and publishes the
// addresses by DNS and in a hosts file.
//
// A name is published only while this process holds all of its ports. Otherwise a local server on a
// wildcard address would get the name's connections.
class LocalResolver {
 public:
  static constexpr size_t kMaxSocketCount = 8192;

  struct HostStatus {
    std::string name;
    // Empty unless the name is published.
    std::string address;
    std::string problem;
  };

  LocalResolver(GatewayContext& context, StateStore& state_store);

  // Fails if the DNS port is in use.
  Result<> Configure(const Config& config);
  // Call after a reload. Applies `domains` to the present names, and retries the ports in use.
  void RecheckHosts();
  // Call when the HostDirectory changes.
  void UpdateHosts();
  // The HostResolver::OwnAddressHandler of seeds and targets. A search domain or an alias can lead
  // from their names to any claimed one.
  bool WithdrawOwnAddress(const SocketAddress& address);
  // Closes the listening TCP sockets, for good.
  void StopAccepting();
  void CloseSockets();

  std::vector<HostStatus> ListHosts() const;

 private:
  struct Host {
    HostPorts ports;
    Result<uint32_t> address;
    // By port.
    std::map<uint16_t, std::unique_ptr<TcpListener>> tcp_listeners;
    std::map<uint16_t, std::unique_ptr<DatagramForward>> datagram_forwards;
  };

  Result<uint32_t> OpenHost(const std::string& name, Host& host);
  Result<> CheckName(const std::string& name) const;
  Result<> OpenPort(const std::string& name, Host& host, Protocol protocol,
                    const SocketAddress& address);
  size_t CountSockets() const;
  void PublishHosts();
  void WriteHostsFile();
  std::optional<uint32_t> FindPublishedAddress(std::string_view name) const;

  GatewayContext& context_;
  StateStore& state_store_;
  std::optional<ResolverConfig> config_;
  // The seeds and targets, which this node must reach outside the mesh.
  std::set<std::string> own_destinations_;
  // The claimed names to which their lookups have led.
  std::set<std::string> destination_aliases_;
  std::filesystem::path hosts_file_path_;
  bool is_stopping_ = false;
  std::optional<HostAddresses> addresses_;
  std::map<std::string, Host> hosts_;
  HostEntries published_;
  // What the hosts file has or is about to have, if that is known.
  std::optional<HostEntries> written_;
  DnsServer dns_server_{context_, std::bind_front(&LocalResolver::FindPublishedAddress, this)};
  Timer publication_timer_{context_.loop.GetRuntime(), [this] { PublishHosts(); }};
  WorkerPool file_writer_{context_.loop, /*max_thread_count=*/1};
};

}  // namespace vantage
