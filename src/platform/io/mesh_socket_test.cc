#include "io/mesh_socket.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "io/native_address.h"
#include "io/socket.h"
#include "io/socket_address.h"
#include "io/test_loop.h"
#include "wire/link_packet.h"

namespace vantage {
namespace {

struct ReceivedDatagram {
  Instant time;
  AddressPair address;
  Bytes content;
};

class MeshSocketTest : public testing::Test {
 protected:
  explicit MeshSocketTest(double min_busy_load = 1) : loop_(min_busy_load) {
    Descriptor socket = MeshSocket::Bind(SocketAddress::FromIpv4(INADDR_ANY, 0)).value();
    sender_descriptor_ = socket.Get();
    sender_.emplace(loop_, std::move(socket), [](auto...) {});
  }

  AddressPair GetDestination() const { return {.remote = receiver_.GetAddress()}; }

  // Sends datagrams of distinct content.
  std::vector<Bytes> Send(const AddressPair& address, const std::vector<size_t>& sizes) {
    std::vector<Bytes> datagrams;
    for (const size_t size : sizes) {
      datagrams.emplace_back(size, static_cast<uint8_t>(datagrams.size()));
      sender_->SendCopy(address, datagrams.back());
    }
    sender_->Flush();
    return datagrams;
  }

  // Sends each datagram on its own. Those for which `is_bulk(index)` holds look like bulk packets.
  std::vector<Bytes> SendMixed(size_t count, const std::function<bool(size_t)>& is_bulk) {
    std::vector<Bytes> datagrams;
    for (size_t index = 0; index < count; ++index) {
      datagrams.push_back({is_bulk(index) ? kBulkFlags : uint8_t{0}, static_cast<uint8_t>(index)});
      sender_->SendCopy(GetDestination(), datagrams.back());
      sender_->Flush();
    }
    return datagrams;
  }

  void ExpectReceived(const std::vector<Bytes>& expected) {
    RunLoopUntil(loop_, [&] { return received_.size() >= expected.size(); });
    EXPECT_TRUE(std::ranges::equal(received_, expected, {}, &ReceivedDatagram::content));
  }

  // Returns the delay that the sender reports for a datagram that waited `wait` in its batch.
  Duration MeasureSendDelay(Duration wait) {
    loop_.UpdateTime();
    sender_->SendCopy(GetDestination(), Bytes(100));
    std::this_thread::sleep_for(wait);
    sender_->Flush();
    return sender_->GetSendDelay(loop_.GetRuntime().GetNow());
  }

  // Does not flush. Returns the Runtime's time afterwards.
  Instant SendBurst(ByteView datagram) {
    sender_->SendCopy(GetDestination(), datagram);
    sender_->FinishBurst();
    return loop_.GetRuntime().GetNow();
  }

  EventLoop& GetLoop() { return loop_; }
  int GetSenderDescriptor() const { return sender_descriptor_; }
  const std::vector<ReceivedDatagram>& GetReceived() const { return received_; }

