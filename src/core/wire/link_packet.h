#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/units.h"
#include "wire/byte_io.h"
#include "wire/cpu_load.h"

// The outer layer of every datagram. docs/internals/protocol.md has the layouts.

namespace vantage {

inline constexpr uint8_t kProtocolVersion = 4;
// The UDP payload of a 1,100-byte IPv4 packet. A path that does not carry it is unusable.
inline constexpr size_t kBaseDatagramSize = 1072;
// A path is assumed to carry this size until it is lost; larger sizes need a successful probe.
inline constexpr size_t kInitialDatagramSize = 1200;

// Chosen at random by the side that opens a link, and used in both directions.
using LinkId = uint32_t;
// The low bits of a LinkId, which several links of a node can share.
using ShortLinkId = uint16_t;

// Datagrams that need no link. Their first five bytes are the same in every protocol version.
enum class SetupType : uint8_t {
  // Body: link ID, setup key hint, Noise message 1.
  kHello = 1,
  // Body, under the MeshCipher: the sender's certificate, and padding that bounds amplification.
  kRecordQuery = 2,
  // Body, under the MeshCipher: the sender's signed record. Empty for a query of another mesh.
  kRecordReply = 3,
  // Body: the ID of a link that the sender does not have.
  kUnknownLink = 4,
  // Answers a datagram of another version. No body.
  kVersionMismatch = 5,
  // Handled outside the node: see enrolment/messages.h.
  kJoinRequest = 6,
  kRenewalRequest = 7,
  kCertificateReply = 8,
  // Body: a nonce of 8 bytes, which the reply repeats.
  kEchoRequest = 9,
  kEchoReply = 10,
  // Answers the record query of a revoked member. Body, under the MeshCipher: its revocation.
  kRevocationReply = 11,
  // For one of two processes that use the same identity. Body, under the MeshCipher: its record, as
  // the sender holds it.
  kHeldRecord = 12,
  // Answers a session's setup on a link whose hello was refused. Body: the link ID, and a circuit
  // packet with a SessionRejection.
  kSessionRefusal = 13,
};

struct SetupDatagram {
  SetupType type{};
  uint8_t version = kProtocolVersion;
  ByteView body;
};

inline constexpr size_t kSetupHeaderSize = 5;
void WriteSetupHeader(SetupType type, ByteWriter& writer);
// Does not validate `type` or `version`.
std::optional<SetupDatagram> ParseSetupDatagram(ByteView datagram);

struct Hello {
  LinkId link_id = 0;
  uint64_t key_hint = 0;
  ByteView noise_message;
};

void WriteHello(const Hello& hello, ByteWriter& writer);
std::optional<Hello> ParseHello(ByteView body);

// Timestamps count ticks of the sender's clock modulo 2^24, which wraps after 67 s.
inline constexpr Duration kTimestampTick = 4us;
inline constexpr int kTimestampBits = 24;
inline constexpr int kSequenceBits = 22;
inline constexpr int kCompactSequenceBits = 15;
uint32_t ToTimestamp(Instant time);
// Returns the duration closest to `reference` that equals `ticks` modulo the timestamp range.
Duration ExpandTimestampDifference(uint32_t ticks, Duration reference);

// The fate of consecutive packets of the opposite direction.
struct DelayReport {
  static constexpr size_t kMaxPacketCount = 255;
  static constexpr uint16_t kMissing = 0xffff;
  static constexpr Duration kOffsetUnit = 16us;

  // Truncated to kSequenceBits.
  uint32_t first_sequence = 0;
  // The share of the reporter's downlink that the link may use.
  Bandwidth rate_limit = Bandwidth::Unlimited();
  // Of that downlink. Unlimited while unknown.
  Bandwidth capacity = Bandwidth::Unlimited();
  // The queue that the interactive packets of several links keep in that downlink, or zero.
  Duration incast_delay{};
  // For the link's interactive packets. Finite only after a lasting incast.
  Bandwidth interactive_limit = Bandwidth::Unlimited();
  // The lowest receive timestamp minus send timestamp. It includes the clock offset.
  uint32_t base_delay_ticks = 0;
  // Each packet's delay above that, or kMissing. Not empty.
  boost::container::static_vector<uint16_t, kMaxPacketCount> offsets;

