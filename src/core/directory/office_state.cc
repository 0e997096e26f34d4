#include "directory/office_state.h"

#include <algorithm>

#include "directory/ledger_replica.h"
#include "directory/offline_revocations.h"
#include "membership/stored_items.h"
#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr uint8_t kFormatVersion = 1;
// kIssuedByCopy is stored as kNotIssued with this seed digest, which release 0.2.0 can read.
constexpr uint64_t kCopyMarker = 1;

Bytes EncodeRevocations(const std::vector<Revocation>& revocations) {
  StoredItems items;
  std::ranges::transform(revocations, std::back_inserter(items.revocations), &Revocation::Encode);
  return items.Encode();
}

// No other office can then name the homes that have joined, and they are still members.
bool ReplacesExpiredOffice(const OfficeOrigin& origin) {
  return origin.is_first_office &&
         std::ranges::any_of(origin.certificates, [&](const Certificate& office) {
           return office.role == Role::kOffice &&
                  std::ranges::none_of(origin.revocations, [&](const Revocation& revocation) {
                    return revocation.name == office.name &&
                           office.issued_at <= revocation.issued_until;
                  });
         });
}

}  // namespace

Result<OfficeState> OfficeState::Decode(ByteView encoded) {
  OfficeState state;
  const auto parse = [&](ByteReader& reader) {
    state = {.peers = Peers{reader.ReadBoundedU8(static_cast<uint8_t>(Peers::kNotVoted))},
             .seed_digest = reader.ReadU64(),
             .has_intact_revocations = reader.ReadBoundedU8(1) != 0};
    if (state.peers == Peers::kNotIssued && state.seed_digest == kCopyMarker) {
      state.peers = Peers::kIssuedByCopy;
      state.seed_digest = 0;
    }
  };
  return DecodeStoredValue(encoded, kFormatVersion, parse).map([&] { return state; });
}

Bytes OfficeState::Encode() const {
  const bool is_from_copy = peers == Peers::kIssuedByCopy;
  Bytes body = {static_cast<uint8_t>(is_from_copy ? Peers::kNotIssued : peers)};
  ByteWriter writer(body);
  writer.WriteU64(is_from_copy ? kCopyMarker : seed_digest);
  writer.WriteU8(has_intact_revocations ? 1 : 0);
  return EncodeStoredValue(kFormatVersion, body);
}

Result<> InitializeOfficeState(StateStore& state_store, const OfficeOrigin& origin) {
  const auto create_value = [&](std::string_view name, ByteView value) {
    return state_store.IsAbsent(name) ? state_store.Save(name, value) : Result<>();
  };
  EnrolmentLedger ledger;
  EnrolmentLedger reservations;
  for (const Certificate& certificate : origin.certificates) {
    std::ignore = certificate.role == Role::kOffice
                      ? reservations.Insert(NameReservation{certificate}, WallTime())
                      : ledger.Insert(certificate, WallTime());
  }
  using Peers = OfficeState::Peers;
  const Peers first_peers = origin.is_ca_copy ? Peers::kIssuedByCopy : Peers::kNotIssued;
  const OfficeState state{.peers = origin.is_first_office ? first_peers : Peers::kIssued,
                          .has_intact_revocations = true};
  return create_value(kRevocationsStateName, EncodeRevocations(origin.revocations))
      .and_then([&] {
        return origin.offline_revocations.empty()
                   ? Result<>()
                   : create_value(OfflineRevocations::kStateName,
                                  EncodeRevocations(origin.offline_revocations));
      })
      .and_then([&] {
        return create_value(kLedgerStateName,
                            EncodeStoredLedger(ledger, !ReplacesExpiredOffice(origin)));
      })
      .and_then([&] {
        return reservations.GetEntries().empty()
                   ? Result<>()
                   : create_value(kReservationsStateName, EncodeStoredLedger(reservations, true));
      })
      .and_then([&] { return create_value(OfficeState::kStateName, state.Encode()); });
}

std::vector<std::string_view> ListUnusedOfficeValues(StateStore& state_store) {
  using Peers = OfficeState::Peers;
  Peers peers = Peers::kPresent;
  state_store.Load(OfficeState::kStateName, [&](ByteView saved) {
    return OfficeState::Decode(saved).map([&](const OfficeState& state) { peers = state.peers; });
  });
  if (!state_store.IsAbsent(kRecordsStateName) ||
      (peers != Peers::kIssued && peers != Peers::kNotIssued && peers != Peers::kIssuedByCopy)) {
    return {};
  }
  return {kRevocationsStateName, OfflineRevocations::kStateName, kLedgerStateName,
          kReservationsStateName, OfficeState::kStateName};
}

}  // namespace vantage
