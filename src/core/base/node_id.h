#pragma once

#include <cstdint>

namespace vantage {

// A hash of a member's lower-case name. It is stable across restarts and certificate renewals.
enum class NodeId : uint64_t {};

}  // namespace vantage
