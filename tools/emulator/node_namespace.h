#pragma once

#include <cstdint>
#include <string>

#include "emulator/system.h"

namespace vantage::testbed {

inline constexpr size_t kEmulatedMtu = 1500;
inline constexpr const char* kDeviceName = "wan0";

// Sets the length, in packets, of the TUN queue of wan0 in the namespace of `socket`.
void SetDeviceQueueLength(const Descriptor& socket, int length);

// An anonymous network namespace with a loopback device and the TUN device "wan0". The kernel
// removes both once this object and every process inside are gone, however they ended.
class NodeNamespace {
 public:
  // Gives wan0 the IPv4 `address` (host byte order) with a /8 prefix. Needs CAP_SYS_ADMIN and
  // CAP_NET_ADMIN; throws std::system_error otherwise.
  explicit NodeNamespace(uint32_t address);

  // Non-blocking; one IP packet per read or write.
  int GetTunDescriptor() const { return tun_.Get(); }
  // Returns the path that `nsenter --net` takes.
  std::string GetPath() const;
  // Moves the calling thread, and those that it starts later, into the namespace.
  void Enter() const;

 private:
  void Configure(uint32_t address);

  Descriptor namespace_;
  Descriptor tun_;
};

}  // namespace vantage::testbed
