#include "enrolment/invitation_store.h"

#include <utility>

#include "enrolment/messages.h"
#include "membership/common_fields.h"

namespace vantage {
namespace {

constexpr std::string_view kStateName = "invitations";
constexpr uint8_t kFormatVersion = 1;
// Bounds the sum of all invitations' uses, and so the size of the saved state.
constexpr uint64_t kMaxTotalUseCount = 65'536;
// An expired invitation stays this long, so that the names that it enrolled remain reserved and its
// holder is told that it expired.
constexpr std::chrono::days kRetentionPeriod{30};

Invitation ReadInvitation(ByteReader& reader) {
  Invitation invitation{.secret = reader.ReadArray<sizeof(Secret)>(),
                        .terms = {.groups = ReadNameList(reader),
                                  .name = std::string(reader.ReadText()),
                                  .expires_at = ReadWallTime(reader),
                                  .max_use_count = reader.ReadU32()}};
  for (uint32_t count = reader.ReadU32(); count > 0 && reader.IsValid(); --count) {
    invitation.certificates.push_back(Certificate::Read(reader));
  }
  return invitation;
}

void WriteInvitation(const Invitation& invitation, ByteWriter& writer) {
  writer.WriteBytes(invitation.secret);
  WriteNameList(writer, invitation.terms.groups);
  writer.WriteText(invitation.terms.name);
  WriteWallTime(writer, invitation.terms.expires_at);
  writer.WriteU32(invitation.terms.max_use_count);
  writer.WriteU32(static_cast<uint32_t>(invitation.certificates.size()));
  for (const Certificate& certificate : invitation.certificates) {
    certificate.Write(writer);
  }
}

Result<std::map<uint64_t, Invitation>> ParseInvitations(ByteView saved) {
  if (const Result<uint8_t> version = GetStoredFormatVersion(saved, kFormatVersion); !version) {
    return tl::unexpected(version.error());
  }
  ByteReader reader(saved.subspan(1));
  if (const uint64_t checksum = reader.ReadU64();
      checksum != ComputeFingerprint(reader.PeekRemaining())) {
    reader.Invalidate();
  }
  std::map<uint64_t, Invitation> invitations;
  while (!reader.IsEmpty()) {
    Invitation invitation = ReadInvitation(reader);
    const uint64_t id = GetInvitationId(invitation.secret);
    invitations.emplace(id, std::move(invitation));
  }
  if (!reader.IsValid()) {
    return MakeCorruptionError(saved);
  }
  return invitations;
}

}  // namespace

InvitationStore::InvitationStore(StateStore& state_store) : state_store_(state_store) {
  state_store_.Load(kStateName, [this](ByteView saved) {
    return ParseInvitations(saved).map([this](std::map<uint64_t, Invitation> invitations) {
      invitations_ = std::move(invitations);
    });
  });
}

bool InvitationStore::IsReadable() const {
  return !state_store_.GetLoadErrors().contains(kStateName);
}

Result<> InvitationStore::AddInvitation(Invitation invitation, WallTime now) {
  std::erase_if(invitations_, [now](const auto& entry) {
    return entry.second.terms.expires_at + kRetentionPeriod < now;
  });
  uint64_t total_use_count = invitation.terms.max_use_count;
  for (const auto& [id, other] : invitations_) {
    total_use_count += other.terms.max_use_count;
  }
  if (total_use_count > kMaxTotalUseCount) {
    return MakeError(ErrorCode::kOverloaded,
                     "too many invitations: total_use_count={}, max_total_use_count={}",
                     total_use_count, kMaxTotalUseCount);
  }
  const uint64_t id = GetInvitationId(invitation.secret);
  invitations_.emplace(id, std::move(invitation));
  return Save().or_else([&](const Error&) { invitations_.erase(id); });
}

Result<> InvitationStore::AddCertificate(uint64_t invitation_id, const Certificate& certificate) {
  std::vector<Certificate>& certificates = invitations_.at(invitation_id).certificates;
  certificates.push_back(certificate);
  return Save().or_else([&](const Error&) { certificates.pop_back(); });
}

const Invitation* InvitationStore::FindInvitation(uint64_t id) const {
  const auto entry = invitations_.find(id);
  return entry == invitations_.end() ? nullptr : &entry->second;
}

std::vector<Certificate> InvitationStore::ListCertificates(std::string_view name) const {
  std::vector<Certificate> certificates;
  for (const auto& [id, invitation] : invitations_) {
    std::ranges::copy_if(
        invitation.certificates, std::back_inserter(certificates),
        [name](const Certificate& certificate) { return certificate.name == name; });
  }
  return certificates;
}

Result<> InvitationStore::Save() const {
  Bytes body;
  ByteWriter body_writer(body);
  for (const auto& [id, invitation] : invitations_) {
    WriteInvitation(invitation, body_writer);
  }
  Bytes saved;
  ByteWriter writer(saved);
  writer.WriteU8(kFormatVersion);
  writer.WriteU64(ComputeFingerprint(body));
  writer.WriteBytes(body);
  return state_store_.Save(kStateName, saved);
}

}  // namespace vantage
