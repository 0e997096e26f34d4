#pragma once

#include <filesystem>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage {

// A hidden copy of the revocations or the ledger that release 0.2.0 left. It exists only while
// this release has saved nothing more, so a file that contains it has lost nothing.
class InheritedState {
 public:
  // `name` is kRevocationsStateName or kLedgerStateName, and `path` is that value's file.
  InheritedState(std::string_view name, const std::filesystem::path& path);

  // Copies a file of unknown origin, and deletes the copy beside a restored one. Call at each
  // start.
  void UpdateCopy() const;
  // Deletes the copy unless it contains `value`. Call before `value` is saved.
  Result<> PrepareSave(ByteView value) const;
  // True if the file has the format of release 0.2.0 and contains the copy.
  bool IsFileComplete() const;

 private:
  bool ContainsValue(ByteView container, ByteView value) const;
  Result<Bytes> ReadCopy() const;

  bool is_ledger_;
  std::filesystem::path path_;
  std::filesystem::path copy_path_;
};

}  // namespace vantage
