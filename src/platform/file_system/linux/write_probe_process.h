#pragma once

namespace vantage::transfer {

// Implements Directory::ProbeWrites(). Returns the error number of the failed call, or zero.
int RunWriteProbe(int directory_descriptor, bool writes_block);

}  // namespace vantage::transfer
