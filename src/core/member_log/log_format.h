#pragma once

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "member_log/log_state.h"

// The log's messages and its stored value, in Protocol Buffers. No decoder verifies a signature.

namespace vantage {

// The name in a node's StateStore. Earlier releases have their ledger there.
inline constexpr std::string_view kLogStateName = "invitations";

// The first byte of a stored value, up to which it is that of an earlier release.
inline constexpr uint8_t kLastLedgerVersion = 2;

struct StoredLog {
  // An encoded LogState.
  Bytes snapshot;
  // On the entry after the snapshot.
  Vote vote;
  // The facts that the snapshot lacks.
  std::vector<Fact> outbox;
  // This office has all the facts that it had before the genesis.
  bool has_import = false;
  bool is_lost = false;
  // Zero if there is none.
  uint64_t incarnation = 0;
  // See FinishImport::is_unshared.
  bool is_import_unshared = false;

  static Result<StoredLog> Decode(ByteView encoded);
  Bytes Encode() const;
};

// The stored value of an office that has not run with a log. `is_intact` is false if it may have
// known more than `facts`.
Bytes EncodeInitialLog(std::vector<Fact> facts, bool is_intact);

Bytes EncodeSnapshot(const LogState& state);
Result<LogState> DecodeSnapshot(ByteView encoded);

// An entry's hash is that of its encoded body.
struct EncodedEntry {
  Bytes body;
  SignedHead signed_head;
};

// Only exchanges the heads.
struct HeadRequest {};
// Asks for what follows the requester's head.
struct FetchRequest {};

struct LogRequest {
  // A VoteRequest concerns the entry after it.
  LogHead head;
  // A Batch asks the receiver to coordinate it. Append only.
  std::variant<HeadRequest, FetchRequest, Batch, VoteRequest> body;
};

struct LogResponse {
  LogHead head;
  // For a VoteRequest with the same head. All zero if the responder is not a voter.
  Vote vote;
  DiskTrust trust = DiskTrust::kLost;
  // For a FetchRequest: the next entries or, if they are not held, a snapshot.
  std::vector<Bytes> entries;
  Bytes snapshot;
};

// Both are defined for EntryBody, EncodedEntry, SignedHead, LogRequest and LogResponse. The
// first is also defined for Fact, Operation and Batch.
template <typename T>
Bytes EncodeLogMessage(const T& message);
template <typename T>
Result<T> DecodeLogMessage(ByteView encoded);

}  // namespace vantage
