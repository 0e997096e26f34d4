#pragma once

namespace vantage {

// Call before any other use of libgcrypt. Any thread may, any number of times.
void InitializeGcrypt();
bool IsFipsModeActive();

}  // namespace vantage
