#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage {

// Small named values that survive a restart. They may come back stale or not at all.
class StateStore {
 public:
  virtual ~StateStore() = default;

  virtual std::optional<Bytes> Load(std::string_view name) = 0;
  // Replaces the value atomically. It is durable on success. May block, so call it rarely.
  virtual Result<> Save(std::string_view name, ByteView value) = 0;
};

}  // namespace vantage
