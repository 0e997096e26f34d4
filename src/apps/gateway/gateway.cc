#include "gateway/gateway.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/combine_errors.h"
#include "gateway/datagram_bridge.h"
#include "gateway/proxy_connection.h"
#include "gateway/service_target.h"
#include "gateway/socket_bridge.h"
#include "io/acceptor.h"
#include "io/socket.h"

namespace vantage {

// A forward, or the proxy if it has no destination.
class Gateway::TcpListener {
 public:
  TcpListener(GatewayContext& context, Descriptor socket)
      : context_(context),
        acceptor_(context.loop, std::move(socket), [this](Descriptor connection) {
          if (const Result<> result = StartConnection(std::move(connection)); !result) {
            context_.failures.Record(*label_, result.error());
          }
        }) {}

  void SetDestination(const std::optional<ServiceAddress>& destination) {
    if (label_ && destination_ == destination) {
      return;
    }
    destination_ = destination;
    node_id_ = destination ? GetNodeId(destination->node) : NodeId{};
    label_ = std::make_shared<std::string>(destination ? "forward to " + destination->ToString()
                                                       : "proxy connection");
  }

 private:
  Result<> StartConnection(Descriptor connection) {
    if (Result<> admission = context_.CheckSocketLimit(); !admission) {
      return admission;
    }
    if (!destination_) {
      StartProxyConnection(context_, label_, std::move(connection));
      return {};
    }
    return context_.streams.Open(node_id_, destination_->service, {}).map([&](StreamHandle stream) {
      StartBridge(context_, std::move(connection), stream, label_);
    });
  }

  GatewayContext& context_;
  std::optional<ServiceAddress> destination_;
  NodeId node_id_{};
  // Proxy connections take requests only while it exists.
  ConnectionLabel label_;
  Acceptor acceptor_;
};

Gateway::Gateway(EventLoop& loop, StreamHost& streams, ServiceRegistry& services,
                 FailureLog& failures, size_t max_socket_count)
    : context_{.loop = loop,
               .streams = streams,
               .failures = failures,
               .max_socket_count = max_socket_count},
      services_(services) {}

Gateway::~Gateway() {
  for (const auto& [name, target] : targets_) {
    services_.RemoveService(name);
  }
}

Result<> Gateway::Configure(const Config& config) {
  std::vector<Result<>> errors;
  ConfigureServices(config, errors);
  ConfigureTcpListeners(config, errors);
  ConfigureDatagramForwards(config, errors);
  return CombineErrors(errors);
}

void Gateway::StopAccepting() { tcp_listeners_.clear(); }

void Gateway::ResetConnections() {
  datagram_forwards_.clear();
  context_.connections.Clear();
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
        service.name, service.allow, [target = target.get()](const IncomingStream& stream) {
          target->HandleStream(stream.handle);
        });
    if (result) {
      targets_.emplace(service.name, std::move(target));
    } else {
      errors.push_back(result);
    }
  }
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
        errors.emplace_back(tl::unexpect, socket.error());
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
      errors.emplace_back(tl::unexpect, socket.error());
    }
  }
}

}  // namespace vantage
