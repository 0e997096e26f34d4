#include "daemon/state_upgrade.h"

#include "daemon/file_state_store.h"
#include "enrolment/state_migration.h"
#include "identity/state_directory.h"

namespace vantage {

Result<> UpgradeStateDirectory(const std::filesystem::path& state_directory,
                               const Identity& identity) {
  if (identity.certificate.role != Role::kOffice) {
    return {};
  }
  FileStateStore state_store(state_directory);
  return MigrateInvitations(identity, state_store).and_then([&] {
    return UpgradeIdentityFormat(state_directory, [&] { return CompleteOfficeState(state_store); });
  });
}

}  // namespace vantage
