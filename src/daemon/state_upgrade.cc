#include "daemon/state_upgrade.h"

#include "daemon/file_state_store.h"
#include "directory/office_state.h"
#include "enrolment/state_migration.h"
#include "identity/state_directory.h"
#include "membership/stored_items.h"

namespace vantage {
namespace {

// Only such an office relies on its own disk alone. Its daemon has written its OfficeState, and
// rewrites the records in each run. The files from `vantage ca issue` are normally copies.
bool HasRunAlone(StateStore& state_store) {
  bool has_run_alone = false;
  state_store.Load(OfficeState::kStateName, [&](ByteView saved) {
    return OfficeState::Decode(saved).map([&](const OfficeState& state) {
      has_run_alone = state.peers == OfficeState::Peers::kAbsent;
    });
  });
  return has_run_alone;
}

}  // namespace

Result<> UpgradeStateDirectory(const std::filesystem::path& state_directory,
                               const Identity& identity) {
  if (identity.certificate.role != Role::kOffice) {
    return {};
  }
  FileStateStore state_store(state_directory);
  return MigrateInvitations(identity, state_store)
      .and_then([&] {
        return UpgradeIdentityFormat(state_directory,
                                     [&] { return CompleteOfficeState(state_store); });
      })
      .and_then([&] {
        return HasRunAlone(state_store)
                   ? state_store.MarkUntracedCopies({OfficeState::kStateName, kRecordsStateName})
                   : Result<>();
      });
}

}  // namespace vantage