  static constexpr size_t GetEncodedSize(size_t packet_count, Duration incast_delay = {},
                                         Bandwidth interactive_limit = Bandwidth::Unlimited()) {
    return 11 + (2 * packet_count) + (incast_delay > Duration::zero() ? 2 : 0) +
           (interactive_limit < Bandwidth::Unlimited() ? 4 : 0);
  }
};

enum class PayloadKind : uint8_t {
  kNone = 0,
  // Padding of a path MTU probe.
  kPadding = 1,
  // A message of the routing layer.
  kMessage = 2,
  kCircuitNotice = 3,
  kCircuit = 4,
  // A circuit packet with a minimal header, which the receiver may read late. It has bulk priority,
  // or ReportUrgency::kNone and only acknowledgments of bulk. The link's tag covers that header and
  // the end-to-end tag but not the ciphertext between them, which saves relays a pass over it.
  kCircuitBulk = 5,
  // No payload. The sender has seen the receiver's address change.
  kAddressChange = 6,
  // An ExtendedPayload. The header has three bits for the kind, so higher kinds travel inside one.
  kExtended = 7,
  kReservation = 8,
  // See preemption.h.
  kSenderList = 12,
  kPreemption = 13,
};

// A payload of any kind, preceded by link extensions. None is defined yet.
struct ExtendedPayload {
  PayloadKind kind = PayloadKind::kNone;
  // Concatenated Extensions.
  ByteView extensions;
  ByteView payload;
};

// Starts a payload of kind kExtended that has no extension.
void WriteExtendedHeader(PayloadKind kind, ByteWriter& writer);
// Does not validate `kind`.
std::optional<ExtendedPayload> ParseExtendedPayload(ByteView encoded);

// Asks the receiver to leave out `byte_count` bytes of bulk after `delay`, which makes room for a
// reply in the sender's downlink.
struct Reservation {
  static constexpr Duration kDelayUnit = 100us;

  uint16_t byte_count = 0;
  Duration delay{};
};

// Writes a whole payload of kind kExtended.
void WriteReservation(const Reservation& reservation, ByteWriter& writer);
// Parses the inner payload.
std::optional<Reservation> ParseReservation(ByteView encoded);

// How soon the receiver must report a packet.
enum class ReportUrgency : uint8_t { kNone = 0, kLazy = 1, kPrompt = 2, kImmediate = 3 };

constexpr bool IsPacedData(PayloadKind kind, ReportUrgency urgency) {
  return kind == PayloadKind::kCircuitBulk && urgency != ReportUrgency::kNone;
}

struct LinkHeader {
  static constexpr size_t kSize = 13;
  static constexpr size_t kCompactSize = 10;
  static constexpr size_t kCompactTagSize = 4;

  // Paced data without a report has a shorter link ID, sequence number and tag.
  bool IsCompact() const { return IsPacedData(payload_kind, urgency) && !has_report; }
  size_t GetEncodedSize() const { return IsCompact() ? kCompactSize : kSize; }
  int GetSequenceBits() const { return IsCompact() ? kCompactSequenceBits : kSequenceBits; }

  PayloadKind payload_kind = PayloadKind::kNone;
  ReportUrgency urgency = ReportUrgency::kNone;
  // A packet of kind kCircuit and prompt urgency, which is of no use until the end of its reply
  // arrives. It need not wake the receiver.
  bool is_reply_fragment = false;
  // A DelayReport follows the payload.
  bool has_report = false;
  // The sender has found that other programs' traffic keeps the queue on this hop.
  bool is_competing = false;
  // The source of this bulk packet is short of CPU time. See BatchGrid.
  bool is_batched = false;
  // Truncated to a ShortLinkId in a compact header.
  LinkId link_id = 0;
  // Truncated to GetSequenceBits().
  uint32_t sequence = 0;
  uint32_t timestamp = 0;
  // The encoded weight of the bulk streams that wait for this link's rate; 0 if none does.
  uint8_t demand = 0;
  // The payload is at large-message priority. Replaces `demand`, whose highest code is 252.
  bool is_large_message = false;
  // With `is_large_message`: that priority has long waited for this link's rate.
  bool has_large_backlog = false;
  // With `is_large_message`, and instead of that: the packet replaces bulk that was preempted.
  bool is_preempting = false;
  CpuLoad load;
};

inline bool IsLinkPacket(ByteView datagram) { return !datagram.empty() && datagram[0] >= 0x80; }
// The bits of a datagram's first byte that identify a link packet of kind kCircuitBulk.
inline constexpr uint8_t kBulkFlagsMask = 0x87;
inline constexpr uint8_t kBulkFlags = 0x80 | static_cast<uint8_t>(PayloadKind::kCircuitBulk);
inline bool IsBulkPacket(ByteView datagram) {
  return !datagram.empty() && (datagram[0] & kBulkFlagsMask) == kBulkFlags;
}
// False for acknowledgments.
bool IsBulkData(ByteView datagram);
// The same for LinkHeader::is_reply_fragment, which takes the code of the lazy urgency.
inline constexpr uint8_t kFragmentFlagsMask = 0x9f;
inline constexpr uint8_t kFragmentFlags = 0x88 | static_cast<uint8_t>(PayloadKind::kCircuit);
inline bool IsReplyFragment(ByteView datagram) {
  return !datagram.empty() && (datagram[0] & kFragmentFlagsMask) == kFragmentFlags;
}
void WriteLinkHeader(const LinkHeader& header, ByteWriter& writer);
LinkHeader ReadLinkHeader(ByteReader& reader);

// A report ends with its packet count, so that it can be appended once the payload's size is known.
void WriteDelayReport(const DelayReport& report, ByteWriter& writer);
// Parses the report at the end of `body` and returns the size of the payload before it.
std::optional<size_t> ParseTrailingDelayReport(ByteView body, DelayReport& report);

}  // namespace vantage
