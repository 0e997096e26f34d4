#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage {

enum class LoadOutcome : uint8_t { kLoaded, kAbsent, kUnreadable };

// Becomes true once a background save, or a later one of its name, is durable.
using SaveReceipt = std::shared_ptr<std::atomic<bool>>;

// Small named values that survive a restart. They may come back stale, damaged or not at all. A
// value that exists but cannot be read or parsed is never overwritten.
class StateStore {
 public:
  using Parser = std::function<Result<>(ByteView value)>;

  virtual ~StateStore() = default;

  // Passes the value to `parser`, if it exists. A failure to read it or of `parser` is recorded in
  // GetLoadErrors(), and makes every later save of `name` fail.
  LoadOutcome Load(std::string_view name, const Parser& parser);
  // Replaces the value atomically. It is durable on success. May block, so call it rarely.
  Result<> Save(std::string_view name, ByteView value);
  // Does not wait for the disk, which a download can keep busy for seconds. Save() must not
  // follow it for the same `name`.
  SaveReceipt SaveInBackground(std::string_view name, ByteView value);

  // True only if the value is known not to exist.
  bool IsAbsent(std::string_view name);
  // True if the value that Load() read is known to be a copy of a saved one, as from a backup.
  virtual bool IsCopy(std::string_view /*name*/) const { return false; }
  // True if the log and the revocations are provably the last that were saved: memory that has
  // outlived the previous process says so. A reboot of the machine ends that.
  virtual bool IsContinuous() const { return false; }
  // Fails with the error of Load(), if any.
  Result<> CheckWritable(std::string_view name) const;
  // Keyed by name.
  const std::map<std::string, Error, std::less<>>& GetLoadErrors() const { return load_errors_; }

 protected:
  // For a store that outlives the process that loaded from it.
  void ClearLoadErrors() { load_errors_.clear(); }

 private:
  // Returns std::nullopt only if the value is known not to exist.
  virtual Result<std::optional<Bytes>> ReadValue(std::string_view name) = 0;
  virtual Result<> WriteValue(std::string_view name, ByteView value) = 0;
  virtual SaveReceipt WriteValueInBackground(std::string_view name, ByteView value) {
    return std::make_shared<std::atomic<bool>>(WriteValue(name, value).has_value());
  }
  // Identifies the value in error messages.
  virtual std::string GetLocation(std::string_view name) const { return std::string(name); }

  std::map<std::string, Error, std::less<>> load_errors_;
};

// Fails unless the first byte of a stored `value` is `expected_version`.
Result<> CheckStoredVersion(ByteView value, uint8_t expected_version);
// The error of a parser whose `value` is truncated or corrupt.
tl::unexpected<Error> MakeCorruptionError(ByteView value);

}  // namespace vantage
