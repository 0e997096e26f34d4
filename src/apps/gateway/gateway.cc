#include "gateway/gateway.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "anycast/host_directory.h"
#include "base/combine_errors.h"
#include "gateway/datagram_bridge.h"
#include "gateway/local_resolver.h"
#include "gateway/service_target.h"
#include "gateway/tcp_listener.h"
#include "io/socket.h"

namespace vantage {

Gateway::Gateway(EventLoop& loop, StreamHost& streams, HostDirectory& hosts,
                 ServiceRegistry& services, StateStore& state_store, FailureLog& failures,
                 size_t max_socket_count)
    : context_{.loop = loop,
               .streams = streams,
               .failures = failures,
               .max_socket_count = max_socket_count,
               .hosts = &hosts},
      services_(services),
      resolver_(std::make_unique<LocalResolver>(context_, state_store)) {}

Gateway::~Gateway() {
  context_.hosts->FollowChanges(nullptr);
  for (const auto& [name, target] : targets_) {
    services_.RemoveService(name);
  }
}

Result<> Gateway::Configure(const Config& config) {
  std::vector<Result<>> errors;
  policy_errors_.clear();
  EndRemovedPolicyForwards(config);
  ConfigureServices(config, errors);
  ConfigureTcpListeners(config, errors);
  ConfigureDatagramForwards(config, errors);
  if (config.proxy_listen || config.resolver) {
    context_.hosts->FollowChanges([this] {
      UpdateProxyHosts();
      resolver_->UpdateHosts();
    });
  }
  resolver_config_ = config.resolver;
  UpdateProxyHosts();
  errors.push_back(resolver_->Configure(config));
  return CombineErrors(errors);
}

void Gateway::RetryPolicyListeners(const Config& config) {
  if (!std::exchange(policy_errors_, {}).empty()) {
    std::vector<Result<>> owner_errors;
    ConfigureServices(config, owner_errors);
    ConfigureTcpListeners(config, owner_errors);
    ConfigureDatagramForwards(config, owner_errors);
  }
}

void Gateway::UpdateProxyHosts() {
  context_.proxy_hosts = context_.hosts->GetHosts();
  std::erase_if(context_.proxy_hosts, [this](const auto& entry) {
    return resolver_config_ && !resolver_config_->AllowsName(entry.first);
  });
}

void Gateway::StopAccepting() {
  tcp_listeners_.clear();
  resolver_->StopAccepting();
}

void Gateway::ResetConnections() {
  datagram_forwards_.clear();
  resolver_->CloseSockets();
  context_.connections.Clear();
}

void Gateway::EndRemovedPolicyForwards(const Config& config) {
  for (const ForwardConfig& forward : std::exchange(policy_forwards_, {})) {
    if (const auto listener = tcp_listeners_.find(forward.listen);
        listener != tcp_listeners_.end() && std::ranges::count(config.forwards, forward) == 0) {
      listener->second->ResetConnections();
    }
  }
  std::ranges::copy_if(config.forwards, std::back_inserter(policy_forwards_),
                       [&](const ForwardConfig& forward) {
                         return forward.protocol == Protocol::kTcp &&
                                config.policy_listeners.contains({Protocol::kTcp, forward.listen});
                       });
}

void Gateway::RecordListenError(const Config& config, Protocol protocol,
                                const SocketAddress& address, const Error& error,
                                std::vector<Result<>>& errors) {
  if (config.policy_listeners.contains({protocol, address})) {
    policy_errors_.push_back(error);
  } else {
    errors.emplace_back(tl::unexpect, error);
  }
}

void Gateway::ConfigureServices(const Config& config, std::vector<Result<>>& errors) {
  std::erase_if(targets_, [&](const auto& entry) {
    const auto& [name, target] = entry;
    const auto service = std::ranges::find(config.services, name, &ServiceConfig::name);
    if (service == config.services.end() || service->target != target->GetConfig().target) {
      services_.RemoveService(name);
      return true;
    }
    target->Reconfigure(*service);
    services_.SetAccessList(name, service->allow);
    return false;
  });
  for (const ServiceConfig& service : config.services) {
    if (!service.target || targets_.contains(service.name)) {
      continue;
    }
    auto target = std::make_unique<ServiceTarget>(context_, service);
    const Result<> result = services_.AddService(
        service.name, service.allow,
        [target = target.get()](const IncomingStream& stream) { target->HandleStream(stream); });
    if (result) {
      targets_.emplace(service.name, std::move(target));
    } else if (service.is_from_policy) {
      policy_errors_.push_back(result.error());
    } else {
      errors.push_back(result);
    }
  }
  active_services_ = config.services;
  std::erase_if(active_services_, [this](const ServiceConfig& service) {
    return service.target && !targets_.contains(service.name);
  });
}

void Gateway::ConfigureTcpListeners(const Config& config, std::vector<Result<>>& errors) {
  std::map<SocketAddress, std::optional<ServiceAddress>> destinations;
  for (const ForwardConfig& forward : config.forwards) {
    if (forward.protocol == Protocol::kTcp) {
      destinations[forward.listen] = forward.to;
    }
  }
  if (config.proxy_listen) {
    destinations[*config.proxy_listen] = std::nullopt;
  }
  std::erase_if(tcp_listeners_,
                [&](const auto& entry) { return !destinations.contains(entry.first); });
  for (const auto& [address, destination] : destinations) {
    if (!tcp_listeners_.contains(address)) {
      Result<Descriptor> socket = ListenTcp(address);
      if (!socket) {
        RecordListenError(config, Protocol::kTcp, address, socket.error(), errors);
        continue;
      }
      tcp_listeners_[address] = std::make_unique<TcpListener>(context_, std::move(*socket));
    }
    tcp_listeners_[address]->SetDestination(destination);
  }
}

void Gateway::ConfigureDatagramForwards(const Config& config, std::vector<Result<>>& errors) {
  std::erase_if(datagram_forwards_, [&](const auto& entry) {
    const ForwardConfig current{entry.first, entry.second->GetDestination(), Protocol::kUdp};
    return std::ranges::find(config.forwards, current) == config.forwards.end();
  });
  for (const ForwardConfig& forward : config.forwards) {
    if (forward.protocol != Protocol::kUdp || datagram_forwards_.contains(forward.listen)) {
      continue;
    }
    if (Result<Descriptor> socket = BindUdp(forward.listen)) {
      datagram_forwards_[forward.listen] =
          std::make_unique<DatagramForward>(context_, std::move(*socket), forward.to);
    } else {
      RecordListenError(config, Protocol::kUdp, forward.listen, socket.error(), errors);
    }
  }
}

}  // namespace vantage
