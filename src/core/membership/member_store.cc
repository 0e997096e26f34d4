#include "membership/member_store.h"

#include "membership/identity.h"

namespace vantage {

void MemberStore::AddRecordCallback(RecordCallback callback) {
  record_callbacks_.push_back(std::move(callback));
}

void MemberStore::AddRevocationCallback(RevocationCallback callback) {
  revocation_callbacks_.push_back(std::move(callback));
}

void MemberStore::AddGroupLossCallback(GroupLossCallback callback) {
  group_loss_callbacks_.push_back(std::move(callback));
}

Result<MemberRecordPtr> MemberStore::VerifyRecord(ByteView encoded, WallTime now) const {
  return MemberRecord::Verify(encoded, ca_key_, *cache_).and_then([&](MemberRecordPtr record) {
    return CheckCertificate(record->GetCertificate(), now).map([&] { return std::move(record); });
  });
}

Result<bool> MemberStore::InsertRecord(const MemberRecordPtr& record) {
  if (const Result<> valid = CheckRevocation(record->GetCertificate()); !valid) {
    return tl::unexpected(valid.error());
  }
  const MemberRecordPtr previous = FindRecord(record->GetId());
  if (!previous && records_.size() >= max_record_count_) {
    return MakeError(ErrorCode::kOverloaded, "record of {} refused: max_record_count={}",
                     record->GetName(), max_record_count_);
  }
  if (previous && previous->GetName() != record->GetName()) {
    return MakeError(ErrorCode::kDenied, "the names {} and {} have the same node ID",
                     previous->GetName(), record->GetName());
  }
  if (previous && !record->IsNewerThan(*previous)) {
    return false;
  }
  records_[record->GetId()] = record;
  NotifyRecordChange(previous, record);
  return true;
}

Result<bool> MemberStore::AddRecord(ByteView encoded, WallTime now) {
  return VerifyRecord(encoded, now).and_then([this](const MemberRecordPtr& record) {
    return InsertRecord(record);
  });
}

void MemberStore::RemoveRecord(NodeId id) {
  if (const MemberRecordPtr record = FindRecord(id)) {
    records_.erase(id);
    NotifyRecordChange(record, nullptr);
  }
}

void MemberStore::RemoveExpiredRecords(WallTime now) {
  RemoveRecordsIf([now](const Certificate& certificate) { return !certificate.CheckExpiry(now); });
}

MemberRecordPtr MemberStore::FindRecord(NodeId id) const {
  const auto found = records_.find(id);
  return found == records_.end() ? nullptr : found->second;
}

MemberRecordPtr MemberStore::FindRecord(std::string_view name) const {
  MemberRecordPtr record = FindRecord(GetNodeId(name));
  return record && NormalizeName(name) == record->GetName() ? record : nullptr;
}

bool MemberStore::IsOffice(NodeId id) const {
  const auto found = records_.find(id);
  return found != records_.end() && found->second->IsOffice();
}

Result<bool> MemberStore::AddRevocation(ByteView encoded, RevocationSet::Source source) {
  const Result<Revocation> revocation = Revocation::Verify(encoded, ca_key_, *cache_);
  if (!revocation) {
    return tl::unexpected(revocation.error());
  }
  if (revocations_.GetEntries().contains(revocation->GetFingerprint())) {
    return false;
  }
  const std::set<std::string> losses = ListGroupLosses(*revocation);
  Result<bool> inserted = revocations_.Insert(*revocation, source);
  if (inserted.value_or(false)) {
    // Comparing names first avoids a lookup in the revocation set for every record.
    RemoveRecordsIf([&](const Certificate& certificate) {
      return (certificate.name == revocation->name ||
              certificate.DependsOnOffice(revocation->name)) &&
             revocations_.IsRevoked(certificate);
    });
    for (const RevocationCallback& callback : revocation_callbacks_) {
      callback(*revocation);
    }
    for (const GroupLossCallback& callback : group_loss_callbacks_) {
      callback(losses);
    }
  }
  return inserted;
}

std::set<std::string> MemberStore::ListGroupLosses(const Revocation& revocation) const {
  std::set<std::string> members;
  if (revocation.group_change && !revocation.group_change->is_addition) {
    members.insert(revocation.name);
  } else if (!revocation.intermediate && !revocation.is_retirement &&
             (revocations_.IsSigner(revocation.name) || revocation.ends_adoptions_since)) {
    for (const auto& [fingerprint, entry] : revocations_.GetEntries()) {
      const bool is_adopted = revocation.ends_adoptions_since && entry.former_signer &&
                              entry.former_signer->office == GetNodeId(revocation.name);
      if (is_adopted || (entry.group_change && entry.group_change->is_addition &&
                         entry.intermediate && entry.intermediate->name == revocation.name)) {
        members.insert(entry.name);
      }
    }
  }
  return members;
}

Result<Certificate> MemberStore::AuthenticateCredential(ByteView encoded,
                                                        const HandshakeKeys& keys) const {
  return Credential::Decode(encoded).and_then([&](Credential credential) {
    return credential.VerifySignatures(ca_key_, keys, *cache_).map([&] {
      return std::move(credential.certificate);
    });
  });
}

Result<> MemberStore::CheckCertificate(const Certificate& certificate, WallTime now) const {
  return CheckRevocation(certificate).and_then([&] { return certificate.CheckExpiry(now); });
}

bool MemberStore::IsStillAuthorized(const Certificate& certificate, WallTime now) const {
  if (!certificate.is_renewable) {
    return CheckCertificate(certificate, now).has_value();
  }
  if (!revocations_.IsRevoked(certificate)) {
    return true;
  }
  const MemberRecordPtr record = FindRecord(certificate.GetId());
  return record && record->GetCertificate().IsSameEnrolment(certificate) &&
         !revocations_.IsRevoked(record->GetCertificate());
}

Result<> MemberStore::CheckRevocation(const Certificate& certificate) const {
  if (revocations_.IsRevoked(certificate)) {
    return MakeError(ErrorCode::kDenied, "the certificate of {} is revoked: issued_at={}",
                     certificate.name, FormatWallTime(certificate.issued_at));
  }
  return {};
}

void MemberStore::RemoveRecordsIf(const std::function<bool(const Certificate&)>& predicate) {
  // Callbacks may modify `records_`, so they run after the iteration.
  std::vector<MemberRecordPtr> selected;
  for (const auto& [id, record] : records_) {
    if (predicate(record->GetCertificate())) {
      selected.push_back(record);
    }
  }
  for (const MemberRecordPtr& record : selected) {
    if (FindRecord(record->GetId()) == record) {
      RemoveRecord(record->GetId());
    }
  }
}

void MemberStore::NotifyRecordChange(const MemberRecordPtr& previous,
                                     const MemberRecordPtr& current) {
  for (const RecordCallback& callback : record_callbacks_) {
    callback(previous, current);
  }
}

}  // namespace vantage
