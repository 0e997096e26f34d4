#include "io/socket.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <string_view>

#include "io/native_address.h"
#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr ssize_t kMaxBufferedSize = 1'500'000;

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

  bool SetServerCongestionControl(std::string_view name) const {
    return setsockopt(server.Get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
  }

  // Returns the most bytes that both sockets hold while `client` reads slowly.
  ssize_t MeasureMaxBufferedSize() const {
    Bytes buffer(8 << 20);
    ssize_t sent_size = 0;
    ssize_t received_size = 0;
    ssize_t max_size = 0;
    while (received_size < 4 << 20) {
      sent_size +=
          std::max<ssize_t>(0, send(server.Get(), buffer.data(), buffer.size(), MSG_DONTWAIT));
      received_size += std::max<ssize_t>(0, recv(client.Get(), buffer.data(), 16 << 10, 0));
      max_size = std::max(max_size, sent_size - received_size);
    }
    return max_size;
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
  // Unlike CUBIC, which sizes the buffer in the same way, every kernel permits Reno.
  ASSERT_TRUE(SetServerCongestionControl("reno"));
  EXPECT_LT(MeasureMaxBufferedSize(), kMaxBufferedSize);
}

// An expected failure. BBR depends on timing, so only some connections exceed the limit.
TEST_F(SocketTest, SlowDownloadLeavesLittleDataInTheSendBufferOfABbrTarget) {
  if (!SetServerCongestionControl("bbr")) {
    GTEST_SKIP() << "the kernel does not offer BBR";
  }
  ssize_t buffered_size = 0;
  for (int index = 0; index < 1000 && buffered_size < kMaxBufferedSize; ++index) {
    SetUp();
    ASSERT_TRUE(SetServerCongestionControl("bbr"));
    buffered_size = MeasureMaxBufferedSize();
  }
  // Without the limit on the segment size, it is 4.3 MB.
  ASSERT_LT(buffered_size, 2'000'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(buffered_size, kMaxBufferedSize), "buffered_size");
}

}  // namespace
}  // namespace vantage
