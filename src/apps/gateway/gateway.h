#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/state_store.h"
#include "config/config.h"
#include "gateway/gateway_context.h"
#include "gateway/service_registry.h"

namespace vantage {

class DatagramForward;
class LocalResolver;
class ServiceTarget;
class TcpListener;

// Connects unmodified programs to the mesh: the services with a target, the forwards, the proxy and
// the resolver.
class Gateway {
 public:
  // The referenced objects must outlive the gateway.
  Gateway(EventLoop& loop, StreamHost& streams, HostDirectory& hosts, ServiceRegistry& services,
          StateStore& state_store, FailureLog& failures, size_t max_socket_count);
  // Resets all connections.
  ~Gateway();

  // Open TCP connections are unaffected, except those of a forward that the policy no longer has.
  // After an error, such as a port in use, everything else in `config` has been applied.
  Result<> Configure(const Config& config);
  // The errors of the policy's listeners in the latest Configure(), which does not return them.
  const std::vector<Error>& GetPolicyErrors() const { return policy_errors_; }
  // The services in effect: all of the configuration, except those whose name a program has taken.
  const std::vector<ServiceConfig>& GetServices() const { return active_services_; }
  // Tries those listeners again. `config` is that of the latest Configure().
  void RetryPolicyListeners(const Config& config);
  // Closes the listening TCP sockets.
  void StopAccepting();
  // Resets all connections, and closes the UDP forwards.
  void ResetConnections();

  // See GatewayContext::count_served_files.
  void SetServedFileCounter(std::function<size_t()> counter) {
    context_.count_served_files = std::move(counter);
  }
  size_t GetSocketCount() const { return context_.socket_count; }
  size_t GetMaxSocketCount() const { return context_.GetSocketLimit(); }
  const FailureLog& GetFailures() const { return context_.failures; }
  LocalResolver& GetResolver() const { return *resolver_; }

 private:
  void EndRemovedPolicyForwards(const Config& config);
  void RecordListenError(const Config& config, Protocol protocol, const SocketAddress& address,
                         const Error& error, std::vector<Result<>>& errors);
  void UpdateProxyHosts();
  void ConfigureServices(const Config& config, std::vector<Result<>>& errors);
  void ConfigureTcpListeners(const Config& config, std::vector<Result<>>& errors);
  void ConfigureDatagramForwards(const Config& config, std::vector<Result<>>& errors);

  GatewayContext context_;
  ServiceRegistry& services_;
  std::map<std::string, std::unique_ptr<ServiceTarget>> targets_;
  std::vector<ServiceConfig> active_services_;
  std::map<SocketAddress, std::unique_ptr<TcpListener>> tcp_listeners_;
  std::map<SocketAddress, std::unique_ptr<DatagramForward>> datagram_forwards_;
  std::optional<ResolverConfig> resolver_config_;
  std::unique_ptr<LocalResolver> resolver_;
  // The TCP forwards of the policy, as of the latest Configure().
  std::vector<ForwardConfig> policy_forwards_;
  std::vector<Error> policy_errors_;
};

}  // namespace vantage
