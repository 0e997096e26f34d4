#include "crypto/gcrypt_setup.h"

#include <gcrypt.h>

#include "base/error.h"

namespace vantage {

void InitializeGcrypt() {
  static const bool kIsInitialized = [] {
    // A host in FIPS mode would otherwise prohibit GCM with the caller's nonces.
    gcry_control(GCRYCTL_NO_FIPS_MODE);
    return gcry_check_version(nullptr) != nullptr &&
           gcry_control(GCRYCTL_INITIALIZATION_FINISHED) == 0;
  }();
  CheckInvariant(kIsInitialized, "libgcrypt initializes");
}

}  // namespace vantage
