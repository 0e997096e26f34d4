#include "crypto/gcrypt_setup.h"

#include <gcrypt.h>

#include "base/error.h"

namespace vantage {

// libgcrypt reads files while it initializes, and aborts if it has no descriptor for them. This
// therefore also runs before main(), when the process cannot be at its descriptor limit.
[[gnu::constructor]] void InitializeGcrypt() {
  static const bool kIsInitialized =
      gcry_check_version(nullptr) != nullptr && gcry_control(GCRYCTL_INITIALIZATION_FINISHED) == 0;
  CheckInvariant(kIsInitialized, "libgcrypt initializes");
}

bool IsFipsModeActive() {
  InitializeGcrypt();
  static const bool kIsActive = gcry_fips_mode_active();
  return kIsActive;
}

}  // namespace vantage
