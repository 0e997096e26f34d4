#include "directory/attestation_exchange.h"

#include <utility>

namespace vantage {
namespace {

constexpr std::string_view kAttestationLabel = "vantage attestation";
// Keeps a forwarded attestation within one datagram.
constexpr size_t kMaxStatusSize = 512;
constexpr Duration kRenewalInterval = OfficeLease::kHomeDuration / 5;
// An office first asks the offices to which it has a link.
constexpr Duration kOfficeRenewalAge = OfficeLease::kPollAge + 7s;
// Exceeds the number of a home's lasting neighbours.
constexpr size_t kMaxSearchCount = 64;
constexpr uint64_t kRenewalsPerSearch = 5;

Bytes EncodeSignedFields(const AttestationRequest& request, ByteView status) {
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.WriteU64(static_cast<uint64_t>(request.requester));
  writer.WriteU64(request.incarnation);
  writer.WriteBytes(status);
  return encoded;
}

}  // namespace

void AttestationExchange::RequestAttestation(NodeId neighbor) {
  if (request_budget_.TryConsume(context_.GetNow())) {
    context_.Send(neighbor, CreateRequest());
  }
}

AttestationRequest AttestationExchange::CreateRequest() const {
  return {context_.self, own_record_.Get()->incarnation + renewal_count_};
}

// A new link is normally confirmed within a round trip, and the current lease covers that.
Instant AttestationExchange::GetRenewalTime() const {
  const OfficeLease& lease = catch_up_.GetLease();
  const bool needs_renewal =
      context_.is_office ? lease.GetAge() >= kOfficeRenewalAge : !lease.HasConfirmedLink();
  if (!catch_up_.IsReady() || !needs_renewal) {
    return kDistantFuture;
  }
  const Instant time = std::max(context_.GetNow(), nonce_time_ + kRenewalInterval);
  return context_.is_office || replica_.ListLinkedOffices().empty() || lease.GetExpiry() < time
             ? time
             : std::max(time, lease.GetExpiry() - (OfficeLease::kHomeDuration / 2));
}

void AttestationExchange::ScheduleLeaseRenewal() {
  if (const Instant time = GetRenewalTime(); time == kDistantFuture) {
    renewal_timer_.Cancel();
  } else {
    renewal_timer_.ArmAt(time);
  }
}

// Only one neighbour may reach an office. The search for it slows down once the lease has ended,
// because then all offices are probably down.
std::vector<NodeId> AttestationExchange::SelectForwarders() const {
  const Instant now = context_.GetNow();
  const Instant expiry = catch_up_.GetLease().GetExpiry();
  const bool is_ending =
      expiry > now - OfficeLease::kHomeDuration && expiry < now + OfficeLease::kHomeDuration;
  const bool is_searching = !is_nonce_answered_ && now < nonce_time_ + OfficeLease::kHomeDuration &&
                            (is_ending || renewal_count_ % kRenewalsPerSearch == 0);
  std::vector<NodeId> neighbors = context_.neighbors.ListNeighbors();
  context_.KeepRandom(neighbors, is_searching ? kMaxSearchCount : kMaxRendezvousOfficeCount);
  if (forwarder_ && context_.FindLink(*forwarder_) && !Contains(neighbors, *forwarder_)) {
    neighbors.push_back(*forwarder_);
  }
  return neighbors;
}

void AttestationExchange::RenewLease() {
  if (GetRenewalTime() > context_.GetNow()) {
    ScheduleLeaseRenewal();
    return;
  }
  std::vector<NodeId> offices = replica_.ListLinkedOffices();
  context_.KeepRandom(offices, kMaxRendezvousOfficeCount);
  std::ranges::for_each(offices, request_status_);
  const std::vector<NodeId> neighbors = SelectForwarders();
  ++renewal_count_;
  nonce_time_ = context_.GetNow();
  is_nonce_answered_ = false;
  for (const NodeId neighbor : neighbors) {
    context_.Send(neighbor, CreateRequest());
  }
  ScheduleLeaseRenewal();
}

void AttestationExchange::Handle(NodeId peer, const AttestationRequest& request) {
  if (!budget_.TryConsume(context_.GetNow())) {
    return;
  }
  if (peer == request.requester) {
    std::vector<NodeId> offices = replica_.ListLinkedOffices();
    std::erase(offices, peer);
    context_.KeepRandom(offices, kMaxRendezvousOfficeCount);
    for (const NodeId office : offices) {
      context_.Send(office, request);
    }
  } else if (context_.is_office) {
    const Bytes status = EncodeControlMessage(
        StatusMessage{.health = catch_up_.GetHealth(),
                      .revocation_digest = context_.members.GetRevocations().GetDigest()});
    const Signature signature = setup_keys_.GetIdentity().signing_key.SignMessage(
        kAttestationLabel, EncodeSignedFields(request, status));
    context_.Send(peer,
                  Attestation{request.requester, context_.self, status, CopyBytes(signature)});
  }
}

void AttestationExchange::Handle(NodeId peer, const Attestation& attestation) {
  const MemberRecordPtr office = context_.members.FindRecord(attestation.office);
  if (!office || !office->IsOffice() || attestation.status.size() > kMaxStatusSize ||
      attestation.signature.size() != kSignatureSize) {
    return;
  }
  if (attestation.requester != context_.self) {
    if (peer == attestation.office && context_.FindLink(attestation.requester)) {
      context_.Send(attestation.requester, RecordMessage{CopyBytes(office->GetEncoded())});
      context_.Send(attestation.requester, attestation);
    }
    return;
  }
  const std::optional<ControlMessage> message = DecodeControlMessage(attestation.status);
  const auto* status = message ? std::get_if<StatusMessage>(&*message) : nullptr;
  const AttestationRequest request = CreateRequest();
  if (status == nullptr || attestation.office == context_.self) {
    return;
  }
  const bool has_same_revocations =
      status->revocation_digest == context_.members.GetRevocations().GetDigest();
  if ((has_same_revocations || status->revocation_digest == importer_.GetUnconfirmedDigest()) &&
      budget_.TryConsume(context_.GetNow()) &&
      office->GetCertificate().key.VerifySignature(
          kAttestationLabel, EncodeSignedFields(request, attestation.status),
          ByteReader(attestation.signature).ReadArray<kSignatureSize>())) {
    if (!has_same_revocations) {
      importer_.ConfirmRemovals();
    }
    if (status->health.is_ready && !std::exchange(is_nonce_answered_, true)) {
      forwarder_ = peer;
    }
    catch_up_.HandleComparison(attestation.office, status->health, nonce_time_);
  }
}

}  // namespace vantage
