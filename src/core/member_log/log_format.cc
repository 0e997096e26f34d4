#include "member_log/log_format.h"

#include <algorithm>
#include <concepts>
#include <type_traits>
#include <utility>

#include "membership/stored_value.h"
#include "wire/field_codec.h"

namespace vantage {
namespace {

constexpr uint8_t kStoredLogVersion = kLastLedgerVersion + 1;

struct LogSnapshot {
  // Without its registry.
  LogState state;
  std::vector<Fact> facts;
};

// Visits a value that has an encoding of its own as one field of bytes.
template <typename T>
void VisitEncoded(FieldEncoder& codec, const T& value) {
  codec(value.Encode());
}

template <typename T>
void VisitEncoded(FieldDecoder& codec, T& value) {
  Bytes encoded;
  codec(encoded);
  Result<T> decoded = T::Decode(encoded);
  if (!decoded) {
    throw protozero::exception();
  }
  value = std::move(*decoded);
}

template <typename T>
void VisitEncoded(FieldEncoder& codec, const std::shared_ptr<const T>& value) {
  VisitEncoded(codec, *value);
}

template <typename T>
void VisitEncoded(FieldDecoder& codec, std::shared_ptr<const T>& value) {
  T decoded;
  VisitEncoded(codec, decoded);
  value = std::make_shared<const T>(std::move(decoded));
}

template <size_t Size>
void VisitArray(FieldEncoder& codec, const std::array<uint8_t, Size>& array) {
  codec(CopyBytes(array));
}

template <size_t Size>
void VisitArray(FieldDecoder& codec, std::array<uint8_t, Size>& array) {
  Bytes bytes;
  codec(bytes);
  if (bytes.size() != Size) {
    throw protozero::exception();
  }
  std::ranges::copy(bytes, array.begin());
}

}  // namespace

template <>
struct FieldList<CertificateFact> {
  static void Visit(auto& codec, auto& fact) {
    VisitEncoded(codec, fact.certificate);
    codec(fact.is_unused, fact.stored_expiry);
  }
};

template <>
struct FieldList<InvitationFact> {
  static void Visit(auto& codec, auto& fact) {
    VisitEncoded(codec, fact.invitation);
    codec(fact.min_use_count);
  }
};

template <>
struct FieldList<GroupFact> {
  static void Visit(auto& codec, auto& fact) {
    VisitEncoded(codec, fact.change);
    if (!fact.change.group_change) {
      throw protozero::exception();
    }
  }
};

template <>
struct FieldList<ChangeGroup> {
  static void Visit(auto& codec, auto& operation) {
    FieldList<GroupFact>::Visit(codec, operation.fact);
    codec(operation.base_index, operation.max_change_count);
  }
};

template <>
struct FieldList<PolicyFact> {
  static void Visit(auto& codec, auto& fact) { VisitEncoded(codec, fact.policy); }
};

template <>
struct FieldList<ChangePolicy> {
  static void Visit(auto& codec, auto& operation) {
    VisitEncoded(codec, operation.fact.policy);
    codec(operation.base_index);
  }
};

template <>
struct FieldList<ConfirmSetting> {
  static void Visit(auto& codec, auto& operation) {
    codec(operation.setting.member, operation.setting.group, operation.version);
  }
};

template <>
struct FieldList<Confirmation> {
  static void Visit(auto& codec, auto& confirmation) {
    codec(confirmation.setting, confirmation.index);
  }
};

template <>
struct FieldList<AddInvitation> {
  static void Visit(auto& codec, auto& operation) { VisitEncoded(codec, operation.invitation); }
};

template <>
struct FieldList<ClaimName> {
  static void Visit(auto& codec, auto& operation) {
    VisitEncoded(codec, operation.certificate);
    codec(operation.replaces_before, operation.name_digest);
  }
};

template <>
struct FieldList<FinishImport> {
  static void Visit(auto& codec, auto& operation) {
    codec(operation.office, operation.is_unshared);
  }
};

template <>
struct FieldList<Batch> {
  static void Visit(auto& codec, auto& batch) {
    VisitEncoded(codec, batch.office);
    codec(batch.nonce, batch.facts, batch.operations, batch.incarnation);
  }
};

template <>
struct FieldList<Voter> {
  static void Visit(auto& codec, auto& voter) {
    VisitArray(codec, voter.key.bytes);
    codec(voter.name, voter.issued_at, voter.final_expiry);
  }
};

template <>
struct FieldList<LogHead> {
  static void Visit(auto& codec, auto& head) {
    VisitArray(codec, head.hash);
    codec(head.epoch, head.index);
  }
};

template <>
struct FieldList<SignedHead> {
  static void Visit(auto& codec, auto& signed_head) {
    codec(signed_head.head);
    if (signed_head.head.index > 0) {
      VisitEncoded(codec, signed_head.office);
      VisitArray(codec, signed_head.signature);
    }
  }
};

template <>
struct FieldList<EntryBody> {
  static void Visit(auto& codec, auto& body) {
    codec(body.previous, body.time, body.batches, body.voters);
  }
};

template <>
struct FieldList<EncodedEntry> {
  static void Visit(auto& codec, auto& entry) { codec(entry.body, entry.signed_head); }
};

template <>
struct FieldList<LogSnapshot> {
  static void Visit(auto& codec, auto& snapshot) {
    auto& state = snapshot.state;
    codec(state.signed_head, state.voters, state.offices, state.importing_founders,
          state.founder_count, snapshot.facts, state.incarnations, state.confirmations);
  }
};

template <>
struct FieldList<Ballot> {
  static void Visit(auto& codec, auto& ballot) { codec(ballot.round, ballot.nonce); }
};

template <>
struct FieldList<VoteRequest> {
  static void Visit(auto& codec, auto& request) { codec(request.ballot, request.value); }
};

template <>
struct FieldList<Vote> {
  static void Visit(auto& codec, auto& vote) { codec(vote.promised, vote.accepted, vote.value); }
};

template <>
struct FieldList<StoredLog> {
  static void Visit(auto& codec, auto& log) {
    codec(log.snapshot, log.vote, log.outbox, log.has_import, log.is_lost, log.incarnation,
          log.is_import_unshared);
  }
};

template <typename T>
  requires std::same_as<T, HeadRequest> || std::same_as<T, FetchRequest>
struct FieldList<T> {
  static void Visit(auto& /*codec*/, auto& /*request*/) {}
};

template <>
struct FieldList<LogRequest> {
  static void Visit(auto& codec, auto& request) { codec(request.head, request.body); }
};

template <>
struct FieldList<LogResponse> {
  static void Visit(auto& codec, auto& response) {
    codec(response.head, response.vote, response.entries, response.snapshot);
    codec.Enumerate(response.trust, DiskTrust::kForced);
  }
};

template <typename T>
Bytes EncodeLogMessage(const T& message) {
  return EncodeFields(message);
}

template <typename T>
Result<T> DecodeLogMessage(ByteView encoded) {
  std::optional<T> message = DecodeFields<T>(encoded);
  if (!message) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "membership log data is malformed, or from a later release: size={}",
                     encoded.size());
  }
  return std::move(*message);
}

