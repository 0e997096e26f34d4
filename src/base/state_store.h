#pragma once

#include <optional>
#include <string_view>
#include <tuple>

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
  // For a value whose loss in a crash is harmless. The daemon does not wait for the disk, which a
  // download can keep busy for seconds. Use either this or Save() for a given `name`.
  virtual void SaveInBackground(std::string_view name, ByteView value) {
    std::ignore = Save(name, value);
  }
};

}  // namespace vantage
