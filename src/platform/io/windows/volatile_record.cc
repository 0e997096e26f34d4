#include "io/volatile_record.h"

namespace vantage {

// Windows frees named memory with the last process that holds it, so each start counts as a reboot.
VolatileRecord::VolatileRecord(std::string_view name) : path_(name) {}

bool VolatileRecord::HasContent(ByteView /*content*/) const { return false; }

void VolatileRecord::Write(ByteView /*content*/) const {}

}  // namespace vantage
