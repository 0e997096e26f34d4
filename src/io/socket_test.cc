#include "io/socket.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "io/socket_address.h"

namespace vantage {
namespace {

// A connection from ConnectTcp() to a server on loopback.
class SocketTest : public testing::Test {
 public:
  void SetUp() override {
    // Unlike ListenTcp(), a server leaves its buffer sizes to the kernel.
    const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    const auto address = NativeAddress::From(SocketAddress::FromIpv4(INADDR_LOOPBACK, 0), AF_INET);
    ASSERT_EQ(bind(listener.Get(), &address.generic, address.GetSize()), 0);
    ASSERT_EQ(listen(listener.Get(), 1), 0);
    target = GetLocalAddress(listener.Get());
    client = ConnectTcp(target, std::nullopt).value();
    server = Descriptor(accept(listener.Get(), nullptr, nullptr));
  }

  SocketAddress target;
  Descriptor client;
  Descriptor server;
};

TEST_F(SocketTest, ReplyAndResetBeforeTheFirstPollStayReadable) {
  const linger abort_on_close{.l_onoff = 1};
  setsockopt(server.Get(), SOL_SOCKET, SO_LINGER, &abort_on_close, sizeof(abort_on_close));
  ASSERT_EQ(send(server.Get(), "busy", 4, 0), 4);
  server = {};
  pollfd failure{client.Get()};
  ASSERT_EQ(poll(&failure, 1, /*timeout=*/60'000), 1);

  EXPECT_EQ(PollConnection(client.Get(), target), true);
  Bytes buffer(100);
  EXPECT_EQ(recv(client.Get(), buffer.data(), buffer.size(), 0), 4);
  EXPECT_EQ(recv(client.Get(), buffer.data(), buffer.size(), 0), -1);
  EXPECT_EQ(errno, ECONNRESET);
}

TEST_F(SocketTest, SlowDownloadLeavesLittleDataInTheSendBufferOfATarget) {
  Bytes buffer(8 << 20);
  ssize_t sent_size = 0;
  ssize_t received_size = 0;
  while (received_size < 4 << 20) {
    sent_size +=
        std::max<ssize_t>(0, send(server.Get(), buffer.data(), buffer.size(), MSG_DONTWAIT));
    received_size += std::max<ssize_t>(0, recv(client.Get(), buffer.data(), 16 << 10, 0));
    ASSERT_LT(sent_size - received_size, 2'500'000);
  }
}

}  // namespace
}  // namespace vantage
