#pragma once

#include <optional>

#include "base/datagram_sink.h"
#include "daemon/daemon_view.h"
#include "enrolment/certificate_renewer.h"
#include "enrolment/certificate_signer.h"
#include "local_api/local_api_server.h"

namespace vantage {

// Renews this node's certificate and, on an office with an intermediate key, enrols and renews
// others.
class EnrolmentService {
 public:
  // Replaces `identity` at each renewal. Serves the control command "invite" on `server`.
  EnrolmentService(const DaemonView& daemon, Identity& identity, DatagramSink& sink,
                   LocalApiServer& server);

  void HandleDatagram(const AddressPair& address, const SetupDatagram& datagram);

 private:
  void SendRenewalRequest(ByteView datagram);
  void HandleRenewalResult(const Result<Certificate>& certificate);
  Result<boost::json::object> CreateInvitation(const boost::json::object& request);
  std::vector<HostPort> ListDefaultAddresses() const;

  DaemonView daemon_;
  Identity& identity_;
  DatagramSink& sink_;
  std::optional<CertificateSigner> signer_;
  CertificateRenewer renewer_;
};

}  // namespace vantage
