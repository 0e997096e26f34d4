#pragma once

#include "base/bytes.h"
#include "base/units.h"

// What system.cc needs from each platform, besides the functions of system.h that it omits.

namespace vantage {

// Since the Unix epoch.
Duration ReadPreciseWallClock();
// `output` has at most 256 bytes.
void FillWithEntropy(MutableByteView output);

}  // namespace vantage
