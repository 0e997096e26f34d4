#include "daemon/state_upgrade.h"

#include "daemon/file_state_store.h"
#include "directory/office_state.h"
#include "enrolment/state_migration.h"
#include "identity/state_directory.h"
#include "membership/stored_items.h"

namespace vantage {
namespace {

// The files from `vantage ca issue` are normally copies, so only one that a daemon wrote can expose
// a restore. A daemon rewrites the records in each run, and the OfficeState once it is ready.
Result<> MarkRestoredState(FileStateStore& state_store) {
  if (ReadOfficeStage(state_store) != OfficeState::Stage::kEstablished) {
    return {};
  }
  const std::string_view evidence_name =
      state_store.IsAbsent(kRecordsStateName) ? OfficeState::kStateName : kRecordsStateName;
  return state_store.MarkUntracedCopies(evidence_name);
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
        state_store.AssignToKey(identity.certificate.key.bytes);
        return MarkRestoredState(state_store);
      })
      .and_then([&] {
        return UpgradeIdentityFormat(state_directory,
                                     [&] { return CompleteOfficeState(identity, state_store); });
      });
}

}  // namespace vantage
