#include "gateway/local_resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "io/durable_file.h"
#include "io/socket.h"
#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr Duration kSavePollInterval = 20ms;
constexpr Duration kWriteRetryInterval = 10s;

std::set<uint16_t> ListPorts(const HostPorts& ranges, Protocol protocol) {
  std::set<uint16_t> ports;
  for (const auto& [range_protocol, range] : ranges) {
    for (uint32_t port = range.first; range_protocol == protocol && port <= range.last; ++port) {
      ports.insert(static_cast<uint16_t>(port));
    }
  }
  return ports;
}

}  // namespace

LocalResolver::LocalResolver(GatewayContext& context, StateStore& state_store)
    : context_(context), state_store_(state_store) {
  context_.own_address_handler = std::bind_front(&LocalResolver::WithdrawOwnAddress, this);
}

Result<> LocalResolver::Configure(const Config& config) {
  if (!config.resolver || !config_ || config.resolver->listen != config_->listen) {
    dns_server_.Close();
  }
  config_ = config.resolver;
  hosts_file_path_ = config.state_directory / kHostsFileName;
  const std::set<std::string> previous_destinations = std::exchange(own_destinations_, {});
  for (const HostPort& seed : config.seeds) {
    own_destinations_.insert(NormalizeDomain(seed.host).value_or(""));
  }
  for (const ServiceConfig& service : config.services) {
    own_destinations_.insert(
        NormalizeDomain(service.target.value_or(HostPort()).host).value_or(""));
  }
  if (!std::ranges::includes(own_destinations_, previous_destinations)) {
    destination_aliases_.clear();
  }
  if (config_ && !addresses_) {
    addresses_.emplace(state_store_);
  }
  UpdateHosts();
  return config_ && config_->listen ? dns_server_.Listen(*config_->listen) : Result<>();
}

void LocalResolver::RecheckHosts() {
  for (Host& host : hosts_ | std::views::values) {
    host.ports.clear();
  }
  UpdateHosts();
}

void LocalResolver::UpdateHosts() {
  if (is_stopping_) {
    return;
  }
  const HostMap no_hosts;
  const HostMap& claimed = config_ ? context_.hosts->GetHosts() : no_hosts;
  std::erase_if(hosts_, [&](const auto& entry) { return !claimed.contains(entry.first); });
  for (const auto& [name, ports] : claimed) {
    // A port in use is not tried again by itself: its server may only be restarting.
    Host& host = hosts_[name];
    if (std::exchange(host.ports, ports) == ports) {
      continue;
    }
    host.address = OpenHost(name, host);
    if (!host.address) {
      spdlog::warn("the resolver omits {}: {}", name, host.address.error().message);
      host.tcp_listeners.clear();
      host.datagram_forwards.clear();
    }
  }
  context_.resolver_descriptor_count = 0;
  for (const Host& host : hosts_ | std::views::values) {
    context_.resolver_descriptor_count +=
        (2 * host.tcp_listeners.size()) + host.datagram_forwards.size();
  }
  PublishHosts();
}

bool LocalResolver::WithdrawOwnAddress(const SocketAddress& address) {
  const std::optional<std::string> name =
      addresses_ && IsLoopback(address) ? addresses_->FindName(address) : std::nullopt;
  if (name && destination_aliases_.insert(*name).second && hosts_.erase(*name) > 0) {
    UpdateHosts();
  }
  return name.has_value();
}

Result<> LocalResolver::CheckName(const std::string& name) const {
  if (!config_->AllowsName(name)) {
    return MakeError(ErrorCode::kDenied, "it is outside resolver.domains");
  }
  if (own_destinations_.contains(name) || destination_aliases_.contains(name)) {
    return MakeError(ErrorCode::kDenied, "it is a seed or a service's target of this node");
  }
  return {};
}

