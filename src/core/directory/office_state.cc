#include "directory/office_state.h"

#include <algorithm>

#include "directory/offline_revocations.h"
#include "member_log/log_format.h"
#include "member_log/released_ledger.h"
#include "membership/stored_items.h"
#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr uint8_t kReleasedFormatVersion = 1;
// Of release 0.3.0. It ends before `repair_time`.
constexpr uint8_t kShortFormatVersion = 2;
constexpr uint8_t kFormatVersion = 3;

using Stage = OfficeState::Stage;

OfficeState ReadReleasedState(ByteReader& reader, NodeId office) {
  enum class Peers : uint8_t { kPresent, kIssued, kNotIssued, kAbsent, kNotVoted };
  // With kNotIssued, this value says that the CA directory was a copy.
  constexpr uint64_t kCopyMarker = 1;
  const auto peers = Peers{reader.ReadBoundedU8(static_cast<uint8_t>(Peers::kNotVoted))};
  const uint64_t marker = reader.ReadU64();
  if (const bool has_intact_revocations = reader.ReadBoundedU8(1) != 0; !has_intact_revocations) {
    return {};
  }
  if (peers == Peers::kNotIssued) {
    return {.stage = marker == kCopyMarker ? Stage::kIssued : Stage::kFirst};
  }
  // The predecessors are unknown. This one has no certificate that could be found to be revoked.
  if (peers == Peers::kIssued) {
    return {.stage = Stage::kIssued, .predecessors = {NodeId()}};
  }
  return {.stage = Stage::kEstablished,
          .offices = peers == Peers::kAbsent ? std::set{office} : std::set<NodeId>()};
}

std::set<NodeId> ReadOffices(ByteReader& reader) {
  std::set<NodeId> offices;
  for (uint64_t count = reader.ReadVarint(); count > 0 && reader.IsValid(); --count) {
    offices.insert(NodeId{reader.ReadU64()});
  }
  return offices;
}

void WriteOffices(ByteWriter& writer, const std::set<NodeId>& offices) {
  writer.WriteVarint(offices.size());
  for (const NodeId office : offices) {
    writer.WriteU64(static_cast<uint64_t>(office));
  }
}

Bytes EncodeRevocations(const std::vector<Revocation>& revocations) {
  StoredItems items;
  std::ranges::transform(revocations, std::back_inserter(items.revocations), &Revocation::Encode);
  return items.Encode();
}

}  // namespace

Result<OfficeState> OfficeState::Decode(ByteView encoded, NodeId office) {
  const uint8_t version = encoded.empty()
                              ? kFormatVersion
                              : std::clamp(encoded[0], kReleasedFormatVersion, kFormatVersion);
  OfficeState state;
  const auto parse = [&](ByteReader& reader) {
    if (version == kReleasedFormatVersion) {
      state = ReadReleasedState(reader, office);
      return;
    }
    state = {.stage = Stage{reader.ReadBoundedU8(static_cast<uint8_t>(Stage::kEstablished))},
             .predecessors = ReadOffices(reader),
             .offices = ReadOffices(reader),
             .lease_start_time = WallTime(std::chrono::seconds(reader.ReadU32()))};
    if (version != kShortFormatVersion) {
      state.repair_time = WallTime(std::chrono::seconds(reader.ReadU32()));
      state.reported_offices = ReadOffices(reader);
    }
  };
  return DecodeStoredValue(encoded, version, parse).map([&] { return state; });
}

Bytes OfficeState::Encode() const {
  Bytes body = {static_cast<uint8_t>(stage)};
  ByteWriter writer(body);
  WriteOffices(writer, predecessors);
  WriteOffices(writer, offices);
  writer.WriteU32(static_cast<uint32_t>(lease_start_time.time_since_epoch().count()));
  writer.WriteU32(static_cast<uint32_t>(repair_time.time_since_epoch().count()));
  WriteOffices(writer, reported_offices);
  return EncodeStoredValue(kFormatVersion, body);
}

Result<> InitializeOfficeState(StateStore& state_store, const OfficeOrigin& origin) {
  const auto create_value = [&](std::string_view name, ByteView value) {
    return state_store.IsAbsent(name) ? state_store.Save(name, value) : Result<>();
  };
  OfficeState state{.stage = origin.is_first_office ? Stage::kFirst : Stage::kIssued};
  std::vector<Fact> facts;
  for (const Certificate& certificate : origin.certificates) {
    facts.emplace_back(CertificateFact{certificate, /*is_unused=*/true});
    if (certificate.role == Role::kOffice) {
      state.predecessors.insert(certificate.GetId());
    }
  }
  return create_value(kRevocationsStateName, EncodeRevocations(origin.revocations))
      .and_then([&] {
        return origin.offline_revocations.empty()
                   ? Result<>()
                   : create_value(OfflineRevocations::kStateName,
                                  EncodeRevocations(origin.offline_revocations));
      })
      .and_then([&] {
        return create_value(kLogStateName, EncodeInitialLog(std::move(facts), /*is_intact=*/true));
      })
      .and_then([&] { return create_value(OfficeState::kStateName, state.Encode()); });
}

OfficeState::Stage ReadOfficeStage(StateStore& state_store) {
  Stage stage = Stage::kLost;
  state_store.Load(OfficeState::kStateName, [&](ByteView saved) {
    return OfficeState::Decode(saved, NodeId()).map([&](const OfficeState& state) {
      stage = state.stage;
    });
  });
  return stage;
}

std::vector<std::string_view> ListUnusedOfficeValues(StateStore& state_store) {
  if (const Stage stage = ReadOfficeStage(state_store);
      !state_store.IsAbsent(kRecordsStateName) ||
      (stage != Stage::kFirst && stage != Stage::kIssued)) {
    return {};
  }
  return {kRevocationsStateName, OfflineRevocations::kStateName, kLogStateName,
          kReleasedReservationsName, OfficeState::kStateName};
}

}  // namespace vantage
