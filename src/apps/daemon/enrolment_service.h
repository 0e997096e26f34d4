#pragma once

#include <optional>
#include <set>

#include "base/datagram_sink.h"
#include "daemon/daemon_view.h"
#include "enrolment/certificate_renewer.h"
#include "enrolment/enrolment_server.h"
#include "enrolment/takeover_adopter.h"
#include "local_api/local_api_server.h"

namespace vantage {

// Renews this node's certificate and, on an office with an intermediate key, enrols and renews
// others.
class EnrolmentService {
 public:
  // Replaces `identity` at each renewal. Serves the control commands "invite" and "cancel" on
  // `server`.
  EnrolmentService(const DaemonView& daemon, Identity& identity, DatagramSink& sink,
                   LocalApiServer& server);

  void HandleDatagram(const AddressPair& address, const SetupDatagram& datagram);
  // True if a referral has sent the latest renewal request to `address`.
  bool IsReferredAddress(const SocketAddress& address) const {
    return followed_referrals_.contains(address);
  }

 private:
  void SendReply(const AddressPair& address, std::string_view action,
                 const CertificateReply& reply);
  void SendReferral(const AddressPair& address, const VerifyingKey& key,
                    std::vector<SocketAddress> referrals);
  void SendRenewalRequest(const RenewalRequest& request);
  void CallUnlinkedSigners(const Bytes& datagram);
  Result<Bytes> ServeRenewal(ByteView datagram);
  template <typename Message>
  std::optional<Message> OpenDatagram(ByteView datagram);
  void HandleRenewalResult(const Result<Certificate>& certificate);
  Result<EnrolmentServer*> GetServer();
  void CreateInvitation(const boost::json::object& request, const ControlReply& reply);
  void CancelInvitation(const boost::json::object& request, const ControlReply& reply);
  std::vector<SocketAddress> ListSignerAddresses() const;
  std::vector<SocketAddress> ListFallbackAddresses(NodeId token_office) const;
  std::vector<HostPort> ListDefaultAddresses() const;

  DaemonView daemon_;
  Identity& identity_;
  DatagramSink& sink_;
  MeshCipher cipher_;
  std::optional<EnrolmentServer> server_;
  std::optional<TakeoverAdopter> takeover_adopter_;
  CertificateRenewer renewer_;
  // The next renewal request also goes to these addresses.
  std::set<SocketAddress> referrals_;
  std::set<SocketAddress> followed_referrals_;
  // Carries the datagrams of a renewal where no direct path exists.
  Rpc rpc_;
};

}  // namespace vantage