template Bytes EncodeLogMessage(const Fact&);
template Bytes EncodeLogMessage(const Operation&);
template Bytes EncodeLogMessage(const Batch&);
template Bytes EncodeLogMessage(const EntryBody&);
template Bytes EncodeLogMessage(const EncodedEntry&);
template Bytes EncodeLogMessage(const SignedHead&);
template Bytes EncodeLogMessage(const LogRequest&);
template Bytes EncodeLogMessage(const LogResponse&);
template Result<EntryBody> DecodeLogMessage(ByteView);
template Result<EncodedEntry> DecodeLogMessage(ByteView);
template Result<SignedHead> DecodeLogMessage(ByteView);
template Result<LogRequest> DecodeLogMessage(ByteView);
template Result<LogResponse> DecodeLogMessage(ByteView);

Result<StoredLog> StoredLog::Decode(ByteView encoded) {
  ByteView body;
  return DecodeStoredValue(encoded, kStoredLogVersion,
                           [&](ByteReader& reader) { body = reader.ReadRemaining(); })
      .and_then([&] { return DecodeLogMessage<StoredLog>(body); });
}

Bytes StoredLog::Encode() const {
  return EncodeStoredValue(kStoredLogVersion, EncodeFields(*this));
}

Bytes EncodeInitialLog(std::vector<Fact> facts, bool is_intact) {
  return StoredLog{.outbox = std::move(facts), .has_import = is_intact, .is_lost = !is_intact}
      .Encode();
}

Bytes EncodeSnapshot(const LogState& state) {
  return EncodeFields(
      LogSnapshot{{state.signed_head, state.voters, state.offices, state.incarnations,
                   state.importing_founders, state.founder_count, state.confirmations},
                  state.registry.ListFacts()});
}

Result<LogState> DecodeSnapshot(ByteView encoded) {
  return DecodeLogMessage<LogSnapshot>(encoded).and_then(
      [](LogSnapshot snapshot) -> Result<LogState> {
        LogState& state = snapshot.state;
        if (state.voters.size() > kMaxVoterCount ||
            state.confirmations.size() > LogState::kMaxConfirmationCount ||
            std::max(state.offices.size(), state.importing_founders.size()) >
                LogState::kMaxOfficeCount) {
          return MakeError(
              ErrorCode::kInvalidArgument,
              "invalid snapshot: voter_count={}, office_count={}, confirmation_count={}",
              state.voters.size(), state.offices.size(), state.confirmations.size());
        }
        state.incarnations.resize(state.offices.size());
        for (const Fact& fact : snapshot.facts) {
          std::ignore = state.registry.Insert(fact);
        }
        return std::move(state);
      });
}

}  // namespace vantage
