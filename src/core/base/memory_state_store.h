#pragma once

#include "base/state_store.h"

namespace vantage {

// The contents of a StateStore.
using DiskImage = std::map<std::string, Bytes, std::less<>>;

// A StateStore for tests and simulations.
class MemoryStateStore : public StateStore {
 public:
  using StateStore::ClearLoadErrors;

  DiskImage& GetDisk() { return disk_; }
  // Every save fails while the disk is full.
  void SetDiskFull(bool is_full) { is_full_ = is_full; }

 protected:
  Result<> WriteValue(std::string_view name, ByteView value) override {
    if (is_full_) {
      return MakeError(ErrorCode::kIo, "cannot write {}: the disk is full", name);
    }
    disk_.insert_or_assign(std::string(name), CopyBytes(value));
    return {};
  }

 private:
  Result<std::optional<Bytes>> ReadValue(std::string_view name) override {
    const auto found = disk_.find(name);
    return found != disk_.end() ? std::optional(found->second) : std::nullopt;
  }

  DiskImage disk_;
  bool is_full_ = false;
};

}  // namespace vantage
