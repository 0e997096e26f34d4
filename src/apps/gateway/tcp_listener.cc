#include "gateway/tcp_listener.h"

#include <utility>

#include "gateway/proxy_connection.h"

namespace vantage {

TcpListener::TcpListener(GatewayContext& context, Descriptor socket)
    : context_(context), acceptor_(context.loop, std::move(socket), [this](Descriptor connection) {
        if (const Result<> result = StartConnection(std::move(connection)); !result) {
          context_.failures.Record(*label_, result.error());
        }
      }) {}

void TcpListener::SetDestination(const std::optional<ServiceAddress>& destination) {
  if (label_ && destination_ == destination) {
    return;
  }
  destination_ = destination;
  node_id_ = destination ? GetNodeId(destination->node) : NodeId{};
  label_ = std::make_shared<std::string>(destination ? "forward to " + destination->ToString()
                                                     : "proxy connection");
}

Result<> TcpListener::StartConnection(Descriptor connection) {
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

}  // namespace vantage
