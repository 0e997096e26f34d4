#include "enrolment/join_client.h"

#include <gtest/gtest.h>

#include <future>
#include <list>

#include "enrolment/messages.h"
#include "io/mesh_socket.h"
#include "membership/test_authority.h"

namespace vantage {
namespace {

class JoinClientTest : public testing::Test {
 protected:
  // Adds a socket that ignores `ignored_count` requests, and then refers or denies each.
  SocketAddress AddOffice(std::vector<SocketAddress> referrals, int ignored_count = 0) {
    const Bytes reply = SealEnrolmentMessage(
        cipher_, CertificateReply{.key = key_.GetVerifyingKey(),
                                  .certificate = MakeError(ErrorCode::kDenied, "final answer"),
                                  .referrals = std::move(referrals)});
    std::optional<MeshSocket>& socket = sockets_.emplace_back();
    return socket
        .emplace(
            loop_, MeshSocket::Bind(SocketAddress::FromIpv4(0x7f000001, 0)).value(),
            [&socket, reply, ignored_count](Instant, const AddressPair& address, ByteView) mutable {
              if (--ignored_count < 0 && socket) {
                socket->SendCopy(address, reply);
                socket->Flush();
              }
            })
        .GetAddress();
  }

  Result<Enrolment> RunJoin(const std::vector<SocketAddress>& addresses) {
    JoinToken token{.ca_key = authority_.GetCaKey(), .office = "london"};
    for (const SocketAddress& address : addresses) {
      token.addresses.push_back({"127.0.0.1", address.port});
    }
    auto result = std::async(std::launch::async, [&] { return JoinMesh(token, "home", key_); });
    loop_.Run([&] {
      if (result.wait_for(0s) == std::future_status::ready) {
        loop_.Stop();
      }
      return loop_.GetRuntime().GetNow() + 10ms;
    });
    return result.get();
  }

  TestAuthority authority_;
  MeshCipher cipher_{authority_.GetCaKey()};
  SigningKey key_{Secret{1}};
  EventLoop loop_;
  std::list<std::optional<MeshSocket>> sockets_;
};

TEST_F(JoinClientTest, ReferralOfOneOfficeDoesNotReplaceThatOfAnother) {
  // Each referral is the only way to the signer in one of the two orders.
  for (const bool is_reversed : {false, true}) {
    const SocketAddress signer = AddOffice({}, /*ignored_count=*/2);
    const SocketAddress unreachable = AddOffice({}, /*ignored_count=*/1000);
    const SocketAddress first = AddOffice({is_reversed ? unreachable : signer});
    const SocketAddress second = AddOffice({is_reversed ? signer : unreachable});
    EXPECT_EQ(RunJoin({first, second}).error().code, ErrorCode::kDenied);
  }
}

}  // namespace
}  // namespace vantage
