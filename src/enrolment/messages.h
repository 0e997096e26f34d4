#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/node_id.h"
#include "membership/identity.h"
#include "wire/link_packet.h"

// Enrolment and renewal take one datagram each way on the mesh's UDP port, outside any link,
// because the requester may have no valid certificate. They carry nothing secret. A request is
// padded to the size of the largest reply. docs/security.md has the layouts.

namespace vantage {

// Returns the datagram if it is of this protocol version and for the enrolment layer.
std::optional<SetupDatagram> ParseEnrolmentDatagram(ByteView datagram);

// Identifies an invitation without disclosing its secret.
uint64_t GetInvitationId(const Secret& secret);

struct JoinRequest {
  // Other nodes ignore the request.
  NodeId office{};
  uint64_t invitation_id = 0;
  std::string name;
  VerifyingKey key;
  Sha256Digest tag{};

  static JoinRequest Create(std::string_view office, const Secret& secret, std::string name,
                            const VerifyingKey& key);
  static std::optional<JoinRequest> Parse(ByteView body);
  Bytes EncodeDatagram() const;
  bool IsAuthentic(const Secret& secret) const;
};

struct RenewalRequest {
  Certificate certificate;
  // By the certificate's key.
  Signature signature{};

  static RenewalRequest Create(const Identity& identity);
  static std::optional<RenewalRequest> Parse(ByteView body);
  Bytes EncodeDatagram() const;
  bool IsAuthentic() const;
};

struct CertificateReply {
  // The key of the request.
  VerifyingKey key;
  // The requester verifies a certificate. A refusal is not authenticated.
  Result<Certificate> certificate;

  static std::optional<CertificateReply> Parse(ByteView body);
  Bytes EncodeDatagram() const;
};

}  // namespace vantage
