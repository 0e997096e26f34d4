#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/address.h"
#include "base/bytes.h"
#include "base/node_id.h"
#include "membership/identity.h"
#include "membership/mesh_cipher.h"
#include "wire/link_packet.h"

// Enrolment and renewal take one datagram each way on the mesh's UDP port, outside any link,
// because the requester may have no valid certificate. A request is padded to the size of the
// largest reply. docs/internals/security.md has the layouts.

namespace vantage {

// Returns the datagram if it is of this protocol version and for the enrolment layer.
std::optional<SetupDatagram> ParseEnrolmentDatagram(ByteView datagram);

struct JoinRequest {
  // Other offices ignore the request, unless it `accepts_any_office`.
  NodeId office{};
  bool accepts_any_office = false;
  uint64_t invitation_id = 0;
  std::string name;
  VerifyingKey key;
  Extensions unknown_extensions;
  // By the invitation's key.
  Signature signature{};

  // Replaces the invitation ID and the signature of `request`.
  static JoinRequest Sign(const Secret& secret, JoinRequest request);
  bool IsSignedBy(const VerifyingKey& invitation_key) const;
};

struct RenewalRequest {
  Certificate certificate;
  Extensions unknown_extensions;
  // By the certificate's key.
  Signature signature{};

  static RenewalRequest Sign(const Identity& identity, Extensions extensions = {});
  bool IsAuthentic() const;
};

struct CertificateReply {
  // The key of the request.
  VerifyingKey key;
  // The requester verifies a certificate. A refusal is not signed. It is final if its code is
  // kDenied, and otherwise kUnreachable.
  Result<Certificate> certificate;
  Extensions unknown_extensions;
  // From an office that cannot sign: where to send the request instead.
  static constexpr size_t kMaxReferralCount = 3;
  std::vector<SocketAddress> referrals;
};

// In the order of their SetupType.
using EnrolmentMessage = std::variant<JoinRequest, RenewalRequest, CertificateReply>;

Bytes SealEnrolmentMessage(MeshCipher& cipher, const EnrolmentMessage& message);
// Returns std::nullopt if `datagram` is malformed or of another mesh.
std::optional<EnrolmentMessage> OpenEnrolmentMessage(MeshCipher& cipher,
                                                     const SetupDatagram& datagram);

}  // namespace vantage