 private:
  EventLoop loop_;
  std::vector<ReceivedDatagram> received_;
  int sender_descriptor_;
  std::optional<MeshSocket> sender_;
  MeshSocket receiver_{loop_, MeshSocket::Bind(SocketAddress::FromIpv4(0x7f000005, 0)).value(),
                       [this](Instant time, const AddressPair& address, ByteView datagram) {
                         received_.push_back({time, address, CopyBytes(datagram)});
                       }};
};

class BusyMeshSocketTest : public MeshSocketTest {
 protected:
  BusyMeshSocketTest() : MeshSocketTest(/*min_busy_load=*/0) {}
};

// Rising sizes make a message each. A batch of one message is not worth the thread.
TEST_F(BusyMeshSocketTest, KeepsTheOrderOfBatchesThatTheThreadAndTheLoopSend) {
  std::vector<Bytes> expected;
  for (size_t size = 10; size < 400; size += 10) {
    std::ranges::move(Send(GetDestination(), {size, size + 1, size + 2}),
                      std::back_inserter(expected));
    std::ranges::move(Send(GetDestination(), {size + 3}), std::back_inserter(expected));
  }
  ExpectReceived(expected);
}

TEST_F(MeshSocketTest, ReportsHowLongADatagramStayedInTheHost) {
  EXPECT_GE(MeasureSendDelay(20ms), 20ms);
}

TEST_F(MeshSocketTest, FinishedBurstLeavesAtOnceAndAdvancesTheTime) {
  const Instant start_time = ReadMonotonicClock();
  EXPECT_GE(SendBurst(Bytes(100)), start_time);
  ExpectReceived({Bytes(100)});
}

TEST_F(MeshSocketTest, KeepsBoundariesAndOrderAcrossBatches) {
  std::vector<size_t> sizes = {1200, 1200, 700, 700, 1200, 1, kMaxDatagramSize};
  sizes.insert(sizes.end(), 60, 1400);
  sizes.insert(sizes.end(), 70, 30);
  ExpectReceived(Send(GetDestination(), sizes));
}

TEST_F(MeshSocketTest, KeepsTheOrderOfBulkAndOtherDatagrams) {
  // The kernel enables timestamping asynchronously.
  std::this_thread::sleep_for(500ms);
  // Each socket in turn holds more than one read takes.
  ExpectReceived(
      SendMixed(250, [](size_t index) { return index < 100 ? index % 9 != 0 : index % 9 == 0; }));
}

TEST_F(MeshSocketTest, DeliversReplyFragmentsWhoseEndIsLost) {
  std::vector<Bytes> expected;
  for (uint8_t index = 0; index < 5; ++index) {
    SendBurst(expected.emplace_back(Bytes{kFragmentFlags, index}));
    ExpectReceived(expected);
  }
}

TEST_F(MeshSocketTest, DeliversBulkThatNoOtherDatagramFollows) {
  std::vector<Bytes> expected;
  for (int round = 0; round < 20; ++round) {
    expected.push_back(SendMixed(1, [](size_t) { return true; }).front());
    ExpectReceived(expected);
  }
}

// A timeout must not fire while the acknowledgment that cancels it waits for the read period.
TEST_F(MeshSocketTest, OnTheBatchGridReadsBulkBeforeATimerThatIsATickLater) {
  Runtime& runtime = GetLoop().GetRuntime();
  runtime.GetBatchGrid().SetActive(true);
  std::vector<Bytes> expected;
  for (int round = 0; round < 10; ++round) {
    expected.push_back(SendMixed(1, [](size_t) { return true; }).front());
    ExpectReceived(expected);
    expected.push_back(SendMixed(1, [](size_t) { return true; }).front());
    std::optional<size_t> received_count;
    Timer timer(runtime, [&] { received_count = GetReceived().size(); });
    timer.ArmAfter(2 * BatchGrid::kTick);
    RunLoopUntil(GetLoop(), [&] { return received_count.has_value(); });
    EXPECT_EQ(received_count, expected.size());
  }
}

TEST_F(MeshSocketTest, RefusesASecondSocketOnItsPort) {
  EXPECT_FALSE(MeshSocket::Bind(GetDestination().remote));
}

TEST_F(MeshSocketTest, DeliversWhenTheKernelRefusesSegmentation) {
  // GSO needs checksums, so it now fails as on a device without offload.
  ASSERT_TRUE(SetSocketOption(GetSenderDescriptor(), SOL_SOCKET, SO_NO_CHECK, 1));
  ExpectReceived(Send(GetDestination(), {1200, 1200, 1200, 100}));
}

TEST_F(MeshSocketTest, SendsFromTheRequestedAddress) {
  const IpAddress source = SocketAddress::FromIpv4(0x7f000009, 0).ip;
  ExpectReceived(Send({.remote = GetDestination().remote, .local = source}, {10}));
  EXPECT_EQ(GetReceived().at(0).address.remote.ip, source);
  EXPECT_EQ(GetReceived().at(0).address.local, GetDestination().remote.ip);
}

TEST_F(MeshSocketTest, SendsFromAnotherAddressIfTheRequestedOneIsGone) {
  const IpAddress source = ParseIpAddress("192.0.2.77", 0)->ip;
  ExpectReceived(Send({.remote = GetDestination().remote, .local = source}, {10, 10}));
}

TEST_F(MeshSocketTest, ReportsTheKernelsReceiveTime) {
  // The kernel enables timestamping asynchronously.
  std::this_thread::sleep_for(500ms);
  const Instant send_time = ReadMonotonicClock();
  const std::vector<Bytes> datagrams = Send(GetDestination(), {10});
  std::this_thread::sleep_for(500ms);
  const Instant read_time = ReadMonotonicClock();
  ExpectReceived(datagrams);
  EXPECT_GE(GetReceived().at(0).time, send_time - 100us);
  EXPECT_LT(GetReceived().at(0).time, read_time);
}

}  // namespace
}  // namespace vantage
