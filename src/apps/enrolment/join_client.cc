#include "enrolment/join_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <map>
#include <optional>
#include <set>

#include "enrolment/messages.h"
#include "io/host_resolver.h"
#include "io/mesh_socket.h"
#include "io/tcp_tunnels.h"
#include "link/tcp_fallback.h"

namespace vantage {
namespace {

constexpr Duration kRetransmissionInterval = 500ms;
constexpr Duration kJoinTimeout = 15s;
// The token's office gets this long to answer before every signing office is asked.
constexpr Duration kFallbackDelay = 2s;

class JoinClient {
 public:
  JoinClient(const JoinToken& token, const std::string& name, const SigningKey& key,
             Descriptor socket)
      : token_(token),
        key_(key),
        request_{.office = GetNodeId(token.office), .name = name, .key = key.GetVerifyingKey()},
        socket_(loop_, std::move(socket), MakeReceiver()) {
    tunnels_.SetHandler(sink_);
    for (const HostPort& address : token.addresses) {
      resolvers_.emplace_back(loop_, address.host, address.port, [this] { SendRequests(); });
    }
  }

  Result<Enrolment> Run() {
    Runtime& runtime = loop_.GetRuntime();
    Timer timeout(runtime, [this] { result_ = MakeTimeoutError(); });
    timeout.ArmAfter(kJoinTimeout);
    Timer fallback(runtime, [this] { request_.accepts_any_office = true; });
    fallback.ArmAfter(kFallbackDelay);
    SendRequests();
    loop_.Run([&] {
      runtime.RunExpiredTimers();
      sink_.Flush();
      if (result_) {
        loop_.Stop();
      }
      return runtime.GetNextDeadline();
    });
    return *result_;
  }

 private:
  MeshSocket::Receiver MakeReceiver() {
    return [this](Instant, AddressPair address, ByteView datagram) {
      if (!sink_.HandleDatagram(address, datagram)) {
        HandleDatagram(address.remote, datagram);
      }
    };
  }

  void SendRequests() {
    const Bytes datagram =
        SealEnrolmentMessage(cipher_, JoinRequest::Sign(token_.secret, request_));
    for (const HostResolver& resolver : resolvers_) {
      for (const SocketAddress& address : resolver.GetAddresses()) {
        sink_.SendCopy({.remote = address}, datagram);
      }
    }
    std::set<SocketAddress> signers;
    for (const auto& [source, addresses] : referrals_) {
      signers.insert(addresses.begin(), addresses.end());
    }
    for (const SocketAddress& address : signers) {
      sink_.SendCopy({.remote = address}, datagram);
    }
    sink_.Flush();
    retransmission_timer_.ArmAfter(kRetransmissionInterval);
  }

  void HandleDatagram(const SocketAddress& source, ByteView datagram) {
    const std::optional<SetupDatagram> setup = ParseSetupDatagram(datagram);
    if (!setup || result_) {
      return;
    }
    if (setup->version != kProtocolVersion) {
      incompatible_version_ = setup->version;
      return;
    }
    const std::optional<EnrolmentMessage> message = OpenEnrolmentMessage(cipher_, *setup);
    const auto* reply = message ? std::get_if<CertificateReply>(&*message) : nullptr;
    if (setup->type != SetupType::kCertificateReply || reply == nullptr ||
        reply->key != request_.key) {
      return;
    }
    if (!reply->referrals.empty()) {
      if (referrals_.size() < JoinToken::kMaxAddressCount || referrals_.contains(source)) {
        referrals_[source] = reply->referrals;
      }
      return;
    }
    if (!reply->certificate && reply->certificate.error().code == ErrorCode::kUnreachable) {
      transient_error_ = reply->certificate.error();
      return;
    }
    if (!reply->certificate) {
      result_ = tl::unexpected(reply->certificate.error());
      return;
    }
    const Identity identity{key_, *reply->certificate, token_.ca_key};
    if (identity.certificate.name == request_.name && identity.Validate()) {
      result_ = Enrolment{identity, source};
    }
  }

  tl::unexpected<Error> MakeTimeoutError() const {
    if (transient_error_) {
      return tl::unexpected(*transient_error_);
    }
    if (incompatible_version_) {
      return MakeError(ErrorCode::kUnreachable,
                       "the mesh speaks protocol version {} and this program version {}",
                       *incompatible_version_, kProtocolVersion);
    }
    std::vector<std::string> addresses;
    std::ranges::transform(token_.addresses, std::back_inserter(addresses), &HostPort::ToString);
    return MakeError(ErrorCode::kUnreachable,
                     "office {} did not answer at {}; check that it runs, and that UDP passes or "
                     "it has listen_tcp",
                     token_.office, fmt::join(addresses, ", "));
  }

  const JoinToken& token_;
  MeshCipher cipher_{token_.ca_key};
  EventLoop loop_;
  SigningKey key_;
  JoinRequest request_;
  MeshSocket socket_;
  TcpTunnels tunnels_{loop_, MakeReceiver()};
  TcpFallback sink_{loop_.GetRuntime(), socket_, tunnels_, [this](const SocketAddress& remote) {
                      return TcpPorts{GuessTcpPorts(remote, {token_.tcp_port})};
                    }};
  std::list<HostResolver> resolvers_;
  // The signers that each office that cannot sign last named.
  std::map<SocketAddress, std::vector<SocketAddress>> referrals_;
  Timer retransmission_timer_{loop_.GetRuntime(), [this] { SendRequests(); }};
  std::optional<uint8_t> incompatible_version_;
  std::optional<Error> transient_error_;
  std::optional<Result<Enrolment>> result_;
};

}  // namespace

Result<Enrolment> JoinMesh(const JoinToken& token, const std::string& name, const SigningKey& key) {
  return MeshSocket::Bind(SocketAddress::FromIpv4(0, 0)).and_then([&](Descriptor socket) {
    return JoinClient(token, name, key, std::move(socket)).Run();
  });
}

}  // namespace vantage
