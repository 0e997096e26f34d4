#include "member_log/log_entry.h"

#include <algorithm>
#include <set>
#include <utility>

#include "member_log/log_format.h"

namespace vantage {
namespace {

constexpr std::string_view kHeadLabel = "vantage log head";

Bytes EncodeHead(const LogHead& head) {
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.WriteU64(head.epoch);
  writer.WriteU64(head.index);
  writer.WriteBytes(head.hash);
  return encoded;
}

LogHead GetNextHead(const LogHead& previous, ByteView encoded_body) {
  return {previous.epoch, previous.index + 1, ComputeSha256(encoded_body)};
}

Result<> VerifyOffice(const Certificate& certificate, const MemberStore& members) {
  if (certificate.role != Role::kOffice) {
    return MakeError(ErrorCode::kDenied, "{} is not an office", certificate.name);
  }
  return certificate.VerifyChain(members.GetCaKey(), members.GetCache());
}

Result<> VerifyOperation(const Operation& operation, const MemberStore& members) {
  if (const auto* addition = std::get_if<AddInvitation>(&operation)) {
    return VerifyFact(InvitationFact{addition->invitation}, members);
  }
  if (const auto* change = std::get_if<ChangeGroup>(&operation)) {
    return VerifyFact(change->fact, members);
  }
  if (const auto* change = std::get_if<ChangePolicy>(&operation)) {
    return VerifyFact(change->fact, members);
  }
  const auto* claim = std::get_if<ClaimName>(&operation);
  return claim != nullptr ? VerifyFact(CertificateFact{claim->certificate}, members) : Result<>();
}

Result<> VerifyBody(const EntryBody& body, const MemberStore& members) {
  std::set<NodeId> voters;
  for (const Voter& voter : body.voters) {
    voters.insert(voter.GetId());
  }
  if (voters.size() != body.voters.size() || voters.size() > kMaxVoterCount) {
    return MakeError(ErrorCode::kInvalidArgument, "voter_count={}: expected at most {} distinct",
                     body.voters.size(), kMaxVoterCount);
  }
  Result<> result;
  for (const Batch& batch : body.batches) {
    result = result.and_then([&] { return VerifyBatch(batch, members); });
  }
  return result;
}

}  // namespace

Voter Voter::FromCertificate(const Certificate& certificate) {
  return {certificate.name, certificate.key, certificate.issued_at,
          certificate.is_renewable ? WallTime() : certificate.expires_at};
}

bool Voter::IsValid(const RevocationSet& revocations, WallTime now) const {
  return (final_expiry == WallTime() || now < final_expiry) &&
         !revocations.IsRevoked(Certificate{{.name = name, .issued_at = issued_at}});
}

size_t Batch::CountBytes() const {
  size_t count = 0;
  for (const Fact& fact : facts) {
    count += EncodeLogMessage(fact).size();
  }
  for (const Operation& operation : operations) {
    count += EncodeLogMessage(operation).size();
  }
  return count;
}

uint64_t Setting::GetFingerprint() const {
  return ComputeFingerprint(AsBytes(fmt::format("{} {}", member, group)));
}

uint64_t LogHead::GetFingerprint() const { return ComputeFingerprint(EncodeHead(*this)) | 1; }

SignedHead SignedHead::Sign(const Identity& identity, const LogHead& head) {
  return {head, identity.certificate,
          identity.signing_key.SignMessage(kHeadLabel, EncodeHead(head))};
}

Result<> SignedHead::Verify(const MemberStore& members) const {
  if (!members.GetCache().VerifySignature(office.key, kHeadLabel, EncodeHead(head), signature)) {
    return MakeError(ErrorCode::kDenied, "the head of the membership log has an invalid signature");
  }
  return VerifyOffice(office, members);
}

Bytes LogEntry::Sign(const Identity& identity, const EntryBody& body) {
  EncodedEntry entry{EncodeLogMessage(body)};
  entry.signed_head = SignedHead::Sign(identity, GetNextHead(body.previous, entry.body));
  return EncodeLogMessage(entry);
}

Result<LogEntry> LogEntry::Verify(ByteView encoded, const MemberStore& members) {
  return DecodeLogMessage<EncodedEntry>(encoded).and_then([&](const EncodedEntry& entry) {
    return DecodeLogMessage<EntryBody>(entry.body)
        .and_then([&](EntryBody body) -> Result<LogEntry> {
          if (entry.signed_head.head != GetNextHead(body.previous, entry.body)) {
            return MakeError(ErrorCode::kDenied, "entry {} does not match its signed head",
                             entry.signed_head.head.index);
          }
          return entry.signed_head.Verify(members)
              .and_then([&] { return VerifyBody(body, members); })
              .map([&] { return LogEntry{std::move(body), entry.signed_head}; });
        });
  });
}

Result<> VerifyBatch(const Batch& batch, const MemberStore& members) {
  if (batch.GetSize() > Batch::kMaxSize) {
    return MakeError(ErrorCode::kInvalidArgument, "batch_size={}: expected at most {}",
                     batch.GetSize(), Batch::kMaxSize);
  }
  Result<> result = VerifyOffice(batch.office, members);
  for (const Fact& fact : batch.facts) {
    result = result.and_then([&] { return VerifyFact(fact, members); });
  }
  for (const Operation& operation : batch.operations) {
    result = result.and_then([&] { return VerifyOperation(operation, members); });
  }
  return result;
}

}  // namespace vantage
