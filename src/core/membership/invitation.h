#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "membership/certificate.h"

namespace vantage {

struct InvitationTerms {
  static constexpr uint32_t kMaxUseCount = 65'536;

  std::vector<std::string> groups;
  // Empty admits any free name.
  std::string name;
  WallTime expires_at;
  uint32_t max_use_count = 1;

  // Invalidates `reader` on malformed input.
  static InvitationTerms Read(ByteReader& reader);

  bool operator==(const InvitationTerms&) const = default;
};

// A token's secret yields the ID of its invitation, and the key that signs its join requests.
uint64_t GetInvitationId(const Secret& secret);
SigningKey GetInvitationKey(const Secret& secret);

// An ID is shown as 16 hexadecimal digits.
std::string FormatInvitationId(uint64_t id);
Result<uint64_t> ParseInvitationId(std::string_view text);

// A signing office's statement that the holder of `key` may enrol. It holds no secret, so every
// office can store it.
struct Invitation {
  uint64_t id = 0;
  VerifyingKey key;
  InvitationTerms terms;
  // The office that created it.
  std::string office;
  // Has no meaning, but is among the signed fields of stored invitations.
  bool needs_majority = false;
  bool is_cancelled = false;
  Extensions unknown_extensions;
  // Of `office`, or of the office that cancelled it.
  IntermediateCertificate intermediate;
  Signature signature{};

  // Replaces the intermediate and the signature. `issuer` must have an intermediate.
  static Invitation Sign(const Issuer& issuer, Invitation invitation);
  // Verifies no signature.
  static Result<Invitation> Decode(ByteView encoded);
  Bytes Encode() const;
  // Fails with kDenied unless the signatures lead to `ca_key`.
  Result<> VerifyChain(const VerifyingKey& ca_key, VerificationCache& cache) const;

  bool operator==(const Invitation&) const = default;
};

}  // namespace vantage
