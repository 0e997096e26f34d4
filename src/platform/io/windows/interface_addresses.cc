#include "io/interface_addresses.h"

#include "io/native_address.h"
#include "io/windows/win32.h"

namespace vantage {

std::vector<InterfaceAddress> ListInterfaceAddresses() {
  constexpr ULONG kFlags = GAA_FLAG_INCLUDE_GATEWAYS | GAA_FLAG_SKIP_ANYCAST |
                           GAA_FLAG_SKIP_MULTICAST | GAA_FLAG_SKIP_DNS_SERVER;
  std::vector<IP_ADAPTER_ADDRESSES> adapters;
  ULONG size = 16 << 10;
  ULONG error = ERROR_BUFFER_OVERFLOW;
  while (error == ERROR_BUFFER_OVERFLOW) {
    adapters.resize((size / sizeof(IP_ADAPTER_ADDRESSES)) + 1);
    error = GetAdaptersAddresses(AF_UNSPEC, kFlags, nullptr, adapters.data(), &size);
  }
  std::vector<InterfaceAddress> addresses;
  for (const IP_ADAPTER_ADDRESSES* adapter = error == ERROR_SUCCESS ? adapters.data() : nullptr;
       adapter != nullptr; adapter = adapter->Next) {
    for (const IP_ADAPTER_UNICAST_ADDRESS* entry = adapter->FirstUnicastAddress;
         entry != nullptr && adapter->OperStatus == IfOperStatusUp; entry = entry->Next) {
      addresses.push_back({.ip = ToSocketAddress(*entry->Address.lpSockaddr).ip,
                           .has_router = adapter->FirstGatewayAddress != nullptr});
    }
  }
  return addresses;
}

}  // namespace vantage