Result<uint32_t> LocalResolver::OpenHost(const std::string& name, Host& host) {
  Result<uint32_t> ip = CheckName(name).and_then([&] { return addresses_->AssignAddress(name); });
  if (!ip) {
    return ip;
  }
  const std::set<uint16_t> tcp_ports = ListPorts(host.ports, Protocol::kTcp);
  const std::set<uint16_t> udp_ports = ListPorts(host.ports, Protocol::kUdp);
  std::erase_if(host.tcp_listeners,
                [&](const auto& entry) { return !tcp_ports.contains(entry.first); });
  std::erase_if(host.datagram_forwards,
                [&](const auto& entry) { return !udp_ports.contains(entry.first); });
  // A listener has two descriptors, and connections keep half of all.
  const size_t max_count = std::min(kMaxSocketCount, context_.max_socket_count / 4);
  if (CountSockets() - host.tcp_listeners.size() - host.datagram_forwards.size() +
          tcp_ports.size() + udp_ports.size() >
      max_count) {
    return MakeError(ErrorCode::kOverloaded, "the ports of all names exceed the limit of {}",
                     max_count);
  }
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    for (const uint16_t port : protocol == Protocol::kTcp ? tcp_ports : udp_ports) {
      if (Result<> status = OpenPort(name, host, protocol, SocketAddress::FromIpv4(*ip, port));
          !status) {
        return tl::unexpected(status.error());
      }
    }
  }
  return ip;
}

Result<> LocalResolver::OpenPort(const std::string& name, Host& host, Protocol protocol,
                                 const SocketAddress& address) {
  const ServiceAddress destination = GetHostAddress(name, protocol, address.port);
  if (protocol == Protocol::kTcp && !host.tcp_listeners.contains(address.port)) {
    return ListenTcp(address).map([&](Descriptor socket) {
      host.tcp_listeners[address.port] = std::make_unique<TcpListener>(context_, std::move(socket));
      host.tcp_listeners[address.port]->SetDestination(destination);
    });
  }
  if (protocol == Protocol::kUdp && !host.datagram_forwards.contains(address.port)) {
    return BindUdp(address).map([&](Descriptor socket) {
      host.datagram_forwards[address.port] =
          std::make_unique<DatagramForward>(context_, std::move(socket), destination);
    });
  }
  return {};
}

size_t LocalResolver::CountSockets() const {
  size_t count = 0;
  for (const Host& host : hosts_ | std::views::values) {
    count += host.tcp_listeners.size() + host.datagram_forwards.size();
  }
  return count;
}

void LocalResolver::PublishHosts() {
  const bool is_saved = !addresses_ || addresses_->TrySave();
  HostEntries entries;
  for (const auto& [name, host] : hosts_) {
    if (host.address && addresses_->IsSaved(name)) {
      entries.emplace(name, *host.address);
    }
  }
  published_ = std::move(entries);
  if (!is_saved) {
    publication_timer_.ArmAfter(kSavePollInterval);
  }
  if (written_ != published_) {
    WriteHostsFile();
  }
}

// A node that never had a resolver has no file, and so does not start vantage-hosts.service.
void LocalResolver::WriteHostsFile() {
  written_ = published_;
  if (!config_ && IsMissingPath(hosts_file_path_)) {
    return;
  }
  const auto status = std::make_shared<Result<>>();
  file_writer_.Submit(
      [status, path = hosts_file_path_, text = FormatHostEntries(published_)] {
        *status = ReplacePublicFile(path, AsBytes(text));
      },
      [this, status] {
        if (!*status) {
          spdlog::warn("{}", status->error().message);
          written_.reset();
          publication_timer_.ArmAfter(kWriteRetryInterval);
        }
      });
}

std::optional<uint32_t> LocalResolver::FindPublishedAddress(std::string_view name) const {
  const auto entry = published_.find(name);
  return entry != published_.end() ? std::optional(entry->second) : std::nullopt;
}

void LocalResolver::StopAccepting() {
  is_stopping_ = true;
  dns_server_.Close();
  for (Host& host : hosts_ | std::views::values) {
    host.tcp_listeners.clear();
  }
}

void LocalResolver::CloseSockets() {
  StopAccepting();
  publication_timer_.Cancel();
  hosts_.clear();
}

std::vector<LocalResolver::HostStatus> LocalResolver::ListHosts() const {
  std::vector<HostStatus> list;
  list.reserve(hosts_.size());
  for (const auto& [name, host] : hosts_) {
    if (!host.address) {
      list.push_back({name, "", host.address.error().message});
    } else if (published_.contains(name)) {
      list.push_back({name, FormatIpv4(*host.address)});
    } else {
      list.push_back({name, "", "its address is not saved yet"});
    }
  }
  return list;
}

}  // namespace vantage
