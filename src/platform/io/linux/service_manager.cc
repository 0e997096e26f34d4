#include "io/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <string>

#include "io/descriptor.h"

namespace vantage {
namespace {

std::string GetVariable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets variables.
  return value == nullptr ? "" : value;
}

}  // namespace

// The protocol of sd_notify(3). libsystemd has no static archive for the portable build.
void NotifyServiceManager(ServiceState state) {
  // By ServiceState.
  constexpr std::array<std::string_view, 3> kMessages = {"READY=1", "WATCHDOG=1", "STOPPING=1"};
  const std::string_view message = kMessages[static_cast<size_t>(state)];
  std::string path = GetVariable("NOTIFY_SOCKET");
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() > sizeof(address.sun_path)) {
    return;
  }
  if (path.front() == '@') {  // The abstract namespace.
    path.front() = '\0';
  }
  path.copy(static_cast<char*>(address.sun_path), path.size());
  const Descriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(sender.Get(), message.data(), message.size(), MSG_NOSIGNAL,
         reinterpret_cast<const sockaddr*>(&address),
         static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + path.size()));
}

std::optional<Duration> GetWatchdogTimeout() {
  const std::string process_id = GetVariable("WATCHDOG_PID");
  const std::chrono::microseconds timeout(
      std::strtoll(GetVariable("WATCHDOG_USEC").c_str(), nullptr, 10));
  const bool is_for_this_process = process_id.empty() || process_id == std::to_string(getpid());
  return is_for_this_process && timeout.count() > 0 ? std::optional<Duration>(timeout)
                                                    : std::nullopt;
}

}  // namespace vantage
