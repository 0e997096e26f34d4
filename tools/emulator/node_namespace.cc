#include "emulator/node_namespace.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <future>
#include <string_view>

namespace vantage::testbed {
namespace {

// 100 ms of full-sized packets at 1 Gbit/s, which absorbs a sender's largest burst.
constexpr int kTunQueueLength = 8192;

ifreq MakeRequest(std::string_view device_name) {
  ifreq request{};
  device_name.copy(&request.ifr_name[0], IFNAMSIZ - 1);
  return request;
}

void SetDeviceUp(int control_socket, std::string_view device_name) {
  ifreq request = MakeRequest(device_name);
  request.ifr_flags = IFF_UP;
  CheckSystemCall(ioctl(control_socket, SIOCSIFFLAGS, &request), "SIOCSIFFLAGS");
}

void SetDeviceAddress(int control_socket, uint64_t command, uint32_t address) {
  ifreq request = MakeRequest(kDeviceName);
  const sockaddr_in value{.sin_family = AF_INET, .sin_addr = {htonl(address)}};
  std::memcpy(&request.ifr_addr, &value, sizeof(value));
  CheckSystemCall(ioctl(control_socket, command, &request), "set the address of wan0");
}

}  // namespace

void SetDeviceQueueLength(const Descriptor& socket, int length) {
  ifreq request = MakeRequest(kDeviceName);
  request.ifr_qlen = length;
  CheckSystemCall(ioctl(socket.Get(), SIOCSIFTXQLEN, &request), "SIOCSIFTXQLEN");
}

NodeNamespace::NodeNamespace(uint32_t address) {
  // unshare() moves only the calling thread, so a temporary thread leaves the caller in place.
  std::async(std::launch::async, [&] { Configure(address); }).get();
}

void NodeNamespace::Configure(uint32_t address) {
  CheckSystemCall(unshare(CLONE_NEWNET), "create a network namespace (requires root)");
  const auto open_file = [](const char* path, int flags) {
    return AdoptDescriptor(open(path, flags | O_CLOEXEC), fmt::format("open {}", path));
  };
  namespace_ = open_file("/proc/thread-self/ns/net", O_RDONLY);
  tun_ = open_file("/dev/net/tun", O_RDWR | O_NONBLOCK);

  ifreq request = MakeRequest(kDeviceName);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  CheckSystemCall(ioctl(tun_.Get(), TUNSETIFF, &request), "TUNSETIFF");

  const Descriptor control =
      AdoptDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket");
  SetDeviceQueueLength(control, kTunQueueLength);
  request.ifr_mtu = kEmulatedMtu;
  CheckSystemCall(ioctl(control.Get(), SIOCSIFMTU, &request), "SIOCSIFMTU");
  SetDeviceAddress(control.Get(), SIOCSIFADDR, address);
  SetDeviceAddress(control.Get(), SIOCSIFNETMASK, IN_CLASSA_NET);
  SetDeviceUp(control.Get(), kDeviceName);
  SetDeviceUp(control.Get(), "lo");
}

std::string NodeNamespace::GetPath() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), namespace_.Get());
}

void NodeNamespace::Enter() const {
  CheckSystemCall(setns(namespace_.Get(), CLONE_NEWNET), "enter a network namespace");
}

}  // namespace vantage::testbed
