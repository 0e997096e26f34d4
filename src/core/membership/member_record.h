#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/error.h"
#include "base/node_id.h"
#include "crypto/keys.h"
#include "membership/certificate.h"
#include "membership/host_table.h"
#include "membership/identity.h"
#include "membership/verification_cache.h"

namespace vantage {

// A record travels in one datagram of the minimum size.
inline constexpr size_t kMaxRecordSize = 1000;
inline constexpr size_t kMaxRecordAddressCount = 4;
inline constexpr size_t kMaxRendezvousOfficeCount = 3;
inline constexpr size_t kMaxSoftwareVersionSize = 32;

// Optional capabilities of a node, as bit indexes of RecordContent::features. Append only.
enum class Feature : uint8_t {
  // An office that holds an intermediate key.
  kSignsCertificates = 0,
  // Release 0.2.1 set bit 1, and saved records may still have it.
};

constexpr uint64_t GetFeatureMask(Feature feature) {
  return uint64_t{1} << static_cast<int>(feature);
}

// The part of a record that the member chooses.
struct RecordContent {
  // Versions start from the wall clock, so that a restarted node usually exceeds its old version
  // without asking the mesh.
  static constexpr uint64_t kVersionsPerSecond = 16;

  // Below 2^63. Increases with every change.
  uint64_t version = 0;
  // Random for each process.
  uint64_t incarnation = 0;
  DhPublicKey setup_key;
  DhPublicKey next_setup_key;
  std::vector<SocketAddress> addresses;
  // Offices to which the member keeps a link.
  std::vector<NodeId> rendezvous_offices;
  // Normalized names.
  std::vector<std::string> services;
  // True if the member may offer services that `services` omits.
  bool has_unlisted_services = false;
  bool relay_enabled = true;
  // Printable ASCII.
  std::string software_version;
  // A set of Feature bits, below 2^63. Unknown bits are ignored.
  uint64_t features = 0;
  // These two count only in an office's record. The port takes links over TCP at each address.
  std::optional<HostTableDigest> host_table_digest;
  uint16_t tcp_port = 0;
  Extensions unknown_extensions;

  bool HasFeature(Feature feature) const { return (features & GetFeatureMask(feature)) != 0; }

  bool operator==(const RecordContent&) const = default;
};

class MemberRecord;
using MemberRecordPtr = std::shared_ptr<const MemberRecord>;

// A member's signed description of itself. An instance exists only if its signatures are valid.
class MemberRecord : public RecordContent {
 public:
  // Truncates each list and `software_version` to its limit. Services that do not fit in
  // kMaxRecordSize are omitted and set `has_unlisted_services`.
  static MemberRecordPtr Sign(const Identity& identity, RecordContent content);
  // Decodes and checks the signatures, but not expiry or revocation.
  static Result<MemberRecordPtr> Verify(ByteView encoded, const VerifyingKey& ca_key,
                                        VerificationCache& cache);

  NodeId GetId() const { return id_; }
  const std::string& GetName() const { return certificate_.name; }
  bool IsOffice() const { return certificate_.role == Role::kOffice; }
  bool HasServices() const { return has_unlisted_services || !services.empty(); }
  const Certificate& GetCertificate() const { return certificate_; }
  ByteView GetEncoded() const { return encoded_; }
  // The first 8 bytes of the SHA-256 of GetEncoded(), for anti-entropy.
  uint64_t GetFingerprint() const { return fingerprint_; }

  // Of the process that signed it, by that machine's clock. Late by 1 s for each 16 changes.
  WallTime EstimateStartTime() const {
    return WallTime(std::chrono::seconds(version / kVersionsPerSecond));
  }

  // A total order on one member's records: enrolment time, then version, then fingerprint.
  bool IsNewerThan(const MemberRecord& other) const;

 private:
  MemberRecord(RecordContent content, Certificate certificate, Bytes encoded);

  Certificate certificate_;
  Bytes encoded_;
  NodeId id_;
  uint64_t fingerprint_;
};

}  // namespace vantage
