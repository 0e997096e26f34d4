#include "io/socket.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>

#include "io/socket_address.h"

namespace vantage {
namespace {

TEST(SocketTest, SlowDownloadLeavesLittleDataInTheSendBufferOfATarget) {
  // Unlike ListenTcp(), a server leaves its buffer sizes to the kernel.
  const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  const auto address = NativeAddress::From(SocketAddress::FromIpv4(INADDR_LOOPBACK, 0), AF_INET);
  ASSERT_EQ(bind(listener.Get(), &address.generic, address.GetSize()), 0);
  ASSERT_EQ(listen(listener.Get(), 1), 0);
  const Descriptor client = ConnectTcp(GetLocalAddress(listener.Get()), std::nullopt).value();
  const Descriptor server(accept(listener.Get(), nullptr, nullptr));

  Bytes buffer(8 << 20);
  ssize_t sent_size = 0;
  ssize_t received_size = 0;
  while (received_size < 4 << 20) {
    sent_size +=
        std::max<ssize_t>(0, send(server.Get(), buffer.data(), buffer.size(), MSG_DONTWAIT));
    received_size += std::max<ssize_t>(0, recv(client.Get(), buffer.data(), 16 << 10, 0));
    ASSERT_LT(sent_size - received_size, 1'500'000);
  }
}

}  // namespace
}  // namespace vantage
